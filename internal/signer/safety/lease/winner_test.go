package lease_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/replication"
	"github.com/haltsafe/haltsafe/internal/signer/safety/lease"
	"github.com/haltsafe/haltsafe/internal/signer/signertest"
)

var splitSlot = chain.Position{Height: 4, Step: chain.StepPrevote}

// startThreeKeyHolders is startGenerated(3) for a cluster without a witness.
func (n *network) startThreeKeyHolders() *signertest.Cluster {
	cluster := n.NewCluster("main", 3, false, testKey)
	cluster.Configure = func(config *replication.Config) { config.Witnesses = [3]bool{} }
	for index := range cluster.Replicas {
		cluster.Restart(index, nil, "")
	}
	cluster.Initialize(protocol.Initialize{Generated: true})
	require.Zero(n.t, n.followChain(3, cluster))
	return cluster
}

// splitPrevote lets winner's prevote for polkaBlock win splitSlot against loser, which stays isolated.
func (n *network) splitPrevote(winner, loser *signertest.Process) {
	n.Isolate(loser)
	n.sendVote(loser, splitSlot, nilBlock)
	n.sendVote(winner, splitSlot, polkaBlock)
	n.Settle()
	require.Len(n.t, n.signed[splitSlot], 1)
}

func (n *network) requestSplitSlot(replica *signertest.Process) protocol.Outcome {
	outcome := n.sendVote(replica, splitSlot, nilBlock)
	n.Advance(time.Second)
	return *outcome
}

// restartAndResume restores the replica at restoredIndex from backup, while all are stopped.
func (n *network) restartAndResume(cluster *signertest.Cluster, restoredIndex int, backup disk) {
	n.stopCluster(cluster)
	n.InFlight, n.IsHeld = nil, nil
	for index := range cluster.Replicas {
		if index == restoredIndex {
			cluster.Restart(index, backup, "copied")
		} else {
			cluster.Restart(index, nil, "")
		}
	}
	n.Advance(10 * time.Second)
	n.showChain(cluster.Replicas[0], 3)
	require.NoError(n.t, n.resumeKey(cluster, &lease.Halt{Height: 3}))
}

func TestLoserLogsWinnerBeforeRelease(t *testing.T) {
	for loserIndex := range 2 {
		n := newNetwork(t, largePower)
		cluster := n.startGenerated(3)
		loser := cluster.Replicas[loserIndex]
		n.splitPrevote(cluster.Replicas[1-loserIndex], loser)
		n.IsHeld = nil
		n.Settle()

		loser.IsDiskStalled = true
		outcome := n.sendVote(loser, splitSlot, nilBlock)
		n.Settle()
		require.Zero(t, *outcome, "loserIndex=%d", loserIndex)
		loser.IsDiskStalled = false
		loser.Step()
		n.Settle()
		require.Equal(t, protocol.OutcomeSigned, *outcome, "loserIndex=%d", loserIndex)
	}
}

func TestThreeKeyHoldersRepeatWinnerAfterLogLoss(t *testing.T) {
	for _, indexes := range [][3]int{{0, 1, 2}, {0, 2, 1}, {1, 0, 2}, {1, 2, 0}, {2, 0, 1}, {2, 1, 0}} {
		winnerIndex, loserIndex, restoredIndex := indexes[0], indexes[1], indexes[2]
		t.Run(fmt.Sprintf("winner=%d,loser=%d", winnerIndex, loserIndex), func(t *testing.T) {
			n := newNetwork(t, largePower)
			cluster := n.startThreeKeyHolders()
			backups := copyDisks(cluster)
			n.splitPrevote(cluster.Replicas[winnerIndex], cluster.Replicas[loserIndex])
			n.restartAndResume(cluster, restoredIndex, backups[restoredIndex])
			require.Equal(t, protocol.OutcomeSigned, n.requestSplitSlot(cluster.Replicas[loserIndex]))
		})
	}
}

