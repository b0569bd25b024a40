package p2ptest

import (
	"bytes"
	"context"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/haltsafe/haltsafe/internal/p2p"
)

const listenBacklog = 128

// MemoryNetwork connects hosts without sockets, which would stop the fake clock of testing/synctest. The zero value is
// ready for use.
type MemoryNetwork struct {
	lastPort atomic.Int32
	// listeners maps an address to its *memoryListener.
	listeners sync.Map
}

// Install is an edit function for NewHosts. It must precede Partition.Install.
func (n *MemoryNetwork) Install(_ int, options *p2p.Options) { options.Environment.Network = n }

func (n *MemoryNetwork) allocateAddress() net.Addr {
	return &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: int(n.lastPort.Add(1))}
}

// Listen ignores its argument and allocates an unused address.
func (n *MemoryNetwork) Listen(string) (net.Listener, error) {
	listener := &memoryListener{address: n.allocateAddress(), pending: make(chan net.Conn, listenBacklog)}
	n.listeners.Store(listener.address.String(), listener)
	return listener, nil
}

// Dial connects at once, or returns ECONNREFUSED.
func (n *MemoryNetwork) Dial(_ context.Context, address string) (net.Conn, error) {
	if value, found := n.listeners.Load(address); found {
		listener, local := value.(*memoryListener), n.allocateAddress()
		inbound, outbound := newMemoryStream(), newMemoryStream()
		if listener.enqueueConn(&memoryConn{outbound, inbound, listener.address, local}) {
			return &memoryConn{inbound, outbound, local, listener.address}, nil
		}
	}
	return nil, syscall.ECONNREFUSED
}

type memoryListener struct {
	address  net.Addr
	mutex    sync.Mutex
	pending  chan net.Conn
	isClosed bool
}

func (l *memoryListener) enqueueConn(conn net.Conn) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isClosed || len(l.pending) == cap(l.pending) {
		return false
	}
	l.pending <- conn
	return true
}

func (l *memoryListener) Accept() (net.Conn, error) {
	if conn, isOpen := <-l.pending; isOpen {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (l *memoryListener) Close() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isClosed {
		return net.ErrClosed
	}
	l.isClosed = true
	close(l.pending)
	for conn := range l.pending {
		_ = conn.Close() // It cannot fail.
	}
	return nil
}

func (l *memoryListener) Addr() net.Addr { return l.address }

// memoryStream is one direction of a connection. Unlike net.Pipe it buffers, so both ends may write before they read.
type memoryStream struct {
	mutex    sync.Mutex
	changed  sync.Cond
	buffer   bytes.Buffer
	isClosed bool
}

func newMemoryStream() *memoryStream {
	stream := &memoryStream{}
	stream.changed.L = &stream.mutex
	return stream
}

func (s *memoryStream) Read(data []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for s.buffer.Len() == 0 && !s.isClosed {
		s.changed.Wait()
	}
	return s.buffer.Read(data)
}

func (s *memoryStream) Write(data []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return 0, net.ErrClosed
	}
	s.changed.Broadcast()
	return s.buffer.Write(data)
}

func (s *memoryStream) close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isClosed = true
	s.changed.Broadcast()
}

// memoryConn supports no deadlines, since a host closes a connection to interrupt it.
type memoryConn struct {
	inbound, outbound *memoryStream
	local, remote     net.Addr
}

func (c *memoryConn) Read(data []byte) (int, error)    { return c.inbound.Read(data) }
func (c *memoryConn) Write(data []byte) (int, error)   { return c.outbound.Write(data) }
func (c *memoryConn) LocalAddr() net.Addr              { return c.local }
func (c *memoryConn) RemoteAddr() net.Addr             { return c.remote }
func (c *memoryConn) SetDeadline(time.Time) error      { return syscall.ENOTSUP }
func (c *memoryConn) SetReadDeadline(time.Time) error  { return syscall.ENOTSUP }
func (c *memoryConn) SetWriteDeadline(time.Time) error { return syscall.ENOTSUP }

func (c *memoryConn) Close() error {
	c.inbound.close()
	c.outbound.close()
	return nil
}
