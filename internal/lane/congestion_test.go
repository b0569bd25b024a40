package lane

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/mesh"
)

// A fifth of the power has links of 500 KB/s, and clients offer 600 KB/s.
func TestLimitsFollowFullDownlinksOnlyInHalt(t *testing.T) {
	c := startChain(t, chainOptions{seed: 1, powers: listEqualPowers(10)})
	proposer, origins, thinNodes := c.nodes[0], c.nodes[:8], c.nodes[8:]
	var blockLimit int64
	proposer.OnBlockLimit = func(maxBytes int64) { blockLimit = maxBytes }
	for _, node := range thinNodes {
		node.DownlinkRate = 500e3
	}
	c.offerLoad(origins, 3000, 3*time.Second)
	require.True(t, hasCongestedVoters(proposer.Mesh))
	require.EqualValues(t, math.MaxInt32, blockLimit)

	c.isHalted = true
	c.offerLoad(origins, 3000, 5*time.Second)
	require.EqualValues(t, backlogFactor*minRateLimit, blockLimit)
	deliveredBytes := proposer.deliveredBytes
	c.offerLoad(origins, 3000, 3*time.Second)
	require.Less(t, proposer.deliveredBytes-deliveredBytes, minRateLimit)

	for _, node := range thinNodes {
		node.DownlinkRate = 1e9
	}
	c.isHalted = false
	c.waitUntil(15*time.Second, "the initial limits", func() bool {
		return blockLimit == math.MaxInt32 && proposer.table.capacity.rateLimit == initialRateLimit
	})
}

func TestThinNodeOpensOnlyTheLastLane(t *testing.T) {
	c := startChain(t, chainOptions{seed: 1, powers: append(listEqualPowers(6), 0)})
	thin := c.nodes[5]
	thin.DownlinkRate, thin.isBehind = 300e3, true
	// The peers' statuses show the lag, and one of them may be lost on the full link.
	timeout := (maxCatchUpLag+2)*time.Second + 2*mesh.MaxStatusInterval
	for end := c.Now() + timeout; c.Now() < end && !thin.IsPaused(); {
		c.offerLoad(c.nodes[:5], 2000, time.Second)
	}
	require.True(t, thin.IsPaused())
	thin.isBehind = false
	require.False(t, c.RunUntil(15*time.Second, thin.owner.hasOpenLane))
	require.False(t, thin.IsPaused())

	for _, node := range c.nodes[:5] {
		node.Kill()
	}
	c.waitUntil(3*laneTimeout, "the thin node's lane", thin.owner.hasOpenLane)
}

// Two of seven nodes have links of 400 KB/s, and clients offer 500 KB/s.
func TestLateSignersLowerRateLimitOnlyWhileChainIsSlow(t *testing.T) {
	c := startChain(t, chainOptions{seed: 1, powers: listEqualPowers(7)})
	limits := &c.nodes[0].table.capacity
	for _, node := range c.nodes[5:] {
		node.DownlinkRate = 400e3
	}
	c.offerLoad(c.nodes[:5], 2500, 8*time.Second)
	require.EqualValues(t, initialRateLimit, limits.rateLimit)
	for range 3 {
		c.isHalted = true
		c.offerLoad(c.nodes[:5], 2500, time.Second)
		c.isHalted = false
		c.offerLoad(c.nodes[:5], 2500, time.Second)
	}
	require.Less(t, limits.rateLimit, 500e3)
	require.True(t, math.IsInf(limits.congestedRate, 1))
}
