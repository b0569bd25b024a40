package lease

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
)

// Between heights 20 and 100, the claim heights are 24, 29, 34, 38, 43, 48, 53, 57, 62, 67, 72, 76, 81, 86, 91 and 95.

// newFollower returns a fixture that has signed height in an earlier epoch, and has read symbols from there on.
func newFollower(replicaCount int, height int64, symbols string) *fixture {
	f := newFixture(replicaCount, height)
	f.replica.Log.HighWaterMark.Height = height
	return f.observeCommits(symbols)
}

// newIncumbent returns a fixture whose last precommit is at height.
func newIncumbent(height int64) *fixture {
	f := newFixture(1, height)
	f.terms.Held, f.terms.FirstLeaseEnd = Range{height, height}, height
	return f.observeCommits("T")
}

func TestNonceClaimIsTwelveHeightsAboveOddPrecommit(t *testing.T) {
	// The first symbol of each result is for the height 3 above the precommit.
	require.Equal(t, ".........C..", newFollower(1, 25, "t").describeAbsence(12))
	require.Equal(t, ".........v..", newFollower(1, 24, "t").describeAbsence(12))
	require.Equal(t, "C.", newFollower(1, 25, "t"+repeatAbsence(10)).describeNextHeight())
	require.Equal(t, ".C", newFollower(1, 25, "n"+repeatAbsence(10)).describeNextHeight())
	for _, symbols := range []string{"?" + repeatAbsence(10), "t?" + repeatAbsence(9), "t" + repeatAbsence(9) + "?"} {
		require.Equal(t, "..", newFollower(1, 25, symbols).describeNextHeight(), symbols)
	}
	claimant := newFollower(1, 25, "t"+repeatAbsence(10))
	require.Equal(t, '.', claimant.describeMessage(37, chain.StepPrevote, chain.BlockID{}))
}

func TestShortenedElectionVotesOnlyAtFirstOddHeight(t *testing.T) {
	require.Equal(t, "v.v.v.v.", newFollower(1, 18, repeatAbsence(12)+"v").describeAbsence(8))
	require.Equal(t, ".........C", newFollower(1, 18, repeatAbsence(12)+"v..v").describeAbsence(10))
}

func TestShortenedElectionGoesOnWithoutOddVotes(t *testing.T) {
	for name, symbols := range map[string]string{
		"no odd vote": "v" + repeatAbsence(15) + "v", "odd vote before": ".v" + repeatAbsence(14) + "v",
		"odd vote last": "v" + repeatAbsence(16) + "v",
	} {
		f := newFollower(1, 18, repeatAbsence(12)+symbols)
		hasEvenVote := false
		for range 9 {
			hasEvenVote = hasEvenVote || f.height%2 == 1 && f.describeNextHeight() != ".."
			f.observeCommits(".")
		}
		require.Equal(t, name == "no odd vote", hasEvenVote, name)
	}
}

func TestFurtherEvenVotesNeedOwnTurn(t *testing.T) {
	for height := int64(50); height < 100; height += 2 {
		votes := []ElectionCommit{{Height: height - 4}, {Height: height - 20}}
		require.Equal(t, ownEpoch.isVotingHeight(height), Terms{}.isVoteDue(ownEpoch, votes, height, true), "%d", height)
		votes[1].Height = 0
		require.False(t, Terms{}.isVoteDue(ownEpoch, votes, height, true), "%d", height)
	}
}

func TestPeerOfEarlierReleasePreventsNonceClaim(t *testing.T) {
	for knowsNonceClaims, expected := range map[bool]string{true: "C.", false: ".."} {
		f := newFollower(3, 25, "t"+repeatAbsence(10))
		f.replica.IsPeerAlive[2] = false
		f.setPeer(2, func(message *Message) { message.KnowsNonceClaims = knowsNonceClaims })
		require.Equal(t, expected, f.describeNextHeight())
	}
	// Such a peer reports votes, but no LastPrecommit.
	f := newFollower(1, 25, "t"+repeatAbsence(10))
	f.terms.Election.Votes[0].Height = 30
	require.NotContains(t, f.describeNextHeight(), "C")
}

