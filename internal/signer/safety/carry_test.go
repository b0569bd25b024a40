package safety_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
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
	read.Replies = append(read.Replies, protocol.RecordReply{Index: 2})
	read.Replies[0].Pending, read.Replies[1].Pending, read.Replies[1].IsLeaving = pending, pending, true
	require.EqualValues(t, protocol.NotStored, f.ComposeAttestation(read).Pending[0].AskedHeight)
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
