package safety_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/proof"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/protocol/signerpb"
	"github.com/haltsafe/haltsafe/internal/signer/safety"
)

func (f *fixture) newRetirementRequest(claim *chain.Claim, earlier ...protocol.Retirement) safety.RetirementRequested {
	request, err := proof.VerifyRetirementRequest(f.GetCustody(), &protocol.Retire{Claim: claim, Earlier: earlier})
	require.NoError(f.t, err)
	return safety.RetirementRequested{Request: request, Height: f.height.Number(), IsHalted: true}
}

func (f *fixture) retireFor(claim *chain.Claim, earlier ...protocol.Retirement) *protocol.Retirement {
	f.t.Helper()
	f.applyEvent(f.newRetirementRequest(claim, earlier...))
	return f.GetMigration().Retirement
}

// signRetirement returns retirement as that of the replica with name, at index.
func (f *fixture) signRetirement(
	name string,
	index int,
	claim *chain.Claim,
	retirement protocol.Retirement,
) protocol.Retirement {
	retirement.Index = index
	retirement.Process = uint64(index + 1)
	retirement.Seen = []uint64{1, 2}
	retirement.Signature = signAs(name, proof.GetRetirementSignBytes(f.height.Custody(publicKey), claim, retirement))
	return retirement
}

// newHandover returns a handover from two replicas of the other cluster, which have both retired as retirement.
func (f *fixture) newHandover(claim *chain.Claim, retirement protocol.Retirement) safety.HandoverReceived {
	return f.verifyHandover(&protocol.Handover{Claim: claim, Retirements: []protocol.Retirement{
		f.signRetirement("x", 0, claim, retirement), f.signRetirement("y", 1, claim, retirement),
	}})
}

func (f *fixture) verifyHandover(handover *protocol.Handover) safety.HandoverReceived {
	verified, err := proof.VerifyHandover(f.GetCustody(), handover)
	require.NoError(f.t, err)
	return safety.HandoverReceived{Handover: verified}
}

func (f *fixture) newStorageProof(claim *chain.Claim, requestHeight int64) safety.StorageProven {
	verified, err := proof.VerifyClaim(f.height.Custody(publicKey), claim)
	require.NoError(f.t, err)
	storage, err := proof.VerifyStorage(f.height, verified, f.newEvidence(protocol.PendingClaim{
		Validator: address, Sequence: claim.Sequence, Target: protocol.HashTarget(claim), AskedHeight: requestHeight,
	}))
	require.NoError(f.t, err)
	return safety.StorageProven{Storage: storage}
}

// withLaterProcess returns the same machines, after a restart of the last.
func withLaterProcess(members []chain.ClaimMember) []chain.ClaimMember {
	members = slices.Clone(members)
	members[2].Incarnation.Counter++
	return members
}

var finalRetirement = protocol.Retirement{State: protocol.StateContinuous, Member: true, AfterStored: true, Height: 3}

func TestSignedClaimChangesOnlyForSameClusterBeforeHandover(t *testing.T) {
	f := newClaimedFixture(t, ownCluster, runningMembers)
	first, second := f.newClaim(2, otherCluster, otherMembers), f.newClaim(2, otherCluster, movedMembers)
	f.applyEvent(safety.MigrationSigned{Claim: first})
	require.Zero(t, f.applyEvent(safety.MigrationSigned{Claim: first}))
	f.requireRefused(safety.MigrationSigned{Claim: f.newClaim(1, otherCluster, otherMembers)}, "already signed")
	f.retireFor(second)
	f.requireRefused(safety.MigrationSigned{Claim: first}, "already signed")
	f.requireRefused(f.newRetirementRequest(first), "already signed")

	retirement := f.retireFor(f.newClaim(2, otherCluster, withLaterProcess(movedMembers)))
	require.Equal(t, protocol.StateRestored, retirement.State, "the processes of the replaced claim may have signed")
}

