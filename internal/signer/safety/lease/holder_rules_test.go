package lease

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
)

func newPrevote(height int64, round int32) chain.Position {
	return chain.Position{Height: height, Round: round, Step: chain.StepPrevote}
}

func (f *fixture) getVerdict(height int64) Verdict {
	return f.DecideRequest(chain.Message{Position: newPrevote(height, 0)}).Verdict
}

func TestRangeMergePrefersHigherRangeAfterGap(t *testing.T) {
	for _, testCase := range [][3]Range{
		{{}, {1, 3}, {1, 3}}, {{1, 3}, {4, 6}, {1, 6}}, {{1, 3}, {5, 6}, {5, 6}},
	} {
		require.Equal(t, testCase[2], testCase[0].merge(testCase[1]))
		require.Equal(t, testCase[2], testCase[1].merge(testCase[0]))
	}
}

func TestMergeDropsVoidLeases(t *testing.T) {
	held := Terms{Held: Range{5, 14}}
	require.Zero(t, held.Merge(Terms{Stop: Stop{8, 8}}).Held, "the lease precedes a stop")
	require.Zero(t, Terms{Held: held.Held, Stop: Stop{Height: 8}}.Merge(Terms{}).Held)
	first, second := Terms{Held: Range{5, 14}, FirstLeaseEnd: 14}, Terms{Held: Range{8, 17}, FirstLeaseEnd: 17}
	require.Equal(t, first.Held, first.Merge(second).Held, "only the earlier first lease counts")
	second.Held.Last++
	require.EqualValues(t, 18, first.Merge(second).Held.Last, "a precommit has renewed that lease")
	absent := Terms{Absent: Range{3, 3}, Election: Election{StalledHeight: 3}}
	require.Zero(t, absent.Merge(Terms{TaggedHeight: 4}).Election)
}

func TestProposalKeepsItsTimestamp(t *testing.T) {
	proposal := chain.Message{Position: chain.Position{Height: 1, Step: chain.StepProposal}}
	require.Equal(t, proposal, ownEpoch.stampMessage(proposal))
}

func TestLeaseWithoutEndNeedsUnusedRPCOrEarlierVote(t *testing.T) {
	f := newFixture(1, 1)
	f.terms.IsGenerated = true
	require.Equal(t, VerdictHold, f.getVerdict(1))
	require.False(t, f.GetStatus().IsCurrent, "a request is held")
	observation := f.addCommits("")
	observation.IsSyncing = true
	f.ObserveChain(ownKey, observation)
	require.Equal(t, VerdictHold, f.getVerdict(2))
	require.Equal(t, VerdictRefuse, f.getVerdict(2+Length))
	require.True(t, f.GetStatus().IsCurrent, "no request is held")
	require.Zero(t, f.GetMessage().Log)

	f.replica.HasRPC = false
	require.Equal(t, VerdictSign, f.getVerdict(math.MaxInt32))
	f.replica.HasRPC, f.replica.Log.HighWaterMark.Height = true, 5
	require.Equal(t, VerdictSign, f.getVerdict(5+maxHeightJump))
	require.Equal(t, VerdictRefuse, f.getVerdict(6+maxHeightJump))
	f.terms.Stop = Stop{3, 3}
	require.NotEqual(t, VerdictSign, f.getVerdict(6))
	f.terms.Held = Range{6 + maxHeightJump, 6 + maxHeightJump}
	require.Equal(t, VerdictSign, f.getVerdict(6+maxHeightJump))
	require.Zero(t, f.GetMessage().Log)
}

func TestViewIsThatOfMostAdvancedReplica(t *testing.T) {
	f := newFollower(3, 20, ".")
	f.SetBlocked(false)
	f.setPeer(1, func(message *Message) { message.View = View{IsKnown: true, Height: 22} })
	f.setPeer(2, func(message *Message) { message.View = View{IsKnown: true, Height: 21, IsBlocked: true} })
	require.Equal(t, View{IsKnown: true, Height: 22}, f.getView())
	f.setPeer(2, func(message *Message) { message.View = View{IsKnown: true, Height: 22, IsBlocked: true} })
	require.Equal(t, VerdictHold, f.getVerdict(23))
	require.Equal(t, VerdictRefuse, f.getVerdict(22), "the chain has decided that height")
	f.setPeer(2, func(message *Message) { message.View = View{Height: 30} })
	f.setPeer(1, func(message *Message) {
		message.InitialMember, message.View = InitialMember{}, View{IsKnown: true, Height: 30}
	})
	require.EqualValues(t, 21, f.getView().Height, "one peer has no view, and the other is retired")
	f.replica.IsRetired = true
	require.Zero(t, f.GetMessage())
	require.Zero(t, View{Height: 41}.GetStatedHeight(), "the chain has no block")
}