func TestNonceClaimWinsOnlyBetweenAbsences(t *testing.T) {
	for symbols, hasLease := range map[string]bool{
		".C.": true, "vCv": true, ".c.": false, "tC.": false, ".Ct": false, ".?C.": false, ".C": false,
	} {
		// The log has every height, so no precommit stops the key.
		f := newFixture(1, 36)
		f.replica.Log.HighWaterMark.Height = 40
		f.observeCommits(symbols)
		require.Equal(t, hasLease, f.terms.Held == Range{40, 47}, symbols)
		require.Equal(t, hasLease, f.terms.IsNonIncumbentHolder(), symbols)
		require.Equal(t, hasLease, !f.terms.Held.isEmpty(), symbols)
	}
	witness, stopped := newFixture(1, 36), newFixture(1, 36)
	witness.replica.SignClaim, stopped.terms.Stop = nil, Stop{40, 40}
	require.Zero(t, witness.observeCommits(".C.").terms.Held)
	stopped.terms.TaggedHeight = 1
	require.Zero(t, stopped.observeCommits(".C.T").terms.Held)
	holder := newIncumbent(30).observeCommits("c")
	require.False(t, holder.terms.Stop.IsActive())
}

func TestIncumbentClaimsWhileNoElectionCanHaveEnded(t *testing.T) {
	for name, testCase := range map[string]struct {
		lastHeight        int64
		symbols, expected string
	}{
		"within incumbencyLength":  {36, "?" + repeatAbsence(47), "T."},
		"skipped commit":           {35, "?" + repeatAbsence(48), ".."},
		"every commit is known":    {20, repeatAbsence(64), "T."},
		"19 votes":                 {20, strings.Repeat("v", 19) + repeatAbsence(45), "T."},
		"20 votes":                 {20, strings.Repeat("v", 20) + repeatAbsence(44), ".."},
		"odd height after a vote":  {20, repeatAbsence(50) + "v" + repeatAbsence(8), "TT"},
		"0.2.0 may claim the next": {20, repeatAbsence(49) + "v" + repeatAbsence(9), ".."},
		"odd height without vote":  {20, repeatAbsence(59), ".."},
		"no nonce claim":           {25, repeatAbsence(10), ".."},
	} {
		require.Equal(t, testCase.expected, newIncumbent(testCase.lastHeight).observeCommits(testCase.symbols).
			describeNextHeight(), name)
	}
	require.Equal(t, "vvv", newIncumbent(20).observeCommits(repeatAbsence(15)+"v.").describeAbsence(3))
	require.Equal(t, "..", newFollower(1, 1, repeatAbsence(46)).describeNextHeight(), "no epoch has signed")
}

func TestPrecommitConfersIncumbencyOnlyWithoutRival(t *testing.T) {
	winner := newFollower(1, 36, ".C.."+strings.Repeat("T", incumbencyLength+1))
	require.True(t, winner.terms.IsNonIncumbentHolder())
	require.False(t, winner.observeCommits("T").terms.IsNonIncumbentHolder())
	require.True(t, newFollower(1, 36, ".C."+repeatAbsence(60)+"T").terms.IsNonIncumbentHolder())
	require.EqualValues(t, 81, newIncumbent(20).observeCommits(repeatAbsence(60)+"T").terms.IncumbentHeight)
	require.True(t, newIncumbent(20).observeCommits("."+strings.Repeat("?", 60)+"T").terms.IsNonIncumbentHolder())

	generated := newFixture(1, 20)
	generated.terms.IsGenerated, generated.terms.InheritedTag = true, ownEpoch
	observation := generated.addCommits("T")
	observation.IsSyncing = true
	generated.ObserveChain(ownKey, observation)
	require.Zero(t, generated.terms.FirstLeaseEnd, "a syncing node could not renew the lease")
	require.EqualValues(t, 20, generated.terms.IncumbentHeight)

	resumed := newFollower(1, 20, ".")
	require.NoError(t, resumed.ResumeKey(Resume{Halt: &Halt{Height: 21, CoversEveryNode: true}}))
	require.EqualValues(t, 22, resumed.observeCommits(".T").terms.IncumbentHeight)
	leased := newFollower(1, 36, ".C..")
	require.NoError(t, leased.ResumeKey(Resume{Halt: &Halt{Height: 40}}), "the key has a lease, so nothing changes")
	require.True(t, leased.observeCommits("T").terms.IsNonIncumbentHolder())

	for _, knowsNonceClaims := range []bool{false, true} {
		f := newFixture(3, 20)
		f.setPeer(1, func(message *Message) { message.KnowsNonceClaims, message.Terms.TaggedHeight = knowsNonceClaims, 20 })
		require.Equal(t, knowsNonceClaims, f.terms.IncumbentHeight == 0)
	}
	require.False(t, Terms{TaggedHeight: 20}.IsNonIncumbentHolder(), "release 0.4.0 has no IncumbentHeight")
	require.False(t, newFollower(1, 20, "t").terms.IsNonIncumbentHolder(), "the epoch has held no lease")
}

