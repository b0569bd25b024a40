package safety_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/protocol/signerpb"
	"github.com/haltsafe/haltsafe/internal/signer/safety"
)

func (f *fixture) countJoinRequests() int {
	return len(f.ListJoinRequests(1, runningMembers[1].Incarnation.Random))
}

func TestJoinsEndOnceSettled(t *testing.T) {
	f := newClaimedFixture(t, ownCluster, runningMembers)
	require.Equal(t, 2, f.countJoinRequests())
	f.acceptPrevote(3)
	require.Equal(t, 1, f.countJoinRequests(), "the heights before the claim have passed")
	f.applyEvent(f.newJoin(1))
	require.Zero(t, f.countJoinRequests())
	require.Len(t, f.ListJoinRequests(1, 999), 1, "the peer has restarted")
	f.noteMissing(atHeight(4))
	require.NotZero(t, f.countJoinRequests())
}

func TestReplicaWithoutCustodySendsNoJoin(t *testing.T) {
	f := newClaimedFixture(t, otherCluster, otherMembers)
	f.commitClaim(f.newClaim(2, otherCluster, otherMembers))
	f.noteMissing(atHeight(4))
	require.Zero(t, f.countJoinRequests())
}

func TestReplyHasClaimsOnlyIfRequesterMayLackThem(t *testing.T) {
	f := newClaimedFixture(t, ownCluster, runningMembers)
	for _, group := range f.ListGroups() {
		require.Equal(t, group != f.GetLatestGroup(), f.NewJoinReply(group, senderB.Incarnation).Claims.Latest != nil)
	}
}

func TestChainStateGoesOnlyWithRecordThatPeerMayMerge(t *testing.T) {
	f := newClaimedFixture(t, ownCluster, runningMembers)
	f.acceptPrevote(3)
	join := f.newJoin(1)
	for _, height := range []int64{0, 3, 4} {
		join.Missing = chain.Position{Height: height}
		require.Equal(t, height == 3, f.applyEvent(join).SharesChainState)
	}
	f.restartProcess(nil)
	require.False(t, f.applyEvent(f.newJoin(1)).SharesChainState)
}

func TestPeerIsConfirmedOnlyAsCurrentMember(t *testing.T) {
	for name, change := range map[string]func(*safety.JoinReceived){
		"earlier incarnation":      func(join *safety.JoinReceived) { join.Incarnations[1].Counter-- },
		"has not registered us":    func(join *safety.JoinReceived) { join.Incarnations[0].Counter-- },
		"fenced":                   func(join *safety.JoinReceived) { join.Member = false },
		"another epoch":            func(join *safety.JoinReceived) { join.Epoch++ },
		"reply to another process": func(join *safety.JoinReceived) { join.ReplyTo.Random = 999 },
	} {
		f := newClaimedFixture(t, ownCluster, runningMembers)
		join := f.newJoin(1)
		change(&join)
		require.False(t, f.applyEvent(join).IsPeerConfirmed, name)
		require.True(t, f.applyEvent(f.newJoin(1)).IsPeerConfirmed, name)
	}
}

func TestDisplacedPeerIsNoLongerConfirmed(t *testing.T) {
	f := newClaimedFixture(t, ownCluster, runningMembers)
	require.True(t, f.applyEvent(f.newJoin(1)).IsPeerConfirmed)
	require.False(t, f.applyEvent(f.newJoin(1)).IsPeerConfirmed, "it is confirmed already")
	displaced := f.newJoin(1)
	displaced.Member = false
	f.applyEvent(displaced)
	require.True(t, f.applyEvent(f.newJoin(1)).IsPeerConfirmed)
}

