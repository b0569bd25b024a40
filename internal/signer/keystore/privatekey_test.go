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
