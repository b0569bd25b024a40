// Package link emulates a wide-area network over loopback sockets, without root:
// delay, jitter, loss, silent cuts and machines without power. The sender applies
// all of them, so a receiver wakes once per message, as it does on a real network.
package link

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/platform/rawsocket"
	"github.com/haltsafe/haltsafe/internal/testnet/conditions"
)

// Endpoint is the location of one process.
type Endpoint struct {
	IP netip.Addr
	// Site indexes Config.RoundTrips.
	Site int
}

// Config describes the network as the process with index Self sees it.
type Config struct {
	Self      int
	Endpoints []Endpoint
	// RoundTrips holds the round-trip time of each pair of sites. Nil adds no latency.
	RoundTrips                 [][]time.Duration
	JitterPercent, LossPercent float64
	Seed                       int64
	// Table holds the faults in force, by endpoint index. Nil means no faults.
	Table *conditions.Table
}

// Network is a platform.Network. Traffic with an address that is no endpoint is not emulated.
type Network struct {
	self      int
	endpoints []Endpoint
	indexes   map[netip.Addr]int
	table     *conditions.Table
	latency   *latencyModel
	scheduler *scheduler
}

// NewNetwork starts the emulation for one process.
func NewNetwork(config Config) (*Network, error) {
	scheduler, err := newScheduler()
	if err != nil {
		return nil, err
	}
	network := &Network{
		self: config.Self, endpoints: config.Endpoints, indexes: make(map[netip.Addr]int, len(config.Endpoints)),
		table: config.Table, latency: newLatencyModel(config), scheduler: scheduler,
	}
	for index, endpoint := range config.Endpoints {
		network.indexes[endpoint.IP] = index
	}
	return network, nil
}

// Close stops delivery, and closes the connections that still have data queued.
func (network *Network) Close() error { return network.scheduler.close() }

// Listen binds the process's own IP in place of any endpoint's, so that a clone runs with its original's configuration.
func (network *Network) Listen(address string) (net.Listener, error) {
	if _, port, isEndpoint := network.findEndpoint(address); isEndpoint {
		address = netip.AddrPortFrom(network.endpoints[network.self].IP, port).String()
	}
	inner, err := new(net.ListenConfig).Listen(context.Background(), "tcp", address)
	if err != nil {
		return nil, err
	}
	return &listener{Listener: inner, network: network}, nil
}

// Dial takes one round trip, and blocks while either direction is cut.
func (network *Network) Dial(ctx context.Context, address string) (net.Conn, error) {
	dialedIndex, port, isEndpoint := network.findEndpoint(address)
	if !isEndpoint {
		return platform.NewProduction().Network.Dial(ctx, address)
	}
	peer := network.resolveClone(dialedIndex)
	if err := network.waitForHandshake(ctx, peer); err != nil {
		return nil, fmt.Errorf("dial %s: %w", address, err)
	}
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: network.endpoints[network.self].IP.AsSlice()}, Control: deferPortSelection}
	inner, err := dialer.DialContext(ctx, "tcp", netip.AddrPortFrom(network.endpoints[peer].IP, port).String())
	if err != nil {
		return nil, err
	}
	return network.wrapConnection(inner, peer, dialedIndex)
}

// deferPortSelection lets connect choose the source port. Otherwise bind scans the sockets of every other process.
func deferPortSelection(_, _ string, raw syscall.RawConn) error {
	var err error
	controlErr := raw.Control(func(descriptor uintptr) {
		err = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1)
	})
	return errors.Join(controlErr, err)
}

func (network *Network) waitForHandshake(ctx context.Context, peer int) error {
	now := network.scheduler.getTime()
	due, _ := network.drawDeliveryTime(now, peer, 0)
	for wait := 2 * (due - now); ; wait = retryInterval {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(wait):
		}
		if !network.isCut(network.self, peer) && !network.isCut(peer, network.self) {
			return nil
		}
	}
}

func (network *Network) findEndpoint(address string) (index int, port uint16, found bool) {
	parsed, err := netip.ParseAddrPort(address)
	index, found = network.indexes[parsed.Addr()]
	return index, parsed.Port(), err == nil && found
}

// resolveClone returns the process that this process reaches at the address of the given one.
func (network *Network) resolveClone(index int) int {
	if network.table != nil && network.table.GetProcess(network.self).DialsClones.Load() {
		if clone := network.table.GetProcess(index).CloneIndex.Load(); clone != 0 {
			return int(clone)
		}
	}
	return index
}

func (network *Network) getLinkState(from, to int) (isCut bool, extraDelay time.Duration) {
	if network.table == nil {
		return false, 0
	}
	return network.table.GetLinkState(from, to)
}

func (network *Network) isCut(from, to int) bool {
	isCut, _ := network.getLinkState(from, to)
	return isCut
}

func (network *Network) drawDeliveryTime(now time.Duration, peer, byteCount int) (due time.Duration, isCut bool) {
	isCut, extraDelay := network.getLinkState(network.self, peer)
	return network.latency.drawDeliveryTime(now, network.endpoints[peer].Site, byteCount) + extraDelay, isCut
}

func (network *Network) wrapConnection(inner net.Conn, peer, dialedIndex int) (net.Conn, error) {
	raw, err := inner.(*net.TCPConn).SyscallConn()
	if err != nil {
		return nil, errors.Join(err, inner.Close())
	}
	return &connection{Conn: rawsocket.Wrap(inner), raw: raw, network: network, peer: peer, dialedIndex: dialedIndex}, nil
}

type listener struct {
	net.Listener
	network *Network
}

// Accept identifies the peer by its source IP.
func (listener *listener) Accept() (net.Conn, error) {
	inner, err := listener.Listener.Accept()
	if err != nil {
		return nil, err
	}
	peer, _, isEndpoint := listener.network.findEndpoint(inner.RemoteAddr().String())
	if !isEndpoint {
		return rawsocket.Wrap(inner), nil
	}
	return listener.network.wrapConnection(inner, peer, -1)
}
