package signature

import (
	"slices"

	fp "github.com/cloudflare/circl/math/fp25519"
)

// HintSize is the length of a Hint.
const HintSize = fp.Size

// Hint is the sum of the x coordinates of a public key A and a signature's point R, reduced and
// little-endian. Their encodings hold only y, which gives x², and the sign of x. Each square root would
// cost a third of a verification in a large batch. The sum replaces both, because xR - xA is
// (xR² - xA²) / (xR + xA). A key and a signature have exactly one valid hint.
type Hint [HintSize]byte

// ComputeHint returns the hint of publicKey and signature. It is arbitrary unless both are on the curve.
func ComputeHint(publicKey *[32]byte, signature *[64]byte) Hint {
	sum, commitmentX := recoverX(publicKey), recoverX((*[32]byte)(signature[:]))
	fp.Add(&sum, &sum, &commitmentX)
	fp.Modp(&sum)
	return Hint(sum)
}

func (h Hint) isReduced() bool {
	reduced := fp.Elt(h)
	fp.Modp(&reduced)
	return Hint(reduced) == h
}

// fraction is a field element whose division is deferred. The denominator is never zero.
type fraction struct{ numerator, denominator fp.Elt }

// computeSquareOfX returns x² = (y² - 1) / (dy² + 1). The denominator is not zero, since -1/d is no square.
func computeSquareOfX(encoded *[32]byte) (square fraction) {
	y, _ := splitEncoding(encoded)
	fp.Sqr(&y, &y)
	fp.Sub(&square.numerator, &y, &one)
	fp.Mul(&square.denominator, &y, &curveD)
	fp.Add(&square.denominator, &square.denominator, &one)
	return square
}

// recoverX returns the x coordinate of encoded, or an arbitrary value if that is not on the curve.
func recoverX(encoded *[32]byte) (x fp.Elt) {
	square := computeSquareOfX(encoded)
	fp.InvSqrt(&x, &square.numerator, &square.denominator)
	if fp.Modp(&x); x[0]&1 != encoded[31]>>7 {
		fp.Neg(&x, &x)
	}
	return x
}

// solveCommitmentX returns xR = (hint² + xR² - xA²) / (2 hint), which is right if the reduced hint is.
func solveCommitmentX(publicKey, commitment *[32]byte, hint *Hint) (x fraction) {
	if *hint == (Hint{}) {
		return fraction{recoverX(commitment), one}
	}
	sum, key, square := (*fp.Elt)(hint), computeSquareOfX(publicKey), computeSquareOfX(commitment)
	fp.Mul(&square.numerator, &square.numerator, &key.denominator)
	fp.Mul(&key.numerator, &key.numerator, &square.denominator)
	fp.Mul(&x.denominator, &square.denominator, &key.denominator)
	fp.Mul(&x.denominator, &x.denominator, sum)
	fp.Mul(&x.numerator, &x.denominator, sum)
	fp.Add(&x.numerator, &x.numerator, &square.numerator)
	fp.Sub(&x.numerator, &x.numerator, &key.numerator)
	fp.Add(&x.denominator, &x.denominator, &x.denominator)
	return x
}

// divideFractions replaces each numerator by its quotient, with one inversion in all (Montgomery's trick).
func divideFractions(fractions []fraction) {
	product := one
	for index := range fractions {
		fp.Mul(&fractions[index].numerator, &fractions[index].numerator, &product)
		fp.Mul(&product, &product, &fractions[index].denominator)
	}
	var inverse fp.Elt
	fp.Inv(&inverse, &product)
	for index := range slices.Backward(fractions) {
		fp.Mul(&fractions[index].numerator, &fractions[index].numerator, &inverse)
		fp.Mul(&inverse, &inverse, &fractions[index].denominator)
	}
}
