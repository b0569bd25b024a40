//go:build known

package known_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/mesh"
	"github.com/haltsafe/haltsafe/internal/mesh/feed"
	"github.com/haltsafe/haltsafe/internal/mesh/identity/identitytest"
	"github.com/haltsafe/haltsafe/internal/mesh/meshtest"
	"github.com/haltsafe/haltsafe/internal/routing"
)

// The real binary cannot be made to flood, so the routers run in memory. Each of eight peers without stake repeats one
// announcement at 7 MB/s. A peer's bytes are acknowledged once they are handled.
func TestNodeHandlesEveryByteOfPeersWithoutStake(t *testing.T) {
	const peerCount, routeCount, messageCount = 8, 16_000, 50
	network, state := meshtest.NewNetwork(1), chaintest.NewChain(1).State
	addNode := func() *meshtest.Node {
		return network.AddNode(meshtest.NodeOptions{}, func(m *mesh.Mesh) {
			routing.New(m, feed.New(m), identitytest.NewDirectory(m, state, nil, new(int)), func(routing.Message) {})
		})
	}
	target := addNode()
	for range peerCount {
		network.Connect(addNode(), target, time.Millisecond)
	}
	network.Run(2 * time.Second)
	// An announcement is its kind, and nine bytes for each route.
	announcement, peers := make([]byte, 1+9*routeCount), network.Nodes[1:]
	for range messageCount {
		for _, peer := range peers {
			peer.Call(func() { peer.Mesh.Send(peer.Mesh.GetPeers()[0], mesh.ProtocolRouting, 0, announcement) })
		}
		network.Run(time.Second / messageCount)
	}
	network.Run(time.Second)
	require.Empty(t, network.Closures, fixedMessage)
	for _, peer := range peers {
		require.Less(t, peer.Mesh.GetPeers()[0].GetUnacknowledgedBytes(), len(announcement), fixedMessage)
	}
}
