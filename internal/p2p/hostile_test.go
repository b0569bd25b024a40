package p2p

import (
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A pipe has no buffer, so the handshake blocks in its write as it does when a peer lets the socket's buffer fill.
func TestConnectWhileAnotherHandshakeBlocksInWrite(t *testing.T) {
	t.Parallel()
	host := newTestHost(t)
	local, remote := net.Pipe()
	var handshakes sync.WaitGroup
	t.Cleanup(handshakes.Wait)
	handshakes.Go(func() { _, _ = host.performHandshake(t.Context(), local, &ID{1}, time.Hour) })
	_, err := remote.Read(make([]byte, 1))
	require.NoError(t, err)
	peer := newTestHost(t, host)
	runHosts(t, host, peer)
	waitForConnection(t, host, peer)
}
