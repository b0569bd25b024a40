package gossip

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
)

func TestReportDoubleVoteAfterDecoy(t *testing.T) {
	for _, signers := range [][]int{{3}, {1, 2, 3}} {
		node := newIsolatedNode(t, chaintest.NewChain(1, 1, 1, 1))
		for voteTime := range int64(2) {
			decoy := newVote(1, 0, chain.StepPrecommit, chain.BlockID{Time: voteTime})
			require.NoError(t, node.receiveVotes(node.signVotes(decoy, 3)))
		}
		require.Empty(t, node.conflicts)
		require.NoError(t, node.receiveVotes(node.signVotes(newVote(1, 0, chain.StepPrecommit, testBlockID), signers...)))
		require.Equal(t, []int{3}, node.conflicts)
	}
}

func TestReportEarlyDoubleVoteOnceItsHeightBegins(t *testing.T) {
	node := newIsolatedNode(t, chaintest.NewChain(1, 1, 1, 1))
	for _, block := range []chain.BlockID{{}, testBlockID} {
		require.NoError(t, node.receiveVotes(node.signVotes(newVote(2, 0, chain.StepPrevote, block), 3)))
	}
	require.Empty(t, node.conflicts)
	node.SetState(advanceState(t, node.State), nil)
	node.dispatchEvents()
	require.Equal(t, []int{3}, node.conflicts)
}
