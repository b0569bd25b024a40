package lease_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/safety/lease"
	"github.com/haltsafe/haltsafe/internal/signer/signertest"
)

// Each schedule here signs a slot twice, or breaks the lock, without one rule of the renewal. test/mutation removes
// those rules.

var firstPrevote = chain.Position{Height: 4, Step: chain.StepPrevote}

// probeSlot requests a vote that differs from every earlier one.
func (n *network) probeSlot(process *signertest.Process, position chain.Position) {
	n.clockOffset += time.Second
	n.showChain(process, n.height)
	n.sendVote(process, position, otherBlock)
	n.Advance(2 * lease.NilTakeoverDelay)
}

func (n *network) hasLease(process *signertest.Process) bool {
	return process.GetKeyStatus(n.Now, testKey.ID()).Lease.Held.Contains(n.height + 1)
}

func TestRenewalPassesVotesAndLockToSilentReplica(t *testing.T) {
	n := newNetwork(t, largePower)
	cluster := n.startGenerated(3)
	a, b, backups := cluster.Replicas[0], cluster.Replicas[1], copyDisks(cluster)
	n.Isolate(b)
	n.Advance(3 * time.Second)
	n.nodeID = primaryID
	require.Equal(t, bothSigned, n.voteAt(a, 4, polkaBlock))
	cluster.Restart(witnessIndex, backups[witnessIndex], "")
	n.IsHeld, n.InFlight = nil, nil
	n.Advance(renewalTimeout)
	require.True(t, n.hasLease(b))

	// Before the renewal, neither of the two that remain had those votes.
	n.Isolate(a)
	n.nodeID, n.reachesPeerPort = standbyID, true
	n.probeSlot(b, firstPrevote)
	n.probeSlot(b, secondPrevote)
	require.Len(t, n.signed[secondPrevote], 1)
	require.Equal(t, polkaBlock.Hash, n.signed[secondPrevote][0].Block.Hash, "broken lock")
}

func TestRevertedProcessRenewsNoLeaseBesideLostLog(t *testing.T) {
	// The replicas are deterministic, so a second run of the same schedule yields a snapshot of their memory.
	snapshot := newNetwork(t, largePower).startGenerated(3).Replicas[0]
	n := newNetwork(t, largePower)
	cluster := n.startGenerated(3)
	a, b, backups := cluster.Replicas[0], cluster.Replicas[1], copyDisks(cluster)
	require.Equal(t, snapshot.Disk, a.Disk)
	n.Isolate(b)
	require.Equal(t, bothSigned, n.voteAt(a, 4, polkaBlock))
	n.InFlight = nil
	n.Isolate(a)
	n.Advance(3 * time.Second)

	a.Replica, a.Disk = snapshot.Replica, snapshot.Disk
	cluster.Restart(witnessIndex, backups[witnessIndex], "copied")
	n.IsHeld, n.InFlight = nil, nil
	n.Advance(renewalTimeout)
	require.Empty(t, a.RestoreEvidence, "no running peer has seen a later frame")
	n.probeSlot(a, firstPrevote)
	require.False(t, n.hasLease(a))
}

// interruptRenewal splits a slot without the witness, and runs until the first key holder has reserved the lease for
// the next epoch. It leaves that offer in flight.
func (n *network) interruptRenewal(cluster *signertest.Cluster) {
	a, b := cluster.Replicas[0], cluster.Replicas[1]
	n.isHalted = true
	n.showChain(a, n.height)
	n.Isolate(cluster.Replicas[witnessIndex])
	n.sendVote(a, firstPrevote, polkaBlock)
	n.sendVote(b, firstPrevote, nilBlock)
	n.IsHeld = func(from, to *signertest.Process) bool {
		isOnLink := func(frame signertest.Envelope) bool { return frame.From == from && frame.To == to }
		first := n.InFlight[slices.IndexFunc(n.InFlight, isOnLink)]
		return from.Index == witnessIndex || to.Index == witnessIndex || offersLease(first)
	}
	n.Advance(renewalTimeout - 4*time.Second)
	require.True(n.t, slices.ContainsFunc(n.InFlight, offersLease))
	require.False(n.t, n.hasLease(a) || n.hasLease(b))
}

func TestLeaseHasOneHeir(t *testing.T) {
	n := newNetwork(t, largePower)
	cluster := n.startGenerated(3)
	a, b, witness := cluster.Replicas[0], cluster.Replicas[1], cluster.Replicas[witnessIndex]
	n.interruptRenewal(cluster)
	witnessClone := cluster.Start(witnessIndex, "home", witness.Disk, "")
	n.Connect([2]*signertest.Process{a, witnessClone}, [2]*signertest.Process{b, witnessClone})
	n.Advance(time.Second)

	// Only b learns that the renewal is complete. With a clone of b, a and the witness then found a third epoch.
	bClone := cluster.Start(1, "home", b.Disk, "")
	n.InFlight = slices.DeleteFunc(n.InFlight, func(frame signertest.Envelope) bool {
		return frame.To == a || frame.To == witness || frame.From == witness
	})
	n.IsHeld = func(from, to *signertest.Process) bool { return from != a || to != b }
	n.Settle()
	require.True(t, n.hasLease(b))
	heirs := []*signertest.Process{b, witnessClone}
	n.IsHeld = func(from, to *signertest.Process) bool {
		return slices.Contains(heirs, from) != slices.Contains(heirs, to)
	}
	n.Advance(2 * renewalTimeout)
	require.Equal(t, 3, bClone.GetKeyStatus(n.Now, testKey.ID()).LiveMembers)

	n.probeSlot(b, secondPrevote)
	require.Len(t, n.signed[secondPrevote], 1)
	n.probeSlot(a, secondPrevote)
	require.False(t, n.hasLease(a))
}

func TestRetiredProcessesRenewNoLease(t *testing.T) {
	n := newNetwork(t, largePower)
	source := n.startGenerated(3)
	history := n.getStatus(source).ProtectionState
	target := n.NewCluster("next", 3, false, testKey)
	n.migrateKey(source, target, 1)
	require.Equal(t, bothSigned, n.voteAt(target.Replicas[0], 4, polkaBlock))
	source.Initialize(protocol.Initialize{History: &history})
	n.Advance(renewalTimeout)
	n.probeSlot(source.Replicas[0], firstPrevote)
	require.False(t, n.hasLease(source.Replicas[0]))
}

// This is a known issue (docs/known-issues.md). Once it is fixed, the key must have its lease.
func TestInterruptedRenewalLosesLease(t *testing.T) {
	n := newNetwork(t, largePower)
	cluster := n.startGenerated(3)
	a, b := cluster.Replicas[0], cluster.Replicas[1]
	n.interruptRenewal(cluster)
	// A new witness reaches only a, which therefore leaves the epoch that it has reserved the lease for.
	cluster.Restart(witnessIndex, nil, "")
	n.InFlight = nil
	n.Isolate(b)
	n.Advance(renewalTimeout)
	n.IsHeld, n.InFlight = nil, nil
	n.Advance(2 * renewalTimeout)
	require.Equal(t, 3, n.getStatus(cluster).LiveMembers)
	require.False(t, n.hasLease(a) || n.hasLease(b))

	n.showChain(a, n.height)
	require.NoError(t, n.resumeKey(cluster, &lease.Halt{Height: n.height}))
	n.requireOneSignature(a, firstPrevote)
}
