package overlay

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// This is an expected failure. No time passes, so at most churnBurst connections should be admitted.
func TestReconnectionsWithStakeOrNewSubnetsHaveNoLimit(t *testing.T) {
	runSeeds(t, listEqualPowers(2), func(n *testNetwork) {
		for index := range 3 * churnBurst {
			require.Equal(n, 1, n.offerPeers(1, fmt.Sprint("subnet", index)), "index=%d", index)
			n.nodes[0].RemovePeer(n.now, n.nodes[len(n.nodes)-1].self, OutcomeFailed)
			require.Equal(n, 1, n.offerPeers(1, "staked", n.validators.At(1).Address), "index=%d", index)
			n.nodes[0].RemovePeer(n.now, n.nodes[len(n.nodes)-1].self, OutcomeFailed)
		}
	})
}
