package safety_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/proof"
	"github.com/haltsafe/haltsafe/internal/signer/proof/prooftest"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/safety"
)

// newAnnouncement names process under claim 1.
func newAnnouncement(cluster chain.Hash, index uint32, process uint64) protocol.Announcement {
	return protocol.Announcement{
		Sequence: 1, ClusterTag: protocol.GetTag(cluster), Index: index, Process: process,
		ReplicaKeyTag: protocol.GetKeyTag(runningMembers[index].ReplicaKey),
	}
}

var ownAnnouncement = newAnnouncement(ownCluster, 0, runningMembers[0].Incarnation.Random)

func (f *fixture) newMemberVeto(signerName string, announcement protocol.Announcement) safety.MemberVetoReceived {
	signature := signAs(signerName, announcement.SignBytes(f.key))
	return safety.MemberVetoReceived{MemberVeto: protocol.MemberVeto{Announcement: announcement, Signature: signature}}
}

// newResumedFixture returns a replica that a halt proof has unfenced, and that signs with its second peer.
func newResumedFixture(t *testing.T) *fixture {
	f := newClaimedFixture(t, ownCluster, restartedMembers)
	f.applyEvent(f.newHaltProof())
	f.applyEvent(f.newJoin(1))
	return f
}

func newRetiredFixture(t *testing.T) *fixture {
	f := newClaimedFixture(t, ownCluster, runningMembers)
	f.retireFor(f.newClaim(2, otherCluster, otherMembers))
	return f
}

func newUnfencedReplacement(t *testing.T) *fixture {
	f := newReplacement(t, otherCluster)
	f.applyEvent(f.newHaltProof())
	return f
}

func TestOnlyProcessWithoutProofOfCustodyAnnounces(t *testing.T) {
	require.Empty(t, newClaimedFixture(t, ownCluster, runningMembers).ListAnnouncements())
	require.Empty(t, newClaimedFixture(t, ownCluster, movedMembers).ListAnnouncements())
	require.Empty(t, newRetiredFixture(t).ListAnnouncements())
	restarted := newClaimedFixture(t, ownCluster, restartedMembers)
	require.Equal(t, []protocol.Announcement{ownAnnouncement}, restarted.ListAnnouncements())
	restarted.hasNoNode = true
	restarted.restartProcess(nil)
	require.Empty(t, restarted.ListAnnouncements(), "it does not know the claim in force")
	require.Empty(t, restarted.proveHeight().Notices)

	resumed, peer := newResumedFixture(t), newAnnouncement(ownCluster, 1, runningMembers[1].Incarnation.Random)
	require.Equal(t, []protocol.Announcement{ownAnnouncement, peer}, resumed.ListAnnouncements())
	resumed.commitBlock(resumed.newClaim(2, ownCluster, runningMembers))
	require.Len(t, resumed.ListAnnouncements(), 2, "it signs one more height under the halt proof")
	resumed.commitBlock()
	require.Empty(t, resumed.ListAnnouncements())
}

func TestAnnouncementNamesWhatItAssumesOfOtherClusters(t *testing.T) {
	source, _ := newResumedSource(t)
	for _, f := range []*fixture{newReplacement(t, otherCluster), source} {
		require.True(t, f.ListAnnouncements()[0].IsReplacement)
	}
	target, _ := newActiveTargetFixture(t)
	expected := ownAnnouncement
	expected.RetiredIndexes = 0b011
	require.Equal(t, []protocol.Announcement{
		expected, newAnnouncement(ownCluster, 1, runningMembers[1].Incarnation.Random),
		newAnnouncement(ownCluster, 2, runningMembers[2].Incarnation.Random),
	}, target.ListAnnouncements())

	target.commitNewQuorum()
	target.commitBlock()
	require.Empty(t, target.ListAnnouncements(), "a suspended target cannot sign")
	target.applyEvent(newConfirmation(otherCluster, 1))
	require.True(t, target.ListAnnouncements()[0].IsReplacement)
}