func TestViewShowsWhetherKeyIsValidator(t *testing.T) {
	f := newFixture(1, 20)
	observation := f.addCommits(".")
	observation.Powers = nil
	f.ObserveChain(ownKey, observation)
	require.False(t, f.view.IsValidator)
}

func TestLivenessWithoutKeysNeedsRecentPrecommits(t *testing.T) {
	second, third := chain.PublicKey{2}, chain.PublicKey{3}
	observation := Observation{
		Powers: map[chain.PublicKey]int64{ownKey: 20, second: 20, third: 60}, TotalPower: 100,
		Commits: []Commit{{Precommits: map[chain.PublicKey]Precommit{
			ownKey: {IsPresent: true}, third: {IsPresent: true},
		}}},
	}
	require.True(t, observation.IsLiveWithout(nil))
	require.False(t, observation.IsLiveWithout(map[chain.PublicKey]bool{ownKey: true}))
	halted, syncing := observation, observation
	halted.IsHalted, syncing.IsSyncing = true, true
	require.False(t, halted.IsLiveWithout(nil))
	require.False(t, syncing.IsLiveWithout(nil))
}

func TestTagIsOwnOnlyOnceEpochMayHaveUsedIt(t *testing.T) {
	for name, prepare := range map[string]func(*fixture){
		"earlier commit": func(f *fixture) { f.terms.TaggedHeight = 5 },
		"inherited tag":  func(f *fixture) { f.terms.InheritedTag = ownEpoch },
		"lease":          func(f *fixture) { f.terms.Held = Range{20, 20} },
		"own log":        func(f *fixture) { f.terms.Held = Range{5, 5}; noteOwnVote(&f.replica.Log, ownEpoch, 20) },
		"peer's log":     func(f *fixture) { f.setPeer(1, func(peer *Message) { noteOwnVote(&peer.Log, ownEpoch, 20) }) },
	} {
		f := newFixture(3, 20)
		prepare(f)
		require.True(t, f.observeCommits("T").IsLeased(22), name)
	}
	require.Zero(t, newFixture(1, 20).observeCommits("T").terms.Stop)
	require.False(t, LogSummary{}.hasTag(tagCount))
}

func TestNewPrecommitOfOtherSignerStopsKey(t *testing.T) {
	// The log is not intact, so it does not show which precommits were the cluster's.
	newRestored := func() *fixture {
		f := newFixture(1, 20)
		f.replica.Log.IsIntact = false
		return f.observeCommits(".")
	}
	isStopped := func(f *fixture) bool { return f.terms.Stop.IsActive() }
	require.False(t, isStopped(newRestored().observeCommits("..t")))
	require.True(t, isStopped(newRestored().observeCommits("...t")))
	f := newRestored()
	f.terms.IsGenerated = true
	require.True(t, isStopped(f.observeCommits("t")), "no earlier epoch has had the key")
	f = newRestored()
	f.baseline.time = math.MaxInt64
	require.False(t, isStopped(f.observeCommits("...t")), "the precommit precedes the epoch")
	f.terms.TaggedHeight = 25
	require.False(t, isStopped(f.observeCommits("t")))
	require.True(t, isStopped(f.observeCommits("t")))
	require.False(t, f.isOtherSigner(30, ownEpoch.getTag()))
	f.terms.Stop.ClearedHeight = 30
	require.False(t, f.isOtherSigner(30, 1))

	f = newFixture(1, 20)
	observation := f.addCommits(".")
	observation.EarlierPrecommits = map[chain.PublicKey]EarlierPrecommit{ownKey: {Height: 5, Timestamp: 1}}
	f.SetReplica(Replica{Count: 1, Log: LogSummary{IsIntact: true}})
	f.ObserveChain(ownKey, observation)
	require.Zero(t, f.terms, "a replica without an epoch reads no commit")
	f = newFixture(1, 20)
	f.ObserveChain(ownKey, observation)
	require.Equal(t, Stop{Height: 5}, f.terms.Stop)
	f = newFollower(1, 20, "")
	f.ObserveChain(ownKey, observation)
	require.Zero(t, f.terms.Stop, "the log has that height")
}

func TestStopFromOlderEpochIsClearedOnlyForOwnCommit(t *testing.T) {
	for height, isStopped := range map[int64]bool{37: true, 38: false, 47: false, 48: true} {
		f := newFollower(3, 36, ".C.")
		f.setPeer(1, func(message *Message) { message.EpochConfig.Epoch, message.Terms.Stop.Height = otherEpoch, height })
		require.Equal(t, isStopped, f.terms.Stop.IsActive(), "height=%d", height)
	}
	f := NewHolder(chain.Hash{}, Stop{})
	f.HandleMessage(1, Message{Terms: Terms{Held: Range{1, 10}}})
	require.False(t, f.IsLeased(5), "neither replica is in an epoch")
}

