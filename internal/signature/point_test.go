package signature

import (
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
	fp "github.com/cloudflare/circl/math/fp25519"
	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	"github.com/stretchr/testify/require"
)

// listWrongHints returns -x, the unreduced encodings of x and -x, and hint with each bit flipped.
func listWrongHints(hint Hint) (wrongHints []Hint) {
	bigEndian := hint
	slices.Reverse(bigEndian[:])
	prime := new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))
	x := new(big.Int).SetBytes(bigEndian[:])
	negated := new(big.Int).Sub(prime, x)
	for _, value := range []*big.Int{negated, new(big.Int).Add(x, prime), new(big.Int).Add(negated, prime)} {
		encoded := value.FillBytes(make([]byte, HintSize))
		slices.Reverse(encoded)
		wrongHints = append(wrongHints, Hint(encoded))
	}
	for bit := range 8 * HintSize {
		flipped := hint
		flipped[bit/8] ^= 1 << (bit % 8)
		wrongHints = append(wrongHints, flipped)
	}
	return wrongHints
}

// A second valid hint would give a transaction a second hash.
func TestRejectEveryOtherHint(t *testing.T) {
	messages := signMessages(rand.New(rand.NewPCG(11, 12)), 4, 5)
	for _, encoding := range listSmallOrderEncodings(t) {
		messages = append(messages, signedMessage{publicKey: encoding, signature: [64]byte(slices.Concat(encoding[:], make([]byte, 32)))})
	}
	for _, signed := range addHints(messages) {
		variants := []signedMessage{signed}
		for _, hint := range listWrongHints(*signed.hint) {
			signed.hint = &hint
			variants = append(variants, signed)
		}
		expected := make([]bool, len(variants))
		expected[0] = true
		require.Equal(t, expected, verifyMessages(variants), "signature %x", signed.signature)
	}
}

// convertPoint passes point through the curve check of an independent library.
func convertPoint(t *testing.T, point extendedPoint) *edwards25519.Point {
	t.Helper()
	var coordinates [4]field.Element
	for index, element := range []fp.Elt{point.x, point.y, point.z, point.t} {
		fp.Modp(&element)
		_, err := coordinates[index].SetBytes(element[:])
		require.NoError(t, err)
	}
	converted, err := new(edwards25519.Point).SetExtendedCoordinates(&coordinates[0], &coordinates[1], &coordinates[2], &coordinates[3])
	require.NoError(t, err)
	return converted
}

// FuzzDecode checks that decoding agrees with curve25519-voi, and that a point has exactly one hint.
func FuzzDecode(f *testing.F) {
	for _, encoding := range listSmallOrderEncodings(f) {
		f.Add(encoding[:], []byte{})
	}
	for value := range byte(20) {
		unreduced := slices.Concat([]byte{0xec + value}, slices.Repeat([]byte{0xff}, 31))
		f.Add([]byte{value}, []byte{})
		f.Add(unreduced, unreduced)
	}
	f.Fuzz(func(t *testing.T, encodedBytes, hintBytes []byte) {
		var encoded [32]byte
		var fuzzedHint Hint
		copy(encoded[:], encodedBytes)
		copy(fuzzedHint[:], hintBytes)
		expected, err := curve.NewEdwardsPoint().SetCompressedY((*curve.CompressedEdwardsY)(&encoded))
		var point affinePoint
		require.Equal(t, err == nil && fuzzedHint == recoverX(&encoded), point.decode(&encoded, &fuzzedHint))
		require.Equal(t, err == nil, point.decode(&encoded, nil))
		if err == nil {
			var actual extendedPoint
			actual.setAffine(&point, 0)
			require.Equal(t, curve.NewCompressedEdwardsY().SetEdwardsPoint(expected)[:], convertPoint(t, actual).Bytes())
			require.Equal(t, expected.IsSmallOrder(), actual.isSmallOrder())
		}
	})
}

// FuzzSumTerms compares sums with curve25519-voi's. The terms include equal points, points of small
// order and extreme digits.
func FuzzSumTerms(f *testing.F) {
	for exponent := range 14 {
		f.Add(uint64(exponent), uint16(1<<exponent))
	}
	smallOrderEncodings := listSmallOrderEncodings(f)
	f.Fuzz(func(t *testing.T, seed uint64, termCount uint16) {
		random := rand.New(rand.NewPCG(seed, 0))
		drawBytes := func() (drawn [32]byte) {
			for index := range drawn {
				drawn[index] = []byte{0, 0x80, 0xff, byte(random.Uint32())}[random.IntN(4)]
			}
			return drawn
		}
		encodings := slices.Clone(smallOrderEncodings)
		for len(encodings) < 50 {
			if encoded := drawBytes(); new(affinePoint).decode(&encoded, nil) {
				encodings = append(encodings, encoded)
			}
		}
		var terms []term
		var scalars []*scalar.Scalar
		var points []*curve.EdwardsPoint
		for range termCount % 10_000 {
			encoded, coefficient, point := encodings[random.IntN(len(encodings))], drawBytes(), new(affinePoint)
			coefficient[31] &= 0x1f
			point.decode(&encoded, nil)
			libraryScalar, _ := scalar.NewFromBits(coefficient[:])
			libraryPoint, _ := curve.NewEdwardsPoint().SetCompressedY((*curve.CompressedEdwardsY)(&encoded))
			terms, scalars, points = append(terms, newTerm(coefficient[:], point)), append(scalars, libraryScalar), append(points, libraryPoint)
		}
		expected := curve.NewCompressedEdwardsY().SetEdwardsPoint(curve.NewEdwardsPoint().MultiscalarMulVartime(scalars, points))
		require.Equal(t, expected[:], convertPoint(t, new(multiplier).sumTerms(terms)).Bytes())
	})
}

// A wrong sum of valid signatures would change no verdict, since single verification follows it.
func TestValidBatchNeedsNoBisection(t *testing.T) {
	batch := newMessageBatch(addHints(signMessages(rand.New(rand.NewPCG(13, 14)), 100, 50)))
	require.Len(t, batch.entries, 100)
	require.True(t, batch.sumResiduals(batch.entries).isSmallOrder())
	require.True(t, batch.sumResiduals(batch.entries[30:]).isSmallOrder())
}