func TestMustVeto(t *testing.T) {
	clone, other := newAnnouncement(ownCluster, 0, 7), newAnnouncement(thirdCluster, 2, 7)
	unknownClaim, replacement, target, majorityTarget := clone, other, other, other
	unknownClaim.Sequence, replacement.IsReplacement = 9, true
	target.RetiredIndexes, majorityTarget.RetiredIndexes, majorityTarget.IsReplacement = 0b011, 0b110, true
	announcements := map[string]protocol.Announcement{
		"itself": ownAnnouncement, "clone": clone, "peer": newAnnouncement(ownCluster, 1, 7), "unknown claim": unknownClaim,
		"other cluster": other, "replacement": replacement, "target": target, "target of the peers": majorityTarget,
	}
	activeTarget, _ := newActiveTargetFixture(t)
	for name, test := range map[string]struct {
		*fixture
		expected []string
	}{
		"continuous": {newClaimedFixture(t, ownCluster, runningMembers), []string{"clone", "replacement", "target"}},
		"resumed":    {newResumedFixture(t), []string{"clone", "replacement", "target"}},
		"fenced":     {newClaimedFixture(t, ownCluster, restartedMembers), nil},
		"retired":    {newRetiredFixture(t), []string{"clone"}},
		"target":     {activeTarget, []string{"clone", "replacement", "target of the peers"}},
		"replacement": {
			newUnfencedReplacement(t), []string{"clone", "other cluster", "replacement", "target", "target of the peers"},
		},
	} {
		var vetoed []string
		for announcementName, announcement := range announcements {
			if test.MustVeto(announcement) {
				vetoed = append(vetoed, announcementName)
			}
		}
		require.ElementsMatch(t, test.expected, vetoed, name)
	}
}

func TestRetiredReplicaVetoesEveryChallengeOfItsClone(t *testing.T) {
	f := newRetiredFixture(t)
	requester := f.GetRequester()
	requester.Nonce++
	challenge, err := proof.VerifyChallenge(f.height, chain.MustMarshal(prooftest.NewChallenge(requester)))
	require.NoError(t, err)
	require.Zero(t, f.ListVetoes(challenge)[0].MinSequence)
}

func TestMemberVetoFencesAnnouncedProcessThroughRestart(t *testing.T) {
	target, _ := newActiveTargetFixture(t)
	for _, f := range []*fixture{newResumedFixture(t), target} {
		own := f.ListAnnouncements()[0]
		f.requireRefused(f.newMemberVeto("a", own), "not signed by the consensus key")
		f.applyEvent(f.newMemberVeto("validator-1", newAnnouncement(ownCluster, 0, 7)))
		require.True(t, f.describeLatest().Member, "the veto is of another process")

		require.True(t, f.applyEvent(f.newMemberVeto("validator-1", own)).MustSave)
		require.False(t, f.describeLatest().Member)
		require.Empty(t, f.ListAnnouncements())
		f.hasNoNode = true
		f.restartProcess(nil)
		require.Equal(t, safety.NoticeVetoed, f.proveHeight().Notices[0].Kind)
		require.Empty(t, f.proveHeight().Notices)
		require.False(t, f.describeLatest().Listed)
	}
}

func TestVetoedTargetGetsNoPeerProofFromContinuousPeers(t *testing.T) {
	f, _ := newActiveTargetFixture(t)
	f.applyEvent(safety.NodeCloneReported{})
	for index := 1; index < protocol.MaxReplicas; index++ {
		reply := f.newReply(index)
		reply.Continuous = true
		f.applyEvent(reply)
	}
	require.False(t, f.describeLatest().Member)
}

func TestVetoOutlastsHandover(t *testing.T) {
	f := newReplacement(t, otherCluster)
	f.applyEvent(safety.NodeCloneReported{})
	claim := f.newClaim(2, ownCluster, runningMembers)
	f.applyEvent(f.newHandover(claim, protocol.Retirement{State: protocol.StateContinuous, Member: true, Height: 3}))
	f.applyEvent(f.newStorageProof(claim, 0))
	f.proveHeight()
	require.True(t, f.IsVetoed())
}

func TestMemberVetoOfPeerEvictsIt(t *testing.T) {
	f := newResumedFixture(t)
	require.True(t, f.applyEvent(f.newMemberVeto("validator-1", f.ListAnnouncements()[1])).MustJoin)
	f.applyEvent(f.newJoin(1))
	require.True(t, f.describeLatest().Member && !f.GetLatestGroup().IsConfirmed(1))
}

