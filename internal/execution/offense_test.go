package execution_test

import (
	"encoding/json"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/app"
	"github.com/haltsafe/haltsafe/internal/app/transaction"
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/execution/executiontest"
)

func listOffenseHeights(block *chain.Block) (heights []int64) {
	for _, evidence := range block.Evidence {
		heights = append(heights, evidence.Height())
	}
	return heights
}

func TestBlockHoldsTheEarliestAndLatestOffense(t *testing.T) {
	for rules, expectedHeights := range map[chain.RulesVersion][]int64{chain.RulesV3: {1}, chain.RulesV4: {1, 4}} {
		network := executiontest.NewNetwork(t, 0, 40, 10)
		network.Genesis.RulesVersion = rules
		node := network.StartNode(t, executiontest.Options{})
		for range 4 {
			block := node.ProposeBlock(t)
			block.Header.Version.App = rules.Encode()
			require.NoError(t, node.ApplyBlock(t.Context(), node.DecideBlock(t, block)))
		}
		state := node.State()
		for _, height := range []int64{2, 5, 4, 1, 3} {
			require.NoError(t, node.SubmitEvidence(newEvidence(t, network, state.Validators, 1, height)))
		}
		for height, expectedError := range map[int64]string{1: "two items of evidence", 2: "block has over"} {
			block := node.ProposeBlock(t)
			block.Evidence = append(block.Evidence, state.StampEvidence(newEvidence(t, network, state.Validators, 1, height)))
			block.Header.EvidenceHash = block.ToCometEvidence().Hash()
			require.ErrorContains(t, validateBlock(t, node, block), expectedError)
		}
		require.Equal(t, expectedHeights, listOffenseHeights(node.CommitBlock(t).Block))
		require.ErrorIs(t, node.SubmitEvidence(newEvidence(t, network, state.Validators, 1, 2)), chain.ErrStaleEvidence)
		require.Equal(t, []int64{5}, listOffenseHeights(node.CommitBlock(t).Block))
		require.Empty(t, node.CommitBlock(t).Block.Evidence)
	}
}

func TestCommittedEarlierOffenseDoesNotShieldLaterStake(t *testing.T) {
	network, options := executiontest.NewNetwork(t, 0, 4000, 10), executiontest.Options{FS: vfs.NewMem()}
	node := network.StartNode(t, options)
	validators := node.State().Validators
	for _, kind := range []transaction.Kind{transaction.KindDelegate, transaction.KindUndelegate} {
		node.CommitBlock(t, network.SignTransaction(transaction.Transaction{
			Kind: kind, Target: transaction.Address(validators.At(1).Address), Amount: 990e6,
		}))
	}
	node.CommitTransferBlocks(t, 3, 0)
	for _, step := range []struct{ offenseHeight, expectedBurned int64 }{{1, 0.5e6}, {2, 0.5e6}, {3, 50e6}, {4, 50e6}} {
		require.NoError(t, node.SubmitEvidence(newEvidence(t, network, validators, 1, step.offenseHeight)))
		node.CommitBlock(t)
		require.NoError(t, node.Close())
		node = network.StartNode(t, options)
		response, err := node.Application.Query(t.Context(), &abci.RequestQuery{Path: app.QuerySupply})
		require.NoError(t, err)
		var supply app.SupplyView
		require.NoError(t, json.Unmarshal(response.Value, &supply))
		require.EqualValues(t, step.expectedBurned, supply.Burned, "offense at height %d", step.offenseHeight)
	}
}

func TestExpiringOffensesDoNotDisplaceAPunishableOne(t *testing.T) {
	network := executiontest.NewNetwork(t, 0, 40, 10)
	network.Genesis.Params.MaxEvidenceAgeBlocks = 100
	node, otherProposer := network.StartNode(t, executiontest.Options{}), network.StartNode(t, executiontest.Options{})
	applyOtherBlocks := func(count int) {
		for _, decision := range otherProposer.CommitTransferBlocks(t, count, 0) {
			require.NoError(t, node.ApplyBlock(t.Context(), decision))
		}
	}
	applyOtherBlocks(100)
	for height := int64(100); height > 0; height-- {
		require.NoError(t, node.SubmitEvidence(newEvidence(t, network, node.State().Validators, 1, height)))
	}
	applyOtherBlocks(63)
	require.Equal(t, []int64{64, 100}, listOffenseHeights(node.CommitBlock(t).Block))
}

func TestOffensesAreListedUntilTheirRangeCoversThem(t *testing.T) {
	network := executiontest.NewNetwork(t, 0, 40, 10)
	node := network.StartNode(t, executiontest.Options{})
	node.CommitTransferBlocks(t, 40, 0)
	validators := node.State().Validators
	submitOffense := func(height int64) error {
		return node.SubmitEvidence(newEvidence(t, network, validators, 1, height))
	}
	require.NoError(t, submitOffense(40))
	for height := range int64(chain.MaxListedOffenses) {
		require.NoError(t, submitOffense(1+height))
		require.Contains(t, listOffenseHeights(node.CommitBlock(t).Block), 1+height)
		require.ErrorIs(t, submitOffense(1+height), chain.ErrStaleEvidence)
	}
	require.ErrorIs(t, submitOffense(30), chain.ErrStaleEvidence)
}
