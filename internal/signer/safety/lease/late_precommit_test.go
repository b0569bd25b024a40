package lease_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/signertest"
)

var (
	firstPrecommit = chain.Position{Height: 4, Step: chain.StepPrecommit}
	secondPrevote  = chain.Position{Height: 4, Round: 1, Step: chain.StepPrevote}
)

// repeatVote repeats a request as the front end does, and returns the last outcome.
func (n *network) repeatVote(
	replica *signertest.Process, position chain.Position, block chain.BlockID,
) protocol.Outcome {
	var outcome *protocol.Outcome
	for range 3 {
		outcome = n.sendVote(replica, position, block)
		n.Advance(time.Second)
	}
	return *outcome
}

// checkPrecommitAfterRestarts requests firstPrecommit from both key holders, after castVotes and each kind of restart.
func checkPrecommitAfterRestarts(
	t *testing.T, expected protocol.Outcome, castVotes func(n *network, a, b *signertest.Process),
) {
	for name, setup := range map[string]struct {
		// restartedIndexes is nil for a resume, before which the replica at restoredIndex loses its votes.
		restartedIndexes []int
		restoredIndex    int
	}{
		"a": {restartedIndexes: []int{0}}, "b": {restartedIndexes: []int{1}}, "w": {restartedIndexes: []int{witnessIndex}},
		"each":   {restartedIndexes: []int{witnessIndex, 0, 1, witnessIndex}},
		"resume": {restoredIndex: -1}, "restored a": {restoredIndex: 0}, "restored b": {restoredIndex: 1},
		"restored w": {restoredIndex: witnessIndex},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, largePower)
			cluster := n.startGenerated(3)
			backups := copyDisks(cluster)
			n.nodeID = primaryID
			castVotes(n, cluster.Replicas[0], cluster.Replicas[1])
			n.InFlight, n.IsHeld = nil, nil
			n.Advance(time.Second)
			for _, index := range setup.restartedIndexes {
				cluster.Restart(index, nil, "")
				n.Advance(time.Second)
			}
			if setup.restartedIndexes == nil {
				n.restartAndResume(cluster, setup.restoredIndex, backups[max(0, setup.restoredIndex)])
			}
			for index, replica := range cluster.Replicas[:witnessIndex] {
				require.Equal(t, expected, n.repeatVote(replica, firstPrecommit, polkaBlock), "index=%d", index)
			}
			next := chain.Position{Height: 4, Round: 1, Step: chain.StepPrecommit}
			require.Equal(t, protocol.OutcomeSigned, n.repeatVote(cluster.Replicas[1], next, otherBlock))
		})
	}
}

func TestRecordedPrecommitIsNotIssuedAfterLaterPrevote(t *testing.T) {
	checkPrecommitAfterRestarts(t, protocol.OutcomeClosed, func(n *network, a, b *signertest.Process) {
		n.Isolate(a)
		n.sendVote(a, firstPrecommit, polkaBlock)
		n.nodeID = standbyID
		n.sendVote(b, secondPrevote, otherBlock)
		n.Settle()
		require.Equal(n.t, otherBlock.Hash, n.signed[secondPrevote][0].Block.Hash)
	})
}

func TestIssuedPrecommitIsRepeatedAfterLaterPrevote(t *testing.T) {
	checkPrecommitAfterRestarts(t, protocol.OutcomeSigned, func(n *network, a, _ *signertest.Process) {
		require.Equal(n.t, protocol.OutcomeSigned, n.repeatVote(a, firstPrecommit, polkaBlock))
		require.Equal(n.t, protocol.OutcomeSigned, n.repeatVote(a, secondPrevote, otherBlock))
	})
}
