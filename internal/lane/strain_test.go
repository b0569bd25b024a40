package lane

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestServingPeersThatCatchUpIsNoLoadOfLanes(t *testing.T) {
	c := startChain(t, chainOptions{powers: listEqualPowers(5)})
	for _, node := range c.nodes {
		node.Mesh.Self.Load = 0.9
	}
	c.Run(time.Second)
	require.InDelta(t, 0.9, c.nodes[0].table.measureQuorumLoad(), 0.01)
	c.nodes[4].isBehind = true
	c.Run((maxJoinLag + 2) * time.Second)
	require.InDelta(t, 0.9-maxServingLoad, c.nodes[0].table.measureQuorumLoad(), 0.01)
}

func TestRateLimitHoldsBetweenTargetAndMaxLoad(t *testing.T) {
	c := startChain(t, chainOptions{powers: listEqualPowers(5)})
	for _, load := range []float64{0.9, 1} {
		for _, node := range c.nodes {
			node.Mesh.Self.Load = load
		}
		c.offerLoad(c.nodes, 2000, 3*time.Second)
		require.Equal(t, load < maxLoad, c.nodes[0].table.capacity.rateLimit == initialRateLimit, "load %v", load)
	}
}

func TestOriginsOwnLoadRefusesNothingWhileLanesHaveRoom(t *testing.T) {
	c := startChain(t, chainOptions{powers: followerPowers})
	busy := c.nodes[4]
	var records []*record
	for range 6 {
		busy.table.capacity.updateRates(strain{load: 1}, busy.Mesh.Now())
		records = append(records, c.offerLoad(c.nodes, 3000, tickInterval)...)
	}
	require.Less(t, busy.table.capacity.rateLimit, initialRateLimit/2.0)
	require.Equal(t, len(records), countAdmitted(records))
}

// The thin nodes have links of 400 KB/s, and clients offer 600 KB/s.
func TestAllOwnersFollowTheLagOfAQuorum(t *testing.T) {
	for thinCount, isLowered := range map[int]bool{2: false, 4: true} {
		c := startChain(t, chainOptions{seed: 1, powers: listEqualPowers(9)})
		for _, node := range c.nodes[9-thinCount:] {
			node.DownlinkRate = 400e3
		}
		c.offerLoad(c.nodes[:5], 3000, 6*time.Second)
		for index, node := range c.nodes[:5] {
			limit := node.table.capacity.rateLimit
			require.Equal(t, isLowered, limit < 800e3, "thinCount=%d: node %d has a limit of %.0f", thinCount, index, limit)
		}
	}
}

func TestLongerPathsLowerRateLimitOnlyForAWhile(t *testing.T) {
	c := startChain(t, chainOptions{powers: listEqualPowers(6), siteCount: 6})
	c.offerLoad(c.nodes, 2000, 2*time.Second)
	for index, node := range c.Nodes {
		for _, other := range c.Nodes[:index] {
			c.Connect(node, other, 400*time.Millisecond)
		}
	}
	c.offerLoad(c.nodes, 2000, 20*time.Second)
	records := c.offerLoad(c.nodes, 2000, 2*time.Second)
	require.Equal(t, len(records), countAdmitted(records))
}

func TestSlowdownExcusesLagOnlyWhileChainKeepsPace(t *testing.T) {
	c := startChain(t, chainOptions{powers: listEqualPowers(4)})
	c.offerLoad(c.nodes, 500, time.Second)
	table := c.nodes[0].table
	table.mesh.Self.Slowdown = 3
	for _, view := range table.views {
		view.lag = 2 * targetLag
	}
	for slowCount := range 3 {
		require.Equal(t, slowCount == 2, table.measureStrain().ownLag > 1, "slowCount=%d", slowCount)
		table.capacity.applyCommit(c.commit, table.capacity.committedAt+2*time.Second)
	}
}

func TestFirstDecreaseStaysAboveTheCalmRate(t *testing.T) {
	const rate = 600 << 10
	limits := capacity{congestedRate: math.Inf(1)}
	limits.applyCommit(Commit{CapacityBytes: 4 << 20, BlockInterval: time.Second}, 0)
	var now time.Duration
	runTicks := func(count int, lag float64) {
		for range count {
			limits.observedBytes, now = rate/int(time.Second/tickInterval), now+tickInterval
			limits.updateRates(strain{medianLag: lag}, now)
		}
	}
	runTicks(40, 0)
	runTicks(2, 2)
	require.InEpsilon(t, calmMargin*rate, limits.rateLimit, 0.02)
	runTicks(1, 2)
	require.Less(t, limits.rateLimit, float64(rate))
}

func TestOwnLaneHidesNoLagOfFewOthers(t *testing.T) {
	c := startChain(t, chainOptions{powers: listEqualPowers(4)})
	table := c.nodes[0].table
	lateCount := 0
	for _, view := range table.views {
		if view.heardAt, view.lag = table.mesh.Now(), 0; view.node != table.mesh.Self.ID && lateCount < 2 {
			view.lag, lateCount = 2*targetLag, lateCount+1
		}
	}
	require.Greater(t, table.measureStrain().ownLag, 1.0)
}