func TestFencedPeersReplyChangesNoIncarnation(t *testing.T) {
	f := newClaimedFixture(t, ownCluster, runningMembers)
	expected, reply := f.describeLatest(), f.newReply(1)
	reply.Member = false
	reply.Incarnations[0].Counter++
	reply.Incarnations[1].Counter++
	f.applyEvent(reply)
	require.Equal(t, expected, f.describeLatest())

	reply.GenesisHash = chain.Hash{9}
	f.shared.BindGenesis(reply.GenesisHash)
	f.requireRefused(reply, "genesis hash")
}

func TestPeerProofNeedsTwoMembersOfOneEpoch(t *testing.T) {
	for changedIndex := 1; changedIndex <= 2; changedIndex++ {
		for _, change := range []func(*safety.JoinReceived){
			func(reply *safety.JoinReceived) { reply.Member = false },
			func(reply *safety.JoinReceived) { reply.Epoch++ },
		} {
			f := newClaimedFixture(t, ownCluster, restartedMembers)
			replies := []safety.JoinReceived{1: f.newReply(1), 2: f.newReply(2)}
			change(&replies[changedIndex])
			f.applyEvent(replies[1])
			f.applyEvent(replies[2])
			require.False(t, f.describeLatest().Member)
			f.applyEvent(f.newReply(changedIndex))
			require.True(t, f.describeLatest().Member)
		}
	}
}

func TestPeerProofInheritsImportedState(t *testing.T) {
	f := newClaimedFixture(t, ownCluster, runningMembers)
	f.restartProcess(func(stored *signerpb.LogKey) { stored.Restored = true })
	for index, provenance := range map[int]protocol.Provenance{
		1: protocol.ProvenanceImported, 2: protocol.ProvenanceComplete,
	} {
		reply := f.newReply(index)
		reply.Provenance = provenance
		f.applyEvent(reply)
	}
	require.Equal(t, protocol.ProvenanceImported, f.GetProvenance())
}

func TestGroupsAreIndependent(t *testing.T) {
	f := newClaimedFixture(t, ownCluster, runningMembers)
	f.commitBlock(f.newClaim(2, ownCluster, runningMembers))
	entry, _ := f.acceptPrevote(5)
	f.NoteAcknowledged(senderB, newAcknowledgement(&entry.AcceptRequest), entry)
	join := f.newJoin(1)
	join.Sequence = 1
	join.Incarnations[1].Counter++
	f.applyEvent(join)
	f.retireFor(f.newClaim(2, otherCluster, otherMembers))
	require.True(t, f.NoteDurable(entry) && f.TryIssue(entry))
}

func TestMissingSignatureIsRepairedOnlyByRecordThatHasIt(t *testing.T) {
	f := newClaimedFixture(t, ownCluster, restartedMembers)
	f.noteMissing(atHeight(3))
	for _, testCase := range []struct {
		height              int64
		peerState, expected protocol.KeyState
	}{
		{2, protocol.StateIntact, protocol.StateRestored}, {3, protocol.StateRestored, protocol.StateRestored},
		{3, protocol.StateIntact, protocol.StateIntact},
	} {
		reply := f.newReply(1)
		reply.State = testCase.peerState
		reply.ProtectionState.HighWaterMark = atHeight(testCase.height)
		f.applyEvent(reply)
		require.Equal(t, testCase.expected, f.describeLatest().State)
	}
}

func TestSilenceConcernsOnlyItsProcess(t *testing.T) {
	f := newClaimedFixture(t, ownCluster, runningMembers)
	f.applyEvent(f.newJoin(2))
	expected := f.describeLatest()
	f.applyEvent(safety.PeerSilent{Index: 1, Process: 999, ThirdProcess: runningMembers[2].Incarnation.Random})
	require.Equal(t, expected, f.describeLatest())
}

func TestOnlyFirstBidAgainstCloneIsImmediate(t *testing.T) {
	f := newClaimedFixture(t, ownCluster, restartedMembers)
	for _, expected := range []bool{true, false} {
		reply := f.newReply(1)
		reply.Incarnations[0].Counter++
		require.Equal(t, expected, f.applyEvent(reply).MustJoin)
	}
}
