package tree

import (
	"slices"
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

// On a full downlink, a repair waits for the candidate, or else for the parent. So it can be due only until it has
// cancelled the candidate.
func TestRepairThatCancelsItsCandidateMayFindNoSource(t *testing.T) {
	c, thin := startThinCluster(t, 0)
	thin.DownlinkRate = 300e3
	c.Run(3 * time.Second)
	thin.Call(func() {
		require.True(t, thin.Mesh.IsDownlinkFull())
		followed := thin.lanes[slices.IndexFunc(thin.lanes, func(l *lane) bool { return l.parent != nil })]
		var others []*edge
		for _, other := range followed.edges {
			if other != followed.parent {
				thin.cancelSubscription(other, 0)
				other.tip, other.awaitedSince, other.announcedAt, other.endedAt = 0, 0, 0, 0
				if other.peer.IsUsable() {
					others = append(others, other)
				}
			}
		}
		candidate, skipping := others[0], others[1]
		thin.subscribeAt(candidate, false)
		candidate.activeAt, followed.parent.activeAt = 0, c.Now()
		skipping.tip, skipping.expiredTip = followed.getTip()+2, followed.getTip()+1
		thin.repairLane(followed)
		require.Nil(t, followed.candidate)
		require.NotNil(t, followed.parent)
	})
}
