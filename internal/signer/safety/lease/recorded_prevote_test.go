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

var recordedPrevote = chain.Position{Height: 4, Round: 2, Step: chain.StepPrevote}

func (n *network) recordRefusedPrevote(t *testing.T) *signertest.Cluster {
	cluster := n.startGenerated(3)
	n.Isolate(cluster.Replicas[1])
	n.nodeID = primaryID
	require.Equal(t, bothSigned, n.voteAt(cluster.Replicas[0], 4, polkaBlock))
	n.nodeID = standbyID
	n.sendVote(cluster.Replicas[1], recordedPrevote, otherBlock)
	n.Settle()
	n.IsHeld = nil
	n.Settle()
	return cluster
}

func TestLaterLockJustifiesNoRefusedPrevote(t *testing.T) {
	n := newNetwork(t, largePower)
	cluster := n.recordRefusedPrevote(t)
	cluster.Restart(witnessIndex, nil, "")
	n.Advance(time.Second)
	outcome := n.sendVote(cluster.Replicas[1], chain.Position{Height: 4, Round: 3, Step: chain.StepPrecommit}, polkaBlock)
	n.Advance(time.Second)
	require.Equal(t, protocol.OutcomeSigned, *outcome)
	n.sendVote(cluster.Replicas[1], recordedPrevote, otherBlock)
	n.Advance(time.Second)
	require.Empty(t, n.signed[recordedPrevote])
}

func TestQueryAnswerJustifiesNoRefusedPrevote(t *testing.T) {
	n := newNetwork(t, largePower)
	cluster := n.recordRefusedPrevote(t)
	witness := cluster.Restart(witnessIndex, nil, "")
	n.Advance(time.Second)
	n.IsHeld = func(from, to *signertest.Process) bool { return from == witness && to == cluster.Replicas[1] }
	n.repeatVote(cluster.Replicas[1], recordedPrevote, otherBlock)
	n.IsHeld = nil
	require.Equal(t, protocol.OutcomeClosed, n.repeatVote(cluster.Replicas[1], recordedPrevote, otherBlock))
	require.Empty(t, n.signed[recordedPrevote])
}

func TestRefusedPrevoteNeedsPolkaAfterRestarts(t *testing.T) {
	for name, restartedIndexes := range map[string][]int{
		"a": {0}, "b": {1}, "w": {witnessIndex}, "each": {witnessIndex, 0, 1}, "resume": nil,
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, largePower)
			cluster := n.recordRefusedPrevote(t)
			for _, index := range restartedIndexes {
				cluster.Restart(index, nil, "")
				n.Advance(time.Second)
			}
			if restartedIndexes == nil {
				cluster = n.restartCluster(cluster, copyDisks(cluster), "")
				n.showChain(cluster.Replicas[0], 3)
				require.NoError(t, n.resumeKey(cluster, &lease.Halt{Height: 3}))
			}
			b := cluster.Replicas[1]
			outcome := n.sendVote(b, recordedPrevote, otherBlock)
			n.Advance(time.Second)
			require.Empty(t, n.signed[recordedPrevote])
			require.Equal(t, protocol.OutcomeClosed, *outcome)
			require.Contains(t, b.GetKeyStatus(n.Now, testKey.ID()).Fence.Missing, "a polka that justifies")

			polka := lease.Polka{
				Position: chain.Position{Height: 4, Round: 1, Step: chain.StepPrevote},
				Block:    [lease.FingerprintSize]byte(otherBlock.Hash[:]),
			}
			n.showChain(b, 3)
			b.ObserveChain(n.Now, testKey.ChainID, &lease.Observation{
				Height: 3, HasBlocks: true, Commits: n.commits[:2], Polka: polka, Time: int64(n.Now),
				Powers: map[chain.PublicKey]int64{testKey.PublicKey: n.power}, TotalPower: n.totalPower,
			})
			outcome = n.sendVote(b, recordedPrevote, otherBlock)
			n.Advance(time.Second)
			require.Equal(t, protocol.OutcomeSigned, *outcome)
		})
	}
}

func TestPeerProofCompletesPrevoteOfLockedNode(t *testing.T) {
	n := newNetwork(t, largePower)
	cluster := n.startGenerated(3)
	n.nodeID = primaryID
	require.Equal(t, bothSigned, n.voteAt(cluster.Replicas[0], 4, polkaBlock))
	n.Isolate(cluster.Replicas[0])
	n.sendVote(cluster.Replicas[0], recordedPrevote, nilBlock)
	n.Settle()
	n.InFlight, n.IsHeld = nil, nil
	cluster.Restart(0, nil, "")
	n.Advance(time.Second)
	outcome := n.sendVote(cluster.Replicas[0], recordedPrevote, nilBlock)
	n.Advance(time.Second)
	require.Equal(t, protocol.OutcomeSigned, *outcome)
}

func TestStandbyGetsIssuedPrevoteAgainstLockAfterRestart(t *testing.T) {
	n := newNetwork(t, largePower)
	cluster := n.startGenerated(3)
	cluster.Replicas[1].Stop()
	n.nodeID = primaryID
	require.Equal(t, bothSigned, n.voteAt(cluster.Replicas[0], 4, polkaBlock))
	n.sendVote(cluster.Replicas[0], recordedPrevote, nilBlock)
	n.Settle()
	cluster.Restart(1, nil, "")
	n.Advance(time.Second)
	n.nodeID = standbyID
	outcome := n.sendVote(cluster.Replicas[1], recordedPrevote, nilBlock)
	n.Advance(time.Second)
	require.Equal(t, protocol.OutcomeSigned, *outcome)
	require.Len(t, n.signed[recordedPrevote], 1)
}

func TestLaterLockHidesNoEarlierLockAfterResume(t *testing.T) {
	n := newNetwork(t, largePower)
	cluster := n.recordRefusedPrevote(t)
	outcome := n.sendVote(cluster.Replicas[1], chain.Position{Height: 4, Round: 3, Step: chain.StepPrecommit}, polkaBlock)
	n.Advance(time.Second)
	require.Equal(t, protocol.OutcomeSigned, *outcome)
	// These votes displace the first precommit from those that a resume passes on.
	for round := int32(4); round <= 5; round++ {
		n.sendVote(cluster.Replicas[1], chain.Position{Height: 4, Round: round, Step: chain.StepPrevote}, polkaBlock)
		n.Advance(time.Second)
	}
	n.stopCluster(cluster)
	b := cluster.Restart(1, nil, "")
	cluster.Restart(witnessIndex, nil, "")
	n.Advance(20 * time.Second)
	n.showChain(b, 3)
	require.NoError(t, b.RunCommand(newResumeCommand(&lease.Halt{Height: 3, CoversEveryNode: true})))
	n.Settle()
	outcome = n.sendVote(b, recordedPrevote, otherBlock)
	n.Advance(time.Second)
	require.Empty(t, n.signed[recordedPrevote])
	require.Equal(t, protocol.OutcomeClosed, *outcome)
}
