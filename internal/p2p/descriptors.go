package p2p

import (
	"math"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
)

const maxInboundHandshakes = 2048

func readDescriptorLimit() int {
	limit := syscall.Rlimit{Cur: math.MaxInt32}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // It fails only for invalid arguments.
	return int(min(limit.Cur, math.MaxInt32))
}

// inboundSocket records whether its client has sent anything.
type inboundSocket struct {
	net.Conn
	hasSent atomic.Bool
}

func (s *inboundSocket) Read(data []byte) (int, error) {
	count, err := s.Conn.Read(data)
	s.hasSent.Store(true)
	return count, err
}

// handshakeTable bounds the accepted sockets that are not yet authenticated.
type handshakeTable struct {
	capacity int
	mutex    sync.Mutex
	// sockets is in order of acceptance.
	sockets []*inboundSocket
}

// newHandshakeTable takes at most an eighth of the descriptors. The rest belong to peers, RPC and the stores.
func newHandshakeTable(descriptorLimit int) handshakeTable {
	return handshakeTable{capacity: max(1, min(maxInboundHandshakes, descriptorLimit/8))}
}

// add makes room by closing the oldest silent socket, or else the oldest. Refusing the new one would let idle sockets
// keep every peer out.
func (t *handshakeTable) add(conn net.Conn) *inboundSocket {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.sockets) >= t.capacity {
		evicted := max(0, slices.IndexFunc(t.sockets, func(socket *inboundSocket) bool { return !socket.hasSent.Load() }))
		_ = t.sockets[evicted].Close()
		t.sockets = slices.Delete(t.sockets, evicted, evicted+1)
	}
	socket := &inboundSocket{Conn: conn}
	t.sockets = append(t.sockets, socket)
	return socket
}

func (t *handshakeTable) remove(socket *inboundSocket) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.sockets = slices.DeleteFunc(t.sockets, func(other *inboundSocket) bool { return other == socket })
}
