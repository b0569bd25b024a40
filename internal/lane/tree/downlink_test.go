package tree

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// startThinCluster returns a node with 8 or more peers, and lanes that carry 384 KB/s.
func startThinCluster(t *testing.T, seed uint64) (*cluster, *member) {
	t.Helper()
	c := newRandomCluster(t, seed, 16, 8)
	c.startLanes(6, 8000)
	c.Run(4 * time.Second)
	return c, c.members[15]
}

func TestFullDownlinkRequestsFewBatchesTwice(t *testing.T) {
	for seed := range uint64(2) {
		c, thin := startThinCluster(t, seed)
		before := thin.Counters
		thin.DownlinkRate = 300e3
		c.Run(8 * time.Second)
		thin.DownlinkRate = 600e3
		c.Run(8 * time.Second)
		require.Less(t, thin.Counters.DuplicateBytes-before.DuplicateBytes, (thin.Counters.BatchBytes-before.BatchBytes)/10)
		c.requireDelivery(time.Second)
	}
}

func TestLateAnswerStartsLane(t *testing.T) {
	c, thin := startThinCluster(t, 0)
	thin.Restart()
	thin.DownlinkRate = 480e3
	thin.DialRandomly(10, getRegionalRoundTrip)
	c.Run(3 * time.Second)
	require.Positive(t, thin.Counters.TimeoutCount)
	require.Greater(t, thin.Counters.BatchBytes, int64(thin.DownlinkRate))
}
