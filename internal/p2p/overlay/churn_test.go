package overlay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLimitReconnectionsWithNewKeysInTotal(t *testing.T) {
	runSeeds(t, listEqualPowers(2), func(n *testNetwork) {
		reconnect := func(count int) (admittedCount int) {
			for range count {
				admittedCount += n.offerPeers(1, "attacker")
				n.nodes[0].RemovePeer(n.now, n.nodes[len(n.nodes)-1].self, OutcomeFailed)
			}
			return admittedCount
		}
		require.Equal(n, churnBurst, reconnect(200))
		n.now += 5 * time.Second
		require.Equal(n, 10, reconnect(200))
		require.Equal(n, 1, n.offerPeers(1, "follower"))
		require.Equal(n, 1, n.offerPeers(1, "attacker", n.validators.At(1).Address))
	})
}
