package safety_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/protocol/signerpb"
	"github.com/haltsafe/haltsafe/internal/signer/safety"
)

func TestMigrationIsSignedOnlyWithCurrentPendingClaims(t *testing.T) {
	f, pending := newClaimedFixture(t, ownCluster, runningMembers), newPending(7, chain.Hash{1})
	order := safety.MigrationOrdered{Claim: f.newClaim(2, otherCluster, otherMembers), Height: 3}
	order.CarriedDigest = f.shared.GetCarriedClaims().Digest
	require.False(t, f.readRecord(1, pending).IsLeaving)
	f.requireRefused(order, "pending claims of other validators have changed")

	carried := f.shared.GetCarriedClaims()
	require.Equal(t, pending.Pending, carried.Claims)
	require.Same(t, carried, f.shared.GetCarriedClaims(), "the status of every key reads it")
	order.CarriedDigest = carried.Digest
	f.applyEvent(order)
	require.True(t, f.readRecord(1, pending).IsLeaving)
	require.False(t, f.readRecord(2, pending).IsLeaving)

	target := newClaimedFixture(t, otherCluster, otherMembers)
	target.applyEvent(safety.MigrationSigned{Claim: target.newClaim(2, ownCluster, runningMembers)})
	require.False(t, target.readRecord(1, pending).IsLeaving)
}

func TestClaimIsStoredOnlyOnMajorityThatIsNotLeaving(t *testing.T) {
	f, pending := newClaimedFixture(t, ownCluster, runningMembers), newPending(7, chain.Hash{1}).Pending
	isStored := func(leavingCount, lackingCount int) bool {
		read := f.newRead()
		read.Replies = append(read.Replies, read.Replies[0])
		for index := range read.Replies {
			reply := &read.Replies[index]
			reply.Index, reply.IsLeaving = index, index < leavingCount
			if index >= lackingCount {
				reply.Pending = pending
			}
		}
		return f.ComposeAttestation(read).Pending[0].AskedHeight != protocol.NotStored
	}
	require.True(t, isStored(1, 0))
	require.False(t, isStored(2, 0))
	require.False(t, isStored(0, 1))

	read := f.newRead()
	read.Replies = append(read.Replies, protocol.RecordReply{Index: 2, Groups: read.Replies[0].Groups})
	read.Replies[2].Groups[0].State = protocol.StateRestored
	read.Replies[2].Groups[1].State = protocol.StateRestored
	read.Replies[0].Pending, read.Replies[1].Pending, read.Replies[1].IsLeaving = pending, pending, true
	require.EqualValues(t, protocol.NotStored, f.ComposeAttestation(read).Pending[0].AskedHeight)
	read.Replies[2] = protocol.RecordReply{Index: 2, Pending: pending}
	require.EqualValues(t, protocol.NotStored, f.ComposeAttestation(read).Pending[0].AskedHeight,
		"the claim does not admit the third replica, as just after a growth")
}

func TestAttesterWithNewerClaimCannotShowHandoverUncontested(t *testing.T) {
	for retiredHeight, expected := range map[int64]protocol.HandoverPhase{
		2: protocol.HandoverStored, 3: protocol.HandoverActive,
	} {
		f := newClaimedFixture(t, otherCluster, otherMembers)
		claim := f.newClaim(2, ownCluster, runningMembers)
		f.applyEvent(f.newHandover(claim, protocol.Retirement{Height: retiredHeight}))
		f.applyEvent(f.newStorageProof(claim, 0))
		require.Equal(t, expected, f.GetMigration().Handover.GetPhase())
	}
}

// newRestoredFixture returns a replica whose first process has started on a log of provenance.
func newRestoredFixture(t *testing.T, provenance protocol.Provenance) *fixture {
	f := newFixture(t)
	f.startProcess(runningMembers[0], &signerpb.LogKey{
		Initialized: provenance != protocol.ProvenanceUnknown, Restored: provenance == protocol.ProvenanceRestored,
		Imported: provenance == protocol.ProvenanceImported,
	})
	return f
}

func TestNewLogAwaitsPendingClaimsOfBothPeers(t *testing.T) {
	f := newRestoredFixture(t, protocol.ProvenanceUnknown)
	f.commitClaim(f.newClaim(1, ownCluster, runningMembers))
	order := safety.MigrationOrdered{Claim: f.newClaim(2, otherCluster, otherMembers), Height: 3}
	for _, index := range []int{2, 1} {
		require.Equal(t, protocol.StateRestored, f.readRecord(1, protocol.AttesterRecord{}).Groups[0].State)
		f.requireRefused(order, "pending claims of both other replicas")
		require.True(t, f.applyEvent(safety.PendingClaimsReceived{Index: index}).MustSave)
		require.False(t, f.applyEvent(safety.PendingClaimsReceived{Index: index}).MustSave)
		f.restartProcess(nil)
	}
	require.Equal(t, protocol.StateIntact, f.readRecord(1, protocol.AttesterRecord{}).Groups[0].State)
	f.applyEvent(order)
}

func TestLogWithoutLostPendingClaimsAwaitsNoPeer(t *testing.T) {
	require.False(t, newRestoredFixture(t, protocol.ProvenanceImported).AwaitsPendingClaims())

	f := newRestoredFixture(t, protocol.ProvenanceUnknown)
	f.applyEvent(safety.Initialized{Initialize: &protocol.Initialize{Members: runningMembers}})
	require.False(t, f.AwaitsPendingClaims(), "the key is new to the cluster")

	f = newRestoredFixture(t, protocol.ProvenanceRestored)
	launch := &protocol.ConfirmLaunch{GenesisHash: f.GetGenesisHash(), Members: runningMembers}
	f.applyEvent(safety.LaunchConfirmed{ConfirmLaunch: launch})
	require.False(t, f.AwaitsPendingClaims(), "the chain has no block")

	f = newRestoredFixture(t, protocol.ProvenanceRestored)
	f.commitClaim(f.newClaim(1, ownCluster, restartedMembers))
	f.applyEvent(f.newReply(1))
	f.applyEvent(f.newReply(2))
	require.False(t, f.AwaitsPendingClaims(), "a peer proof carries the attester state")
}

func TestAddedReplicaAttestsBeforeItHasHeardThird(t *testing.T) {
	f := newClaimedFixture(t, ownCluster, runningMembers[:1])
	f.KeyState = safety.NewKeyState(
		&safety.Process{ClusterID: ownCluster, Index: 1, Count: 3, Member: runningMembers[1]}, f.key.ID())
	f.Activate(f.key, f.shared)
	f.applyEvent(safety.Started{})
	f.proveHeight()
	require.True(t, f.AwaitsPendingClaims())
	require.Equal(t, protocol.StateIntact, f.readRecord(1, protocol.AttesterRecord{}).Groups[0].State)
}
