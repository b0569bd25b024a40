package safety_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/safety"
)

// newTargetFixture returns the target of a handover at height 3, whose claim is not stored yet.
func newTargetFixture(t *testing.T) (*fixture, *chain.Claim) {
	f := newClaimedFixture(t, otherCluster, otherMembers)
	claim := f.newClaim(2, ownCluster, runningMembers)
	f.applyEvent(f.newHandover(claim, protocol.Retirement{State: protocol.StateContinuous, Member: true, Height: 3}))
	return f, claim
}

func newActiveTargetFixture(t *testing.T) (*fixture, *chain.Claim) {
	f, claim := newTargetFixture(t)
	f.applyEvent(f.newStorageProof(claim, 0))
	require.True(t, f.describeLatest().Member)
	return f, claim
}

// commitPowerChange commits one block. The validator set changes after the next.
func (f *fixture) commitPowerChange() {
	f.testChain.CommitBlock(nil, chain.Validator{PublicKey: publicKey, Power: 10 + f.height.Number()})
	f.proveHeight()
}

// commitNewQuorum commits one block. After the next, a new validator has nine tenths of the power.
func (f *fixture) commitNewQuorum() {
	key, secret := chaintest.NewKey(fmt.Sprint("newcomer-", f.testChain.GetHeight()))
	f.testChain.Keys[key] = secret
	f.testChain.CommitBlock(nil, chain.Validator{PublicKey: key, Power: 9 * f.testChain.State.NextValidators.TotalPower()})
	f.proveHeight()
}

// skipHeights proves the height after count unverified ones.
func (f *fixture) skipHeights(count int) {
	for range count {
		f.testChain.CommitBlock(nil)
	}
	f.commitBlock()
}

// isFencedAt asks for a skip, which the fenced rounds of a halt proof allow.
func (f *fixture) isFencedAt(height int64) bool {
	return !f.CheckRequest(f.newRequest(height, 0, chain.StepSkip, chain.BlockID{})).IsAllowed()
}

func (f *fixture) requireSigning(expected bool) {
	f.t.Helper()
	require.Equal(f.t, expected, !f.isFencedAt(f.height.Number()))
	require.Equal(f.t, expected, f.describeLatest().Member)
}

func (f *fixture) confirmRetirement(claim *chain.Claim, height int64) {
	retirement := finalRetirement
	retirement.Height = height
	f.applyEvent(f.newHandover(claim, retirement))
}

func TestHandoverSurvivesPowerChangeWithinItsQuorum(t *testing.T) {
	f, _ := newActiveTargetFixture(t)
	for range 5 {
		f.commitPowerChange()
		f.requireSigning(true)
		require.Equal(t, protocol.StateContinuous, f.describeLatest().State)
	}
}

func TestHandoverIsSuspendedUntilNewQuorumStoresItsClaim(t *testing.T) {
	f, claim := newActiveTargetFixture(t)
	f.commitNewQuorum()
	f.requireSigning(true)
	require.True(t, f.commitBlock().IsStatusChanged)
	f.requireSigning(false)
	require.False(t, f.isFencedAt(4))
	require.False(t, f.describeLatest().Listed, "a halt proof would not help")
	require.Equal(t, protocol.StateRestored, f.describeLatest().State)

	f.applyEvent(f.newStorageProof(claim, 5))
	f.requireSigning(false)
	f.applyEvent(f.newStorageProof(claim, 4))
	f.requireSigning(true)
	require.Equal(t, protocol.StateContinuous, f.describeLatest().State)
}

func TestNeitherPeerProofNorHaltProofEndsSuspension(t *testing.T) {
	f, _ := newActiveTargetFixture(t)
	f.commitNewQuorum()
	f.commitBlock()
	f.restartProcess(nil)
	f.applyEvent(f.newReply(1))
	f.applyEvent(f.newReply(2))
	require.False(t, f.GetLatestGroup().IsMember())
	f.applyEvent(f.newHaltProof())
	f.requireSigning(false)
}

func TestHandoverCoversNextValidatorSet(t *testing.T) {
	f, claim := newTargetFixture(t)
	f.commitPowerChange()
	f.applyEvent(f.newStorageProof(claim, 0))
	f.restartProcess(nil)
	f.commitBlock()
	f.applyEvent(f.newHaltProof())
	f.requireSigning(true)
}

func TestRestartedTargetIsCoveredWhileValidatorsAreUnchanged(t *testing.T) {
	f, _ := newActiveTargetFixture(t)
	f.restartProcess(nil)
	f.applyEvent(f.newHaltProof())
	f.commitBlock()
	f.commitBlock()
	f.commitPowerChange()
	f.requireSigning(true)
	f.commitBlock()
	f.requireSigning(false)
	f.commitBlock()
	f.requireSigning(false)
}

