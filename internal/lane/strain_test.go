package lane

import (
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
