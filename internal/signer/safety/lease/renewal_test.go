package lease_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/signertest"
)

// renewalTimeout is above the time that the replicas need to leave an epoch and found the next.
const renewalTimeout = 10 * time.Second

func (n *network) requireOneSignature(process *signertest.Process, position chain.Position) {
	n.t.Helper()
	outcome := n.sendVote(process, position, nilBlock)
	n.Advance(4 * time.Second)
	require.Equal(n.t, protocol.OutcomeSigned, *outcome)
	require.Len(n.t, n.signed[position], 1)
}

func TestKeyHoldersDecideSplitSlotWithoutWitness(t *testing.T) {
	// The witness is cut off, and may hold the vote of either key holder.
	for _, forwarderIndex := range []int{-1, 0, 1} {
		n := newNetwork(t, largePower)
		cluster, prevote := n.startGenerated(3), chain.Position{Height: 4, Step: chain.StepPrevote}
		a, b, witness := cluster.Replicas[0], cluster.Replicas[1], cluster.Replicas[witnessIndex]
		n.IsHeld = func(from, to *signertest.Process) bool { return from.Index != forwarderIndex || to != witness }
		n.sendVote(a, prevote, polkaBlock)
		n.sendVote(b, prevote, nilBlock)
		n.Settle()
		n.Isolate(witness)
		n.Advance(renewalTimeout)
		require.Empty(t, n.signed[prevote])
		require.NotZero(t, n.getStatus(cluster).Lease.Held, "a chain that is not halted needs no renewal")

		n.isHalted = true
		n.showChain(a, 3)
		n.Advance(renewalTimeout)
		n.requireOneSignature(b, prevote)
		n.Isolate(a)
		n.Advance(renewalTimeout)
		n.IsHeld = nil
		n.Advance(renewalTimeout)
		n.requireOneSignature(a, prevote)
		require.Equal(t, 3, n.getStatus(cluster).LiveMembers)
	}
}

func TestKeyHolderAndWitnessDecideSplitSlot(t *testing.T) {
	for lostIndex := range 2 {
		n := newNetwork(t, largePower)
		cluster, prevote := n.startGenerated(3), chain.Position{Height: 4, Step: chain.StepPrevote}
		lost, survivor := cluster.Replicas[lostIndex], cluster.Replicas[1-lostIndex]
		n.Isolate(survivor)
		n.sendVote(survivor, prevote, nilBlock)
		n.requireOneSignature(lost, prevote)
		lost.Stop()
		n.InFlight = slices.DeleteFunc(n.InFlight, func(frame signertest.Envelope) bool { return frame.From == lost })
		n.IsHeld, n.isHalted = nil, true
		n.Advance(time.Second)
		n.sendVote(survivor, prevote, nilBlock)
		n.showChain(survivor, 3)
		n.Advance(renewalTimeout)
		n.requireOneSignature(survivor, prevote)
	}
}

func TestShortAbsenceOfWitnessEndsNoEpoch(t *testing.T) {
	n := newNetwork(t, largePower)
	cluster, prevote := n.startGenerated(3), chain.Position{Height: 4, Step: chain.StepPrevote}
	a, b, witness := cluster.Replicas[0], cluster.Replicas[1], cluster.Replicas[witnessIndex]
	epoch := n.getStatus(cluster).Lease.Epoch
	n.isHalted = true
	n.showChain(a, 3)
	n.Isolate(witness)
	n.sendVote(a, prevote, polkaBlock)
	n.sendVote(b, prevote, nilBlock)
	n.Advance(1800 * time.Millisecond)
	require.Equal(t, epoch, n.getStatus(cluster).Lease.Epoch)
	n.IsHeld = nil
	n.Advance(time.Second)
	n.requireOneSignature(a, prevote)
}

