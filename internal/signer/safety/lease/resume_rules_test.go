package lease

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
)

// haltedHeight is that of the last block of newHalted.
const haltedHeight = 22

// newHalted returns a restarted cluster of three, whose last precommit is in commit 20, and whose logs end at 21.
func newHalted() *fixture {
	f := newFixture(3, 20)
	f.replica.Log.HighWaterMark.Height = haltedHeight - 1
	for index := 1; index < 3; index++ {
		f.setPeer(index, func(message *Message) { message.Log = f.replica.Log })
	}
	return f.observeCommits("t.")
}

func (f *fixture) editPeers(edit func(*Message)) {
	for index := 1; index < 3; index++ {
		edit(&f.peers[index])
	}
}

func newVote(slot chain.Position, hashPrefix byte, ballot Ballot) Vote {
	return Vote{chain.Message{Position: slot, Block: chain.BlockID{Hash: chain.Hash{hashPrefix}}}, ballot}
}

func newLog(isIntact bool, votes ...Vote) (log LogSummary) {
	copy(log.Votes[:], votes)
	log.HighWaterMark, log.IsIntact = votes[len(votes)-1].Position, isIntact
	return log
}

func TestResumeRefusals(t *testing.T) {
	slot := newPrevote(haltedHeight+1, 0)
	for _, testCase := range []struct {
		expected string
		prepare  func(*fixture)
	}{
		{"agreed on a tag", func(f *fixture) { f.editPeers(func(peer *Message) { peer.HasMajority = false }) }},
		{"agreed on a tag", func(f *fixture) { f.editPeers(func(peer *Message) { peer.EpochConfig.Epoch++ }) }},
		{"no RPC shows", func(f *fixture) { f.ObserveChain(ownKey, nil) }},
		{"has a block above", func(f *fixture) { f.replica.Log.HighWaterMark.Height = haltedHeight + 2 }},
		{"has a lease from height", func(f *fixture) { f.terms.Held = Range{40, 50} }},
		{"start or replace the absent", func(f *fixture) {
			f.replica.Log, f.peers[1].Log = newLog(true, newVote(slot, 1, 2)), newLog(true, newVote(slot, 2, 2))
			f.replica.IsPeerAlive[2] = false
		}},
		{"no majority of the logs", func(f *fixture) { f.editPeers(func(peer *Message) { peer.Log.IsIntact = false }) }},
		{"no majority of the logs", func(f *fixture) { f.editPeers(func(peer *Message) { peer.Log.IsRecovering = true }) }},
		{"start or replace the absent", func(f *fixture) {
			f.editPeers(func(peer *Message) { peer.Terms.Held = Range{1, 2} })
		}},
	} {
		f := newHalted()
		testCase.prepare(f)
		err := f.ResumeKey(Resume{Halt: &Halt{Height: haltedHeight, CoversEveryNode: true}})
		require.ErrorContains(t, err, testCase.expected)
	}
}

func TestLaunchWithoutLogsNeedsLowClaimFloor(t *testing.T) {
	for floorHeight, expectedError := range map[int64]error{Length + 2: nil, Length + 3: ErrLogsIncomplete} {
		f := newFixture(1, 1)
		f.replica.Log.IsIntact, f.replica.ClaimFloor.Height = false, floorHeight
		f.ObserveChain(ownKey, &Observation{})
		require.ErrorIs(t, f.ResumeKey(Resume{Halt: &Halt{CoversEveryNode: true}}), expectedError)
	}
}

func TestUnseenChainIsNoLaunch(t *testing.T) {
	f := newFixture(1, 1)
	f.replica.Log.IsIntact = false
	require.False(t, f.hasCompleteLogs(chain.Position{}))
	f.ObserveChain(ownKey, &Observation{})
	require.True(t, f.hasCompleteLogs(chain.Position{}))
}

func TestKeyThatHadLogsCannotLaunchWithoutThem(t *testing.T) {
	for name, prepare := range map[string]func(*Replica){
		"activated": func(replica *Replica) { replica.IsActivated = true },
		"recovered": func(replica *Replica) { replica.Log.IsRecovering = true },
	} {
		f := newFixture(1, 1)
		f.replica.Log.IsIntact = false
		prepare(&f.replica)
		f.ObserveChain(ownKey, &Observation{})
		require.ErrorIs(t, f.ResumeKey(Resume{Halt: &Halt{CoversEveryNode: true}}), ErrLogsIncomplete, name)
	}
}

func TestResumeOfExpiredLeaseNeedsOnlyOwnLog(t *testing.T) {
	for lockHeight, isLockKept := range map[int64]bool{haltedHeight: false, haltedHeight + 1: true} {
		f := newHalted()
		f.terms.Held, f.replica.Log.IsIntact, f.replica.IsPeerAlive[2] = Range{1, 2}, false, false
		halt := Halt{Height: haltedHeight, CoversEveryNode: true, ShownLock: Polka{Position: newPrevote(lockHeight, 0)}}
		require.NoError(t, f.ResumeKey(Resume{Halt: &halt}))
		require.True(t, f.IsLeased(haltedHeight+1))
		require.Equal(t, isLockKept, f.terms.Boundary.ShownLock == halt.ShownLock)
		require.NoError(t, f.ResumeKey(Resume{Halt: &Halt{Height: haltedHeight + 1}}), "a repetition needs nothing")
		require.ErrorContains(t, f.ResumeKey(Resume{Halt: &Halt{Height: haltedHeight + 2}}), "the stated height")
	}
}

func TestResumeWithoutStopClearsNoHeight(t *testing.T) {
	f := newHalted()
	require.NoError(t, f.ResumeKey(Resume{}))
	require.Zero(t, f.terms.Stop)
}

