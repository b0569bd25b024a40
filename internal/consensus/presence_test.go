package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
)

// The first 12 of 40 equal validators count as reachable, and neither propose nor vote.
func TestVotePastConsecutiveProposersThatStoppedVoting(t *testing.T) {
	node := newTestNodeWithConfig(t, 39, RolePrimary, slices.Repeat([]int64{1}, 40)...)
	node.handle(Reachability{Reachable: slices.Repeat(chain.Bitmap{0xff}, 5)})
	voters := slices.Collect(chain.Bitmap{0, 0xf0, 0xff, 0xff, 0xff}.All())
	for round := range int32(12) {
		for node.machine.Status().Step == chain.StepProposal {
			node.advanceClock(100 * time.Millisecond)
		}
		node.receiveVotes(round, chain.StepPrevote, nilBlock, voters...)
		node.receiveVotes(round, chain.StepPrecommit, nilBlock, voters...)
	}
	require.Less(t, node.now, 10*time.Second)
	require.EqualValues(t, 12, node.machine.Status().Round)
	require.Equal(t, chain.StepProposal, node.machine.Status().Step)
}

// newBareQuorumNode returns validator 6 of 10 equal ones, of which the first 7 are reachable.
func newBareQuorumNode(t *testing.T) *testNode {
	node := newTestNodeWithConfig(t, 6, RolePrimary, slices.Repeat([]int64{1}, 10)...)
	node.handle(Reachability{Reachable: chain.Bitmap{0x7f}})
	return node
}

// failFirstRound ends round 0 with nil votes of the first 7 validators, closingDelay after the node's precommit.
func (n *testNode) failFirstRound(closingDelay time.Duration) {
	n.receiveVotes(0, chain.StepPrevote, nilBlock, 0, 1, 2, 3, 4, 5)
	n.signRequest(0, chain.StepPrevote, nilBlock)
	n.signRequest(0, chain.StepPrecommit, nilBlock)
	n.advanceClock(closingDelay)
	n.receiveVotes(0, chain.StepPrecommit, nilBlock, 0, 1, 2, 3, 4, 5)
	require.EqualValues(n.t, 1, n.machine.Status().Round)
}

func TestSkipHopelessRoundDespiteVotesFromBeforeHalt(t *testing.T) {
	node := newBareQuorumNode(t)
	node.receiveVotes(0, chain.StepPrevote, nilBlock, 7, 8, 9)
	node.failFirstRound(2 * haltDuration)
	node.requireNoRequest()
	node.receiveVotes(1, chain.StepSkip, nilBlock, 0)
	node.takeRequest(1, chain.StepSkip, nilBlock)
}

func TestProposeTimeoutOfBareQuorumFollowsClosingDelay(t *testing.T) {
	for closingDelay, expected := range map[time.Duration]time.Duration{
		0: timeouts.Propose, time.Second: timeouts.Propose + time.Second, time.Hour: 2 * timeouts.Propose,
	} {
		node := newBareQuorumNode(t)
		node.failFirstRound(closingDelay)
		node.advanceClock(expected - time.Millisecond)
		node.requireNoRequest()
		node.advanceClock(time.Millisecond)
		node.takeRequest(1, chain.StepPrevote, nilBlock)
	}
}

// A key that was restarted in a halt skips round 0 of the next height, which a bare quorum then cannot commit.
func TestBareQuorumSkipsHopelessRoundOnlyAtHeightAfterHalt(t *testing.T) {
	for _, heightDuration := range []time.Duration{time.Second, 2 * haltDuration} {
		node := newBareQuorumNode(t)
		node.advanceClock(heightDuration)
		node.commitHeight(0, 1, 2, 3, 4, 5, 6)
		node.effects = nil
		node.receiveVotes(0, chain.StepSkip, nilBlock, 0)
		if heightDuration < haltDuration {
			node.requireNoRequest()
		} else {
			node.takeRequest(0, chain.StepSkip, nilBlock)
		}
	}
}

// Validator 9 is still fenced, so its vote alone could complete a polka.
func TestSkipRoundAfterHaltThatRestartedKeysCannotCommit(t *testing.T) {
	for _, heightDuration := range []time.Duration{time.Second, 2 * haltDuration} {
		node := newTestNodeWithConfig(t, 5, RolePrimary, slices.Repeat([]int64{1}, 10)...)
		node.handle(Reachability{Reachable: chain.Bitmap{0xff, 0b01}})
		node.advanceClock(heightDuration)
		node.commitHeight(0, 1, 2, 3, 4, 5, 6)
		node.effects = nil
		node.receiveVotes(0, chain.StepSkip, nilBlock, 7, 8)
		node.requireNoRequest()
		node.receiveVotes(0, chain.StepSkip, nilBlock, 6)
		if heightDuration < haltDuration {
			node.requireNoRequest()
		} else {
			node.takeRequest(0, chain.StepSkip, nilBlock)
		}
	}
}
