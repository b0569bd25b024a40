package gossip

import (
	"testing"
	"time"
)

// On a slow chain the demand for statements never ends. Polls that a quorum answers must not count as failed, or they
// would become full ones, and be flooded.
func TestAnsweredPollsOfSlowChainStayPartial(t *testing.T) {
	const nodeCount, asker = 20, 0
	network := startNetwork(t, nodeCount)
	polls := network.nodes[asker].statements
	polls.startHeight(time.Hour)
	polls.setDemand(true)
	partialPolls := map[*request]bool{}
	network.waitUntil([]int{asker}, "partial polls", func(int, testNode) bool {
		polls.mutex.Lock()
		defer polls.mutex.Unlock()
		if own := polls.lastRequest; own != nil && own.isPartial {
			partialPolls[own] = true
		}
		return len(partialPolls) >= 4
	})
}
