package child

import (
	"context"
	"net"
	"sync"
	"sync/atomic"

	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/testnet/conditions"
	"github.com/haltsafe/haltsafe/internal/testnet/layout"
)

// countingNetwork counts what a node writes to other nodes. The counters outlive the process.
type countingNetwork struct {
	platform.Network
	counters      *conditions.Process
	peerCount     atomic.Int64
	listenAddress string
	// isSignerAddress holds resolved addresses, as a node dials them.
	isSignerAddress map[string]bool
}

func newCountingNetwork(
	inner platform.Network, manifest *layout.Manifest, process *layout.Process, counters *conditions.Process,
) *countingNetwork {
	if process.IsClone() {
		process = manifest.Processes[*process.Original] // A clone has its original's configuration.
	}
	n := &countingNetwork{
		Network: inner, counters: counters, isSignerAddress: map[string]bool{},
		listenAddress: layout.FormatListenAddress(process.Address, manifest.ListenIP),
	}
	for _, other := range manifest.Processes {
		if other.IsNode() || other.Validator != 0 && other.Validator != process.Validator {
			continue
		}
		// The node itself reports an address that it cannot resolve.
		host, port, _ := net.SplitHostPort(other.Address)
		addresses, _ := net.DefaultResolver.LookupHost(context.Background(), host)
		for _, address := range addresses {
			n.isSignerAddress[net.JoinHostPort(address, port)] = true
		}
	}
	return n
}

func (n *countingNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := n.Network.Dial(ctx, address)
	if err != nil || n.isSignerAddress[address] {
		return conn, err
	}
	return n.newConn(conn), nil
}

func (n *countingNetwork) Listen(address string) (net.Listener, error) {
	listener, err := n.Network.Listen(address)
	if err != nil || address != n.listenAddress {
		return listener, err
	}
	return &countingListener{listener, n}, nil
}

type countingListener struct {
	net.Listener
	network *countingNetwork
}

func (l *countingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return l.network.newConn(conn), nil
}

type countingConn struct {
	net.Conn
	counters   *conditions.Process
	countClose func()
}

func (n *countingNetwork) newConn(conn net.Conn) net.Conn {
	n.addPeers(1)
	return &countingConn{conn, n.counters, sync.OnceFunc(func() { n.addPeers(-1) })}
}

// addPeers overwrites the shared count, which may be that of an earlier run of the process.
func (n *countingNetwork) addPeers(count int64) { n.counters.PeerCount.Store(n.peerCount.Add(count)) }

func (c *countingConn) Close() error {
	c.countClose()
	return c.Conn.Close()
}

func (c *countingConn) Write(data []byte) (int, error) {
	count, err := c.Conn.Write(data)
	c.counters.SentBytes.Add(int64(count))
	c.counters.WriteCount.Add(1)
	return count, err
}
