package lease_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/safety/lease"
)

// These name connections. The upper half is the index of the node's replica.
const (
	primaryID = 2
	standbyID = 1<<32 + 2
)

func TestOnlyLockedNodePrevotesAgainstTheLock(t *testing.T) {
	for name, setup := range map[string]struct {
		nodeID              uint64
		requested, expected chain.BlockID
	}{
		"standby for another block":    {standbyID, otherBlock, polkaBlock},
		"standby for nil":              {standbyID, nilBlock, polkaBlock},
		"primary for nil":              {primaryID, nilBlock, nilBlock},
		"standby for the locked block": {standbyID, polkaBlock, polkaBlock},
		"primary after a later polka":  {primaryID, otherBlock, otherBlock},
	} {
		n := newNetwork(t, largePower)
		cluster, prevote := n.startGenerated(3), chain.Position{Height: 4, Round: 2, Step: chain.StepPrevote}
		n.nodeID = primaryID
		require.Equal(t, bothSigned, n.voteAt(cluster.Replicas[0], 4, polkaBlock))
		n.nodeID = setup.nodeID
		n.sendVote(cluster.Replicas[setup.nodeID>>32], prevote, setup.requested)
		n.Advance(2 * lease.NilTakeoverDelay)
		require.Len(t, n.signed[prevote], 1, name)
		require.Equal(t, setup.expected.Hash, n.signed[prevote][0].Block.Hash, name)
	}
}

func TestNodeLockSurvivesRestartsOfEachReplica(t *testing.T) {
	n := newNetwork(t, largePower)
	cluster, prevote := n.startGenerated(3), chain.Position{Height: 4, Round: 2, Step: chain.StepPrevote}
	n.nodeID = primaryID
	require.Equal(t, bothSigned, n.voteAt(cluster.Replicas[0], 4, polkaBlock))
	for index := range cluster.Replicas {
		cluster.Restart(witnessIndex-index, nil, "")
		n.Advance(time.Second)
	}
	n.sendVote(cluster.Replicas[0], prevote, otherBlock)
	n.Advance(2 * lease.NilTakeoverDelay)
	require.Equal(t, otherBlock.Hash, n.signed[prevote][0].Block.Hash)
}

func TestSubstituteAfterResumeNeedsPeerPort(t *testing.T) {
	n := newNetwork(t, largePower)
	cluster := n.startGenerated(3)
	n.nodeID = primaryID
	require.Equal(t, bothSigned, n.voteAt(cluster.Replicas[0], 4, polkaBlock))
	n.restartAndResume(cluster, -1, nil)
	n.nodeID = lease.NewConnectionID(primaryID, 4)
	require.Equal(t, protocol.OutcomeRefused, n.repeatVote(cluster.Replicas[0], secondPrevote, nilBlock))
	n.reachesPeerPort = true
	require.Equal(t, protocol.OutcomeSigned, n.repeatVote(cluster.Replicas[0], secondPrevote, nilBlock))
	require.Equal(t, polkaBlock.Hash, n.signed[secondPrevote][0].Block.Hash)
}

func TestExemptionFromLockNeedsRequestOnSameConnection(t *testing.T) {
	holder, attachmentID := lease.NewHolder(chain.Hash{}, lease.Stop{}), lease.NewAttachmentID(standbyID)
	precommit := chain.Message{Position: chain.Position{Height: 4, Step: chain.StepPrecommit}, Block: polkaBlock}
	prevote := chain.Message{Position: chain.Position{Height: 4, Round: 1, Step: chain.StepPrevote}}
	isExempt := func(nodeID uint64) bool { return holder.MayIgnoreLock(nodeID, prevote.Position, 0, polkaBlock.Hash) }
	holder.NoteAccepted(0, attachmentID, precommit)
	holder.NoteRequest(attachmentID, precommit)
	require.False(t, isExempt(attachmentID))
	for index := range uint32(3 * len(lease.NodeLocks{})) {
		connectionID, staleLocks := lease.NewConnectionID(attachmentID, 2*index), holder.GetNodeLocks()
		require.False(t, isExempt(connectionID), "index=%d", index)
		holder.NoteRequest(connectionID, precommit)
		holder.HandleMessage(1, lease.Message{NodeLocks: staleLocks})
		require.True(t, isExempt(connectionID), "index=%d", index)
		require.Zero(t, holder.GetTakeoverTime(connectionID, prevote, 0), "the node stays the active one")
	}
}

