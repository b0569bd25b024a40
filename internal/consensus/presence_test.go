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
