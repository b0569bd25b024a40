package signature

import (
	"filippo.io/edwards25519/field"
)

// HintSize is the length of a Hint.
const HintSize = 32

// Hint is the x coordinate of a signature's point R, reduced and little-endian. A signature holds only
// y and the sign of x, and the square root that recovers x is a third of its cost in a large batch.
// Checking a hint takes four multiplications. Each R has exactly one valid hint.
type Hint [HintSize]byte

// The curve is -x² + y² = 1 + dx²y². All inputs are public, so no function runs in constant time.
var (
	one       = *new(field.Element).One()
	oneHalf   = divideIntegers(1, 2)
	curveD    = divideIntegers(-121665, 121666)
	curveTwoD = divideIntegers(-2*121665, 121666)
	identity  = extendedPoint{y: one, z: one}
)

func divideIntegers(numerator, denominator int) (quotient field.Element) {
	quotient.Invert(quotient.Mult32(&one, uint32(denominator))).Mult32(&quotient, uint32(max(numerator, -numerator)))
	if numerator < 0 {
		quotient.Negate(&quotient)
	}
	return quotient
}

// addAndSubtract sets first to the sum and second to the difference.
func addAndSubtract(first, second *field.Element) {
	previous := *first
	first.Add(&previous, second)
	second.Subtract(&previous, second)
}

func isZero(element *field.Element) bool { return element.Equal(new(field.Element)) == 1 }

// ComputeHint returns the hint of signature, or zeros if its R is not on the curve.
func ComputeHint(signature *[64]byte) Hint { return recoverX((*[32]byte)(signature[:])) }

// recoverX takes the square root of x² = (y² - 1) / (dy² + 1), and returns zeros if there is none.
func recoverX(encoded *[32]byte) Hint {
	y, sign := splitEncoding(encoded)
	var x, numerator, denominator field.Element
	y.Square(&y)
	numerator.Subtract(&y, &one)
	denominator.Multiply(&y, &curveD)
	denominator.Add(&denominator, &one)
	if _, isSquare := x.SqrtRatio(&numerator, &denominator); isSquare == 0 {
		return Hint{}
	}
	if sign == 1 {
		x.Negate(&x)
	}
	return Hint(x.Bytes())
}

func splitEncoding(encoded *[32]byte) (y field.Element, sign byte) {
	_, _ = y.SetBytes(encoded[:]) // fails only for an input of the wrong length
	return y, encoded[31] >> 7
}

// affinePoint is a point (x, y) in the form that is cheapest to add.
type affinePoint struct {
	// halves holds (y+x)/2 and (y-x)/2, and product dxy.
	halves  [2]field.Element
	product field.Element
}

// decode sets point and reports whether encoded is on the curve and has hint, unless that is nil.
// As ZIP-215 requires, y may be unreduced, and the sign bit may be set when x is zero.
func (point *affinePoint) decode(encoded *[32]byte, hint *Hint) bool {
	if hint == nil {
		hint = new(recoverX(encoded))
	}
	x, _ := splitEncoding((*[32]byte)(hint))
	y, sign := splitEncoding(encoded)
	if Hint(x.Bytes()) != *hint || hint[0]&1 != sign && *hint != (Hint{}) {
		return false
	}
	var left, right field.Element
	right.Multiply(&x, &y)
	point.product.Multiply(&right, &curveD)
	right.Multiply(&right, &point.product)
	right.Add(&right, &one)
	addAndSubtract(&y, &x)
	left.Multiply(&y, &x)
	point.halves[0].Multiply(&y, &oneHalf)
	point.halves[1].Multiply(&x, &oneHalf)
	left.Subtract(&left, &right)
	return isZero(&left)
}

// extendedPoint is the point (x/z, y/z), with xy = zt. Its additions are those of Hisil, Wong, Carter
// and Dawson, "Twisted Edwards Curves Revisited", section 3.1, which hold for every pair of points.
type extendedPoint struct{ x, y, z, t field.Element }

// setAffine sets point to source, or to its negation if sign is 1.
func (point *extendedPoint) setAffine(source *affinePoint, sign uint) {
	point.y, point.x, point.z = source.halves[sign&1], source.halves[^sign&1], one
	addAndSubtract(&point.y, &point.x)
	point.t.Multiply(&point.x, &point.y)
}

// addAffine adds other to point, or subtracts it if sign is 1.
func (point *extendedPoint) addAffine(other *affinePoint, sign uint) {
	addAndSubtract(&point.y, &point.x)
	point.t.Multiply(&point.t, &other.product)
	point.y.Multiply(&point.y, &other.halves[sign&1])
	point.x.Multiply(&point.x, &other.halves[^sign&1])
	point.completeAddition(sign)
}

// add adds other to point. Both may be the same.
func (point *extendedPoint) add(other *extendedPoint) {
	sum, difference := other.y, other.x
	addAndSubtract(&sum, &difference)
	addAndSubtract(&point.y, &point.x)
	point.t.Multiply(&point.t, &other.t)
	point.z.Multiply(&point.z, &other.z)
	point.y.Multiply(&point.y, &sum)
	point.x.Multiply(&point.x, &difference)
	point.t.Multiply(&point.t, &curveTwoD)
	point.z.Add(&point.z, &point.z)
	point.completeAddition(0)
}

// completeAddition expects the paper's A, B, D and C in x, y, z and t. A sign of 1 negates C.
func (point *extendedPoint) completeAddition(sign uint) {
	addAndSubtract(&point.y, &point.x)
	sums := [2]field.Element{point.z, point.t}
	addAndSubtract(&sums[0], &sums[1])
	e, f, g, h := &point.x, &sums[^sign&1], &sums[sign&1], &point.y
	point.t.Multiply(e, h)
	point.z.Multiply(f, g)
	point.x.Multiply(e, f)
	point.y.Multiply(g, h)
}

func (point *extendedPoint) negate() {
	point.x.Negate(&point.x)
	point.t.Negate(&point.t)
}

// isSmallOrder reports whether 8 times point is the identity.
func (point extendedPoint) isSmallOrder() bool {
	for range 3 {
		point.add(&point)
	}
	point.y.Subtract(&point.y, &point.z)
	return isZero(&point.x) && isZero(&point.y) && !isZero(&point.z)
}