func TestReplicaThatMissedThePrecommitKeepsTheLock(t *testing.T) {
	for _, hasSplitSlot := range []bool{true, false} {
		n := newNetwork(t, largePower)
		cluster, prevote := n.startGenerated(3), chain.Position{Height: 4, Round: 1, Step: chain.StepPrevote}
		a, b := cluster.Replicas[0], cluster.Replicas[1]
		n.Isolate(b)
		n.nodeID = primaryID
		require.Equal(t, bothSigned, n.voteAt(a, 4, polkaBlock))
		n.nodeID, n.reachesPeerPort = standbyID, true
		if hasSplitSlot {
			n.sendVote(b, chain.Position{Height: 4, Step: chain.StepPrecommit}, nilBlock)
		} else {
			n.InFlight = nil
		}
		n.IsHeld = nil
		n.Settle()
		n.sendVote(b, prevote, otherBlock)
		n.Advance(2 * lease.NilTakeoverDelay)
		if !hasSplitSlot {
			require.Empty(t, n.signed[prevote])
			prevote.Round++
			n.sendVote(b, prevote, otherBlock)
			n.Advance(2 * lease.NilTakeoverDelay)
		}
		require.Equal(t, polkaBlock.Hash, n.signed[prevote][0].Block.Hash, "hasSplitSlot=%t", hasSplitSlot)
	}
}

func TestLoserOfSplitSlotReturnsTheWinningVote(t *testing.T) {
	n := newNetwork(t, largePower)
	cluster, prevote := n.startGenerated(3), chain.Position{Height: 4, Step: chain.StepPrevote}
	n.Isolate(cluster.Replicas[1])
	n.sendVote(cluster.Replicas[0], prevote, polkaBlock)
	n.sendVote(cluster.Replicas[1], prevote, nilBlock)
	n.Settle()
	n.IsHeld = nil
	for range 2 {
		n.Advance(time.Second)
		outcome := n.sendVote(cluster.Replicas[1], prevote, nilBlock)
		n.Settle()
		require.Equal(t, protocol.OutcomeSigned, *outcome)
		cluster.Restart(1, nil, "")
	}
}

func TestSplitSlotWithoutWitnessBlocksNoNode(t *testing.T) {
	n := newNetwork(t, smallPower)
	cluster, prevote := n.startGenerated(3), chain.Position{Height: 4, Step: chain.StepPrevote}
	cluster.Replicas[witnessIndex].Stop()
	n.Advance(2 * time.Second)
	first := n.sendVote(cluster.Replicas[0], prevote, polkaBlock)
	second := n.sendVote(cluster.Replicas[1], prevote, nilBlock)
	n.Settle()
	require.Equal(t, protocol.OutcomeClosed, *first)
	require.Equal(t, protocol.OutcomeClosed, *second)

	cluster.Restart(witnessIndex, nil, "")
	n.Advance(2 * time.Second)
	require.Equal(t, bothSigned, n.voteAt(cluster.Replicas[0], 4, polkaBlock), "the witness decides the slot")
}

func TestNodeThatAskedForNilTakesOverBlockVotesInTime(t *testing.T) {
	newPrevote := func(height int64, block chain.BlockID) chain.Message {
		return chain.Message{Position: chain.Position{Height: height, Step: chain.StepPrevote}, Block: block}
	}
	var arbiter lease.Arbiter
	arbiter.NoteAccepted(0, primaryID, newPrevote(5, polkaBlock))
	arbiter.NoteRepeat(standbyID, newPrevote(5, nilBlock), newPrevote(5, polkaBlock))
	for height := int64(5); height <= 6; height++ {
		require.Zero(t, arbiter.GetTakeoverTime(primaryID, newPrevote(height, polkaBlock), 0))
		require.Equal(t, 3*time.Second, arbiter.GetTakeoverTime(standbyID, newPrevote(height, nilBlock), 0))
		require.Equal(t, 150*time.Millisecond, arbiter.GetTakeoverTime(standbyID, newPrevote(height, polkaBlock), 0))
		arbiter.NoteAccepted(0, standbyID, newPrevote(height, polkaBlock))
	}
	require.Equal(t, 3*time.Second, arbiter.GetTakeoverTime(standbyID, newPrevote(7, nilBlock), 0))
	require.Zero(t, arbiter.GetTakeoverTime(standbyID, newPrevote(7, polkaBlock), 0))
	require.Zero(t, arbiter.GetTakeoverTime(standbyID, newPrevote(16, nilBlock), 0))
	arbiter.NoteAccepted(0, standbyID, newPrevote(7, nilBlock))
	require.Zero(t, arbiter.GetTakeoverTime(standbyID, newPrevote(8, nilBlock), 0), "no other node has asked for 3 s")
}

