package signer_test

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/signer/proof"
)

func TestNodeReadsTrustRootWithoutAView(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "main")
	c.runAdmin("key", "generate", "validator", "--chain-id", chainID)
	credential := c.issueCredential("node", "validator")
	node := startClient(t, credential)
	waitForRoot := func(height int64) (root *proof.TrustRoot) {
		require.Eventually(t, func() bool {
			root, _ = node.PollTrustRoot()
			return root != nil && root.Height == height
		}, waitTimeout, 20*time.Millisecond)
		return root
	}
	require.Empty(t, waitForRoot(0).Validators)

	genesisPath := filepath.Join(t.TempDir(), "genesis.json")
	c.run("genesis", "create", genesisPath, "--chain-id", chainID, "--external-app",
		fmt.Sprintf("--validator=validator:%v:7", credential.PublicKey))
	c.runAdmin("signer", "pin", "--genesis", genesisPath)
	require.Equal(t, []proof.RootValidator{{PublicKey: credential.PublicKey, Power: 7}}, waitForRoot(1).Validators)
}
