// Package catchup_test returns real nodes to a running network with old and empty disks.
package catchup_test

import (
	"context"
	"os"
	"testing"
	"time"

	rpchttp "github.com/cometbft/cometbft/rpc/client/http"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/node"
	"github.com/haltsafe/haltsafe/internal/testnet/homes"
	"github.com/haltsafe/haltsafe/internal/testnet/layout"
	"github.com/haltsafe/haltsafe/internal/testnet/localnet"
	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
	"github.com/haltsafe/haltsafe/internal/testnet/testnettest"
)

const (
	waitTimeout        = 3 * time.Minute
	checkpointInterval = 10
	// absenceBlocks exceeds the two checkpoints, and the delay of their writes, that a pruning node keeps.
	absenceBlocks = 4 * checkpointInterval
)

func applyEvent(t *testing.T, network *localnet.Network, action scenario.Action, who string) (end func() error) {
	event := scenario.Event{Do: action, Who: []string{who}}
	if action == "snapshot" || action == "restore" {
		event.ID = "early"
	}
	end, err := network.ApplyEvent(t.Context(), event)
	require.NoError(t, err)
	return end
}

func waitForBlocks(t *testing.T, network *localnet.Network, blockCount int64) {
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	require.NoError(t, network.WaitForHeight(ctx, network.GetHeight()+blockCount))
}

func selectNode(t *testing.T, network *localnet.Network, who string) (*localnet.Member, *rpchttp.HTTP) {
	members, err := network.SelectMembers([]string{who})
	require.NoError(t, err)
	client, err := rpchttp.New(members[0].GetURL(), "/websocket")
	require.NoError(t, err)
	return members[0], client
}

// Of four equal validators, the first is stopped after the last one, so the chain resumes only if
// the returning node catches up and votes.
func TestResumeHaltedChainWithReturningNode(t *testing.T) {
	binary := testnettest.BuildBinary(t)
	for name, test := range map[string]struct {
		damage       scenario.Action
		retainBlocks int64
		expectedLog  string
	}{
		"old disk from blocks":     {"restore", 0, "caught up from blocks"},
		"empty disk from blocks":   {"wipe", 0, "caught up from blocks"},
		"old disk from snapshot":   {"restore", 5, "restored a snapshot"},
		"empty disk from snapshot": {"wipe", 5, "restored a snapshot"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network := testnettest.Start(t, localnet.Options{Scenario: scenario.NewUniform(4, 0), Executable: binary,
				LogLevel: "info", Edits: homes.Edits{
					EditGenesis: func(genesis *chain.Genesis) { genesis.Params.BlockIntervalMs = 50 },
					EditNode: func(_ *layout.Process, config *node.Config) {
						config.Storage = node.StorageConfig{RetainBlocks: test.retainBlocks, CheckpointInterval: checkpointInterval}
					},
				}})
			applyEvent(t, network, "snapshot", "node:4")
			waitForBlocks(t, network, 5)
			restartNode := applyEvent(t, network, "power_loss", "node:4")
			applyEvent(t, network, test.damage, "node:4")
			waitForBlocks(t, network, absenceBlocks)
			applyEvent(t, network, "kill", "node:1")
			require.NoError(t, restartNode())
			waitForBlocks(t, network, 5)

			returned, returnedClient := selectNode(t, network, "node:4")
			_, referenceClient := selectNode(t, network, "node:2")
			require.EventuallyWithT(t, func(collect *assert.CollectT) {
				actual, err := returnedClient.Header(t.Context(), nil)
				require.NoError(collect, err)
				expected, err := referenceClient.Header(t.Context(), &actual.Header.Height)
				require.NoError(collect, err)
				require.Equal(collect, expected.Header.Hash(), actual.Header.Hash())
			}, waitTimeout, 50*time.Millisecond)
			log, err := os.ReadFile(network.Directory.Join("logs", returned.Name+".log"))
			require.NoError(t, err)
			require.Contains(t, string(log), test.expectedLog)
		})
	}
}
