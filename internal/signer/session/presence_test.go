package session_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
)

// After a halt height, the next proposer may have stored a commit without the precommit that the key signed last.
func TestMissAfterRestartDoesNotDenyPrecommit(t *testing.T) {
	network, first := startLiveNetwork(t, 3)
	require.True(t, network.view.LastCommit.Signers.Has(0))
	commit := &chain.VoteGroup{Message: network.view.LastCommit.Message}
	for _, node := range network.nodes[1:] {
		index, _ := network.view.State.LastValidators.IndexOf(node.address)
		commit.Add(index, node.findResult(commit.Message).Signed.Signature)
	}
	network.view.LastCommit = commit
	first.restart(first.links[0].process, first.links[1].process, first.links[2].process)
	network.runUntilReady(first)
	network.commitBlocks(1)

	missed := first.getStatus().Missed
	require.Len(t, missed, 1)
	require.Equal(t, commit.Height, missed[0].FirstHeight)
	require.Equal(t, "the precommit was signed, but reached the next proposer too late", missed[0].Reason)
}
