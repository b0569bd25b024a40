package lane

import (
	"testing"
	"time"
)

func TestSlowdownLowersBatchRate(t *testing.T) {
	c := startChain(t, chainOptions{powers: listEqualPowers(8), capacityBytes: 2 * smallCapacityBytes})
	measureBatchCount := func(slowdown float64) int {
		for _, node := range c.nodes {
			node.Mesh.Self.Slowdown = slowdown
		}
		c.offerLoad(c.nodes, smallCapacityRate, 2*time.Second)
		before := c.countBatches()
		records := c.offerLoad(c.nodes, smallCapacityRate, 2*time.Second)
		batchCount := c.countBatches() - before
		c.requireAcceptance(1500*time.Millisecond, records...)
		return batchCount
	}
	normalCount := measureBatchCount(0)
	requireWithin(t, "batch count in a slowdown", measureBatchCount(3), 1, normalCount*6/10)
}
