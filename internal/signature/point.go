package signature

import fp "github.com/cloudflare/circl/math/fp25519"

// The curve is -x² + y² = 1 + dx²y². All inputs are public, so no function runs in constant time.
var (
	one       = fp.Elt{1}
	oneHalf   = divideIntegers(1, 2)
	curveD    = divideIntegers(-121665, 121666)
	curveTwoD = divideIntegers(-2*121665, 121666)
	identity  = extendedPoint{y: one, z: one}
)

func divideIntegers(numerator, denominator int) (quotient fp.Elt) {
	convert := func(value int) *fp.Elt {
		magnitude := max(value, -value)
		element := &fp.Elt{byte(magnitude), byte(magnitude >> 8), byte(magnitude >> 16)}
		if value < 0 {
			fp.Neg(element, element)
		}
		return element
	}
	fp.Inv(&quotient, convert(denominator))
	fp.Mul(&quotient, &quotient, convert(numerator))
	return quotient
}

func splitEncoding(encoded *[32]byte) (y fp.Elt, sign byte) {
	y = *encoded
	y[31] &= 0x7f
	return y, encoded[31] >> 7
}

// affinePoint is a point (x, y) in the form that is cheapest to add.
type affinePoint struct {
	// halves holds (y+x)/2 and (y-x)/2, and product dxy.
	halves  [2]fp.Elt
	product fp.Elt
}

// decode sets point and reports whether encoded is on the curve and has the coordinate x. As ZIP-215
// requires, y may be unreduced, and the sign bit may be set when x is zero.
func (p *affinePoint) decode(encoded *[32]byte, x fp.Elt) bool {
	y, sign := splitEncoding(encoded)
	if fp.Modp(&x); x[0]&1 != sign && x != (fp.Elt{}) {
		return false
	}
	return p.setCoordinates(x, y)
}

// setCoordinates reports whether (x, y) is on the curve.
func (p *affinePoint) setCoordinates(x, y fp.Elt) bool {
	var left, right fp.Elt
	fp.Mul(&right, &x, &y)
	fp.Mul(&p.product, &right, &curveD)
	fp.Mul(&right, &right, &p.product)
	fp.Add(&right, &right, &one)
	fp.AddSub(&y, &x)
	fp.Mul(&left, &y, &x)
	fp.Mul(&p.halves[0], &y, &oneHalf)
	fp.Mul(&p.halves[1], &x, &oneHalf)
	fp.Sub(&left, &left, &right)
	return fp.IsZero(&left)
}

// extendedPoint is the point (x/z, y/z), with xy = zt. Its additions are those of Hisil, Wong, Carter
// and Dawson, "Twisted Edwards Curves Revisited", section 3.1, which hold for every pair of points.
type extendedPoint struct{ x, y, z, t fp.Elt }

// setAffine sets point to source, or to its negation if sign is 1.
func (p *extendedPoint) setAffine(source *affinePoint, sign uint) {
	p.y, p.x, p.z = source.halves[sign&1], source.halves[^sign&1], one
	fp.AddSub(&p.y, &p.x)
	fp.Mul(&p.t, &p.x, &p.y)
}

// addAffine adds other to point, or subtracts it if sign is 1.
func (p *extendedPoint) addAffine(other *affinePoint, sign uint) {
	var c fp.Elt
	fp.AddSub(&p.y, &p.x)
	fp.Mul(&c, &p.t, &other.product)
	fp.Mul(&p.y, &p.y, &other.halves[sign&1])
	fp.Mul(&p.x, &p.x, &other.halves[^sign&1])
	p.completeAddition(&c, sign)
}

// preparedPoint holds y+x, y-x, 2z and 2dt of an extendedPoint, which every addition of it needs.
type preparedPoint struct{ sum, difference, doubledZ, scaledT fp.Elt }

func (p *preparedPoint) setPoint(source *extendedPoint) {
	fp.Mul(&p.scaledT, &source.t, &curveTwoD)
	fp.Add(&p.sum, &source.y, &source.x)
	fp.Sub(&p.difference, &source.y, &source.x)
	fp.Add(&p.doubledZ, &source.z, &source.z)
}

func (p *extendedPoint) addPrepared(other *preparedPoint) {
	var c fp.Elt
	fp.AddSub(&p.y, &p.x)
	fp.Mul(&c, &p.t, &other.scaledT)
	fp.Mul(&p.z, &p.z, &other.doubledZ)
	fp.Mul(&p.y, &p.y, &other.sum)
	fp.Mul(&p.x, &p.x, &other.difference)
	p.completeAddition(&c, 0)
}

// add adds other to point. Both may be the same.
func (p *extendedPoint) add(other *extendedPoint) {
	var prepared preparedPoint
	prepared.setPoint(other)
	p.addPrepared(&prepared)
}

// completeAddition expects the paper's A, B and D in x, y and z, and overwrites its C. A sign of 1 negates C.
func (p *extendedPoint) completeAddition(c *fp.Elt, sign uint) {
	fp.AddSub(&p.y, &p.x)
	fp.AddSub(&p.z, c)
	sums := [2]*fp.Elt{&p.z, c}
	e, f, g, h := &p.x, sums[^sign&1], sums[sign&1], &p.y
	fp.Mul(&p.t, e, h)
	fp.Mul(&p.x, e, f)
	fp.Mul(&p.y, g, h)
	fp.Mul(&p.z, f, g)
}

// doublePoint follows section 3.3, with F and H negated. That negates all coordinates, and gives the same point.
func (p *extendedPoint) doublePoint() {
	var e, f fp.Elt
	fp.Add(&e, &p.x, &p.y)
	fp.Sqr(&p.x, &p.x)
	fp.Sqr(&p.y, &p.y)
	fp.Sqr(&f, &p.z)
	fp.Sqr(&e, &e)
	fp.AddSub(&p.y, &p.x)
	g, h := &p.x, &p.y
	fp.Add(&f, &f, &f)
	fp.Sub(&e, &e, h)
	fp.Sub(&f, &f, g)
	fp.Mul(&p.t, &e, h)
	fp.Mul(&p.z, &f, g)
	fp.Mul(&p.y, g, h)
	fp.Mul(&p.x, &e, &f)
}

func (p *extendedPoint) negate() {
	fp.Neg(&p.x, &p.x)
	fp.Neg(&p.t, &p.t)
}

// isSmallOrder reports whether 8 times point is the identity.
func (p extendedPoint) isSmallOrder() bool {
	for range 3 {
		p.doublePoint()
	}
	fp.Sub(&p.y, &p.y, &p.z)
	return fp.IsZero(&p.x) && fp.IsZero(&p.y) && !fp.IsZero(&p.z)
}
