package session_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/testnet/forgery"
)

// floodColdStart sends 1,000 challenges a second from each of origins until nodes are ready, and returns that time.
func (n *network) floodColdStart(nodes []*node, origins, collectors []chain.Address) time.Duration {
	random := rand.New(rand.NewPCG(1, 2))
	return n.runUntil(func() bool {
		for index := range len(origins) * int(tickInterval/time.Millisecond) {
			challenge := forgery.NewChallenge(n.view.State, collectors[index%len(origins)], random)
			for _, receiver := range nodes {
				receiver.enqueue(func() { receiver.HandleRecovery(n.Now, origins[index%len(origins)], challenge) })
			}
		}
		return !slices.ContainsFunc(nodes, func(node *node) bool { return !node.GetStatus().Ready })
	})
}

func TestUnauthenticatedChallengesHaveNoEffect(t *testing.T) {
	quiet, flooded := newNetwork(t, 7, 1), newNetwork(t, 7, 1)
	first, second, stranger := flooded.nodes[0].address, flooded.nodes[1].address, chain.Address{1}
	origins, collectors := []chain.Address{{}, stranger, stranger, second},
		[]chain.Address{first, stranger, first, first}

	require.Equal(t, quiet.runUntilReady(quiet.nodes...), flooded.floodColdStart(flooded.nodes, origins, collectors))
	require.Equal(t, quiet.unicastCount, flooded.unicastCount)
}

func TestChallengesOfValidatorsAreBudgeted(t *testing.T) {
	for first := range 7 {
		network := newNetwork(t, 7, 1)
		nodes := slices.Concat(network.nodes[first:], network.nodes[:first])
		nodes[0].isDown = true
		nodes[1].isDown = true
		flooders := []chain.Address{nodes[0].address, nodes[1].address}

		elapsed := network.floodColdStart(nodes[2:], flooders, flooders)
		t.Logf("%v, %d unicasts", elapsed, network.unicastCount)
		require.Less(t, elapsed, 15*time.Second)
		require.Less(t, float64(network.unicastCount)/5/elapsed.Seconds(), 50.0, "unicasts per honest node and second")
	}
}
