package server

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/haltsafe/haltsafe/internal/signer/pki"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
	"github.com/haltsafe/haltsafe/internal/signer/transport"
)

const (
	// maxHandshakeCount limits sockets that have not authenticated yet. One more is closed at once.
	maxHandshakeCount = 2048
	// maxNodeConnectionCount is the number of open connections at which nodes are refused. Peers and
	// administrators are refused later, so that nodes cannot lock them out. It allows each key a primary, a standby, and a
	// connection that replaces one which has not timed out yet.
	maxNodeConnectionCount = 3 * registry.MaxKeyCount
	maxConnectionCount     = maxNodeConnectionCount + 256
	acceptRetryInterval    = 50 * time.Millisecond
)

func (s *server) acceptConnections(ctx context.Context, listener net.Listener) error {
	defer context.AfterFunc(ctx, func() { _ = listener.Close() })()
	var connections sync.WaitGroup
	defer connections.Wait()
	handshakes := make(chan struct{}, maxHandshakeCount)
	warnings := rate.NewLimiter(1, 20)
	warn := func(err error) {
		s.metrics.refusedConnections.Inc()
		if ctx.Err() == nil && warnings.Allow() {
			s.Logger.Warn("refused a connection", "error", err)
		}
	}
	for {
		socket, err := listener.Accept()
		if ctx.Err() != nil || errors.Is(err, net.ErrClosed) {
			return nil
		}
		if err != nil {
			// Running out of file descriptors must not end the connections that exist.
			warn(err)
			time.Sleep(acceptRetryInterval)
			continue
		}
		select {
		case handshakes <- struct{}{}:
		default:
			warn(fmt.Errorf("%v exceeds the limit of %d concurrent handshakes", socket.RemoteAddr(), maxHandshakeCount))
			_ = socket.Close()
			continue
		}
		connections.Go(func() {
			connection, err := transport.Accept(ctx, socket, s.home.GetCredential())
			<-handshakes
			if err != nil {
				warn(err)
			} else if _ = s.serveConnection(ctx, connection); connection.GetRefusal() != nil {
				warn(fmt.Errorf("%v at %s: %w", connection.Remote, connection.RemoteAddress(), connection.GetRefusal()))
			}
		})
	}
}

// serveConnection serves an authenticated connection according to its role, until it ends.
func (s *server) serveConnection(ctx context.Context, connection *transport.Connection) error {
	if err := s.admitConnection(connection); err != nil {
		return refuseConnection(ctx, connection, err)
	}
	defer func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.connections, connection)
	}()
	switch role := connection.Remote.Role; {
	case role == pki.RoleNode:
		return s.serveNode(ctx, connection)
	case role == pki.RoleReplica && connection.ServiceName == transport.Signing.Name:
		return s.servePeer(ctx, connection)
	default:
		return s.serveAdmin(ctx, connection)
	}
}

func refuseConnection(ctx context.Context, connection *transport.Connection, reason error) error {
	connection.Refuse(reason)
	return connection.Serve(ctx, func([]transport.Frame) error { return reason })
}

// admitConnection checks and registers in one step, so that no revocation can fall between the two.
func (s *server) admitConnection(connection *transport.Connection) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	count, limit := len(s.connections), maxConnectionCount
	if connection.Remote.Role == pki.RoleNode {
		limit = maxNodeConnectionCount
	}
	if count >= limit {
		return fmt.Errorf("replica has %d connections, limit for role %s is %d", count, connection.Remote.Role, limit)
	}
	if err := s.checkCertificate(connection.Remote); err != nil {
		return err
	}
	s.connections[connection] = struct{}{}
	return nil
}
