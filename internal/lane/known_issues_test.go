package lane

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// measureCommittedRate returns the transactions a second that commit while clients offer 2,000, which is 80% of the
// capacity. Four validators have 4,000 units of power. With hasIdleLanes, 12 with one unit each keep a lane open, and
// seal nothing in it.
func measureCommittedRate(t *testing.T, hasIdleLanes bool) int {
	const honestCount, settlingSeconds, measuredSeconds = 4, 15, 10
	c := startChain(t, chainOptions{
		seed: 1, capacityBytes: 2500 * testTransactionBytes,
		powers: slices.Concat(slices.Repeat([]int64{1000}, honestCount), slices.Repeat([]int64{1}, 12)),
	})
	var idleOwners []*testNode
	if hasIdleLanes {
		idleOwners = c.nodes[honestCount:]
	}
	for _, node := range idleOwners {
		node.replaceLane()
	}
	startTime := c.Now() + settlingSeconds*time.Second
	for range 5 * (settlingSeconds + measuredSeconds) {
		for _, node := range idleOwners {
			node.publishBatch(batchHeader{SealedAt: c.Now()})
		}
		c.offerLoad(c.nodes[:honestCount], 2000, 200*time.Millisecond)
	}
	committedCount := 0
	for _, next := range c.records {
		if next.committedAt > startTime {
			committedCount++
		}
	}
	return committedCount / measuredSeconds
}

// This is an expected failure. Each open lane has an equal share of the rate, whatever its owner's power.
func TestIdleLanesOfAMinorityLowerTheCommittedRate(t *testing.T) {
	require.Greater(t, measureCommittedRate(t, false), 1900)
	require.Less(t, measureCommittedRate(t, true), 700, "the issue no longer shows: update the manual")
}
