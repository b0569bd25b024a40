package transaction

import (
	"crypto/ed25519"
	"encoding/hex"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/signature"
)

var (
	testKey    = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	testDomain = NewDomain("demo-1")
)

func TestTransferLayout(t *testing.T) {
	encoded := (&Transaction{
		Kind: KindTransfer, Nonce: 2, Fee: 3, Target: Address{0xAA}, Amount: 4, Memo: []byte("hi"),
	}).Sign(testDomain, testKey)
	signed, hint, signatureBytes := SplitSignature(encoded)
	require.Equal(t,
		"0101"+hex.EncodeToString(testDomain[:4])+hex.EncodeToString(testKey[32:])+"0000000000000002"+"0000000000000003"+
			"aa00000000000000000000000000000000000000"+"0000000000000004"+"0002"+"6869", hex.EncodeToString(signed))
	require.Len(t, encoded, TransferSize+2)
	require.True(t, ed25519.Verify(ed25519.PublicKey(testKey[32:]), append(testDomain[:], signed...), signatureBytes[:]))
	require.Equal(t, signature.ComputeHint((*[32]byte)(testKey[32:]), signatureBytes), *hint)
	require.Equal(t, slices.Concat(signed, hint[:], signatureBytes[:]), encoded)
	for size := range encoded {
		_, err := Decode(encoded[:size])
		require.ErrorIs(t, err, ErrMalformed, "size %d", size)
	}
}

func TestParseAddress(t *testing.T) {
	address, err := ParseAddress(" 0Xab00000000000000000000000000000000000000\r\n")
	require.NoError(t, err)
	require.Equal(t, Address{0xAB}, address)
	_, err = ParseAddress("ab00")
	require.ErrorContains(t, err, "40 hexadecimal digits")
}

func TestParseNameRejectsControlCharacters(t *testing.T) {
	for _, text := range []string{"a\x1b[2J", "a\x00b", "a\nb", "\xff", "123456789012345678901234567890123"} {
		_, err := ParseName(text)
		require.Error(t, err, "%q", text)
	}
}

// FuzzDecode checks that every accepted input is the only encoding of its value.
func FuzzDecode(f *testing.F) {
	for kind := KindTransfer; kind <= KindRotateKey; kind++ {
		f.Add((&Transaction{
			Kind: kind, PossessionProof: &[64]byte{1}, Amount: 5, Name: Name{'a'}, Memo: []byte("memo"),
		}).Sign(testDomain, testKey))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		decoded, err := Decode(encoded)
		if err != nil {
			require.ErrorIs(t, err, ErrMalformed)
			return
		}
		expected, _, _ := SplitSignature(encoded)
		actual, _, _ := SplitSignature(decoded.Sign(testDomain, testKey))
		copy(actual[2:], decoded.ChainTag[:])
		copy(actual[6:], decoded.SenderKey[:])
		require.Equal(t, expected, actual)
	})
}
