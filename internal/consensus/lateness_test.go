package consensus

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
)

// newLightTestNode returns a node that reaches all validators, and whose turn to propose does not come.
func newLightTestNode(t *testing.T) *testNode {
	node := newTestNodeWithConfig(t, nonProposer, RolePrimary, 1000, 1000, 1000, 1)
	node.handle(Reachability{Reachable: chain.Bitmap{0b1111}})
	return node
}

// runSlowRound fails a round whose proposal and validation take the given durations. It reports whether the node
// prevoted the block.
func (n *testNode) runSlowRound(proposalDuration, validationDuration time.Duration) bool {
	round := n.machine.Status().Round
	block := chaintest.NewBlockID(fmt.Sprint(round))
	n.effects = nil
	n.advanceClock(proposalDuration)
	n.receiveProposal(round, block, noRound)
	n.advanceClock(validationDuration)
	n.handle(BlockValidated{Height: 1, Block: block, Valid: true, Timely: true})
	hasPrevoted := takeEffect[Sign](n).Requests[0].Message.Block == block
	n.failRound(round)
	n.advanceClock(2 * timeouts.FailedRound)
	return hasPrevoted
}

func TestExtendTimeoutForLateProposalsUntilHalt(t *testing.T) {
	for _, durations := range [][2]time.Duration{{10 * time.Second, 0}, {0, 20 * time.Second}} {
		node := newLightTestNode(t)
		for !node.runSlowRound(durations[0], durations[1]) {
			require.Less(t, node.machine.Status().Round, int32(12))
		}
		node.handle(Reachability{Reachable: chain.Bitmap{0b1001}})
		for range 12 {
			require.False(t, node.runSlowRound(durations[0], durations[1]))
		}
	}
}

// A proposer whose application is slow or hung votes in its round, and only the slow one announces a block later.
func TestSilentProposersExtendTimeoutOnlyIfTheyFinishABlock(t *testing.T) {
	for _, name := range []string{"absent", "hung", "slow", "other validator", "other height", "future round", "copies"} {
		node := newTestNodeWithConfig(t, 7, RolePrimary, 1000, 1000, 1000, 1000, 1000, 1000, 1000, 1)
		node.handle(Reachability{Reachable: chain.Bitmap{0xff}})
		for round := range int32(20) {
			voters := slices.DeleteFunc([]int{0, 1, 2, 3, 4, 5, 6}, func(index int) bool {
				validators := node.machine.height.validators
				return name == "absent" && (index == validators.ProposerAt(round) || index == validators.ProposerAt(round+1))
			})
			node.advanceClock(2 * time.Minute)
			node.receiveVotes(round, chain.StepPrecommit, nilBlock, voters...)
			node.advanceClock(3 * timeouts.FailedRound)
			require.Equal(t, round+1, node.machine.Status().Round)
			getProposer := node.machine.getProposerAddress
			if event, found := map[string]SlowBuild{
				"slow": {1, round, getProposer(round)}, "other validator": {1, round, getProposer(round + 1)},
				"other height": {2, round, getProposer(round)}, "future round": {1, round + 2, getProposer(round + 2)},
				"copies": {1, 1, getProposer(1)},
			}[name]; found {
				node.handle(event)
			}
		}
		duration := 3 * timeouts.Propose
		if name == "slow" || name == "copies" {
			duration += timeouts.Propose
		}
		require.Equal(t, name == "slow", node.runSlowRound(duration, 0), name)
	}
}

// The first third to time out ends a round, so the other nodes must extend their timeouts without an expiry.
func TestSlowBuildExtendsTimeoutThatHasNotExpired(t *testing.T) {
	node := newLightTestNode(t)
	for round := range int32(4) {
		node.failRound(round)
		node.advanceClock(2 * timeouts.FailedRound)
		node.handle(SlowBuild{Height: 1, Round: round, Proposer: node.machine.getProposerAddress(round)})
	}
	require.Zero(t, node.machine.height.timedOutRoundCount)
	// Round 0 began before a quorum was reachable.
	require.Equal(t, 3*timeouts.Propose, node.machine.height.lateness.extension)
}

// Rounds that others end add no timeout steps, so only the notice can end this node's short timeouts.
func TestWaitForSlowProposalAfterOneSlowBuildNotice(t *testing.T) {
	node := newLightTestNode(t)
	node.failRound(0)
	node.failRound(1)
	node.handle(SlowBuild{Height: 1, Round: 1, Proposer: node.machine.getProposerAddress(1)})
	require.True(t, node.runSlowRound(timeouts.Propose*3/2, 0))
}