func TestSplitPrevoteAfterLockWaitsForWitness(t *testing.T) {
	n := newNetwork(t, largePower)
	cluster, prevote := n.startGenerated(3), chain.Position{Height: 4, Round: 1, Step: chain.StepPrevote}
	a, b, witness := cluster.Replicas[0], cluster.Replicas[1], cluster.Replicas[witnessIndex]
	n.IsHeld = func(from, to *signertest.Process) bool { return from == a || to == a }
	n.nodeID = primaryID
	require.Equal(t, bothSigned, n.voteAt(b, 4, polkaBlock))
	n.InFlight = nil
	n.IsHeld = func(_, _ *signertest.Process) bool { return true }
	n.sendVote(b, prevote, polkaBlock)
	n.nodeID = standbyID
	n.sendVote(a, prevote, otherBlock)
	n.Isolate(witness)
	n.isHalted = true
	n.showChain(a, 3)
	n.showChain(b, 3)
	n.Advance(2 * renewalTimeout)
	n.IsHeld, n.nodeID = nil, primaryID
	n.Advance(time.Second)
	n.requireOneSignature(b, prevote)
	require.Equal(t, polkaBlock.Hash, n.signed[prevote][0].Block.Hash)
}

func TestLeaseOutlastsSilentReplicaAndOneRestart(t *testing.T) {
	for _, restoreSign := range []string{"", "copied"} {
		n := newNetwork(t, largePower)
		cluster := n.startGenerated(3)
		n.Isolate(cluster.Replicas[1])
		n.Advance(3 * time.Second)
		require.Zero(t, n.followChain(2, cluster))
		cluster.Restart(witnessIndex, nil, restoreSign)
		n.IsHeld = nil
		n.Advance(renewalTimeout)
		// If the silent replica was reverted, only the witness's log can show a vote of those two.
		expectedMissCount := map[string]int{"": 0, "copied": 12}[restoreSign]
		require.Equal(t, expectedMissCount, n.followChain(12, cluster))
	}
}

func TestLeaseOutlastsRepeatedRestartsBesideSilentReplica(t *testing.T) {
	for _, restartedIndex := range []int{0, witnessIndex} {
		n := newNetwork(t, largePower)
		cluster := n.startGenerated(3)
		silent := cluster.Replicas[1]
		n.Isolate(silent)
		n.Advance(3 * time.Second)
		for range 3 {
			cluster.Restart(restartedIndex, nil, "")
			n.Advance(renewalTimeout)
		}
		n.IsHeld = nil
		n.Advance(renewalTimeout)
		require.Zero(t, n.followChain(3, cluster), "restartedIndex=%d", restartedIndex)
	}
}

func TestDisplacedProcessesRenewNoLease(t *testing.T) {
	n := newNetwork(t, largePower)
	cluster := n.startGenerated(3)
	displaced := slices.Clone(cluster.Replicas)
	for index, process := range displaced {
		cluster.Replicas[index] = cluster.Start(index, "home", process.Disk, "")
		n.Advance(time.Second)
	}
	n.IsHeld = func(from, to *signertest.Process) bool {
		return slices.Contains(displaced, from) != slices.Contains(displaced, to)
	}
	n.Advance(renewalTimeout)
	require.Equal(t, bothSigned, n.voteAt(cluster.Replicas[0], 4, polkaBlock))
	require.Equal(t, bothHeld, n.voteAt(displaced[0], 4, nilBlock))
}

// TestRenewalSimulation requires that no slot of a halted chain gets two signatures while replicas are cloned,
// restarted and partitioned, and no operator resumes the key.
func TestRenewalSimulation(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		s := &simulation{network: newNetwork(t, largePower), random: random}
		cluster := s.startGenerated(3)
		s.copies, s.isHalted = []*signertest.Cluster{cluster}, true
		position := chain.Position{Height: 4, Step: chain.StepPrevote}
		requestVotes := func() {
			for _, process := range s.listKeyHolders() {
				if random.IntN(4) > 0 {
					s.clockOffset += time.Second
					s.showChain(process, s.height)
					s.sendVote(process, position, nilBlock)
				}
			}
		}
		steps := []func(){
			requestVotes, requestVotes, requestVotes, s.partitionReplicas, s.partitionReplicas, s.cloneReplica,
			func() { s.Isolate(choose(random, s.Processes)) },
			func() { cluster.Restart(random.IntN(3), nil, "") },
			func() { position.Round++ },
		}
		for range 30 {
			choose(random, steps)()
			s.Advance(choose(random, []time.Duration{0, 200 * time.Millisecond, 3 * time.Second, 7 * time.Second}))
		}
	})
}
