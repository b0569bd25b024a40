package safety_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/proof"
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

func (f *fixture) verifyTargetHalt(claim *chain.Claim, requestHeight int64) (safety.HaltProven, error) {
	halt, err := proof.VerifyHalt(f.height, f.GetRequester(), f.newEvidence(protocol.PendingClaim{
		Validator: address, Sequence: claim.Sequence, Target: protocol.HashTarget(claim), AskedHeight: requestHeight,
	}))
	return safety.HaltProven{Requester: f.GetRequester(), Halt: halt}, err
}

func TestHandoverEndsWithItsValidatorSet(t *testing.T) {
	f, claim := newActiveTargetFixture(t)
	f.commitBlock()
	f.commitPowerChange()
	require.True(t, f.describeLatest().Member)
	f.commitBlock()
	require.False(t, f.describeLatest().Member)

	f.applyEvent(f.newReply(1))
	f.applyEvent(f.newReply(2))
	require.False(t, f.describeLatest().Member, "the peers may not have verified this height")
	_, err := proof.VerifyHalt(f.height, f.GetRequester(), f.newEvidence())
	require.ErrorIs(t, err, proof.ErrInsufficient, "the attesters have not stored the claim")
	_, err = f.verifyTargetHalt(claim, 5)
	require.ErrorIs(t, err, proof.ErrInsufficient, "the attesters have answered the source above the covered heights")
	halt, err := f.verifyTargetHalt(claim, 4)
	require.NoError(t, err)
	f.applyEvent(halt)
	require.True(t, f.describeLatest().Member)
}

func TestHandoverCoversNextValidatorSet(t *testing.T) {
	f, claim := newTargetFixture(t)
	f.commitPowerChange()
	f.applyEvent(f.newStorageProof(claim, 0))
	f.commitBlock()
	require.True(t, f.describeLatest().Member)
	f.restartProcess(nil)
	f.applyEvent(f.newHaltProof())
	require.True(t, f.describeLatest().Member, "the log has the height of the storage proof")
}

func TestHandoverEndsAfterUnverifiedHeight(t *testing.T) {
	f, claim := newActiveTargetFixture(t)
	f.commitBlock()
	f.testChain.CommitBlock([]*chain.Claim{claim})
	f.commitBlock()
	require.False(t, f.GetGroupAt(5).IsMember())
	require.True(t, f.GetGroupAt(6).IsMember())
}

func TestValidatorSetUnderNextClaimDoesNotEndHandover(t *testing.T) {
	f, claim := newActiveTargetFixture(t)
	f.testChain.CommitBlock([]*chain.Claim{claim}, chain.Validator{PublicKey: publicKey, Power: 9})
	f.proveHeight()
	f.commitBlock()
	require.True(t, f.GetGroupAt(4).IsMember())
	require.True(t, f.GetGroupAt(5).IsMember())
}

func TestLateHaltProofAdmitsTargetOnlyAtCoveredHeights(t *testing.T) {
	for blockCount := 1; blockCount <= 2; blockCount++ {
		f, _ := newActiveTargetFixture(t)
		f.restartProcess(nil)
		halt := f.newHaltProof()
		for range blockCount {
			f.commitBlock()
		}
		f.applyEvent(halt)
		require.Equal(t, blockCount == 1, f.describeLatest().Member)
	}
}

func TestLateConfirmationOfFirstStorageAdmitsNoTarget(t *testing.T) {
	for blockCount := 1; blockCount <= 2; blockCount++ {
		f, claim := newTargetFixture(t)
		f.commitBlock()
		f.applyEvent(f.newStorageProof(claim, 3))
		for range blockCount {
			f.commitBlock()
		}
		f.applyEvent(f.newStorageProof(claim, 3))
		retirement := finalRetirement
		retirement.Height = 3
		f.applyEvent(f.newHandover(claim, retirement))
		require.Equal(t, blockCount == 1, f.describeLatest().Member)
	}
}
