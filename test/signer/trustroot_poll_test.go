package signer_test

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/signer/client"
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

func TestNodeReadsTrustRootAfterRemovalOfItsFirstKey(t *testing.T) {
	t.Parallel()
	c, nodeHome := startCluster(t, "main"), t.TempDir()
	c.runAdmin("key", "generate", "first", "second", "--chain-id", chainID)
	c.runAdmin("signer", "credential", "issue", "node", "--all-keys", "--node-home", nodeHome)
	credential, err := client.ReadCredential(client.CredentialPath(nodeHome, "main"))
	require.NoError(t, err)
	c.runAdmin("signer", "backup", "--output", c.Join("backup"))
	c.runAdmin("key", "remove", credential.ListKeys()[0].Address().String(), "--yes", "--backup", c.Join("backup"))
	node := startClient(t, credential)
	require.Eventually(t, func() bool {
		root, _ := node.PollTrustRoot()
		return root != nil
	}, waitTimeout, 20*time.Millisecond)
}
