package keystore_test

import (
	"crypto/ed25519"
	"crypto/sha512"
	"testing"

	"filippo.io/edwards25519"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/haltsafe/haltsafe/internal/signer/keystore"
)

func TestExpandedKeySignsExactlyAsItsSeed(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		seed := rapid.SliceOfN(rapid.Byte(), ed25519.SeedSize, ed25519.SeedSize).Draw(t, "seed")
		message := rapid.SliceOf(rapid.Byte()).Draw(t, "message")
		digest := sha512.Sum512(seed)
		scalar, err := edwards25519.NewScalar().SetBytesWithClamping(digest[:32])
		require.NoError(t, err)
		expanded, err := keystore.NewPrivateKey(append(scalar.Bytes(), digest[32:]...))
		require.NoError(t, err)
		signature := expanded.Sign(message)
		require.Equal(t, ed25519.Sign(ed25519.NewKeyFromSeed(seed), message), signature[:])
	})
}

func TestSaltedSignatureIsValidAndHasItsOwnNonce(t *testing.T) {
	digest := sha512.Sum512([]byte("secret"))
	scalar, err := edwards25519.NewScalar().SetUniformBytes(digest[:])
	require.NoError(t, err)
	// The first half of a signature is the commitment to its nonce.
	isNonceUsed := map[[32]byte]bool{}
	for _, secret := range [][]byte{digest[:32], digest[32:], append(scalar.Bytes(), digest[32:]...)} {
		key, err := keystore.NewPrivateKey(secret)
		require.NoError(t, err)
		publicKey := key.GetPublicKey()
		for _, message := range [][]byte{[]byte("first"), []byte("second")} {
			unsalted := key.Sign(message)
			isNonceUsed[[32]byte(unsalted[:])] = true
			for salt := range uint64(3) {
				signature := key.SignWithSalt(salt, message)
				require.True(t, ed25519.Verify(publicKey[:], message, signature[:]))
				require.Equal(t, signature, key.SignWithSalt(salt, message))
				require.False(t, isNonceUsed[[32]byte(signature[:])], "salt=%d message=%q", salt, message)
				isNonceUsed[[32]byte(signature[:])] = true
			}
		}
	}
}