func TestChooseVoteNeedsLogsThatExcludeRivals(t *testing.T) {
	slot, earlierSlot := newPrevote(5, 1), newPrevote(5, 0)
	holding := func(hashPrefix byte, ballot Ballot) LogSummary {
		return newLog(true, newVote(slot, hashPrefix, ballot))
	}
	skipping, lost := newLog(true, newVote(newPrevote(5, 2), 1, 2)), LogSummary{}
	restored := newLog(false, newVote(slot, 1, 2))
	for name, testCase := range map[string]struct {
		logs                      []LogSummary
		lacksHolder, lacksWitness bool
		isFound                   bool
	}{
		"issued in one log":       {logs: []LogSummary{holding(1, BallotIssued)}, isFound: true},
		"one log":                 {logs: []LogSummary{holding(1, 3)}},
		"restored beside a skip":  {logs: []LogSummary{holding(1, BallotRestored), skipping}},
		"unordered rival":         {logs: []LogSummary{holding(1, 2), holding(2, 0)}},
		"rival of earlier epoch":  {logs: []LogSummary{holding(1, 4), holding(2, 2)}, lacksHolder: true, isFound: true},
		"replicated equal rival":  {logs: []LogSummary{holding(1, 3), holding(2, 3)}, lacksHolder: true, isFound: true},
		"lost log, witness":       {logs: []LogSummary{holding(1, 2), skipping, lost}, isFound: true},
		"lost log, closed slot":   {logs: []LogSummary{holding(1, 2), skipping, lost}, lacksWitness: true},
		"lost log, open slot":     {logs: []LogSummary{holding(1, 2), lost, lost}, lacksWitness: true, isFound: true},
		"restored with that vote": {logs: []LogSummary{holding(1, 2), skipping, restored}, lacksWitness: true, isFound: true},
		"same ballot, other slot": {
			logs:         []LogSummary{holding(1, 2), holding(2, 2), newLog(false, newVote(earlierSlot, 3, 2))},
			lacksWitness: true,
		},
	} {
		logs := Logs{
			Summaries: testCase.logs, ReplicaCount: 3, LacksKeyHolder: testCase.lacksHolder,
			HasWitness: !testCase.lacksWitness, HasOnlyKeyHolders: testCase.lacksWitness,
		}
		_, isFound := logs.ChooseVote(slot)
		require.Equal(t, testCase.isFound, isFound, name)
	}
	threeHolders := Logs{Summaries: []LogSummary{lost}, ReplicaCount: 3, HasOnlyKeyHolders: true}
	require.False(t, threeHolders.MayHideRival(newVote(slot, 1, BallotIssued)))
	_, isFound := Logs{Summaries: []LogSummary{lost}, ReplicaCount: 1}.ChooseVote(chain.Position{})
	require.False(t, isFound)
}

func TestBoundaryOpensOnlyDeterminedVotes(t *testing.T) {
	prevote, precommit := newPrevote(5, 0), chain.Position{Height: 5, Step: chain.StepPrecommit}
	proposal := chain.Position{Height: 5, Step: chain.StepProposal}
	nextProposal := chain.Position{Height: 5, Round: 1, Step: chain.StepProposal}
	holding := func(slot chain.Position, isIntact bool, hashPrefix byte) LogSummary {
		return newLog(isIntact, newVote(slot, hashPrefix, 0))
	}
	agreeing := func(slot chain.Position, isIntact bool) []LogSummary {
		return []LogSummary{holding(slot, isIntact, 1), holding(slot, isIntact, 1)}
	}
	split := func(slot chain.Position) []LogSummary {
		return []LogSummary{holding(slot, true, 1), holding(slot, true, 2)}
	}
	unused := LogSummary{IsIntact: true}
	for name, testCase := range map[string]struct {
		logs        []LogSummary
		shown, mark chain.Position
		openCount   int
		hasGap      bool
	}{
		"intact":          {logs: agreeing(precommit, true), shown: precommit, mark: precommit, openCount: 1},
		"restored":        {logs: agreeing(precommit, false), mark: nextProposal, openCount: 1},
		"restored, shown": {logs: agreeing(prevote, false), shown: prevote, mark: prevote},
		"earlier height":  {logs: agreeing(chain.Position{Height: 4, Step: chain.StepPrecommit}, false), mark: proposal},
		"split":           {logs: split(prevote), mark: prevote, hasGap: true},
		"split, shown":    {logs: split(prevote), shown: prevote, mark: prevote},
		"split proposal":  {logs: split(proposal), mark: proposal},
		"rival":           {logs: append(agreeing(prevote, true), holding(prevote, false, 2)), mark: prevote, openCount: 1},
		"lone vote":       {logs: []LogSummary{unused, unused, holding(prevote, false, 1)}, mark: prevote, openCount: 1},
		"one intact log": {
			logs: []LogSummary{holding(prevote, true, 1), holding(prevote, false, 1)}, mark: prevote, openCount: 1,
		},
	} {
		all, intact := Logs{Summaries: testCase.logs, ReplicaCount: 3}, Logs{ReplicaCount: 3}
		for _, log := range testCase.logs {
			if log.IsIntact {
				intact.Summaries = append(intact.Summaries, log)
			}
		}
		boundary, hasGap := planBoundary(all, intact, 5, testCase.shown)
		require.Equal(t, testCase.mark, boundary.HighWaterMark, name)
		require.Equal(t, testCase.openCount, boundary.countVotes(), name)
		require.Equal(t, testCase.hasGap, hasGap, name)
	}
}
