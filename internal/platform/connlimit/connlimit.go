// Package connlimit bounds the connections of an HTTP server, so that idle clients can take neither the
// process's file descriptors nor the place of a health check.
package connlimit

import (
	"container/list"
	"context"
	"net"
	"sync"
	"syscall"
)

// descriptorShareDivisor gives the share of the process's file descriptors that one listener may use.
const descriptorShareDivisor = 4

// Listener closes the connection that has been idle the longest when a new one exceeds its limit. A
// connection is idle unless MarkBusy says otherwise, so also while it sends a request slowly.
type Listener struct {
	net.Listener
	limit  int
	refuse func(connection net.Conn, limit int)

	mutex     sync.Mutex
	openCount int
	idle      list.List // of *trackedConn, longest idle first
}

// NewListener allows limit connections, and at most a quarter of RLIMIT_NOFILE. If all are busy, it
// closes a new one after calling refuse, which may be nil and must not block.
func NewListener(inner net.Listener, limit int, refuse func(connection net.Conn, limit int)) *Listener {
	var descriptors syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &descriptors) == nil {
		limit = int(min(uint64(limit), descriptors.Cur/descriptorShareDivisor))
	}
	return &Listener{Listener: inner, limit: limit, refuse: refuse}
}

// Accept implements net.Listener.
func (l *Listener) Accept() (net.Conn, error) {
	for {
		connection, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		tracked := &trackedConn{Conn: connection, listener: l}
		excess := l.addConnection(tracked)
		if excess == tracked && l.refuse != nil {
			l.refuse(connection, l.limit)
		}
		if excess != nil {
			_ = excess.Close()
		}
		if excess != tracked {
			return tracked, nil
		}
	}
}

// addConnection returns the connection to close, or nil.
func (l *Listener) addConnection(added *trackedConn) *trackedConn {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.openCount++
	added.idleElement = l.idle.PushBack(added)
	if l.openCount <= l.limit {
		return nil
	}
	return l.idle.Front().Value.(*trackedConn)
}

// trackedConn is guarded by the mutex of its listener.
type trackedConn struct {
	net.Conn
	listener    *Listener
	idleElement *list.Element
	busyCount   int
	isClosed    bool
}

func (c *trackedConn) addBusyCount(delta int) {
	c.listener.mutex.Lock()
	defer c.listener.mutex.Unlock()
	c.busyCount += delta
	c.listener.idle.Remove(c.idleElement)
	if c.busyCount == 0 && !c.isClosed {
		c.idleElement = c.listener.idle.PushBack(c)
	}
}

func (c *trackedConn) Close() error {
	c.listener.mutex.Lock()
	if !c.isClosed {
		c.isClosed = true
		c.listener.openCount--
		c.listener.idle.Remove(c.idleElement)
	}
	c.listener.mutex.Unlock()
	return c.Conn.Close()
}

// CloseWrite lets net/http deliver a refusal to a client that is still sending its request.
func (c *trackedConn) CloseWrite() error {
	if halfCloser, isSupported := c.Conn.(interface{ CloseWrite() error }); isSupported {
		return halfCloser.CloseWrite()
	}
	return nil
}

type contextKey struct{}

// AddToContext is the ConnContext of an http.Server that serves a Listener.
func AddToContext(ctx context.Context, connection net.Conn) context.Context {
	return context.WithValue(ctx, contextKey{}, connection)
}

// MarkBusy protects the connection of a request's context from eviction until release is called.
func MarkBusy(ctx context.Context) (release func()) {
	connection, isTracked := ctx.Value(contextKey{}).(*trackedConn)
	if !isTracked {
		return func() {}
	}
	connection.addBusyCount(1)
	return func() { connection.addBusyCount(-1) }
}