func TestNodeCloneSparesContinuousMember(t *testing.T) {
	f := newClaimedFixture(t, ownCluster, runningMembers)
	f.applyEvent(safety.NodeCloneReported{})
	require.False(t, f.IsVetoed())
}

func TestLateVetoOfContinuousMemberEndsWithNextHeight(t *testing.T) {
	f := newClaimedFixture(t, ownCluster, runningMembers)
	veto := protocol.Veto{Nonce: f.GetRequester().Nonce}
	veto.Signature = signAs("a", veto.SignBytes(f.key))
	f.applyEvent(safety.VetoReceived{Veto: veto})
	require.True(t, f.IsVetoed())
	f.commitBlock()
	f.restartProcess(nil)
	require.True(t, f.describeLatest().Listed)
}

func TestVetoEndsOnceKeyHasLeftCluster(t *testing.T) {
	f := newResumedFixture(t)
	f.applyEvent(safety.NodeCloneReported{})
	f.commitBlock(f.newClaim(2, otherCluster, otherMembers))
	require.True(t, f.IsVetoed(), "its own claim is still in force")
	require.True(t, f.commitBlock().MustSave)
	require.False(t, f.IsVetoed())
	require.False(t, f.commitBlock().MustSave)

	for name, keepVeto := range map[string]func(*fixture){
		"its order stands": func(*fixture) {},
		"the key returns": func(f *fixture) {
			f.testChain.CommitBlock([]*chain.Claim{f.newClaim(2, ownCluster, restartedMembers)})
			f.restartProcess(nil)
		},
		"the node lags": func(f *fixture) {
			f.applyEvent(safety.MarkRaised{Mark: atHeight(9)})
			f.restartProcess(nil)
		},
	} {
		f = newReplacement(t, otherCluster)
		f.applyEvent(safety.NodeCloneReported{})
		keepVeto(f)
		f.proveHeight()
		require.True(t, f.IsVetoed(), name)
	}
}

func TestRestartReadmitsNoSupersededPeer(t *testing.T) {
	f := newClaimedFixture(t, ownCluster, runningMembers)
	clone := f.newJoin(1)
	clone.Member = false
	clone.Incarnations[1].Counter++
	require.True(t, f.applyEvent(clone).HasRegistered)
	// Neither the next claim nor this replica's own incarnation changes what the log holds for the first.
	f.commitBlock(f.newClaim(2, ownCluster, runningMembers))
	f.restartProcess(nil)
	require.False(t, f.applyEvent(f.newHaltProof()).HasRegistered)

	superseded := f.newJoin(1)
	superseded.Sequence = 1
	f.applyEvent(superseded)
	require.False(t, f.GetGroupAt(f.height.Number()).IsConfirmed(1))
	f.applyEvent(f.newJoin(1))
	require.True(t, f.GetLatestGroup().IsConfirmed(1))
}

func TestLogHoldsOneRegistrationForEachOfTwoClaims(t *testing.T) {
	f := newClaimedFixture(t, ownCluster, runningMembers)
	for sequence := uint64(2); sequence < 5; sequence++ {
		f.commitClaim(f.newClaim(sequence, ownCluster, runningMembers))
		restarted := f.newJoin(1)
		restarted.Incarnations[1].Counter++
		f.applyEvent(restarted)
		require.Len(t, f.ToProto().Registrations, 2)
	}
}

func TestRemovedKeyDiscardsItsAttestations(t *testing.T) {
	f := newClaimedFixture(t, ownCluster, restartedMembers)
	haltProof := f.newHaltProof()
	f.applyEvent(safety.Fenced{Reason: "the key was removed"})
	f.applyEvent(haltProof)
	require.False(t, f.describeLatest().Member)
}

func TestPeerProofLowersNoRegistration(t *testing.T) {
	f := newClaimedFixture(t, ownCluster, runningMembers)
	clone := f.newJoin(1)
	clone.Incarnations[1].Counter++
	f.applyEvent(clone)
	expected := f.ToProto().Registrations
	f.restartProcess(nil)
	f.applyEvent(f.newReply(1))
	f.applyEvent(f.newReply(2))
	require.True(t, f.describeLatest().Member)
	require.Equal(t, expected, f.ToProto().Registrations)
}

