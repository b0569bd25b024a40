package tree

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"
)

func TestOnlyBusyParentIsLeftWithoutBudgetForTrials(t *testing.T) {
	c := newRandomCluster(t, 1, 24, 6)
	c.startLanes(8, 8000)
	c.Run(2 * time.Second)
	for _, m := range c.members {
		m.trialLimiter = rate.NewLimiter(0, 0)
	}
	trialCount := c.sumCounters().TrialCount
	c.Run(2 * time.Second)
	require.Equal(t, trialCount, c.sumCounters().TrialCount)

	busy := slices.MaxFunc(c.members[8:], func(a, b *member) int { return int(a.budget.servedRate - b.budget.servedRate) })
	busy.Mesh.Self.Load = 1
	c.Run(4 * time.Second)
	require.Less(t, busy.budget.servedRate, overloadedCopyCount*busy.budget.laneRate/2)
}

func TestSaturatedNodeRequestsFewBatchesTwice(t *testing.T) {
	c, busy := startThinCluster(t, 0)
	before := busy.Counters
	// The link stands for the queue at the node's core.
	busy.DownlinkRate, busy.Mesh.Self.Load = 300e3, 1
	c.Run(6 * time.Second)
	require.False(t, busy.Mesh.IsDownlinkFull())
	require.Less(t, busy.Counters.DuplicateBytes-before.DuplicateBytes, (busy.Counters.BatchBytes-before.BatchBytes)/10)
}
