package safety_test

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/signer/proof"
	"github.com/haltsafe/haltsafe/internal/signer/proof/prooftest"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/protocol/signerpb"
	"github.com/haltsafe/haltsafe/internal/signer/safety"
)

// Another process may have taken this one's index since it left.
func TestClaimAdmitsProcessOnlyOnce(t *testing.T) {
	f := newClaimedFixture(t, ownCluster, runningMembers)
	f.applyEvent(safety.Fenced{})
	f.Activate(f.key, f.shared)
	f.proveHeight()
	f.commitBlock(f.newClaim(2, otherCluster, otherMembers))
	require.False(t, f.GetGroupAt(4).IsMember())
}

func TestRelayedEntryMayLackPreviousClaim(t *testing.T) {
	f := newClaimedFixture(t, otherCluster, otherMembers)
	f.applyEvent(
		safety.ClaimsRelayed{Claims: chain.ClaimEntry{Latest: f.newClaim(3, ownCluster, runningMembers), EffectiveHeight: 9}},
	)
	require.True(t, f.GetGroupAt(9).IsMember() && !f.GetGroupAt(8).IsMember())
	require.NotNil(t, newFixture(t).GetGroupAt(-1))
}

func TestStatusIsAnnouncedWhenClaimTakesEffect(t *testing.T) {
	f := newFixture(t)
	require.True(t, f.commitClaim(f.newClaim(1, ownCluster, runningMembers)).IsStatusChanged)
	require.Zero(t, f.commitBlock())
}

func TestCompleteLogNeedsNoListOfProcesses(t *testing.T) {
	require.Empty(t, newFixture(t).ToProto().LogProcesses)
	f := newClaimedFixture(t, ownCluster, runningMembers)
	f.commitClaim(f.newClaim(2, ownCluster, runningMembers))
	f.restartProcess(
		func(stored *signerpb.LogKey) { stored.LogProcesses = []uint64{runningMembers[0].Incarnation.Random} },
	)
	require.Zero(t, f.GetHighWaterMark(), "claims close no slot of a complete log")
}

func TestOnlyCustodianIsIntact(t *testing.T) {
	for name, testCase := range map[string]struct {
		cluster      chain.Hash
		members      []chain.ClaimMember
		retiredBelow uint64
	}{
		"same machine in another cluster": {otherCluster, restartedMembers, 0},
		"omitted by another cluster":      {otherCluster, omittingMembers, 0},
		"retired":                         {ownCluster, restartedMembers, 2},
		"omitted and retired":             {ownCluster, omittingMembers, 2},
	} {
		f := newClaimedFixture(t, testCase.cluster, testCase.members)
		f.restartProcess(func(stored *signerpb.LogKey) { stored.RetiredBelow = testCase.retiredBelow })
		group := f.describeLatest()
		require.False(t, group.Listed || group.Omitted, name)
		require.Equal(t, protocol.StateRestored, group.State, name)
	}
}

func TestRequesterBearsOldIdentityOnlyAfterConfirmedMove(t *testing.T) {
	moved, omitted := newClaimedFixture(t, ownCluster, movedMembers), newClaimedFixture(t, ownCluster, omittingMembers)
	require.Equal(t, runningMembers[0].Identity, moved.GetRequester().Identity)
	omitted.applyEvent(newConfirmation(ownCluster, 1))
	require.Equal(t, runningMembers[0].Identity, omitted.GetRequester().Identity)
	omitted.applyEvent(omitted.newHaltProof())
	require.True(t, omitted.describeLatest().Listed, "the statement outlasts the halt proof")
	require.False(t, omitted.describeLatest().Omitted, "it now accepts votes")
}

func TestHaltProofUnfencesOnlyGroupsOfItsHeights(t *testing.T) {
	f := newClaimedFixture(t, ownCluster, restartedMembers)
	stale := f.newHaltProof()
	f.commitClaim(f.newClaim(2, ownCluster, restartedMembers))
	f.applyEvent(newTakeOver(ownCluster, 2))
	f.applyEvent(stale)
	require.True(t, f.GetGroupAt(3).IsMember() && f.IsTakingOver(f.GetLatestGroup()))
	f.commitClaim(f.newClaim(3, ownCluster, restartedMembers))
	f.applyEvent(stale)
	require.False(t, f.describeLatest().Member)
}

func TestUnfencingUnderPreviousClaimOrdersNoTakeOver(t *testing.T) {
	f := newClaimedFixture(t, ownCluster, restartedMembers)
	f.commitBlock(f.newClaim(2, otherCluster, otherMembers))
	f.applyEvent(f.newHaltProof())
	require.True(t, f.GetGroupAt(4).IsMember() && !f.IsTakingOver(f.GetLatestGroup()))
}

func TestFirstClaimMayListMachineOfAbsentPeer(t *testing.T) {
	members := slices.Clone(runningMembers)
	members[2] = chain.ClaimMember{Identity: chain.Hash{7}}
	stored := &signerpb.LogKey{Machines: [][]byte{members[0].Identity[:], members[1].Identity[:], members[2].Identity[:]}}
	f := newFixture(t)
	f.startProcess(members[0], stored)
	proposal := safety.ClaimProposed{
		Claim: f.newClaim(1, ownCluster, members),
		Peers: [3][]chain.ClaimMember{1: {members[1]}},
	}
	f.applyEvent(proposal)
	require.False(t, f.applyEvent(proposal).MustSave, "a node cannot force writes")

	f.commitClaim(f.newClaim(1, ownCluster, []chain.ClaimMember{members[0], members[1], {}}))
	proposal.Claim = f.newClaim(2, ownCluster, members)
	f.requireRefused(proposal, "a replica 2 that")
}