// releaseFromAcceptor lets replica 0 sign the vote of replica 2, which does not learn that it has won against
// replica 1. Replica 0 then stops.
func (n *network) releaseFromAcceptor(cluster *signertest.Cluster) {
	acceptor, loser, winner := cluster.Replicas[0], cluster.Replicas[1], cluster.Replicas[2]
	n.IsHeld = func(from, to *signertest.Process) bool { return from != winner || to != acceptor }
	n.sendVote(loser, splitSlot, nilBlock)
	n.sendVote(winner, splitSlot, polkaBlock)
	n.Settle()
	n.sendVote(acceptor, splitSlot, polkaBlock)
	n.Settle()
	require.Len(n.t, n.signed[splitSlot], 1)
	acceptor.Stop()
	n.InFlight, n.IsHeld = nil, nil
}

func TestThirdKeyHolderDecidesTieAfterRestart(t *testing.T) {
	n := newNetwork(t, largePower)
	cluster := n.startThreeKeyHolders()
	n.releaseFromAcceptor(cluster)
	cluster.Restart(0, nil, "")
	n.Advance(time.Second)
	require.Equal(t, protocol.OutcomeSigned, n.requestSplitSlot(cluster.Replicas[0]))
}

func TestRestoredLogHidesNoTie(t *testing.T) {
	// The other two found the epoch.
	for lateIndex := range 3 {
		n := newNetwork(t, largePower)
		cluster := n.startThreeKeyHolders()
		backups := copyDisks(cluster)
		n.releaseFromAcceptor(cluster)
		cluster.Restart(0, backups[0], "copied")
		n.Advance(10 * time.Second)
		n.stopCluster(cluster)
		for offset := range 3 {
			if index := (lateIndex + 1 + offset) % 3; index == 2 {
				cluster.Restart(index, backups[index], "copied")
			} else {
				cluster.Restart(index, nil, "")
			}
			n.Advance(10 * time.Second)
		}
		n.showChain(cluster.Replicas[0], 3)
		require.NoError(t, n.resumeKey(cluster, &lease.Halt{Height: 3}))
		require.Equal(t, protocol.OutcomeClosed, n.requestSplitSlot(cluster.Replicas[1]), "lateIndex=%d", lateIndex)
	}
}

// TestEarlierEpochDoesNotOpenClosedTie leaves, of all votes in the slot, only one of an earlier epoch that two replicas
// had accepted, but only one had written.
func TestEarlierEpochDoesNotOpenClosedTie(t *testing.T) {
	for _, hasPeerProof := range []bool{false, true} {
		n := newNetwork(t, largePower)
		cluster := n.startThreeKeyHolders()
		backups := copyDisks(cluster)
		n.Isolate(cluster.Replicas[2])
		cluster.Replicas[0].IsDiskStalled = true
		n.sendVote(cluster.Replicas[0], splitSlot, otherBlock)
		n.Settle()
		n.stopCluster(cluster)
		n.InFlight, n.IsHeld = nil, nil
		cluster.Restart(0, nil, "")
		cluster.Restart(2, nil, "")
		n.Advance(10 * time.Second)
		n.showChain(cluster.Replicas[0], 3)
		require.NoError(t, n.resumeKey(cluster, &lease.Halt{Height: 3}))
		cluster.Restart(1, nil, "")
		n.Advance(10 * time.Second)

		cluster.Replicas[1].IsDiskStalled = true
		n.releaseFromAcceptor(cluster)
		cluster.Restart(0, backups[0], "copied")
		n.Advance(time.Second)
		cluster.Restart(1, nil, "")
		n.Advance(10 * time.Second)
		if hasPeerProof {
			cluster.Restart(2, backups[2], "copied")
			n.Advance(10 * time.Second)
			n.restartAndResume(cluster, -1, nil)
		} else {
			n.restartAndResume(cluster, 2, backups[2])
		}
		require.Equal(t, protocol.OutcomeClosed, n.requestSplitSlot(cluster.Replicas[1]), "hasPeerProof=%t", hasPeerProof)
	}
}
