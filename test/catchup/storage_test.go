package catchup_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/node"
	"github.com/haltsafe/haltsafe/internal/testnet/homes"
	"github.com/haltsafe/haltsafe/internal/testnet/layout"
	"github.com/haltsafe/haltsafe/internal/testnet/localnet"
	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
	"github.com/haltsafe/haltsafe/internal/testnet/testnettest"
)

func startWithStorage(t *testing.T, storage node.StorageConfig) *localnet.Network {
	t.Parallel()
	return testnettest.Start(t,
		localnet.Options{Scenario: scenario.NewUniform(4, 0), LogLevel: "info", Edits: homes.Edits{
			EditGenesis: func(genesis *chain.Genesis) { genesis.Params.BlockIntervalMs = 200 },
			EditNode:    func(_ *layout.Process, config *node.Config) { config.Storage = storage },
		}})
}

func TestResumeWithTwoWipedNodesAtCheckpointHeight(t *testing.T) {
	network := startWithStorage(t, node.StorageConfig{RetainBlocks: 5, CheckpointInterval: 1})
	// The restart ends the first segment, so that it is deleted.
	waitForBlocks(t, network, 2)
	require.NoError(t, applyEvent(t, network, scenario.Kill, "node:1-2")())
	waitForBlocks(t, network, 12)
	restartWiped := applyEvent(t, network, "power_loss", "node:3-4")
	survivor, _ := selectNode(t, network, "node:1")
	waitForHalt(t, survivor)
	restartOthers := applyEvent(t, network, "power_loss", "node:1-2")
	applyEvent(t, network, "wipe", "node:3-4")
	require.NoError(t, restartOthers())
	require.NoError(t, restartWiped())
	waitForBlocks(t, network, 5)
}

func TestReportAndFetchDamagedBlocks(t *testing.T) {
	network := startWithStorage(t, node.StorageConfig{RetainBlocks: 3600, CheckpointInterval: 2})
	damaged, client := selectNode(t, network, "node:4")
	waitForBlock := func(height int64) {
		require.Eventually(t, func() bool {
			_, err := client.Block(t.Context(), &height)
			return err == nil
		}, waitTimeout, 10*time.Millisecond, "height %d", height)
	}
	restart := func() error { return nil }
	for range 3 {
		require.NoError(t, restart())
		waitForBlock(network.GetHeight() + 8)
		restart = applyEvent(t, network, scenario.Kill, "node:4")
	}
	paths, err := filepath.Glob(filepath.Join(damaged.Home, "data", "blocks", "*.log"))
	require.NoError(t, err)
	require.NoError(t, os.Remove(paths[1]))
	content, err := os.ReadFile(paths[2])
	require.NoError(t, err)
	content[len(content)/2] ^= 1
	require.NoError(t, os.WriteFile(paths[2], content, 0o600))

	// From here the chain needs the damaged node's votes.
	applyEvent(t, network, scenario.Kill, "node:1")
	require.NoError(t, restart())
	for height := range network.GetHeight() + 3 {
		waitForBlock(height + 1)
	}
	log, err := os.ReadFile(network.Directory.Join("logs", damaged.Name+".log"))
	require.NoError(t, err)
	for _, expected := range []string{"no valid record at offset", "blocks are damaged or missing", "repaired blocks"} {
		require.Contains(t, string(log), expected)
	}
}
