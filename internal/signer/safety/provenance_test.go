package safety_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/protocol/signerpb"
	"github.com/haltsafe/haltsafe/internal/signer/safety"
)

func TestMarkIsFinalOnlyInCompleteRecordOfCustodian(t *testing.T) {
	f := newClaimedFixture(t, ownCluster, restartedMembers)
	require.True(t, f.HasFinalMark())
	stopped := safety.NewKeyState(&safety.Process{}, f.key.ID())
	require.NoError(t, stopped.ReplayState(f.ToProto()))
	require.True(t, stopped.HasFinalMark())

	f.restartProcess(func(stored *signerpb.LogKey) { stored.Imported = true })
	require.False(t, f.HasFinalMark())
	f = newClaimedFixture(t, ownCluster, restartedMembers)
	f.restartProcess(func(stored *signerpb.LogKey) { stored.RetiredBelow = 2 })
	require.False(t, f.HasFinalMark())

	f = newClaimedFixture(t, ownCluster, restartedMembers)
	f.noteMissing(atHeight(5))
	require.False(t, f.HasFinalMark())
	require.False(t, newClaimedFixture(t, ownCluster, movedMembers).HasFinalMark())
}

func TestMarkIsNotFinalUntilKeyHasReturned(t *testing.T) {
	f := newFixture(t)
	require.True(t, f.HasFinalMark())
	require.True(t, f.commitBlock(f.newClaim(1, otherCluster, restartedMembers)).MustSave)
	for _, height := range []int64{3, 4} {
		f.applyEvent(safety.MarkRaised{Mark: atHeight(height)})
		require.False(t, f.HasFinalMark())
		stopped := safety.NewKeyState(&safety.Process{}, f.key.ID())
		require.NoError(t, stopped.ReplayState(f.ToProto()))
		require.Equal(t, height > f.GetClaims().EffectiveHeight, stopped.HasFinalMark())
	}
}

func TestImportedMarkDoesNotShowThatKeyHasReturned(t *testing.T) {
	f := newFixture(t)
	f.commitBlock(f.newClaim(1, otherCluster, restartedMembers))
	f.applyEvent(safety.Initialized{Initialize: &protocol.Initialize{
		Members: make([]chain.ClaimMember, 3), History: &protocol.ProtectionState{HighWaterMark: atHeight(20)},
	}})
	stopped := safety.NewKeyState(&safety.Process{}, f.key.ID())
	require.NoError(t, stopped.ReplayState(f.ToProto()))
	require.False(t, stopped.HasFinalMark())
}

func TestMarkIsNotFinalAfterRecoveryUntilKeySignsUnderNewClaim(t *testing.T) {
	f := newFixture(t)
	for _, isGenerated := range []bool{true, false} {
		f.applyEvent(safety.Initialized{Initialize: &protocol.Initialize{
			Members: make([]chain.ClaimMember, 3), Generated: isGenerated,
		}})
		require.Equal(t, isGenerated, f.HasFinalMark())
		require.Equal(t, !isGenerated, f.HasUnknownForeignHeight())
	}
	// The first claim lists earlier processes, so another cluster may have signed after it.
	for index, members := range [][]chain.ClaimMember{restartedMembers, runningMembers} {
		f.commitBlock(f.newClaim(uint64(index+1), ownCluster, members))
		require.False(t, f.HasFinalMark())
		f.commitBlock()
		f.commitBlock()
		f.applyEvent(safety.MarkRaised{Mark: atHeight(f.GetClaims().EffectiveHeight + 1)})
		stopped := safety.NewKeyState(&safety.Process{}, f.key.ID())
		require.NoError(t, stopped.ReplayState(f.ToProto()))
		require.Equal(t, index == 1, stopped.HasFinalMark())
	}
}

func TestOwnClaimAndFirstArrivalImplyNoOtherSigner(t *testing.T) {
	f := newFixture(t)
	f.commitBlock(f.newClaim(1, ownCluster, runningMembers))
	require.True(t, f.HasFinalMark())

	f = newFixture(t)
	f.restartProcess(func(stored *signerpb.LogKey) { stored.Imported = true })
	f.applyEvent(safety.Initialized{Initialize: &protocol.Initialize{Members: make([]chain.ClaimMember, 3)}})
	require.False(t, f.HasUnknownForeignHeight())
}

func TestFormerIdentityIsNoMove(t *testing.T) {
	require.True(t, (&safety.Process{Member: runningMembers[0]}).HasIdentity(runningMembers[0].Identity))
	f := newFixture(t)
	f.formerIdentity = movedMembers[0].Identity
	for logged, expected := range map[chain.Hash]chain.Hash{f.formerIdentity: runningMembers[0].Identity, {9}: {9}} {
		f.restartProcess(func(stored *signerpb.LogKey) { stored.Machines[0] = logged[:] })
		require.Equal(t, expected, f.GetMachines()[0])
	}
	f.commitClaim(f.newClaim(1, ownCluster, movedMembers))
	require.Equal(t, protocol.StateIntact, f.describeLatest().State)
	require.Equal(t, f.formerIdentity, f.GetRequester().Identity)
}

func TestStockRecordStaysIntactOnAnotherMachine(t *testing.T) {
	f := newStockFixture(t)
	f.startProcess(runningMembers[0], &signerpb.LogKey{Initialized: true, Machines: [][]byte{otherCluster[:]}})
	require.Equal(t, protocol.StateIntact, f.describeLatest().State)
}

func TestRetirementEndsMembership(t *testing.T) {
	f := newStockFixture(t)
	f.applyEvent(safety.LeaseReleased{})
	require.False(t, f.GetLatestGroup().IsMember())
}

func TestMarkIsNotFinalAtSourceOfMigration(t *testing.T) {
	for _, cluster := range []chain.Hash{ownCluster, otherCluster} {
		f := newFixture(t)
		f.restartProcess(func(stored *signerpb.LogKey) {
			stored.Migration = protocol.EncodeJSON(protocol.Migration{Claim: f.newClaim(2, cluster, otherMembers)})
		})
		require.Equal(t, cluster == ownCluster, f.HasFinalMark())
	}
}

func TestMinimumHeightClosesLowerHeightsOnly(t *testing.T) {
	f := newClaimedFixture(t, ownCluster, runningMembers)
	for _, minHeight := range []int64{4, 3} {
		f.applyEvent(safety.MinimumHeightSet{Height: minHeight})
		require.Equal(t, minHeight == 3, f.CheckForwarded(f.newRequest(3, 0, chain.StepPrevote, blockX)).IsAllowed())
	}
}
