package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

func TestNetworkDelayDoesNotLengthenInterval(t *testing.T) {
	const delay = 150 * time.Millisecond
	node := newTestNode(t, noValidator)
	node.machine.height.schedule.isInPhase = true
	for range 20 {
		node.advanceClock(node.machine.height.schedule.dueAt + delay - node.now)
		node.commitHeight(0, 1, 2, 3)
	}
	require.Equal(t, 20*time.Second, node.machine.height.schedule.dueAt)

	// After a halt the schedule moves, and no burst of blocks follows.
	node.advanceClock(time.Minute)
	node.commitHeight(0, 1, 2, 3)
	require.Equal(t, node.now+600*time.Millisecond, node.machine.height.schedule.dueAt)
}

// startLateHeight brings a node to height 3, where it proposes, long after the block was due.
func startLateHeight(t *testing.T, firstSigners, prevoters []int) *testNode {
	node := newTestNode(t, 2)
	node.commitHeight(firstSigners...)
	node.receiveProposal(0, blockX, noRound)
	node.receiveVotes(0, chain.StepPrevote, blockX, prevoters...)
	node.advanceClock(1500 * time.Millisecond)
	node.commitHeight(0, 1, 2)
	return node
}

func TestProposerWaitsForLatePrecommits(t *testing.T) {
	for name, test := range map[string]struct {
		firstSigners, prevoters []int
		window                  time.Duration
	}{
		"missing validator signed the block before": {[]int{0, 1, 2, 3}, []int{0}, timeouts.ExpectedPrecommit},
		"missing validator has just returned":       {[]int{0, 1, 2}, []int{3}, timeouts.LatePrecommit},
	} {
		t.Run(name, func(t *testing.T) {
			node := startLateHeight(t, test.firstSigners, test.prevoters)
			node.advanceClock(test.window - 1)
			requireNoEffect[BuildBlock](node)
			node.advanceClock(1)
			takeEffect[BuildBlock](node)
		})
	}
}

func TestProposerDoesNotWaitForDarkValidator(t *testing.T) {
	takeEffect[BuildBlock](startLateHeight(t, []int{0, 1, 2}, []int{0}))
}

func TestLastPrecommitEndsWindow(t *testing.T) {
	node := startLateHeight(t, []int{0, 1, 2, 3}, []int{0})
	requireNoEffect[BuildBlock](node)
	node.handle(Votes{Group: node.chain.SignGroup(node.validators, node.lastCommit.Message, 3)})
	takeEffect[BuildBlock](node)
}

func TestAbsentProposerIsVotedPastBeforeBlockIsDue(t *testing.T) {
	node := newTestNode(t, noValidator)
	node.commitHeight(0, 1, 2)
	node.commitHeight(0, 1, 2)
	require.False(t, node.machine.isProposerAbsent())
	node.commitHeight(0, 1, 2)
	require.True(t, node.machine.isProposerAbsent())
	node.receiveVotes(0, chain.StepPrevote, nilBlock, 3)
	require.False(t, node.machine.isProposerAbsent())
}

func TestSkipOfProposerEndsWaitForProposal(t *testing.T) {
	node := newTestNodeWithConfig(t, nonProposer, RolePrimary, 1, 1, 1, 1, 1, 1, 1)
	node.receiveVotes(0, chain.StepSkip, nilBlock, 1)
	node.requireNoRequest()
	node.receiveVotes(0, chain.StepSkip, nilBlock, 0)
	node.signRequest(0, chain.StepPrevote, nilBlock)
}

func TestReachabilityIsIgnoredWithoutQuorum(t *testing.T) {
	node := newTestNode(t, nonProposer)
	node.handle(Reachability{Reachable: chain.Bitmap{0b1100}})
	node.requireNoRequest()
	node.handle(Reachability{Reachable: chain.Bitmap{0b1110}})
	node.signRequest(0, chain.StepPrevote, nilBlock)
}

