package child

import (
	"context"
	"net"

	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/testnet/conditions"
	"github.com/haltsafe/haltsafe/internal/testnet/layout"
)

// countingNetwork counts what a node writes to other nodes. The counters outlive the process.
type countingNetwork struct {
	platform.Network
	counters      *conditions.Process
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
	return &countingConn{conn, n.counters}, nil
}

func (n *countingNetwork) Listen(address string) (net.Listener, error) {
	listener, err := n.Network.Listen(address)
	if err != nil || address != n.listenAddress {
		return listener, err
	}
	return &countingListener{listener, n.counters}, nil
}

type countingListener struct {
	net.Listener
	counters *conditions.Process
}

func (l *countingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &countingConn{conn, l.counters}, nil
}

type countingConn struct {
	net.Conn
	counters *conditions.Process
}

func (c *countingConn) Write(data []byte) (int, error) {
	count, err := c.Conn.Write(data)
	c.counters.SentBytes.Add(int64(count))
	c.counters.WriteCount.Add(1)
	return count, err
}
