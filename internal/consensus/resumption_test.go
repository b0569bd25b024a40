package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
)

func TestBlocksGrowAfterOutage(t *testing.T) {
	for outageDuration, expected := range map[time.Duration][]int{
		minOutageDuration - 1: {0, 0, 0, 0, 0, 0}, minOutageDuration: {4, 3, 2, 1, 0, 0},
	} {
		// Validator 0 proposes every height.
		node := newTestNodeWithConfig(t, 0, RolePrimary, 1000, 1, 1, 1)
		node.handle(Reachability{Reachable: chain.Bitmap{0b1111}})
		node.commitHeight(0, 1, 2, 3)
		node.handle(Reachability{Reachable: chain.Bitmap{0b1110}})
		node.now += outageDuration
		node.handle(Reachability{Reachable: chain.Bitmap{0b1111}})
		var halvingCounts []int
		for range expected {
			node.advanceClock(time.Second)
			halvingCounts = append(halvingCounts, takeEffect[BuildBlock](node).ResumptionHalvingCount)
			node.commitHeight(0, 1, 2, 3)
		}
		require.Equal(t, expected, halvingCounts)
	}
}

// A node that restarts on a live chain reaches no quorum at its stored height either.
func TestBlockAfterCatchUpHasFullSize(t *testing.T) {
	node := newTestNodeWithConfig(t, 0, RolePrimary, 1000, 1, 1, 1)
	node.handle(Reachability{})
	node.advanceClock(time.Minute)
	node.effects = nil
	node.handle(StartHeight{Height: 60, Validators: node.validators, BlockInterval: time.Second})
	node.handle(Reachability{Reachable: chain.Bitmap{0b1111}})
	require.Zero(t, takeEffect[BuildBlock](node).ResumptionHalvingCount)
	require.Zero(t, node.machine.resumption.countHalvings(61))
}