// Two consecutive unverified sets can have given the source a halt proof, of which no later set knows.
func TestHandoverEndsAfterTwoUnverifiedHeights(t *testing.T) {
	for skippedCount := 1; skippedCount <= 2; skippedCount++ {
		f, claim := newActiveTargetFixture(t)
		f.commitBlock()
		f.skipHeights(skippedCount)
		f.applyEvent(f.newStorageProof(claim, 0))
		f.requireSigning(skippedCount == 1)
	}
}

func TestClaimInForceEndsSuspensionOnlyForItsHeights(t *testing.T) {
	f, claim := newActiveTargetFixture(t)
	f.commitNewQuorum()
	f.commitClaim(claim)
	require.True(t, f.isFencedAt(5))
	f.requireSigning(true)
}

func TestValidatorSetUnderNextClaimDoesNotEndHandover(t *testing.T) {
	f, claim := newActiveTargetFixture(t)
	f.testChain.CommitBlock([]*chain.Claim{claim}, chain.Validator{PublicKey: publicKey, Power: 9})
	f.proveHeight()
	f.commitBlock()
	require.True(t, f.DescribeGroup(f.GetGroupAt(4)).Member)
	require.False(t, f.isFencedAt(4))
	f.requireSigning(true)
	require.False(t, f.commitBlock().MustSave, "the handover needs no further renewal")
}

func TestLateStorageIsUncontestedOnlyWithValidatorsOfRetirement(t *testing.T) {
	for blockCount := range 3 {
		f, claim := newTargetFixture(t)
		for range blockCount {
			f.commitBlock()
		}
		f.applyEvent(f.newStorageProof(claim, 0))
		require.Equal(t, blockCount < 2, f.GetMigration().Handover.IsActive())
	}
}

func TestLateConfirmationOfFirstStorageAdmitsNoTarget(t *testing.T) {
	// A source that was restored since retires again at the current height.
	for _, retiredHeight := range []int64{3, 7} {
		f, claim := newTargetFixture(t)
		f.applyEvent(f.newStorageProof(claim, 3))
		f.skipHeights(3)
		f.applyEvent(f.newStorageProof(claim, 3))
		f.confirmRetirement(claim, retiredHeight)
		f.requireSigning(false)
	}
}

func TestTargetAsksForProofOfUncoveredHeight(t *testing.T) {
	f, _ := newActiveTargetFixture(t)
	decision := f.CheckRequest(f.newRequest(5, 0, chain.StepPrevote, blockX))
	require.Equal(t, protocol.OutcomeNeedsCertificates, decision.Refusal)
}

func TestHandoverBecomesActiveWithoutProvenHeight(t *testing.T) {
	f, claim := newTargetFixture(t)
	claims, handover := f.GetClaims(), f.newHandover(claim, finalRetirement)
	f.hasNoNode = true
	f.restartProcess(nil)
	f.applyEvent(safety.ClaimsRelayed{Claims: claims})
	f.applyEvent(handover)
	require.EqualValues(t, 3, f.GetMigration().Handover.GetLastCoveredHeight())
}

func TestStorageOfAnotherClaimCoversNoHeight(t *testing.T) {
	f, claim := newTargetFixture(t)
	f.applyEvent(f.newStorageProof(claim, 3))
	f.confirmRetirement(f.newClaim(2, ownCluster, withLaterProcess(runningMembers)), 3)
	require.EqualValues(t, 3, f.GetMigration().Handover.GetLastCoveredHeight())
}

func TestStatementAboutSourceNeedsNewHaltProof(t *testing.T) {
	f, _ := newActiveTargetFixture(t)
	newStatement := func(clusterID chain.Hash) safety.MoveConfirmed {
		scope := protocol.StatementScope{ClusterID: clusterID, Sequence: 1}
		return safety.MoveConfirmed{Members: runningMembers, Scope: scope}
	}
	f.applyEvent(newStatement(otherCluster))
	f.requireSigning(true)
	f.skipHeights(3)
	f.applyEvent(newStatement(ownCluster))
	earlierHalt := f.newHaltProof()
	f.applyEvent(earlierHalt)
	f.requireSigning(false)

	f.applyEvent(newStatement(otherCluster))
	f.applyEvent(earlierHalt)
	f.applyEvent(f.newReply(1))
	f.applyEvent(f.newReply(2))
	f.requireSigning(false)
	f.applyEvent(f.newHaltProof())
	f.requireSigning(true)
	require.Equal(t, protocol.StateRestored, f.describeLatest().State)
}

func TestRenewedHeightIsSaved(t *testing.T) {
	f, claim := newActiveTargetFixture(t)
	f.commitNewQuorum()
	f.commitBlock()
	require.True(t, f.applyEvent(f.newStorageProof(claim, 4)).MustSave)
	f.requireSigning(true)
}