func TestRetirementAfterRestartIsAtBestIntact(t *testing.T) {
	for isRestored, expected := range map[bool]protocol.KeyState{
		false: protocol.StateIntact, true: protocol.StateRestored,
	} {
		f := newClaimedFixture(t, ownCluster, runningMembers)
		claim := f.newClaim(2, otherCluster, otherMembers)
		for range 2 {
			require.Len(t, f.retireFor(claim, f.signRetirement("b", 1, claim, protocol.Retirement{})).Seen, 1)
		}
		require.NotEmpty(t, f.retireFor(claim).Seen, "a delayed first request undoes no confirmation")
		f.restartProcess(func(stored *signerpb.LogKey) { stored.Restored = isRestored })
		require.Equal(t, expected, f.retireFor(claim).State)
		f.applyEvent(f.newReply(1))
		f.applyEvent(f.newReply(2))
		require.False(t, f.describeLatest().Member)
	}
}

func TestSourceWhoseOwnClaimWonRetiresAnew(t *testing.T) {
	f := newClaimedFixture(t, ownCluster, runningMembers)
	own := f.newClaim(2, ownCluster, runningMembers)
	f.applyEvent(safety.ClaimProposed{Claim: own})
	f.retireFor(f.newClaim(2, otherCluster, otherMembers))
	require.Nil(t, f.GetRequester().Handover)
	f.commitBlock(own)
	next := f.newClaim(3, otherCluster, otherMembers)
	f.requireRefused(f.newRetirementRequest(next), "no halt under claim 2")
	require.Less(t, f.GetHighWaterMark().Height, int64(5))
	f.commitBlock()
	require.Equal(t, chain.Position{Height: 5}, f.GetHighWaterMark(), "the target has signed the heights below")
	require.Zero(t, f.applyEvent(safety.HeightProven{Height: f.height}))
	f.acceptPrevote(5)
	retirement := f.retireFor(next)
	require.Equal(t, atHeight(5), retirement.HighWaterMark)
	require.Equal(t, protocol.StateContinuous, retirement.State)
}

func TestRetirementCarriesRecentAttesterState(t *testing.T) {
	for height, isCarried := range map[int64]bool{3: true, 100: false} {
		f := newClaimedFixture(t, ownCluster, runningMembers)
		f.shared.StoreChallenge(newRequests(2))
		request := f.newRetirementRequest(f.newClaim(2, otherCluster, otherMembers))
		request.Height = height
		f.applyEvent(request)
		require.Equal(t, isCarried, len(f.GetMigration().Retirement.AttesterState.Asked) > 0)
	}
	f := newClaimedFixture(t, ownCluster, runningMembers)
	for index := range 2000 {
		f.shared.StoreChallenge(
			protocol.AttesterRecord{Pending: []protocol.PendingClaim{{Validator: chain.Address{byte(index), byte(index >> 8)}}}},
		)
	}
	require.Equal(t, protocol.StateRestored, f.retireFor(f.newClaim(2, otherCluster, otherMembers)).State)
}

func TestHandoverChangesItsClaimOnlyUntilActive(t *testing.T) {
	f := newClaimedFixture(t, otherCluster, otherMembers)
	first, second := f.newClaim(2, ownCluster, runningMembers), f.newClaim(2, ownCluster, withLaterProcess(runningMembers))
	retirement := protocol.Retirement{State: protocol.StateIntact, Height: 3}
	require.Empty(t, f.applyEvent(safety.MigrationSigned{Claim: first}).Notices, "the target releases no key")
	require.Zero(t, f.applyEvent(f.newStorageProof(first, 0)))
	f.applyEvent(f.newHandover(first, retirement))
	f.applyEvent(f.newHandover(first, retirement))
	require.Equal(t, protocol.HandoverReceived, f.GetMigration().Handover.GetPhase())
	f.applyEvent(f.newHandover(second, retirement))
	require.Zero(t, f.applyEvent(f.newStorageProof(first, 0)))

	f.applyEvent(f.newStorageProof(second, 0))
	require.Zero(t, f.applyEvent(f.newStorageProof(second, 3)))
	require.Zero(t, f.applyEvent(f.newHandover(second, retirement)))
	f.requireRefused(f.newHandover(first, retirement), "already signed")
	require.Equal(t, protocol.StateIntact, f.describeLatest().State)

	f.commitClaim(f.newClaim(2, otherCluster, otherMembers))
	require.False(t, f.describeLatest().Listed, "the handover covers only the heights of claim 1")
}

