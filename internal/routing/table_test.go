package routing

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"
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
