package routing

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/mesh"
	"github.com/haltsafe/haltsafe/internal/mesh/identity"
	"github.com/haltsafe/haltsafe/internal/mesh/identity/identitytest"
)

func encodeRoutes(firstTarget, count int, distance byte) (announcement []byte) {
	for index := range count {
		announcement = append(binary.BigEndian.AppendUint64(announcement, uint64(firstTarget+index)<<32), distance)
	}
	return announcement
}

// connectStranger returns a new node without stake, and the peer that it is to n.
func (c *cluster) connectStranger(n *testNode) (*testNode, *mesh.Peer) {
	stranger := c.addNode()
	c.Connect(n.Node, stranger.Node, time.Millisecond)
	c.Network.Run(10 * time.Millisecond)
	return stranger, n.mesh.FindPeer(stranger.mesh.Self.ID)
}

func TestRoutesOfPeersWithoutStakeAreLimitedInTotal(t *testing.T) {
	c := newLine(t, 2, []int{0})
	n := c.nodes[0]
	for index := range 4 {
		_, peer := c.connectStranger(n)
		n.Call(func() {
			require.NoError(t, n.table.handleAnnouncement(peer, encodeRoutes(index*maxPeerRoutes, maxPeerRoutes, 1)))
		})
	}
	require.Len(t, n.table.routes, maxUnstakedRoutes)
	validator := c.addNode(1)
	c.Connect(n.Node, validator.Node, time.Millisecond)
	c.Network.Run(time.Second)
	c.sendMessage(n, otherTopic, c.getAddress(1), "claim")
	c.expectDelivery(time.Second, "claim", validator)
}

func TestChangingRoutesAreAnnouncedAtLimitedRate(t *testing.T) {
	c := newLine(t, 2, []int{0}, []int{1})
	n, announcementCount := c.nodes[0], 0
	_, peer := c.connectStranger(n)
	n.Mesh.IsWithheld = func(protocol mesh.ProtocolID, header []byte) bool {
		if protocol == mesh.ProtocolRouting && header[0] == kindRoutes {
			announcementCount++
		}
		return false
	}
	const seconds, peerCount = 5, 2
	for step := range seconds * 40 {
		n.Call(func() {
			require.NoError(t, n.table.handleAnnouncement(peer, encodeRoutes(0, maxOutsiderRoutes, byte(1+step%2))))
		})
		c.Network.Run(time.Second / 40)
	}
	const maxBytes = announcementBurstBytes + (seconds+1)*announcedBytesPerSecond
	require.Positive(t, announcementCount)
	require.LessOrEqual(t, announcementCount/peerCount*maxOutsiderRoutes*announcedRouteBytes, maxBytes)
}

func TestNewIdentitiesOfPeersWithoutStakeAreLimitedInTotal(t *testing.T) {
	c := newLine(t, 2, []int{0})
	n := c.nodes[0]
	for number := range 20 {
		stranger, _ := c.connectStranger(n)
		for messageIndex := range 50 {
			encoded := slices.Clone(stranger.mesh.Self.ID[:])
			for keyIndex := range 2 * identity.MaxOutsiderKeys {
				key := chain.PublicKey{byte(number), byte(messageIndex), byte(keyIndex)}
				encoded = append(encoded, identitytest.Endorse(stranger.mesh, key).Encode()...)
			}
			stranger.Call(func() {
				origin, err := stranger.directory.Decode(encoded)
				require.NoError(t, err)
				message := signMessage(stranger.mesh, origin, header{To: c.getAddress(0)}, nil)
				to := newTarget(c.getAddress(0), n.mesh.Self.ID)
				stranger.sendMessage(stranger.mesh.GetPeers()[0], kindDirected, to, maxDistance, message)
			})
		}
	}
	c.Network.Run(time.Second)
	require.Empty(t, c.Closures)
	require.NotEmpty(t, n.received)
	require.Less(t, n.checkCount, (unstakedBurst+2*unstakedRate)*keysPerToken)
}
