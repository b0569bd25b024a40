package p2ptest

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"

	"github.com/haltsafe/haltsafe/internal/p2p"
	"github.com/haltsafe/haltsafe/internal/platform"
)

// Partition silently drops the traffic between chosen hosts. The zero value drops nothing.
type Partition struct {
	isCut atomic.Pointer[func(first, second int) bool]
	// indexes maps a listen address to its host's index.
	indexes sync.Map
}

// Cut drops the traffic of each pair of host indexes for which isCut holds in either order. A
// connection that has lost data stays silent. Nil ends the partition.
func (p *Partition) Cut(isCut func(first, second int) bool) { p.isCut.Store(&isCut) }

// Install is an edit function for NewHosts.
func (p *Partition) Install(index int, options *p2p.Options) {
	options.Environment.Network = &partitionedNetwork{options.Environment.Network, p, index}
}

type partitionedNetwork struct {
	platform.Network
	partition *Partition
	index     int
}

func (n *partitionedNetwork) Listen(address string) (net.Listener, error) {
	listener, err := n.Network.Listen(address)
	if err == nil {
		n.partition.indexes.Store(listener.Addr().String(), n.index)
	}
	return listener, err
}

func (n *partitionedNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	remoteIndex, isKnown := n.partition.indexes.Load(address)
	if !isKnown {
		return nil, errors.New("address belongs to no host of this test")
	}
	isCut := func() bool {
		predicate := n.partition.isCut.Load()
		return predicate != nil && *predicate != nil &&
			((*predicate)(n.index, remoteIndex.(int)) || (*predicate)(remoteIndex.(int), n.index))
	}
	if isCut() {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	conn, err := n.Network.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	return &partitionedConn{Conn: conn, isCut: isCut}, nil
}

// partitionedConn is the dialer's end, through which both directions pass.
type partitionedConn struct {
	net.Conn
	isCut    func() bool
	isSilent atomic.Bool
}

func (c *partitionedConn) shouldDrop() bool {
	if c.isCut() {
		c.isSilent.Store(true)
	}
	return c.isSilent.Load()
}

func (c *partitionedConn) Write(data []byte) (int, error) {
	if c.shouldDrop() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func (c *partitionedConn) Read(data []byte) (int, error) {
	for {
		if count, err := c.Conn.Read(data); err != nil || !c.shouldDrop() {
			return count, err
		}
	}
}
