package catchup_test

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/node"
	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
)

// The network plays a false chain that is still below trusted_height when the node joins it.
func TestNodeNeitherServesNorFollowsChainWithoutTrustedBlock(t *testing.T) {
	network := startWithStorage(t, node.StorageConfig{CheckpointInterval: 50})
	member, client := selectNode(t, network, "node:4")
	requireBlocks(t, network, "node:4", 3)
	restart, resume := applyEvent(t, network, scenario.Kill, "node:4"), applyEvent(t, network, scenario.Kill, "node:2-3")
	config, err := node.LoadConfig(member.Home)
	require.NoError(t, err)
	config.Catchup = node.CatchupConfig{TrustedHeight: network.GetHeight() + 15, TrustedHash: strings.Repeat("AB", 32)}
	require.NoError(t, node.SaveConfig(member.Home, config))
	require.NoError(t, restart())
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		_, err := client.Status(t.Context())
		require.NoError(collect, err)
	}, waitTimeout, 10*time.Millisecond)
	_, err = client.Block(t.Context(), new(int64(2)))
	require.ErrorContains(t, err, "catching up to catchup.trusted_height")

	require.NoError(t, resume())
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		log, err := os.ReadFile(network.Directory.Join("logs", member.Name+".log"))
		require.NoError(collect, err)
		require.Contains(collect, string(log), "but trusted_hash is")
	}, waitTimeout, 50*time.Millisecond)
}
