package lane

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// measureRefusalTime returns how long node 0 of a chain with one site refuses submissions. A validator restarts, and
// its handshakes with all other nodes take handshakeDuration. It then stops.
func measureRefusalTime(t *testing.T, handshakeDuration time.Duration) (refusalTime time.Duration) {
	const step = 100 * time.Millisecond
	c := startChain(t, chainOptions{powers: listEqualPowers(6), siteCount: 1})
	restarted := c.nodes[5]
	restarted.Restart()
	for _, peer := range c.nodes[1:5] {
		c.Connect(restarted.Node, peer.Node, handshakeDuration)
	}
	c.Run(1500 * time.Millisecond)
	restarted.isBehind = true
	restarted.Kill()
	for range 10 * time.Second / step {
		if c.Run(step); c.nodes[0].submitNew(testTransactionBytes, 1).refusal != nil {
			refusalTime += step
		}
	}
	return refusalTime
}

// This is an expected failure. The peers of node 0 report another site, which it remembers for three blocks.
func TestSlowHandshakesLookLikeAnotherSite(t *testing.T) {
	require.Zero(t, measureRefusalTime(t, 50*time.Millisecond))
	require.Greater(t, measureRefusalTime(t, 100*time.Millisecond), 2*time.Second, "the issue no longer shows")
}

// A sentry with an empty disk reports no other site, just as the peers after a slow handshake do.
func TestSentryWithAnEmptyDiskIsNoHolderInAnIsolatedSite(t *testing.T) {
	c := startChain(t, chainOptions{powers: listEqualPowers(4), hasBackups: true})
	sentry := c.nodes[2]
	guarded := c.addGuardedNode(sentry)
	c.isHalted, sentry.hasOtherSite = true, false
	sentry.Restart()
	c.Connect(sentry.Node, guarded.Node, time.Millisecond)
	guarded.addRecords(1, 100)
	c.Run(10 * time.Second)
	require.Zero(t, guarded.confirmedKey)
}
