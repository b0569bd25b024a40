package lease_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/safety/lease"
	"github.com/haltsafe/haltsafe/internal/signer/signertest"
)

func TestResumeAfterLostSplitSignsOneVote(t *testing.T) {
	for loserIndex := range 2 {
		n := newNetwork(t, largePower)
		cluster, prevote := n.startGenerated(3), chain.Position{Height: 4, Step: chain.StepPrevote}
		loser, winner, witness := cluster.Replicas[loserIndex], cluster.Replicas[1-loserIndex], cluster.Replicas[witnessIndex]
		isLoserIsolated := true
		n.IsHeld = func(from, to *signertest.Process) bool {
			return from == witness && to == winner || isLoserIsolated && (from == loser || to == loser)
		}
		n.sendVote(loser, prevote, nilBlock)
		n.sendVote(winner, prevote, polkaBlock)
		n.Settle()
		isLoserIsolated = false
		n.Settle()
		n.sendVote(loser, prevote, nilBlock)
		n.Settle()

		witness.Stop()
		cluster.Restart(loserIndex, nil, "")
		n.Advance(20 * time.Second)
		n.showChain(cluster.Replicas[0], 3)
		require.NoError(t, n.resumeKey(cluster, &lease.Halt{Height: 3}))
		outcome := n.sendVote(cluster.Replicas[loserIndex], prevote, nilBlock)
		n.Advance(time.Second)
		require.Equal(t, protocol.OutcomeSigned, *outcome, "loserIndex=%d", loserIndex)
		require.Len(t, n.signed[prevote], 1)
	}
}

func TestLostPrecommitBlocksNoPrevoteWithoutWitness(t *testing.T) {
	n := newNetwork(t, largePower)
	cluster, precommit := n.startGenerated(3), chain.Position{Height: 4, Step: chain.StepPrecommit}
	a, b := cluster.Replicas[0], cluster.Replicas[1]
	n.Isolate(a)
	n.nodeID = primaryID
	n.sendVote(a, precommit, polkaBlock)
	n.nodeID = standbyID
	n.sendVote(b, precommit, nilBlock)
	n.Settle()
	n.IsHeld = nil
	n.Settle()
	require.True(t, n.signed[precommit][0].Block.IsNil())

	cluster.Replicas[witnessIndex].Stop()
	outcome := n.sendVote(b, chain.Position{Height: 4, Round: 1, Step: chain.StepPrevote}, otherBlock)
	n.Advance(2 * lease.NilTakeoverDelay)
	require.Equal(t, protocol.OutcomeSigned, *outcome)
}

func TestResumeKeepsLockOfPeers(t *testing.T) {
	n := newNetwork(t, largePower)
	n.reachesPeerPort = true
	cluster, prevote := n.startGenerated(3), chain.Position{Height: 4, Round: 3, Step: chain.StepPrevote}
	cluster.Replicas[1].Stop()
	n.nodeID = primaryID
	require.Equal(t, bothSigned, n.voteAt(cluster.Replicas[0], 4, polkaBlock))
	// These votes displace the precommit from those that a resume passes on.
	for round := int32(1); round < prevote.Round; round++ {
		for _, step := range []chain.Step{chain.StepPrevote, chain.StepPrecommit} {
			n.sendVote(cluster.Replicas[0], chain.Position{Height: 4, Round: round, Step: step}, nilBlock)
			n.Settle()
		}
	}
	cluster = n.restartCluster(cluster, copyDisks(cluster), "")
	n.showChain(cluster.Replicas[0], 3)
	require.NoError(t, n.resumeKey(cluster, &lease.Halt{Height: 3}))
	n.nodeID = standbyID
	n.sendVote(cluster.Replicas[1], prevote, otherBlock)
	n.Advance(2 * lease.NilTakeoverDelay)
	require.Len(t, n.signed[prevote], 1)
	require.Equal(t, polkaBlock.Hash, n.signed[prevote][0].Block.Hash)
}

func TestSecondResumeKeepsLockAfterLogLoss(t *testing.T) {
	n := newNetwork(t, largePower)
	n.reachesPeerPort = true
	cluster, prevote := n.startGenerated(3), chain.Position{Height: 4, Round: 6, Step: chain.StepPrevote}
	backups := copyDisks(cluster)
	cluster.Replicas[1].Stop()
	n.nodeID = primaryID
	require.Equal(t, bothSigned, n.voteAt(cluster.Replicas[0], 4, polkaBlock))
	// These votes displace the precommit from those that a resume passes on.
	for round := int32(1); round < prevote.Round-1; round++ {
		n.sendVote(cluster.Replicas[0], chain.Position{Height: 4, Round: round, Step: chain.StepPrevote}, polkaBlock)
		n.Settle()
	}
	n.restartAndResume(cluster, 0, backups[0])
	// The restored log is intact again once it accepts a vote.
	n.nodeID = standbyID
	n.sendVote(cluster.Replicas[0], chain.Position{Height: 4, Round: 5, Step: chain.StepPrevote}, polkaBlock)
	n.Advance(2 * lease.NilTakeoverDelay)
	n.stopCluster(cluster)
	a := cluster.Restart(0, nil, "")
	cluster.Restart(1, nil, "")
	n.Advance(20 * time.Second)
	n.showChain(a, 3)
	require.NoError(t, n.resumeKey(cluster, &lease.Halt{Height: 3}))
	n.sendVote(a, prevote, otherBlock)
	n.Advance(2 * lease.NilTakeoverDelay)
	require.Len(t, n.signed[prevote], 1)
	require.Equal(t, polkaBlock.Hash, n.signed[prevote][0].Block.Hash)
}
