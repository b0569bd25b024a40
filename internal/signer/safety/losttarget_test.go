package safety_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/proof"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/safety"
)

// proveHaltBeside applies a halt proof whose attesters have stored claim, and reports whether it is valid.
func (f *fixture) proveHaltBeside(claim *chain.Claim) bool {
	pending := protocol.PendingClaim{Validator: address, Sequence: claim.Sequence, Target: protocol.HashTarget(claim)}
	halt, err := proof.VerifyHalt(f.height, f.GetRequester(), f.newEvidence(pending))
	if err == nil {
		f.applyEvent(safety.HaltProven{Requester: f.GetRequester(), Halt: halt})
	}
	return err == nil
}

// newResumedSource returns a source that has retired for the returned claim, and has resumed after its target was lost.
func newResumedSource(t *testing.T) (*fixture, *chain.Claim) {
	f := newClaimedFixture(t, ownCluster, runningMembers)
	claim := f.newClaim(2, otherCluster, otherMembers)
	f.retireFor(claim)
	for _, event := range []safety.Event{
		newConfirmation(otherCluster, 1), newConfirmation(chain.Hash{}, 1), newTakeOver(thirdCluster, 1),
		newConfirmation(thirdCluster, 1), newConfirmation(protocol.UnknownTargetID, 1), newTakeOver(otherCluster, 1),
	} {
		f.applyEvent(event)
		require.False(t, f.describeLatest().Listed || f.proveHaltBeside(claim), "%+v", event)
	}
	nonce := f.GetRequester().Nonce
	f.applyEvent(newConfirmation(otherCluster, 1))
	require.NotEqual(t, nonce, f.GetRequester().Nonce)
	require.Nil(t, f.GetMigration().Retirement)
	require.True(t, f.proveHaltBeside(claim) && f.describeLatest().Member)
	require.Equal(t, protocol.StateRestored, f.describeLatest().State)
	unconfirmedID, _ := f.GetUnconfirmedTarget(f.GetLatestGroup())
	require.Zero(t, unconfirmedID)
	return f, claim
}

func TestResumedSourceReplacesLostTargetUnderItsClaim(t *testing.T) {
	f, claim := newResumedSource(t)
	f.commitClaim(claim)
	require.True(t, f.describeLatest().Listed && f.IsTakingOver(f.GetLatestGroup()))
}

func TestStatementAboutLostTargetEnds(t *testing.T) {
	f, _ := newResumedSource(t)
	f.restartProcess(nil)
	require.True(t, f.IsRetired(f.GetLatestGroup()))

	f, claim := newResumedSource(t)
	require.Equal(t, protocol.StateRestored, f.retireFor(claim).State)
	require.False(t, f.describeLatest().Member || f.describeLatest().Listed)
	require.NotContains(t, f.applyEvent(f.newRetirementRequest(claim)).Notices,
		safety.Notice{Kind: safety.NoticeKeyReleased, Detail: "retired"})

	f, _ = newResumedSource(t)
	f.commitBlock(f.newClaim(2, thirdCluster, otherMembers))
	require.False(t, f.describeLatest().Listed)
	require.Equal(t, protocol.StateRestored, f.GetState(f.GetGroupAt(4)))
}

func TestRecoveryOfSourceAndTargetNeedsStatementAboutEach(t *testing.T) {
	f := newClaimedFixture(t, otherCluster, otherMembers)
	claim := f.newClaim(2, thirdCluster, movedMembers)
	for _, event := range []safety.Event{
		newTakeOver(thirdCluster, 1), f.newHandover(claim, protocol.Retirement{}), newTakeOver(thirdCluster, 1),
	} {
		f.applyEvent(event)
	}
	require.NotNil(t, f.GetMigration().Handover)
	for _, event := range []safety.Event{
		newTakeOver(otherCluster, 1), newConfirmation(protocol.UnknownTargetID, 1), newConfirmation(otherCluster, 1),
		newConfirmation(otherCluster, 1),
	} {
		f.applyEvent(event)
		require.False(t, f.proveHaltBeside(claim), "%+v", event)
	}
	f.applyEvent(newConfirmation(protocol.UnknownTargetID, 1))
	require.True(t, f.proveHaltBeside(claim) && f.describeLatest().Member)
}

func TestStatementAboutTargetCoversOnlyForeignCommittedClaim(t *testing.T) {
	for cluster, expected := range map[chain.Hash]bool{otherCluster: true, ownCluster: false} {
		f := newClaimedFixture(t, ownCluster, restartedMembers)
		f.commitBlock(f.newClaim(2, cluster, movedMembers))
		f.applyEvent(newConfirmation(protocol.UnknownTargetID, 2))
		require.False(t, f.GetRequester().IsTargetDead, "only a recovery needs the statement")
		f.applyEvent(newTakeOver(otherCluster, 2))
		f.applyEvent(newConfirmation(protocol.UnknownTargetID, 2))
		require.Equal(t, expected, f.describeLatest().Listed)
	}
}

func TestTakeOverFromSourceKeepsOwnOrActiveHandover(t *testing.T) {
	for _, target := range []chain.Hash{ownCluster, thirdCluster} {
		f := newClaimedFixture(t, otherCluster, otherMembers)
		f.applyEvent(newTakeOver(thirdCluster, 1))
		retirement := protocol.Retirement{AfterStored: target == thirdCluster}
		f.applyEvent(f.newHandover(f.newClaim(2, target, runningMembers), retirement))
		f.applyEvent(newTakeOver(otherCluster, 1))
		f.applyEvent(newConfirmation(otherCluster, 1))
		f.applyEvent(newConfirmation(protocol.UnknownTargetID, 1))
		require.NotNil(t, f.GetMigration().Handover)
		require.False(t, f.GetRequester().IsTargetDead || f.readRecord(1, protocol.AttesterRecord{}).IsLeaving)
	}
}

func TestReplacementOfTargetSignsReceiptWithConsensusKey(t *testing.T) {
	f := newClaimedFixture(t, otherCluster, otherMembers)
	claim := f.newClaim(2, thirdCluster, movedMembers)
	f.applyEvent(newTakeOver(thirdCluster, 1))
	f.applyEvent(f.newHandover(claim, protocol.Retirement{Height: 3}))
	storage := f.newStorageProof(claim, 3)
	f.applyEvent(storage)
	require.Nil(t, f.GetMigration().Handover.Receipt, "a witness has no key that the source knows")

	storage.SignAsValidator = func(signBytes []byte) chain.Signature { return signAs("validator-1", signBytes) }
	f.applyEvent(storage)
	require.True(t, f.verifyHandover(f.GetMigration().Handover).Handover.Get().Stored)
}
