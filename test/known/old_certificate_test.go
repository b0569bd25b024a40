//go:build known

package known_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/pki"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
)

// A registry of version 2 does not say which of a key's two entries came first.
func TestCertificateWithoutChainServesEntryReusedBeforeUpgrade(t *testing.T) {
	publicKey := chain.PublicKey{1}
	firstID, reusedID := protocol.NewKeyID("old-1", publicKey), protocol.NewKeyID("new-1", publicKey)
	keys := protocol.EncodeJSON(map[protocol.KeyID]registry.Key{
		firstID:  {Name: "first", ChainID: "old-1", PublicKey: publicKey},
		reusedID: {Name: "reused", ChainID: "new-1", PublicKey: publicKey},
	})
	contents, err := registry.Decode(fmt.Appendf(nil,
		`{"version": 2, "cluster": {"name": "main", "members": [{"name": "a", "address": "127.0.0.1:1"}]}, "keys": %s}`,
		keys))
	require.NoError(t, err)
	subject := pki.Subject{Role: pki.RoleNode, Keys: []chain.PublicKey{publicKey}}
	require.True(t, contents.Keys[firstID].IsUsableBy(subject))
	require.True(t, contents.Keys[reusedID].IsUsableBy(subject), fixedMessage)
}
