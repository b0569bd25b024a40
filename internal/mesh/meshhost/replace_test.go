package meshhost

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/mesh"
	"github.com/haltsafe/haltsafe/internal/p2p"
	"github.com/haltsafe/haltsafe/internal/p2p/p2ptest"
)

func TestIgnorePacketOfReplacedConnection(t *testing.T) {
	loop := New(p2ptest.NewHosts(t, 1)[0], chaintest.ChainID, chaintest.NewChain(1).State.Validators)
	replaced := p2p.Peer{ID: p2p.ID{1}, ConnectedAt: time.Unix(1, 0)}
	current := p2p.Peer{ID: replaced.ID, ConnectedAt: time.Unix(2, 0)}
	loop.handlePeerChange(replaced, true)
	loop.handlePeerChange(replaced, false)
	loop.handlePeerChange(current, true)
	// This acknowledges a byte that the current connection has not carried.
	packet := []byte{0, 0, 0, 1, 0}
	isOpenAfterPacket := func(from p2p.Peer) bool {
		require.NoError(t, loop.receivePacket(&from, packet))
		loop.events.runCalls()
		return loop.Mesh.FindPeer(mesh.NodeID(from.ID)).HasWindow()
	}
	require.True(t, isOpenAfterPacket(replaced))
	require.False(t, isOpenAfterPacket(current))
}
