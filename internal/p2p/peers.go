package p2p

import (
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
)

// peerTable indexes the connections. Its slices are replaced and never modified, so readers may keep them.
type peerTable struct {
	connections map[ID]*connection
	// sorted is in ascending ID.
	sorted      []*connection
	byValidator map[chain.Address][]ID
}

func (table *peerTable) searchSorted(id ID) int {
	index, _ := slices.BinarySearchFunc(table.sorted, id, func(conn *connection, id ID) int { return conn.ID.Compare(id) })
	return index
}

func (table *peerTable) insertConnection(conn *connection) {
	table.connections[conn.ID] = conn
	table.sorted = slices.Insert(slices.Clip(table.sorted), table.searchSorted(conn.ID), conn)
	table.byValidator[conn.Validator] = append(slices.Clip(table.byValidator[conn.Validator]), conn.ID)
}

func (table *peerTable) removeConnection(conn *connection) {
	delete(table.connections, conn.ID)
	index := table.searchSorted(conn.ID)
	table.sorted = slices.Concat(table.sorted[:index], table.sorted[index+1:])
	table.byValidator[conn.Validator] = slices.DeleteFunc(slices.Clone(table.byValidator[conn.Validator]), func(id ID) bool { return id == conn.ID })
	if len(table.byValidator[conn.Validator]) == 0 {
		delete(table.byValidator, conn.Validator)
	}
}

func (host *Host) getConnection(id ID) *connection {
	host.mutex.RLock()
	defer host.mutex.RUnlock()
	return host.connections[id]
}

func (host *Host) listConnections() []*connection {
	host.mutex.RLock()
	defer host.mutex.RUnlock()
	return host.sorted
}

// Peers returns the connected peers in ascending ID. Do not modify the slice.
func (host *Host) Peers() []Peer {
	if cached := host.cachedPeers.Load(); cached != nil {
		return *cached
	}
	host.mutex.RLock()
	defer host.mutex.RUnlock()
	peers := make([]Peer, len(host.sorted))
	for index, conn := range host.sorted {
		peers[index] = conn.Peer
	}
	host.cachedPeers.Store(&peers)
	return peers
}

// GetValidatorPeers returns the connected peers that say they vote for validator. Do not modify the slice.
func (host *Host) GetValidatorPeers(validator chain.Address) []ID {
	host.mutex.RLock()
	defer host.mutex.RUnlock()
	return host.byValidator[validator]
}
