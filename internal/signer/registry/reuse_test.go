package registry

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/pki"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

func TestCertificateWithoutChainServesNoEntryReusedInVersion2(t *testing.T) {
	generated, imported, reused := Key{Revision: 1, Activated: true}, Key{Revision: 2, Activated: true}, Key{Revision: 1}
	for name, test := range map[string]struct {
		first, second Key
		expected      []string
	}{
		"generated":                {generated, reused, []string{"first-1"}},
		"imported":                 {imported, reused, []string{"first-1"}},
		"generated and recovered":  {generated, imported, []string{"first-1"}},
		"imported and recovered":   {imported, imported, nil},
		"imported without history": {reused, reused, nil},
		"removed":                  {Key{Revision: 2, Activated: true, Removed: true}, reused, nil},
	} {
		test.first.ChainID, test.second.ChainID = "first-1", "second-1"
		contents := Registry{Keys: map[protocol.KeyID]Key{test.first.ID(): test.first, test.second.ID(): test.second}}
		var chainIDs []string
		for _, key := range contents.ListKeys() {
			if key.IsUsableBy(pki.Subject{Role: pki.RoleNode, Keys: []chain.PublicKey{key.PublicKey}}) {
				chainIDs = append(chainIDs, key.ChainID)
			}
		}
		require.Equal(t, test.expected, chainIDs, name)
	}
}