func TestStandbyHedges(t *testing.T) {
	t.Run("proposal", func(t *testing.T) {
		node := newTestNodeWithConfig(t, 0, RoleStandby, 1, 1, 1, 1)
		node.advanceClock(timeouts.Hedge - 1)
		requireNoEffect[BuildBlock](node)
		node.advanceClock(1)
		takeEffect[BuildBlock](node)
	})
	t.Run("not when the primary is silent", func(t *testing.T) {
		node := newTestNodeWithConfig(t, 0, RoleStandby, 1, 1, 1, 1)
		node.receiveResult(protocol.SignResult{Outcome: protocol.OutcomeSigned, PrimarySilent: true})
		takeEffect[BuildBlock](node)
	})
	t.Run("nil prevote", func(t *testing.T) {
		node := newTestNodeWithConfig(t, nonProposer, RoleStandby, 1, 1, 1, 1)
		node.advanceClock(timeouts.Propose)
		node.requireNoRequest()
		node.advanceClock(timeouts.Hedge)
		node.signRequest(0, chain.StepPrevote, nilBlock)
	})
	t.Run("not a vote for a block", func(t *testing.T) {
		newTestNodeWithConfig(t, nonProposer, RoleStandby, 1, 1, 1, 1).lockOnBlock(blockX)
	})
}

// The previous proposal was late. The primary makes up for that, but the standby's schedule may have followed it.
func TestPrimaryWithEarlyScheduleProposesAfterStandby(t *testing.T) {
	node := newTestNode(t, 1)
	node.advanceClock(400 * time.Millisecond)
	node.commitHeight(0, 1, 2)
	node.advanceClock(time.Second + timeouts.Hedge)
	requireNoEffect[BuildBlock](node)
	node.advanceClock(timeouts.Hedge)
	takeEffect[BuildBlock](node)
}

func TestPrimaryWithIncompleteCommitProposesAfterStandby(t *testing.T) {
	node := newTestNode(t, 1)
	node.commitHeight(0, 1, 2)
	node.advanceClock(time.Second + timeouts.Hedge)
	requireNoEffect[BuildBlock](node)
	node.advanceClock(timeouts.Hedge)
	takeEffect[BuildBlock](node)
}

func TestNewNodeTakesItsPhaseFromTheFirstProposal(t *testing.T) {
	node := newTestNode(t, noValidator)
	node.advanceClock(2500 * time.Millisecond)
	node.commitHeight(0, 1, 2, 3)
	require.Equal(t, 3500*time.Millisecond, node.machine.height.schedule.dueAt)
}

func TestAbsenceSurvivesAChangeOfPower(t *testing.T) {
	node := newTestNodeWithConfig(t, noValidator, RolePrimary, 10, 10, 10, 10)
	absent := node.validators.At(3)
	node.commitHeight(0, 1, 2)
	absent.Power++
	node.updates = []chain.Validator{absent}
	node.commitHeight(0, 1, 2)
	require.Equal(t, absent.Address, node.validators.At(0).Address)
	require.Equal(t, node.now+timeouts.LatePrecommit, node.machine.getLatePrecommitDeadline(false))
}

func TestProposerOfALaterRoundWaitsForMissingPrecommits(t *testing.T) {
	node := newTestNode(t, 3)
	node.commitHeight(0, 1, 2, 3)
	node.commitHeight(1, 2, 3)
	node.advanceClock(5 * time.Second)
	node.receiveVotes(0, chain.StepPrecommit, nilBlock, 0, 1, 2)
	for node.machine.round.number == 0 {
		node.advanceClock(timeouts.FailedRound)
	}
	requireNoEffect[BuildBlock](node)
	node.advanceClock(timeouts.LatePrecommit)
	takeEffect[BuildBlock](node)
}

func TestSilenceTimeoutFollowsSlowProposals(t *testing.T) {
	const delay = 2500 * time.Millisecond
	node := newTestNode(t, noValidator)
	for range 4 {
		node.advanceClock(node.machine.getDueTime() - node.now + delay)
		node.commitHeight(0, 1, 2, 3)
	}
	deadline := node.machine.getExpectedProposalTime() + node.machine.getSilenceTimeout()
	require.Greater(t, deadline, node.machine.getDueTime()+delay)
}

// newLateSignerNodes returns two nodes at a height whose last commit lacks a regular signer. The first is the proposer
// of round 1.
func newLateSignerNodes(t *testing.T, missingIndex int) (proposer, voter *testNode) {
	proposer, voter = newTestNode(t, 1), newTestNode(t, nonProposer)
	for _, node := range []*testNode{proposer, voter} {
		for range 19 {
			node.commitWhenDue()
		}
		node.advanceClock(time.Second + 400*time.Millisecond)
		node.commitHeight(slices.Delete([]int{0, 1, 2, 3}, missingIndex, missingIndex+1)...)
	}
	return proposer, voter
}