func TestEarlierCommandLineSeesOnlyLeaseOfIncumbent(t *testing.T) {
	for f, isVisible := range map[*fixture]bool{newIncumbent(20): true, newFollower(1, 36, ".C."): false} {
		f.ReleaseLease(1, [maxReplicas]chain.Incarnation{})
		f.replica.IsRetired = true
		require.NotNil(t, f.GetStatus().GetLeaseRelease())
		require.Equal(t, isVisible, f.GetStatus().LeaseRelease != nil)
	}
}

func TestWholeElectionEndsWithTaggedClaim(t *testing.T) {
	f := newFollower(3, 20, repeatAbsence(11))
	f.setPeer(1, func(message *Message) { message.KnowsNonceClaims = false })
	history := ""
	for symbol := "."; !strings.Contains(history, "T"); history += symbol {
		require.Less(t, len(history), 80, history)
		next := f.describeNextHeight()[:1]
		f.observeCommits(symbol)
		symbol = next
	}
	require.InDelta(t, electionVoteCount+2, strings.Count(history, "v"), 1, history)
	skipping := &fixture{Holder: new(*f.Holder), height: f.height}
	for holder, symbols := range map[*fixture]string{f: "T", skipping: "???T"} {
		noteOwnVote(&holder.replica.Log, ownEpoch, f.height)
		require.Equal(t, holder == skipping, holder.observeCommits(symbols).terms.IsNonIncumbentHolder())
	}

	// The first vote after a gap counts for nobody, so a rival's follows it.
	rival := newFollower(3, 20, repeatAbsence(12)+"v..")
	rival.setPeer(1, func(message *Message) { message.KnowsNonceClaims = false })
	require.NotContains(t, rival.observeCommits(map[bool]string{true: ".v", false: "v."}[ownEpoch.isVotingHeight(35)]).
		describeAbsence(8), "v")
	first := newFollower(3, 20, repeatAbsence(11))
	first.setPeer(1, func(message *Message) { message.KnowsNonceClaims = false })
	require.Equal(t, newFollower(1, 20, repeatAbsence(11)).describeAbsence(30), first.describeAbsence(30),
		"every copy casts the first vote")
}

func TestClaimNeedsRecentBlockTimes(t *testing.T) {
	f := newFollower(1, 25, "t"+repeatAbsence(10))
	late := chain.Message{Position: chain.Position{Height: 37, Step: chain.StepPrecommit}}
	late.Block = chain.BlockID{Hash: chain.Hash{1}, Time: f.getTime() + int64(time.Minute)}
	require.Equal(t, VerdictRefuse, f.DecideRequest(late).Verdict)

	f = newFollower(1, 20, repeatAbsence(15))
	require.Equal(t, "v.", f.describeNextHeight())
	f.terms.Election.Commits[timingCommitCount-1].Height--
	require.Equal(t, "..", f.describeNextHeight(), "a commit's time is unknown")
	f = newFollower(1, 20, repeatAbsence(15))
	f.terms.Absent.Last--
	require.Equal(t, "..", f.describeNextHeight())
	f = newFollower(1, 20, repeatAbsence(20))
	require.Equal(t, '.', f.describeMessage(36, chain.StepPrecommit, late.Block), "too few commits are kept")
}

func TestStallSuspendsClaimsForTwoHeights(t *testing.T) {
	for name, testCase := range map[string]struct {
		duration, lastInterval time.Duration
		hasRPCFailed           bool
		expected               string
	}{
		"stall":       {duration: 4 * time.Second, expected: ".."},
		"short pause": {duration: 3 * time.Second, expected: "v."},
		"slow chain":  {duration: 4 * time.Second, lastInterval: 2 * time.Second, expected: "v."},
		"RPC outage":  {duration: 4 * time.Second, hasRPCFailed: true, expected: "v."},
	} {
		f := newFixture(1, 20)
		observation := f.addCommits(repeatAbsence(15))
		observation.Commits[14].NextBlockTime += int64(testCase.lastInterval)
		f.ObserveChain(ownKey, observation)
		if testCase.hasRPCFailed {
			f.ObserveChain(ownKey, nil)
		}
		observation.Time += int64(testCase.duration)
		f.ObserveChain(ownKey, observation)
		require.Equal(t, testCase.expected, f.describeNextHeight(), name)
	}
}
