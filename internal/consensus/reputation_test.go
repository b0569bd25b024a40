package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// measureWithheldTurn ends a round 0 that has no proposal, and returns how long after the due time the node prevoted.
func (n *testNode) measureWithheldTurn() time.Duration {
	for n.machine.Status().Step == chain.StepProposal {
		n.advanceClock(10 * time.Millisecond)
	}
	wait := n.now - n.machine.height.schedule.dueAt
	n.receiveVotes(0, chain.StepPrevote, nilBlock, 0, 1, 2, 3)
	n.receiveVotes(0, chain.StepPrecommit, nilBlock, 0, 1, 2, 3)
	return wait
}

func (n *testNode) commitWhenDue() {
	n.advanceClock(max(0, n.machine.height.schedule.dueAt-n.now))
	round := n.machine.round.number
	n.receiveProposal(round, blockX, noRound)
	commit := n.newVotes(round, chain.StepPrecommit, blockX, 0, 1, 2, 3)
	n.handle(Votes{Group: commit})
	n.startNextHeight(commit)
}

func TestKeepPaceWhileProposerVotesButWithholdsItsBlocks(t *testing.T) {
	const withholder, heightCount = 0, 100
	node := newTestNode(t, nonProposer)
	node.machine.height.schedule.isInPhase = true
	var waitedTurnCount, skippedTurnCount int
	for height := range heightCount {
		if node.machine.height.validators.ProposerAt(0) == withholder {
			switch wait := node.measureWithheldTurn(); {
			case height < 20:
			case wait > 0:
				waitedTurnCount++
				require.LessOrEqual(t, wait, timeouts.MinPropose)
			default:
				skippedTurnCount++
			}
		}
		node.commitWhenDue()
	}
	require.LessOrEqual(t, node.now, heightCount*time.Second)
	require.Positive(t, waitedTurnCount, "the proposer must get chances to recover")
	require.Greater(t, skippedTurnCount, waitedTurnCount)
}

func TestSkipRoundOfUnreachableProposerOnlyAfterHalt(t *testing.T) {
	for silence, expected := range map[time.Duration]chain.Step{0: chain.StepPrevote, time.Minute: chain.StepSkip} {
		node := newUnreadTestNode(t, nonProposer, RolePrimary, 1, 1, 1, 1)
		node.advanceClock(silence)
		node.handle(Reachability{Reachable: chain.Bitmap{0b1110}})
		node.receiveRecord(protocol.Record{})
		node.takeRequest(0, expected, nilBlock)
	}
}

func TestWaitBrieflyForAProposalOnAFastChain(t *testing.T) {
	node := newTestNode(t, nonProposer)
	for range 20 {
		node.commitWhenDue()
	}
	node.advanceClock(node.machine.height.schedule.dueAt - node.now)
	require.Equal(t, 4*timeouts.Hedge, node.measureWithheldTurn())
}

func TestTurnThatHasTimedOutIsNotAwaitedAtNextHeight(t *testing.T) {
	node := newTestNode(t, nonProposer)
	for round := range int32(2) {
		node.advanceClock(2 * timeouts.Propose)
		node.takeRequest(round, chain.StepPrevote, nilBlock)
		node.receiveVotes(round, chain.StepPrevote, nilBlock, 0, 1, 2)
		node.failRound(round)
		node.effects = nil
	}
	failed := node.machine.getProposerAddress(1)
	node.commitHeight(0, 1, 2, 3)
	require.Equal(t, failed, node.machine.getProposerAddress(0))
	node.takeRequest(0, chain.StepPrevote, nilBlock)
}

func TestWithheldProposalsLengthenTimeoutsOnlyInLaterRounds(t *testing.T) {
	const own = 9
	node := newTestNodeWithConfig(t, own, RolePrimary, slices.Repeat([]int64{1}, own+1)...)
	for round := range int32(maxWithheldRounds + freeSilentRounds + 1) {
		require.Zero(t, node.machine.height.timeoutSteps, "round %d", round)
		require.Equal(t, max(0, int(round)-maxWithheldRounds), node.machine.height.timedOutRoundCount)
		proposer := node.validators.ProposerAt(round)
		others := slices.Delete([]int{0, 1, 2, 3, 4, 5, 6, 7, 8, own}, proposer, proposer+1)
		node.receiveVotes(round, chain.StepPrevote, blockX, proposer)
		node.advanceClock(2 * timeouts.Propose)
		node.receiveVotes(round, chain.StepPrevote, nilBlock, others...)
		node.receiveVotes(round, chain.StepPrecommit, nilBlock, others...)
		require.Equal(t, round+1, node.machine.round.number)
	}
	require.Equal(t, 1, node.machine.height.timeoutSteps)
}