func TestSlowBuildNoticeExtendsCurrentRoundOnlyAfterProposeTimeout(t *testing.T) {
	for _, noticeDelay := range []time.Duration{timeouts.Propose / 2, timeouts.Propose * 5 / 4} {
		node := newLightTestNode(t)
		node.machine.proposalTime = timeouts.Propose * 11 / 10
		node.failRound(0)
		node.effects = nil
		node.advanceClock(noticeDelay)
		node.handle(SlowBuild{Height: 1, Round: 1, Proposer: node.machine.getProposerAddress(1)})
		node.requireNoRequest()
		require.Equal(t, noticeDelay > timeouts.Propose, node.runSlowRound(timeouts.Propose*3/2-noticeDelay, 0))
	}
}

func TestAwaitTimedOutProposerAtNextHeightAfterSlowBuildNotice(t *testing.T) {
	node := newLightTestNode(t)
	node.failRound(0)
	node.advanceClock(2 * timeouts.Propose)
	node.receiveVotes(1, chain.StepPrevote, nilBlock, 0, 1, 2)
	node.failRound(1)
	proposer := node.machine.getProposerAddress(1)
	node.handle(SlowBuild{Height: 1, Round: 1, Proposer: proposer})
	node.commitHeight(0, 1, 2, 3)
	require.Equal(t, proposer, node.machine.getProposerAddress(0))
	node.requireNoRequest()
}

// commitSlowBlock decides round 0 blockDuration after its proposal, with all precommits, and starts the next height.
func (n *testNode) commitSlowBlock(blockDuration time.Duration) {
	n.receiveProposal(0, blockX, noRound)
	n.advanceClock(blockDuration)
	n.commitHeight(0, 1, 2, 3)
}

// measureNilPrevoteDelay returns the time until the node prevotes nil in the current round.
func (n *testNode) measureNilPrevoteDelay() time.Duration {
	start := n.now
	for findEffect[Sign](n) < 0 {
		n.advanceClock(10 * time.Millisecond)
	}
	n.takeRequest(n.machine.Status().Round, chain.StepPrevote, nilBlock)
	return n.now - start
}

func TestNextHeightInheritsDurationOfSlowBlock(t *testing.T) {
	margin := 2 * timeouts.Hedge
	for _, test := range []struct{ blockDuration, proposalTimeout, blockTimeout time.Duration }{
		{3 * time.Second, 3*time.Second + margin, 4500 * time.Millisecond},
		{time.Minute, maxInheritedSilence + margin, maxInheritedBlockTimeout},
	} {
		for _, hasProposal := range []bool{false, true} {
			node := newTestNodeWithConfig(t, nonProposer, RolePrimary, 1000, 1000, 1000, 1)
			node.commitSlowBlock(test.blockDuration)
			expected := test.proposalTimeout
			if hasProposal {
				node.receiveProposal(0, blockY, noRound)
				expected = test.blockTimeout
			}
			require.Equal(t, expected, node.measureNilPrevoteDelay(), "%+v, hasProposal=%v", test, hasProposal)

			node.failRound(0)
			node.effects = nil
			if hasProposal {
				node.receiveProposal(1, blockX, noRound)
			}
			require.Less(t, node.measureNilPrevoteDelay(), 3*time.Second, "the next faulty proposer gets the usual wait")
		}
	}
}

func TestInheritedBlockDurationHalvesWithEachFastBlock(t *testing.T) {
	node := newTestNodeWithConfig(t, nonProposer, RolePrimary, 1000, 1000, 1000, 1)
	node.commitSlowBlock(8 * time.Second)
	for _, expected := range []time.Duration{4 * time.Second, 2 * time.Second, time.Second} {
		node.commitSlowBlock(0)
		require.Equal(t, expected, node.machine.height.blockDuration)
	}
}

func TestHeightAfterHaltInheritsProposeTimeout(t *testing.T) {
	node := newLightTestNode(t)
	node.commitSlowBlock(0)
	node.receiveProposal(0, blockX, noRound)
	node.handle(Reachability{Reachable: chain.Bitmap{0b1001}})
	node.commitSlowBlock(time.Minute)
	require.Equal(t, timeouts.Propose, node.machine.height.blockDuration)
}