func TestVoterOutwaitsProposerThatWaitsForPrecommit(t *testing.T) {
	const lateIndex = 2
	for _, arrivalDelay := range []time.Duration{time.Second, time.Hour} {
		_, voter := newLateSignerNodes(t, lateIndex)
		if voter.advanceClock(min(arrivalDelay, timeouts.ExpectedPrecommit)); arrivalDelay < time.Hour {
			voter.handle(Votes{Group: voter.chain.SignGroup(voter.validators, voter.lastCommit.Message, lateIndex)})
		}
		voter.advanceClock(4*timeouts.Hedge - 1)
		voter.requireNoRequest()
		voter.advanceClock(timeouts.Hedge)
		voter.takeRequest(0, chain.StepPrevote, nilBlock)
	}
}

func TestVoterOutwaitsProposerOfRoundAfterKilledProposer(t *testing.T) {
	for _, roundDuration := range []time.Duration{1400 * time.Millisecond, 3 * time.Second} {
		proposer, voter := newLateSignerNodes(t, 0)
		for _, node := range []*testNode{proposer, voter} {
			node.advanceClock(roundDuration)
			node.takeRequest(0, chain.StepPrevote, nilBlock)
			node.failRound(0)
			node.effects = nil
		}
		for findEffect[BuildBlock](proposer) < 0 {
			proposer.requireNoRequest()
			proposer.advanceClock(time.Millisecond)
		}
		voter.advanceClock(proposer.now + 2*timeouts.Hedge - time.Millisecond - voter.now)
		voter.requireNoRequest()
		voter.advanceClock(timeouts.Hedge)
		voter.takeRequest(1, chain.StepPrevote, nilBlock)
	}
}

// commitWithLateSigner commits a height 200 ms after its proposal, and reports whether the next proposer waits for the
// precommit of validator 2, which follows after delay.
func (n *testNode) commitWithLateSigner(delay time.Duration) (isRecorded bool) {
	const lateIndex = 2
	n.advanceClock(max(0, n.machine.getDueTime()-n.now))
	n.receiveProposal(0, blockX, noRound)
	n.advanceClock(200 * time.Millisecond)
	commit := n.newVotes(0, chain.StepPrecommit, blockX, 0, 1, 3)
	n.handle(Votes{Group: commit})
	n.startNextHeight(commit)
	wait := max(n.machine.getDueTime(), n.machine.getLatePrecommitDeadline(true)) - n.now
	if n.advanceClock(min(delay, wait)); delay > wait {
		return false
	}
	n.handle(Votes{Group: n.chain.SignGroup(n.validators, commit.Message, lateIndex)})
	n.lastCommit = n.chain.SignGroup(n.validators, commit.Message)
	return true
}

func TestSignerThatIsAlwaysLateDoesNotSetPace(t *testing.T) {
	node := newTestNode(t, noValidator)
	for range regularCommitCount {
		node.commitWithLateSigner(0)
	}
	startedAt := node.now
	for range 50 {
		node.commitWithLateSigner(950 * time.Millisecond)
	}
	require.InDelta(t, 50, (node.now - startedAt).Seconds(), 1)
}

func TestSignerThatIsLateInFailoverStaysInEveryCommit(t *testing.T) {
	for name, test := range map[string]struct {
		stall     time.Duration
		lateCount int
	}{
		"on schedule":     {0, 5},
		"behind schedule": {3 * time.Second, slowCommitCount},
	} {
		node := newTestNode(t, noValidator)
		for range regularCommitCount {
			node.commitWithLateSigner(0)
		}
		node.advanceClock(test.stall)
		for count := range test.lateCount {
			require.True(t, node.commitWithLateSigner(1300*time.Millisecond), "%s, height %d", name, count)
		}
	}
}

