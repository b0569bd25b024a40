package execution_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/execution"
	"github.com/haltsafe/haltsafe/internal/execution/executiontest"
)

func TestRulesActivateAfterTheFirstHeaderThatNamesThem(t *testing.T) {
	network, options := executiontest.NewNetwork(t, 0, 10), executiontest.Options{FS: vfs.NewMem()}
	network.Genesis.RulesVersion = 0
	node := network.StartNode(t, options)
	proposeEarlierRules := func() *chain.Block {
		block := node.ProposeBlock(t, network.NewTransfers(2)...)
		block.Header.Version.App = 0
		return block
	}
	first := proposeEarlierRules()
	require.NoError(t, validateBlock(t, node, first))
	require.NoError(t, node.ApplyBlock(t.Context(), node.DecideBlock(t, first)))
	require.Equal(t, chain.RulesV1, node.State().Rules)

	node.CommitTransferBlocks(t, 3, 2)
	expected := node.State()
	require.Equal(t, chain.NewestRules, expected.Rules)
	require.EqualValues(t, 3, expected.RulesHeight)
	require.ErrorIs(t, validateBlock(t, node, proposeEarlierRules()), execution.ErrInvalidBlock)

	require.NoError(t, node.Close())
	executiontest.RequireSameState(t, expected, network.StartNode(t, options).State())
}

func TestCommitOfUnknownRulesStopsTheNodeAndStoresNothing(t *testing.T) {
	_, node := startNode(t)
	node.CommitBlock(t)
	block := node.ProposeBlock(t)
	block.Header.Version.App++
	require.ErrorIs(t, validateBlock(t, node, block), execution.ErrInvalidBlock, "one proposer cannot stop a node")
	err := node.ApplyBlock(t.Context(), node.DecideBlock(t, block))
	require.ErrorIs(t, err, chain.ErrUnknownRules)
	require.NotErrorIs(t, err, execution.ErrInvalidBlock)
	require.EqualValues(t, 1, node.Store.Height())
}

func TestBlockOfAMillionEmptyTransactionsIsInvalid(t *testing.T) {
	_, node := startNode(t)
	empties := make([][]byte, 1_000_000)
	block := node.ProposeBlock(t, empties...)
	require.NoError(t, validateBlock(t, node, block), "a proposer takes only as many as are valid")
	block.Transactions = empties
	rehashBlock(node.State(), block)
	require.ErrorIs(t, validateBlock(t, node, block), execution.ErrInvalidBlock)
}
