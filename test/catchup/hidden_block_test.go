package catchup_test

import (
	"testing"
	"time"

	cmtclient "github.com/cometbft/cometbft/rpc/client"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/rpc/rpcclient"
	"github.com/haltsafe/haltsafe/internal/testnet/homes"
	"github.com/haltsafe/haltsafe/internal/testnet/localnet"
	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
	"github.com/haltsafe/haltsafe/internal/testnet/testnettest"
)

// Every block needs all three validators. The operator is cut off while its precommit, the last one, waits for the
// signer's slow disks, so only its own nodes commit the block.
func TestHaltedNodeThatMayLackBlockAnswersOnlyForItsHeight(t *testing.T) {
	t.Parallel()
	network := testnettest.Start(t, localnet.Options{Scenario: scenario.NewUniform(3, 1), Edits: homes.Edits{
		EditGenesis: func(genesis *chain.Genesis) { genesis.Params.BlockIntervalMs = 1000 },
	}})
	lagging, rpc := selectNode(t, network, "node:3")
	_, primary := selectNode(t, network, "primary")
	startEvent(t, network, scenario.Event{
		Do: scenario.SlowDisk, Who: []string{"signer"}, FlushTime: new(scenario.Milliseconds(400)),
	})
	// On a starved machine the cut can miss the precommits. That attempt proves nothing and is repeated.
	for range 8 {
		waitForBlocks(t, network, 3)
		waitForTwoPrecommits(t, primary, primary)
		heal := startEvent(t, network, scenario.Event{
			Do: scenario.Cut, A: []string{"primary", "standby"}, B: []string{"validator:2-3"},
		})
		waitForHalt(t, lagging)
		status, err := rpcclient.New(lagging.GetURL()).GetStatus(t.Context())
		require.NoError(t, err)
		if status.Liveness.Height == network.GetHeight() || status.Liveness.MayBeIsolated {
			heal()
			continue
		}
		require.ErrorContains(t, queryState(t, lagging), "other nodes may have committed the next block")
		require.True(t, status.Liveness.MayLackBlock)
		answer, err := rpc.ABCIQueryWithOptions(t.Context(), "/supply", nil,
			cmtclient.ABCIQueryOptions{Height: status.Liveness.Height})
		require.NoError(t, err)
		require.Zero(t, answer.Response.Code, answer.Response.Log)
		checked, err := rpc.BroadcastTxSync(t.Context(), []byte("malformed"))
		require.NoError(t, err, "a transaction must still reach the application")
		require.NotZero(t, checked.Code)
		heal()
		require.Eventually(t, func() bool { return queryState(t, lagging) == nil }, waitTimeout, 50*time.Millisecond)
		return
	}
	require.Fail(t, "no attempt left a block on one side of the cut")
}