func TestUnclaimedMemberIsNoSourceOfHandover(t *testing.T) {
	f := newFixture(t)
	f.applyEvent(newConfirmation(ownCluster, 0))
	f.applyEvent(f.newHaltProof())
	require.True(t, f.describeLatest().Member)
	require.False(t, f.MustVeto(protocol.Announcement{ClusterTag: protocol.GetTag(otherCluster), RetiredIndexes: 1}))
}

func TestContinuousMemberAnnouncesPeerUntilThatIsContinuous(t *testing.T) {
	for _, isContinuous := range []bool{false, true} {
		f := newClaimedFixture(t, ownCluster, runningMembers)
		restarted := f.newJoin(1)
		restarted.Incarnations[1] = chain.Incarnation{Counter: 2, Random: 7}
		f.applyEvent(restarted)
		require.Equal(t, []protocol.Announcement{newAnnouncement(ownCluster, 1, 7)}, f.ListAnnouncements())
		restarted.Continuous = isContinuous
		require.Equal(t, isContinuous, f.applyEvent(restarted).IsStatusChanged)
		require.False(t, f.applyEvent(restarted).IsStatusChanged)

		f.applyEvent(safety.NodeCloneReported{})
		require.Equal(t, isContinuous, f.GetLatestGroup().IsConfirmed(1))
		require.False(t, f.IsVetoed())
	}
}

func TestProcessVetoNeedsNamedReplicaKey(t *testing.T) {
	newVeto := func(signerName string, announcement protocol.Announcement) protocol.MemberVeto {
		signature := signAs(signerName, announcement.GetProcess().SignBytes(protocol.Key{}))
		return protocol.MemberVeto{Announcement: announcement, CoversAllKeys: true, Signature: signature}
	}
	f, otherKey := newResumedFixture(t), ownAnnouncement
	otherKey.ReplicaKeyTag++
	for _, veto := range []protocol.MemberVeto{
		newVeto("b", ownAnnouncement), newVeto("validator-1", ownAnnouncement), newVeto("a", otherKey),
	} {
		_, err := f.VerifyProcessVeto(veto)
		require.ErrorContains(t, err, "not signed by the key of replica 0")
	}
	for index, signerName := range []string{"b", "a"} {
		require.False(t, f.IsVetoed())
		event, err := f.VerifyProcessVeto(newVeto(signerName, f.ListAnnouncements()[1-index]))
		require.NoError(t, err)
		f.applyEvent(event)
		require.Len(t, f.ListAnnouncements(), 1-index)
	}
}

func TestOneStatementEndsVetoOfOtherCluster(t *testing.T) {
	target, _ := newActiveTargetFixture(t)
	target.applyEvent(newConfirmation(otherCluster, 1))
	require.True(t, target.describeLatest().Member, "it asks for no statement")
	source, _ := newResumedSource(t)
	for _, f := range []*fixture{target, source} {
		f.applyEvent(f.newMemberVeto("validator-1", f.ListAnnouncements()[0]))
		require.Equal(t, f == target, f.IsVetoedTarget(f.GetLatestGroup()))
		f.applyEvent(newConfirmation(otherCluster, 1))
		require.True(t, f.describeLatest().Listed)
	}
}

// The claim may list the key from before `signer replace`, and a clone has the replica's current one.
func TestAnnouncementNamesCurrentReplicaKey(t *testing.T) {
	replaced := chain.ClaimMember{ReplicaKey: otherMembers[0].ReplicaKey, Identity: runningMembers[0].Identity}
	f := newClaimedFixture(t, ownCluster, replaceOwnMember(replaced))
	require.Equal(t, []protocol.Announcement{ownAnnouncement}, f.ListAnnouncements())
}

func TestVetoOfTargetByCloneNeedsNoStatementAboutSource(t *testing.T) {
	f, _ := newActiveTargetFixture(t)
	f.applyEvent(f.newMemberVeto("validator-1", f.ListAnnouncements()[1]))
	require.False(t, f.IsVetoedTarget(f.GetLatestGroup()), "that veto has evicted a peer")
	f.applyEvent(safety.NodeCloneReported{})
	require.False(t, f.IsVetoedTarget(f.GetLatestGroup()))
	f.applyEvent(newConfirmation(ownCluster, 1))
	require.True(t, f.describeLatest().Listed)
}
