package mesh_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/mesh"
	"github.com/haltsafe/haltsafe/internal/mesh/meshtest"
)

const thinRate = 100e3

// connectStar returns a hub with a downlink of thinRate, and four peers with an uplink of thinRate.
func connectStar() (network *meshtest.Network, hub *meshtest.Node, peers []*recorder) {
	network = meshtest.NewNetwork(1)
	hub = network.AddNode(meshtest.NodeOptions{DownlinkRate: thinRate}, func(node *mesh.Mesh) {
		node.Register(mesh.ProtocolTrees, &recorder{})
	})
	for range 4 {
		peer := &recorder{}
		peer.Node = network.AddNode(meshtest.NodeOptions{UplinkRate: thinRate}, func(node *mesh.Mesh) {
			node.Register(mesh.ProtocolTrees, peer)
		})
		network.Connect(hub, peer.Node, roundTrip)
		peers = append(peers, peer)
	}
	network.Run(time.Second)
	return network, hub, peers
}

func sendBursts(peers []*recorder, byteCount int) {
	for _, peer := range peers {
		peer.Call(func() { peer.sendMessage(0, byteCount) })
		peer.Call(func() { peer.Mesh.SendStatus(peer.peer, 0) })
	}
}

func TestFullDownlinkIsReportedUntilItDrains(t *testing.T) {
	network, hub, peers := connectStar()
	require.False(t, hub.Mesh.IsDownlinkFull())
	sendBursts(peers, thinRate/5)
	require.True(t, network.RunUntil(2*time.Second, func() bool { return peers[0].peer.HasFullDownlink }))
	require.True(t, hub.Mesh.IsDownlinkFull())
	require.True(t, network.RunUntil(4*time.Second, func() bool { return !peers[0].peer.HasFullDownlink }))
}

func TestQueueAtSendersOrOwnCoreIsNoFullDownlink(t *testing.T) {
	network, hub, peers := connectStar()
	hub.DownlinkRate = 0
	sendBursts(peers, thinRate/2)
	require.False(t, network.RunUntil(2*time.Second, hub.Mesh.IsDownlinkFull))
	hub.DownlinkRate, hub.Mesh.Self.Load = thinRate, 1
	sendBursts(peers, thinRate/5)
	require.False(t, network.RunUntil(2*time.Second, hub.Mesh.IsDownlinkFull))
}

func TestSchedulingDelayFollowsLateTimers(t *testing.T) {
	node := mesh.New(mesh.Self{}, nil, nil)
	node.NewTimer(func() {}).Reset(time.Second)
	node.Flush()
	node.SetTime(1400 * time.Millisecond)
	require.Equal(t, 400*time.Millisecond, node.GetSchedulingDelay())
	node.Flush()
	node.SetTime(10 * time.Second)
	require.Less(t, node.GetSchedulingDelay(), 2*time.Millisecond)
}

func TestLongerRouteIsNoLastingQueue(t *testing.T) {
	network, hub, peers := connectStar()
	hub.DownlinkRate = 0
	for _, peer := range peers {
		peer.UplinkRate = 100 // Each status now takes 160 ms.
	}
	require.True(t, network.RunUntil(2*time.Second, hub.Mesh.IsDownlinkFull))
	require.True(t, network.RunUntil(35*time.Second, func() bool { return !hub.Mesh.IsDownlinkFull() }))
	require.True(t, hub.Mesh.GetPeers()[0].IsUsable())
}
