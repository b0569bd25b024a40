package signature

import (
	"math/big"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/stretchr/testify/require"
)

// A library update that changes a layout would otherwise only make verification slower.
func TestLibrariesShareLayout(t *testing.T) {
	if runtime.GOARCH != "amd64" && runtime.GOARCH != "arm64" {
		t.Skip("curve25519-voi may use 32-bit limbs on", runtime.GOARCH)
	}
	require.True(t, hasSharedLayout)
}

func TestVerdictsWithoutSharedLayout(t *testing.T) {
	defer func(previous bool) { hasSharedLayout = previous }(hasSharedLayout)
	hasSharedLayout = false
	TestAcceptZIP215Vectors(t)
	TestRejectEveryOtherHint(t)
}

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

// FuzzDecompress checks that a point has exactly one hint, which gives the result of the square root.
func FuzzDecompress(f *testing.F) {
	for _, encoding := range append(listSmallOrderEncodings(f), *curve.ED25519_BASEPOINT_COMPRESSED, [32]byte{2}) {
		f.Add(encoding[:], []byte{})
	}
	f.Fuzz(func(t *testing.T, encoded, hintBytes []byte) {
		var signature [64]byte
		var fuzzedHint Hint
		copy(signature[:], encoded)
		copy(fuzzedHint[:], hintBytes)
		compressed, hint := (*curve.CompressedEdwardsY)(signature[:32]), ComputeHint(&signature)
		var expected, actual curve.EdwardsPoint
		_, err := expected.SetCompressedY(compressed)
		require.Equal(t, err == nil && fuzzedHint == hint, decompressPoint(&actual, compressed, &fuzzedHint))
		require.Equal(t, err == nil, decompressPoint(&actual, compressed, &hint))
		if err == nil {
			require.True(t, actual.Sub(&actual, &expected).IsIdentity())
		}
	})
}
