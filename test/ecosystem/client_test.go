package ecosystem_test

import (
	"regexp"
	"slices"
	"testing"
	"time"

	cmthttp "github.com/cometbft/cometbft/rpc/client/http"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/client"
	"github.com/haltsafe/haltsafe/internal/rpc/rpcclient"
	"github.com/haltsafe/haltsafe/internal/testnet/homes"
	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
)

func (n *testNetwork) receiveEvent(t *testing.T, events <-chan coretypes.ResultEvent) cmttypes.TMEventData {
	t.Helper()
	select {
	case event := <-events:
		return event.Data
	case <-n.ctx.Done():
		require.FailNow(t, "no event arrived")
		return nil
	}
}

// mayHaveSeenPolka reports whether a running node has prevotes of three of the four validators, or has left round 0.
func (n *testNetwork) mayHaveSeenPolka(t *testing.T) bool {
	pattern := regexp.MustCompile(`"prevotes_bit_array":"BA\{4:(_?x){3}|"height/round/step":"\d+/[1-9]`)
	return slices.ContainsFunc(n.urls, func(url string) bool {
		node, err := cmthttp.New(url, "/websocket")
		require.NoError(t, err)
		state, err := node.ConsensusState(n.ctx)
		return err == nil && pattern.Match(state.RoundState)
	})
}

func TestGoClientFollowsChainThroughHalt(t *testing.T) {
	network := startNetwork(t, []int64{4, 100})
	ctx, comet := network.ctx, network.comet
	require.NoError(t, comet.Start())
	t.Cleanup(func() { require.NoError(t, comet.Stop()) })
	subscribe := func(eventType string) <-chan coretypes.ResultEvent {
		events, err := comet.Subscribe(ctx, "test", cmttypes.QueryForEvent(eventType).String(), 1000)
		require.NoError(t, err)
		return events
	}
	updates := subscribe(cmttypes.EventValidatorSetUpdates)
	transactions := subscribe(cmttypes.EventTx)
	blocks := subscribe(cmttypes.EventNewBlock)
	previous := network.receiveEvent(t, blocks).(cmttypes.EventDataNewBlock)

	params, err := network.wallet.GetParams(ctx)
	require.NoError(t, err)
	changeHeight := network.sendTransaction(t, client.NewDelegate(network.validators[3], 10*params.StakePerPower))
	require.Equal(t, changeHeight, network.receiveEvent(t, transactions).(cmttypes.EventDataTx).Height)
	require.EqualValues(t, 110,
		network.receiveEvent(t, updates).(cmttypes.EventDataValidatorSetUpdates).ValidatorUpdates[0].VotingPower)
	followBlocks := func(lastHeight int64) {
		for previous.Block.Height < lastHeight {
			current := network.receiveEvent(t, blocks).(cmttypes.EventDataNewBlock)
			require.NoError(t, current.Block.ValidateBasic())
			require.Equal(t, previous.BlockID, current.Block.LastBlockID)
			validators, err := comet.Validators(ctx, &previous.Block.Height, nil, nil)
			require.NoError(t, err)
			set := cmttypes.NewValidatorSet(validators.Validators)
			require.Equal(t, previous.Block.Height >= changeHeight+2, set.TotalVotingPower() == 410)
			require.NoError(t, set.VerifyCommit(homes.ChainID, previous.BlockID, previous.Block.Height,
				current.Block.LastCommit))
			previous = current
		}
	}
	followBlocks(changeHeight + 3)

	batch := comet.NewBatch()
	peers, err := batch.NetInfo(ctx)
	require.NoError(t, err)
	status, err := batch.Status(ctx)
	require.NoError(t, err)
	_, err = batch.Send(ctx)
	require.NoError(t, err)
	require.Equal(t, 3, peers.NPeers)
	require.EqualValues(t, 110, status.ValidatorInfo.VotingPower)

	transfer := network.signTransfer(t)
	restart, err := network.ApplyEvent(ctx, scenario.Event{Do: scenario.Kill, Who: []string{"validator:1-2"}})
	require.NoError(t, err)
	var liveness rpcclient.Liveness
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		status, err := rpcclient.New(network.urls[0]).GetStatus(ctx)
		require.NoError(collect, err)
		liveness = status.Liveness
		require.True(collect, liveness.Halted)
		require.EqualValues(collect, 210, liveness.ReachablePower)
	}, testTimeout, 200*time.Millisecond)
	require.ElementsMatch(t, []string{network.validators[0].String(), network.validators[1].String()},
		[]string{liveness.Missing[0].Address, liveness.Missing[1].Address})
	_, err = comet.BroadcastTxCommit(ctx, transfer)
	require.ErrorContains(t, err, "chain is halted at height")
	_, err = network.wallet.Commit(ctx, transfer)
	require.ErrorContains(t, err, "may still commit: RPC error")
	latest, err := comet.Block(ctx, nil)
	if err != nil { // The validators were killed between a polka and their precommits.
		require.ErrorContains(t, err, "other nodes may have committed the next block")
		require.True(t, network.mayHaveSeenPolka(t), "no validator can have precommitted the next block")
		latest, err = comet.Block(ctx, &liveness.Height)
	}
	require.NoError(t, err)
	require.Equal(t, liveness.Height, latest.Block.Height)

	require.NoError(t, restart())
	committed := network.receiveEvent(t, transactions).(cmttypes.EventDataTx)
	require.Equal(t, transfer, committed.Tx)
	followBlocks(committed.Height + 1)
}