func TestHandoverAdmitsNoFormerMember(t *testing.T) {
	f := newClaimedFixture(t, otherCluster, otherMembers)
	f.applyEvent(f.newReply(1))
	f.applyEvent(f.newReply(2))
	f.applyEvent(safety.Fenced{})
	f.applyEvent(f.newHandover(f.newClaim(2, ownCluster, runningMembers), finalRetirement))
	require.False(t, f.describeLatest().Member)
}

func TestSupplementRepairsHandoverOfRolledBackSource(t *testing.T) {
	f := newClaimedFixture(t, otherCluster, otherMembers)
	claim, retirement := f.newClaim(2, ownCluster, restartedMembers), finalRetirement
	retirement.HighWaterMark = atHeight(3)
	supplement := f.signRetirement("z", 2, claim, retirement)
	retirement.Missing = atHeight(2)
	handover := f.newHandover(claim, retirement)
	f.applyEvent(handover)
	require.Equal(t, protocol.StateRestored, f.describeLatest().State)
	supplemented := handover.Handover.Get()
	supplemented.Supplement = &supplement
	handover = f.verifyHandover(supplemented)
	f.applyEvent(handover)
	require.Equal(t, protocol.StateIntact, f.describeLatest().State)
	require.Zero(t, f.applyEvent(handover))
}

func TestReceiptCarriesUncontestedHandoverToOtherReplica(t *testing.T) {
	for _, isContested := range []bool{false, true} {
		first, second := newClaimedFixture(t, otherCluster, otherMembers), newClaimedFixture(t, otherCluster, otherMembers)
		claim, requestHeight := first.newClaim(2, ownCluster, runningMembers), int64(0)
		if isContested {
			requestHeight = first.height.Number()
		}
		first.applyEvent(first.newHandover(claim, protocol.Retirement{Height: first.height.Number()}))
		first.applyEvent(first.newStorageProof(claim, requestHeight))
		relayed := *first.GetMigration().Handover
		relayed.Uncontested = true
		second.applyEvent(second.verifyHandover(&relayed))
		require.True(t, second.GetMigration().Handover.Stored)
		require.Equal(t, !isContested, second.GetMigration().Handover.IsActive())
		require.Zero(t, second.GetHighWaterMark())
	}
}

func TestOneIntactRetirementSufficesIfClaimOmitsReplica(t *testing.T) {
	for isOmitted, expected := range map[bool]protocol.Provenance{
		false: protocol.ProvenanceRestored, true: protocol.ProvenanceComplete,
	} {
		members := slices.Clone(otherMembers)
		if isOmitted {
			members[2] = chain.ClaimMember{}
		}
		f := newClaimedFixture(t, otherCluster, members)
		claim := f.newClaim(2, ownCluster, runningMembers)
		handover := f.newHandover(claim, protocol.Retirement{State: protocol.StateRestored, AfterStored: true}).Handover.Get()
		handover.Retirements[1] = f.signRetirement("y", 1, claim, finalRetirement)
		f.applyEvent(f.verifyHandover(handover))
		require.Equal(t, expected, f.GetProvenance())
	}
}

func TestProofsOfClaimThatBecameObsoleteAfterVerificationAreRefused(t *testing.T) {
	source, target := newClaimedFixture(t, ownCluster, runningMembers), newClaimedFixture(t, otherCluster, otherMembers)
	for f, event := range map[*fixture]safety.Event{
		source: source.newRetirementRequest(source.newClaim(2, otherCluster, otherMembers)),
		target: target.newHandover(target.newClaim(2, ownCluster, runningMembers), finalRetirement),
	} {
		f.commitClaim(f.newClaim(2, ownCluster, runningMembers))
		f.commitClaim(f.newClaim(3, ownCluster, runningMembers))
		f.requireRefused(event, "since its verification")
	}
}
