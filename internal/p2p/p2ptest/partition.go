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
func (partition *Partition) Cut(isCut func(first, second int) bool) { partition.isCut.Store(&isCut) }

// Install is an edit function for NewHosts.
func (partition *Partition) Install(index int, options *p2p.Options) {
	options.Environment.Network = &partitionedNetwork{options.Environment.Network, partition, index}
}

type partitionedNetwork struct {
	platform.Network
	partition *Partition
	index     int
}

func (network *partitionedNetwork) Listen(address string) (net.Listener, error) {
	listener, err := network.Network.Listen(address)
	if err == nil {
		network.partition.indexes.Store(listener.Addr().String(), network.index)
	}
	return listener, err
}

func (network *partitionedNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	remoteIndex, isKnown := network.partition.indexes.Load(address)
	if !isKnown {
		return nil, errors.New("address belongs to no host of this test")
	}
	isCut := func() bool {
		predicate := network.partition.isCut.Load()
		return predicate != nil && *predicate != nil &&
			((*predicate)(network.index, remoteIndex.(int)) || (*predicate)(remoteIndex.(int), network.index))
	}
	if isCut() {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	conn, err := network.Network.Dial(ctx, address)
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

func (conn *partitionedConn) shouldDrop() bool {
	if conn.isCut() {
		conn.isSilent.Store(true)
	}
	return conn.isSilent.Load()
}

func (conn *partitionedConn) Write(data []byte) (int, error) {
	if conn.shouldDrop() {
		return len(data), nil
	}
	return conn.Conn.Write(data)
}

func (conn *partitionedConn) Read(data []byte) (int, error) {
	for {
		if count, err := conn.Conn.Read(data); err != nil || !conn.shouldDrop() {
			return count, err
		}
	}
}