func TestProposersThatFailTogetherCostOneTimeout(t *testing.T) {
	node := newTestNodeWithConfig(t, 6, RolePrimary, 1, 1, 1, 1, 1, 1, 1)
	node.commitHeight(0, 1, 2, 3, 4, 5, 6)
	survivors := []int{0, 1, 4, 5, 6}
	node.commitHeight(survivors...)
	require.Equal(t, []int{2, 3}, []int{node.validators.ProposerAt(0), node.validators.ProposerAt(1)})
	node.advanceClock(time.Second)
	node.requireNoRequest()
	node.advanceClock(2 * timeouts.Propose)
	node.takeRequest(0, chain.StepPrevote, nilBlock)
	for _, step := range []chain.Step{chain.StepPrevote, chain.StepPrecommit} {
		node.receiveVotes(0, step, nilBlock, survivors...)
	}
	node.takeRequest(0, chain.StepPrecommit, nilBlock)
	node.takeRequest(1, chain.StepPrevote, nilBlock)
}

func TestRejectedProposalsBecomeRareAndSmall(t *testing.T) {
	node := newTestNode(t, newTestNode(t, nonProposer).validators.ProposerAt(freeProposalCount))
	others := slices.DeleteFunc([]int{0, 1, 2, 3}, func(index int) bool { return index == node.machine.keys[0].index })
	for round := range int32(freeProposalCount) {
		node.receiveProposal(round, blockX, noRound)
		node.receiveVotes(round, chain.StepPrevote, nilBlock, others...)
		node.effects = nil
		node.receiveVotes(round, chain.StepPrecommit, nilBlock, others...)
	}
	require.EqualValues(t, freeProposalCount, node.machine.round.number)
	node.advanceClock(maxProposalSpacing - time.Millisecond)
	requireNoEffect[BuildBlock](node)
	node.advanceClock(time.Millisecond)
	require.Equal(t, 1, takeEffect[BuildBlock](node).TimedOutRoundCount)
}

func TestPrimaryThatHasCaughtUpLetsStandbyProposeFirst(t *testing.T) {
	for _, test := range []struct {
		name             string
		lastSigners      []int
		laterHeightCount int
		expected         time.Duration
	}{
		{"the standby has voted", []int{0, 1, 2, 3}, 0, timeouts.Hedge * 3 / 2},
		{"the key has no other node", []int{1, 2, 3}, 0, 0},
		{"the pool is complete", []int{0, 1, 2, 3}, standbyFirstHeightCount, 0},
	} {
		node := newTestNodeWithConfig(t, 0, RolePrimary, 100, 100, 100, 100)
		commit := node.chain.SignGroup(node.validators, chain.Message{
			Position: chain.Position{Height: 20, Step: chain.StepPrecommit}, Block: blockX,
		}, test.lastSigners...)
		node.handle(StartHeight{
			Height: 21, Validators: node.validators, LastValidators: node.validators, LastCommit: commit,
			BlockInterval: time.Second,
		})
		for range test.laterHeightCount {
			node.handle(Votes{Group: node.newVotes(0, chain.StepPrecommit, blockX, 0, 1, 2, 3)})
			node.handle(StartHeight{
				Height: node.machine.Status().Height + 1, Validators: node.validators, LastValidators: node.validators,
				LastCommit: node.newVotes(0, chain.StepPrecommit, blockX, 0, 1, 2, 3), BlockInterval: time.Second,
			})
		}
		node.effects = nil
		machine := node.machine
		readyAt := max(machine.getDueTime(), machine.getLatePrecommitDeadline(true))
		if test.expected > 0 {
			node.advanceClock(readyAt + test.expected - 1 - node.now)
			requireNoEffect[BuildBlock](node)
			node.advanceClock(1)
			takeEffect[BuildBlock](node)
		}
		require.Equal(t, test.expected, machine.getProposalHedge(machine.keys[0]), test.name)
	}
}

func TestScheduleRetainsLagOfSeveralSlowHeights(t *testing.T) {
	for _, test := range []struct{ previousLag, delay, expectedLag time.Duration }{
		{3 * time.Second, 3 * time.Second, 6 * time.Second},
		{3 * time.Second, 4 * time.Second, retainedLagIntervals * time.Second},
		{3 * time.Second, 7 * time.Second, time.Second * remainingLagPercent / 100},
	} {
		previous := schedule{interval: time.Second, dueAt: time.Minute, lead: test.previousLag, isInPhase: true}
		next := schedule{interval: time.Second}
		next.follow(previous, instant{at: previous.dueAt + test.previousLag + test.delay, isSet: true})
		require.Equal(t, test.expectedLag, next.lead, "%+v", test)
	}
}