func TestTransferIsAdoptedOnReservationsOfMajority(t *testing.T) {
	transfer := Transfer{Epoch: otherEpoch, Terms: Terms{Held: Range{1, 10}}}
	for name, testCase := range map[string]struct {
		peerEpoch, peerReservation Epoch
		hasMajority                bool
	}{
		"adopted": {ownEpoch, otherEpoch, true}, "no reservation": {ownEpoch, 0, true},
		"peer in another epoch": {1, otherEpoch, true}, "epoch without a majority": {ownEpoch, otherEpoch, false},
	} {
		f := newFixture(3, 1)
		f.InheritLease(transfer)
		f.setPeer(1, func(peer *Message) {
			peer.EpochConfig.Epoch, peer.Reservation = testCase.peerEpoch, testCase.peerReservation
		})
		f.setPeer(2, func(peer *Message) {
			peer.EpochConfig.Epoch, peer.Reservation = testCase.peerEpoch, testCase.peerReservation
		})
		f.replica.HasMajority = testCase.hasMajority
		f.SetReplica(f.replica)
		require.Equal(t, name == "adopted", f.IsLeased(5), name)
	}
	f := newFixture(1, 1)
	f.InheritLease(transfer)
	f.SetReplica(f.replica)
	f.InheritLease(transfer)
	f.replica.Epoch++
	f.SetReplica(f.replica)
	require.False(t, f.IsLeased(5), "a second epoch has adopted the transfer")

	f = newFixture(1, 1)
	f.terms.Stop.Height = 8
	f.InheritLease(Transfer{Epoch: otherEpoch, Terms: Terms{Stop: Stop{Height: 7}}})
	f.SetReplica(f.replica)
	require.True(t, f.terms.Stop.IsActive())

	fenced := NewHolder(chain.Hash{}, Stop{})
	fenced.InheritLease(transfer)
	require.Zero(t, fenced.getReservation())
	fenced.ReleaseLease(1, [maxReplicas]chain.Incarnation{})
	require.Nil(t, fenced.leaseRelease)
}

func TestLeaseMigratesOnlyFromOneGroup(t *testing.T) {
	first := LeaseRelease{Token: 1, Transfer: Transfer{Epoch: ownEpoch}}
	otherEpochs, otherMembers := first, first
	otherEpochs.Epoch, otherMembers.Members[0].Random = otherEpoch, 1
	require.NotNil(t, CombineLeaseReleases(1, []*LeaseRelease{&first, &first}))
	require.Nil(t, CombineLeaseReleases(1, []*LeaseRelease{&first, &otherEpochs}))
	require.Nil(t, CombineLeaseReleases(1, []*LeaseRelease{&first, &otherMembers}))
}

func TestLockExemptionNeedsRequestOrLaterPolka(t *testing.T) {
	attachment, block := NewAttachmentID(1<<connectionBits), chain.BlockID{Hash: chain.Hash{1}}
	node, reconnected := NewConnectionID(attachment, 2), NewConnectionID(attachment, 4)
	var evidence lockEvidence
	notePrecommit := func(node uint64, round int32) {
		position := chain.Position{Height: 5, Round: round, Step: chain.StepPrecommit}
		evidence.NoteRequest(node, chain.Message{Position: position, Block: block})
	}
	notePrecommit(node, 1)
	notePrecommit(node, 2)
	notePrecommit(node, 0)
	require.Zero(t, evidence.nodeLocks[len(evidence.nodeLocks)-2], "a connection has one entry")
	require.True(t, evidence.MayIgnoreLock(node, newPrevote(5, 4), 2, block.Hash))
	require.False(t, evidence.MayIgnoreLock(node, newPrevote(5, 4), 3, block.Hash))
	require.True(t, evidence.HasAttachmentLocked(reconnected, 5, 2))
	require.False(t, evidence.HasAttachmentLocked(reconnected, 5, 3))
	require.False(t, evidence.HasAttachmentLocked(reconnected, 6, 2))
	notePrecommit(reconnected, 2)
	require.True(t, evidence.MayIgnoreLock(node, newPrevote(5, 4), 2, block.Hash))

	polka := Polka{Position: newPrevote(5, 2), Block: [FingerprintSize]byte{2}}
	evidence = lockEvidence{polka: Polka{}.Merge(polka).Merge(Polka{})}
	require.True(t, evidence.MayIgnoreLock(node, newPrevote(5, 4), 1, block.Hash))
	require.False(t, evidence.MayIgnoreLock(node, newPrevote(5, 4), 2, block.Hash))
	require.False(t, evidence.MayIgnoreLock(node, newPrevote(6, 4), 1, block.Hash))
	require.False(t, evidence.MayIgnoreLock(node, newPrevote(5, 4), 1, chain.Hash{2}))
	nilPrecommit := chain.Message{Position: chain.Position{Height: 5, Step: chain.StepPrecommit}}
	require.False(t, LocksPrevoteUpTo(nilPrecommit, newPrevote(5, 4)))
}
