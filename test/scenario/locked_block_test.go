package scenario_test

import (
	"context"
	"testing"
	"time"

	rpchttp "github.com/cometbft/cometbft/rpc/client/http"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/testnet/history"
	"github.com/haltsafe/haltsafe/internal/testnet/localnet"
	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
	"github.com/haltsafe/haltsafe/internal/testnet/testnettest"
)

// waitForUndecidedLock returns a precommit for a block by validator 1, at a height that no node has decided.
func waitForUndecidedLock(t *testing.T, network *localnet.Network) (lock chain.Message) {
	handlers := history.Handlers{}
	history.AddHandler(handlers, func(signature history.Signature) error {
		message, err := signature.DecodeMessage()
		if signature.PublicKey == network.Manifest.Keys[0] && message.Step == chain.StepPrecommit &&
			!message.Block.IsNil() && message.Height > lock.Height {
			lock = message
		}
		return err
	})
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		require.NoError(collect, history.ReadLines([]string{network.GetHistoryDirectory()}, handlers.Dispatch))
		require.Greater(collect, lock.Height, network.GetHeight())
	}, waitTimeout, 20*time.Millisecond)
	return lock
}

// Validator 4 is down, and the slow disk of validator 3 holds back its precommit. After the power loss validator 4
// takes its place, so the chain needs the locked block at a node that never saw it, when no lane holds its batches.
func TestCommitLockedBlockAfterPowerLossEverywhere(t *testing.T) {
	t.Parallel()
	options := localnet.Options{
		Scenario: scenario.NewUniform(4, 0), Executable: testnettest.BuildBinary(t),
		HistoryDirectory: "history",
	}
	options.EditGenesis = func(genesis *chain.Genesis) { genesis.Params.BlockIntervalMs = 250 }
	network := testnettest.Start(t, options)
	loadContext, stopLoad := context.WithCancel(t.Context())
	loadResult := make(chan error)
	go func() { loadResult <- network.RunLoad(loadContext) }()
	defer func() {
		stopLoad()
		t.Logf("load ended with error %v", <-loadResult)
	}()
	startEvent := func(event scenario.Event, who string) (end func() error) {
		event.Who = []string{who}
		end, err := network.ApplyEvent(t.Context(), event)
		require.NoError(t, err)
		return end
	}
	powerLoss := scenario.Event{Do: scenario.PowerLoss}
	restartAbsent := startEvent(powerLoss, "validator:4")
	startEvent(scenario.Event{Do: scenario.SlowDisk, FlushTime: new(scenario.Milliseconds(700))}, "node:3")

	// On a starved machine the power loss can miss the lock. That attempt proves nothing and is repeated.
	for range 8 {
		firstLock := waitForUndecidedLock(t, network)
		lock := firstLock
		for lock.Height == firstLock.Height { // The block after a slow height has transactions.
			lock = waitForUndecidedLock(t, network)
		}
		restartSlow, restartLocked := startEvent(powerLoss, "validator:3"), startEvent(powerLoss, "validator:1-2")
		isDecided := network.GetHeight() >= lock.Height
		require.NoError(t, restartLocked())
		if isDecided {
			require.NoError(t, restartSlow())
			continue
		}
		require.NoError(t, restartAbsent())
		absent, err := network.SelectMembers([]string{"node:4"})
		require.NoError(t, err)
		client, err := rpchttp.New(absent[0].GetURL(), "/websocket")
		require.NoError(t, err)
		require.EventuallyWithT(t, func(collect *assert.CollectT) {
			committed, err := client.Block(t.Context(), &lock.Height)
			require.NoError(collect, err)
			require.Equal(collect, lock.Block.ToComet(), committed.BlockID)
			t.Logf("locked block %d has %d transactions", lock.Height, len(committed.Block.Txs))
		}, waitTimeout, pollInterval)
		return
	}
	require.Fail(t, "no power loss preceded the decision of a locked block")
}
