package signature

import (
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"filippo.io/edwards25519"
	"github.com/stretchr/testify/require"
)

// The documented way for other clients: decompress both points, and add their x coordinates.
func TestHintIsTheSumOfTheXCoordinates(t *testing.T) {
	for _, signed := range signMessages(rand.New(rand.NewPCG(15, 16)), 20, 20) {
		key, err := new(edwards25519.Point).SetBytes(signed.publicKey[:])
		require.NoError(t, err)
		commitment, err := new(edwards25519.Point).SetBytes(signed.signature[:32])
		require.NoError(t, err)
		keyX, _, _, _ := key.ExtendedCoordinates()
		commitmentX, _, _, _ := commitment.ExtendedCoordinates()
		require.Equal(t, keyX.Add(keyX, commitmentX).Bytes(), signed.hint[:])
	}
}

// listWrongHints returns the negation of hint, the unreduced encodings of both, and hint with each bit flipped.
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

// A second valid hint would give a transaction a second hash. The wrong hints stand before and after
// the right one, since the first entry of a key that passes decodes it for the others.
func TestRejectEveryOtherHint(t *testing.T) {
	messages := signMessages(rand.New(rand.NewPCG(11, 12)), 4, 5)
	for _, publicKey := range listSmallOrderEncodings(t) {
		for _, commitment := range listSmallOrderEncodings(t) {
			messages = append(messages, signedMessage{
				publicKey: publicKey, signature: [64]byte(slices.Concat(commitment[:], make([]byte, 32))),
			})
		}
	}
	for _, signed := range addHints(messages) {
		hints := append(listWrongHints(signed.hint), Hint{})
		// The other square roots: each of the two points negated.
		negatedKey, negatedSignature := signed.publicKey, signed.signature
		negatedKey[31] ^= 0x80
		negatedSignature[31] ^= 0x80
		otherRoots := []Hint{ComputeHint(&negatedKey, &signed.signature), ComputeHint(&signed.publicKey, &negatedSignature)}
		var variants []signedMessage
		var expected []bool
		for _, hint := range slices.Concat(otherRoots, hints[:3], []Hint{signed.hint}, otherRoots, hints) {
			variants, expected = append(variants, signed), append(expected, hint == signed.hint)
			variants[len(variants)-1].hint = hint
		}
		require.Equal(t, expected, verifyMessages(variants), "key %x, signature %x", signed.publicKey, signed.signature)
	}
}

// FuzzHint checks that a hint decides the verdict of its own signature, and of no other.
func FuzzHint(f *testing.F) {
	valid := signMessages(rand.New(rand.NewPCG(17, 18)), 6, 2)
	f.Add(valid[0].hint[:], uint8(0))
	f.Add([]byte{}, uint8(3))
	f.Fuzz(func(t *testing.T, hintBytes []byte, position uint8) {
		messages, index := slices.Clone(valid), int(position)%len(valid)
		messages[index].hint = Hint(append(slices.Clone(hintBytes), make([]byte, HintSize)...))
		expected := slices.Repeat([]bool{true}, len(valid))
		expected[index] = messages[index].hint == valid[index].hint
		require.Equal(t, expected, verifyMessages(messages))
	})
}
