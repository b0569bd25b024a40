package routing

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/mesh"
)

func TestRoutesWithOnePrefixLeaveShortLists(t *testing.T) {
	c := newLine(t, 2, []int{0}, nil)
	n, prefix := c.nodes[0], getPrefix(c.getAddress(1))
	var announcement []byte
	for index := range uint32(maxPeerRoutes) {
		announcement = append(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(announcement, prefix), index), 1)
	}
	n.Call(func() {
		peer := n.mesh.GetPeers()[0]
		require.NoError(t, n.table.handleAnnouncement(peer, announcement))
		require.ErrorContains(t, n.table.handleAnnouncement(peer, append(announcement, announcement...)), "up to 147456")
	})
	c.Network.Run(3 * announcementGap)
	// Each changed route of the prefix reads this list.
	require.Len(t, n.table.announcedTargets[prefix], maxNodesPerValidator)
	c.Disconnect(n.Node, c.nodes[1].Node)
	c.Network.Run(3 * holdDownTime)
	require.Len(t, n.table.routes, 1)
	require.Len(t, n.table.announcedTargets, 1)
}

func TestAnswerReachesNodeThatInventedRoutesKeepOut(t *testing.T) {
	c := newLine(t, 3, []int{0}, []int{1}, nil)
	stranger := c.nodes[2]
	stranger.Call(func() {
		for index := range byte(maxNodesPerValidator) {
			stranger.table.changeRoute(newTarget(c.getAddress(2), mesh.NodeID{0xff, index})).isOwn = true
		}
	})
	c.Network.Run(time.Second)
	restarted := c.addNode(2)
	c.Connect(c.nodes[1].Node, restarted.Node, 10*time.Millisecond)
	c.Network.Run(2 * time.Second)
	require.NotContains(t, c.nodes[0].table.routes, newTarget(c.getAddress(2), restarted.mesh.Self.ID))
	c.sendMessage(restarted, RecoveryTopic, chain.Address{}, "challenge")
	c.expectDelivery(time.Second, "challenge", c.nodes...)
	c.sendMessage(c.nodes[0], RecoveryTopic, c.getAddress(2), "answer")
	c.expectDelivery(time.Second, "answer", restarted)
}