func TestOwnPrecommitsFromBeforeRestartDoNotStopTheKey(t *testing.T) {
	n := newNetwork(t, smallPower)
	n.clockOffset = time.Minute
	cluster := n.startGenerated(20)
	cluster = n.restartCluster(cluster, copyDisks(cluster), "")
	n.showChain(cluster.Replicas[0], n.height-8)
	n.showChain(cluster.Replicas[0], n.height)
	require.False(t, n.getStatus(cluster).Lease.Stop.IsActive())
}

func TestLeaseLastsUntilTheKeyJoinsTheValidators(t *testing.T) {
	n := newNetwork(t, 0)
	cluster, second := n.startGenerated(0), n.startImported("second")
	for range 100 {
		n.showChain(cluster.Replicas[0], n.height)
		n.showChain(second.Replicas[0], n.height)
		n.commitBlock(0)
	}
	n.power = largePower
	for range lease.Length - 2 {
		require.Equal(t, bothSigned, n.voteAt(cluster.Replicas[0], n.height+1, nilBlock))
		require.Equal(t, bothHeld, n.voteAt(second.Replicas[0], n.height+1, polkaBlock))
		n.commitBlock(0)
	}
}

func TestPartitionedReplicaDoesNotStopItsSuccessors(t *testing.T) {
	n := newNetwork(t, smallPower)
	cluster := n.startGenerated(3)
	a, b := cluster.Replicas[0], cluster.Replicas[1]
	n.Isolate(a)
	cluster.Restart(witnessIndex, nil, "")
	n.Advance(10 * time.Second)
	for range 100 {
		n.voteAt(b, n.height+1, polkaBlock)
		n.commitSigned()
		n.showChain(a, n.height)
	}
	require.True(t, n.getStatus(cluster).Lease.Stop.IsActive())
	n.IsHeld = nil
	n.Advance(10 * time.Second)
	require.Zero(t, n.followChain(2*lease.Length, cluster))
}

func TestMigrationBackClearsTheStopThatItsSourceCaused(t *testing.T) {
	n := newNetwork(t, smallPower)
	former := n.startGenerated(3)
	recovered := n.startImported("recovered")
	n.followChain(100, recovered)
	n.showChain(former.Replicas[0], n.height)
	n.Settle()
	require.True(t, n.getStatus(former).Lease.Stop.IsActive())
	for _, replica := range former.Replicas {
		require.NoError(t, replica.RunCommand(protocol.Command{Key: testKey.ID(), Retire: &protocol.Retire{}}))
	}
	n.migrateKey(recovered, former, 1)
	require.Zero(t, n.followChain(2*lease.Length, former))
}

func TestStandbyWithFirstRPCDoesNotEndTheLease(t *testing.T) {
	n := newNetwork(t, smallPower)
	cluster := n.startGenerated(0)
	for height := int64(1); height <= 50; height++ {
		if height == 20 {
			cluster.Replicas[0].SetWatchedKeys(map[protocol.KeyID]bool{testKey.ID(): true})
		} else if height > 30 {
			n.showChain(cluster.Replicas[1], height-30)
		}
		outcome := n.sendVote(cluster.Replicas[0], chain.Position{Height: height, Step: chain.StepPrecommit}, polkaBlock)
		n.Settle()
		require.Equal(t, protocol.OutcomeSigned, *outcome, "height=%d", height)
		n.commitSigned()
	}
	require.Zero(t, n.followChain(2*lease.Length, cluster))
	require.EqualValues(t, 50+lease.Length, n.getStatus(cluster).Lease.FirstLeaseEnd)
}
