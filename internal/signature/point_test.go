package signature

import (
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

// convertPoint passes point through the curve check of an independent library.
func convertPoint(t *testing.T, point extendedPoint) *edwards25519.Point {
	t.Helper()
	var coordinates [4]field.Element
	for index, element := range []fp.Elt{point.x, point.y, point.z, point.t} {
		fp.Modp(&element)
		_, err := coordinates[index].SetBytes(element[:])
		require.NoError(t, err)
	}
	converted, err := new(edwards25519.Point).SetExtendedCoordinates(&coordinates[0], &coordinates[1], &coordinates[2],
		&coordinates[3])
	require.NoError(t, err)
	return converted
}

// FuzzDecode checks that decoding agrees with curve25519-voi, and accepts no other x coordinate.
func FuzzDecode(f *testing.F) {
	for _, encoding := range listSmallOrderEncodings(f) {
		f.Add(encoding[:], []byte{})
	}
	for value := range byte(20) {
		unreduced := slices.Concat([]byte{0xec + value}, slices.Repeat([]byte{0xff}, 31))
		f.Add([]byte{value}, []byte{})
		f.Add(unreduced, unreduced)
	}
	f.Fuzz(func(t *testing.T, encodedBytes, xBytes []byte) {
		var encoded [32]byte
		var fuzzedX fp.Elt
		copy(encoded[:], encodedBytes)
		copy(fuzzedX[:], xBytes)
		expected, err := curve.NewEdwardsPoint().SetCompressedY((*curve.CompressedEdwardsY)(&encoded))
		var point affinePoint
		difference := recoverX(&encoded)
		fp.Sub(&difference, &difference, &fuzzedX)
		require.Equal(t, err == nil && fp.IsZero(&difference), point.decode(&encoded, fuzzedX))
		require.Equal(t, err == nil, point.decode(&encoded, recoverX(&encoded)))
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
			if encoded := drawBytes(); new(affinePoint).decode(&encoded, recoverX(&encoded)) {
				encodings = append(encodings, encoded)
			}
		}
		var terms []term
		var scalars []*scalar.Scalar
		var points []*curve.EdwardsPoint
		count, keyCount := int(termCount%10_000), random.IntN(int(termCount%10_000)+1)
		var tables []*multiples
		for index := range count {
			encoded, coefficient, point := encodings[random.IntN(len(encodings))], drawBytes(), new(affinePoint)
			coefficient[31] &= 0x1f
			point.decode(&encoded, recoverX(&encoded))
			if index < keyCount {
				tables = append(tables, DecompressPoint(encoded).getMultiples())
			} else {
				clear(coefficient[weightBits/8:])
			}
			libraryScalar, _ := scalar.NewFromBits(coefficient[:])
			libraryPoint, _ := curve.NewEdwardsPoint().SetCompressedY((*curve.CompressedEdwardsY)(&encoded))
			terms = append(terms, newTerm(coefficient[:], point))
			scalars = append(scalars, libraryScalar)
			points = append(points, libraryPoint)
		}
		expected := curve.NewCompressedEdwardsY().SetEdwardsPoint(curve.NewEdwardsPoint().MultiscalarMulVartime(scalars,
			points))
		var reused multiplier
		for range 2 {
			require.Equal(t, expected[:], convertPoint(t, reused.sumTerms(terms, keyCount)).Bytes())
			interleaved := reused.sumInterleaved(terms[:keyCount], tables, terms[keyCount:])
			require.Equal(t, expected[:], convertPoint(t, interleaved).Bytes())
		}
	})
}

// A wrong sum of valid signatures would change no verdict, since single verification follows it.
func TestValidBatchNeedsNoBisection(t *testing.T) {
	batch := newMessageBatch(signMessages(rand.New(rand.NewPCG(13, 14)), 100, 50))
	batch.decodePoints()
	require.Len(t, batch.entries, 100)
	require.True(t, batch.sumResiduals(batch.entries).isSmallOrder())
	require.True(t, batch.sumResiduals(batch.entries[30:]).isSmallOrder())
	for index, key := range batch.keys {
		batch.keys[index].Point = DecompressPoint(key.encoded)
	}
	require.True(t, batch.sumResiduals(batch.entries[30:]).isSmallOrder(), "with the keys' multiples")
}
