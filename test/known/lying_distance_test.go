//go:build known

package known_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/mesh"
	"github.com/haltsafe/haltsafe/internal/mesh/feed"
	"github.com/haltsafe/haltsafe/internal/mesh/identity/identitytest"
	"github.com/haltsafe/haltsafe/internal/mesh/meshtest"
	"github.com/haltsafe/haltsafe/internal/routing"
)

// The real binary cannot be made to lie, so the routers run in memory. The monitor sends its requests only this way.
func TestLyingPeersDropMessageToValidator(t *testing.T) {
	network, state, deliveredCount := meshtest.NewNetwork(1), chaintest.NewChain(1, 1).State, 0
	recipient := state.Validators.At(1)
	addNode := func(keys ...chain.PublicKey) (node *meshtest.Node, router *routing.Router) {
		node = network.AddNode(meshtest.NodeOptions{}, func(m *mesh.Mesh) {
			directory := identitytest.NewDirectory(m, state, keys, new(int))
			router = routing.New(m, feed.New(m), directory, func(routing.Message) { deliveredCount++ })
		})
		return node, router
	}
	sender, router := addNode(state.Validators.At(0).PublicKey)
	forwarder, _ := addNode()
	target, _ := addNode(recipient.PublicKey)
	network.Connect(sender, forwarder, time.Millisecond)
	network.Connect(forwarder, target, time.Millisecond)
	sendMessage := func() {
		network.Run(2 * time.Second)
		sender.Call(func() { require.NoError(t, router.Send(routing.Message{To: recipient.Address})) })
		network.Run(time.Second)
	}
	sendMessage()
	require.Equal(t, 1, deliveredCount)

	for range 2 {
		liar, _ := addNode()
		network.Connect(sender, liar, time.Millisecond)
		network.Run(2 * time.Second)
		// An announcement is its kind, the prefixes of a validator and a node, and a distance.
		announcement := slices.Concat([]byte{0}, recipient.Address[:4], target.ID[:4], []byte{0})
		liar.Call(func() { liar.Mesh.Send(liar.Mesh.GetPeers()[0], mesh.ProtocolRouting, 0, announcement) })
		liar.Mesh.IsWithheld = func(protocol mesh.ProtocolID, _ []byte) bool { return protocol == mesh.ProtocolRouting }
	}
	sendMessage()
	require.Empty(t, network.Closures)
	require.Equal(t, 1, deliveredCount, fixedMessage)
}