func TestClaimNeedsKnownGenesis(t *testing.T) {
	state := safety.NewKeyState(&safety.Process{}, 1)
	state.Activate(protocol.Key{}, &safety.Chain{})
	_, err := state.Apply(safety.ClaimProposed{Claim: &chain.Claim{}})
	require.ErrorContains(t, err, "no trust root")
}

func TestHomeThatMovedBeforeFirstClaimMayProveHaltAsRestored(t *testing.T) {
	f := newFixture(t)
	f.startProcess(movedMembers[0], f.ToProto())
	require.True(t, f.describeLatest().Listed)
	require.Equal(t, protocol.StateRestored, f.describeLatest().State)
}

func TestReplicaOfNextClaimVetoesItsClone(t *testing.T) {
	for nonce, members := range map[uint64][]chain.ClaimMember{math.MaxUint64: runningMembers, 0: restartedMembers} {
		f := newClaimedFixture(t, otherCluster, otherMembers)
		f.commitBlock(f.newClaim(2, ownCluster, members))
		clone := f.GetRequester()
		clone.Nonce = nonce
		challenge, err := proof.VerifyChallenge(f.height, chain.MustMarshal(prooftest.NewChallenge(clone)))
		require.NoError(t, err)
		require.Zero(t, f.ListVetoes(challenge)[0].MinSequence)
	}
}

// A listed process that knows its claim, and is no member, will not enter it again.
func TestLimitedVetoSparesClaimsThatItsAuthorKnows(t *testing.T) {
	f := newClaimedFixture(t, ownCluster, runningMembers)
	f.restartProcess(nil)
	veto := protocol.Veto{Nonce: f.GetRequester().Nonce, Process: runningMembers[0].Incarnation.Random, MinSequence: 2}
	veto.Signature = signAs("a", veto.SignBytes(f.key))
	f.applyEvent(safety.VetoReceived{Veto: veto})
	f.applyEvent(f.newHaltProof())
	require.True(t, f.describeLatest().Member)
}

func TestPrunedClaimAdmitsNoProcessUnderItsSequenceAgain(t *testing.T) {
	for _, seesEmptyEntry := range []bool{false, true} {
		f := newClaimedFixture(t, ownCluster, runningMembers)
		otherKey, otherPrivateKey := chaintest.NewKey("other")
		f.testChain.Keys[otherKey] = otherPrivateKey
		f.testChain.CommitBlock(nil, chain.Validator{PublicKey: otherKey, Power: 1}, chain.Validator{PublicKey: publicKey})
		f.testChain.CommitBlock(nil)
		f.testChain.CommitBlock(prooftest.NewFormerClaims(chain.MaxClaimEntries),
			chain.Validator{PublicKey: otherKey}, chain.Validator{PublicKey: publicKey, Power: 1})
		f.testChain.CommitBlock(nil)
		if seesEmptyEntry {
			pruned := f.GetClaims()
			require.True(t, f.commitBlock().IsStatusChanged)
			require.Equal(t, chain.ClaimEntry{PrunedSequence: 2}, f.GetClaims())
			require.Zero(t, f.commitBlock())
			f.applyEvent(safety.ClaimsRelayed{Claims: pruned})
			require.False(t, f.describeLatest().Member)
		}
		f.commitClaim(f.newClaim(3, otherCluster, otherMembers))
		require.False(t, f.describeLatest().Member || f.GetGroupAt(f.height.Number()-1).IsMember())
		f.commitClaim(f.newClaim(4, ownCluster, runningMembers))
		require.True(t, f.describeLatest().Member)
	}
}

func TestSkippedClaimsAreNotTakenForPruned(t *testing.T) {
	f := newClaimedFixture(t, ownCluster, runningMembers)
	f.applyEvent(safety.MigrationSigned{Claim: f.newClaim(4, otherCluster, otherMembers)})
	f.testChain.CommitBlock([]*chain.Claim{f.newClaim(2, ownCluster, runningMembers)})
	f.testChain.CommitBlock(nil)
	f.commitBlock(f.newClaim(3, ownCluster, runningMembers))
	require.True(t, f.GetMigration().Signed)

	ahead := chain.ClaimEntry{Latest: f.GetMigration().Claim, EffectiveHeight: 100, Previous: f.GetClaims().Latest}
	f.applyEvent(safety.ClaimsRelayed{GenesisHash: f.height.GenesisHash(), Claims: ahead})
	f.commitBlock()
	require.Equal(t, ahead, f.GetClaims())
}

func TestMemberSignsUntilItsFirstClaimTakesEffect(t *testing.T) {
	f := newFixture(t)
	f.applyEvent(f.newReply(1))
	f.applyEvent(f.newReply(2))
	f.commitBlock(f.newClaim(1, ownCluster, runningMembers))
	require.True(t, f.GetGroupAt(2).IsMember())
}

func TestEmptyEntryFencesOnlyKeyWhoseClaimWasPruned(t *testing.T) {
	ahead := newFixture(t)
	entry := chain.ClaimEntry{Latest: ahead.newClaim(1, ownCluster, runningMembers), EffectiveHeight: 9}
	ahead.applyEvent(safety.ClaimsRelayed{Claims: entry})
	ahead.commitBlock()
	require.True(t, ahead.describeLatest().Member, "the height is from before the claim")

	unclaimed := newFixture(t)
	unclaimed.applyEvent(unclaimed.newReply(1))
	unclaimed.applyEvent(unclaimed.newReply(2))
	unclaimed.commitBlock(prooftest.NewFormerClaims(chain.MaxClaimEntries + 1)...)
	require.True(t, unclaimed.describeLatest().Member)
	unclaimed.requireRefused(safety.ClaimProposed{Claim: entry.Latest}, "sequence 1, expected 3")
}
