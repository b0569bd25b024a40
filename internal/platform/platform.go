// Package platform is the boundary between a node or signer and its machine. Production code
// reaches its data directory, sockets and wall clock only through an Environment, so that a test
// network can emulate slow links, failing disks and clock steps around unmodified processes.
package platform

import (
	"context"
	"log/slog"
	"net"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/haltsafe/haltsafe/internal/platform/overload"
	"github.com/haltsafe/haltsafe/internal/platform/rawsocket"
)

// Environment holds everything that a process takes from its machine.
type Environment struct {
	FS      vfs.FS
	Network Network
	// Now reads the wall clock. Timeouts and pacing use the monotonic clock of package time instead.
	Now      func() time.Time
	Observer Observer
	Logger   *slog.Logger
	Overload *overload.Monitor
	// RunInBackground runs work that no vote waits for, and returns after it. A process that runs nothing but a node
	// sets it to RunAtLowPriority.
	RunInBackground func(work func())
}

// Network opens TCP streams. A stream need not be a *net.TCPConn.
type Network interface {
	Listen(address string) (net.Listener, error)
	Dial(ctx context.Context, address string) (net.Conn, error)
}

// NewProduction returns the real file system, network and clock, with the default logger.
func NewProduction() Environment {
	return Environment{
		FS: vfs.Default, Network: tcpNetwork{}, Now: time.Now, Observer: NopObserver{}, Logger: slog.Default(),
		Overload: &overload.Monitor{}, RunInBackground: func(work func()) { work() },
	}
}

type tcpNetwork struct{}

func (tcpNetwork) Listen(address string) (net.Listener, error) {
	listener, err := new(net.ListenConfig).Listen(context.Background(), "tcp", address)
	if err != nil {
		return nil, err
	}
	return rawsocket.WrapListener(listener), nil
}

func (tcpNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return rawsocket.Wrap(connection), nil
}
