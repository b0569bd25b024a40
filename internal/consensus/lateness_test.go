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
	hasPrevoted := takeEffect[Sign](n).Request.Message.Block == block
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

// A proposer whose application is slow votes in its round, and an absent one does not.
func TestSilentProposersExtendTimeoutOnlyIfTheyVote(t *testing.T) {
	for _, isProposerVoting := range []bool{false, true} {
		node := newTestNodeWithConfig(t, 7, RolePrimary, 1000, 1000, 1000, 1000, 1000, 1000, 1000, 1)
		node.handle(Reachability{Reachable: chain.Bitmap{0xff}})
		for round := range int32(20) {
			voters := slices.DeleteFunc([]int{0, 1, 2, 3, 4, 5, 6}, func(index int) bool {
				validators := node.machine.height.validators
				return !isProposerVoting && (index == validators.ProposerAt(round) || index == validators.ProposerAt(round+1))
			})
			node.advanceClock(2 * time.Minute)
			node.receiveVotes(round, chain.StepPrecommit, nilBlock, voters...)
			node.advanceClock(3 * timeouts.FailedRound)
			require.Equal(t, round+1, node.machine.Status().Round)
		}
		require.Equal(t, isProposerVoting, node.runSlowRound(3*timeouts.Propose, 0))
	}
}
