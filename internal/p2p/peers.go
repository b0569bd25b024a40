package p2p

import "slices"

// peerTable indexes the connections. Its slices are replaced and never modified, so readers may keep them.
type peerTable struct {
	connections map[ID]*connection
	// sorted is in ascending ID.
	sorted []*connection
}

func newPeerTable() peerTable {
	return peerTable{connections: map[ID]*connection{}}
}

func (t *peerTable) searchSorted(id ID) int {
	index, _ := slices.BinarySearchFunc(t.sorted, id, func(conn *connection, id ID) int { return conn.ID.Compare(id) })
	return index
}

func (t *peerTable) insertConnection(conn *connection) {
	t.connections[conn.ID] = conn
	t.sorted = slices.Insert(slices.Clip(t.sorted), t.searchSorted(conn.ID), conn)
}

func (t *peerTable) removeConnection(conn *connection) {
	delete(t.connections, conn.ID)
	index := t.searchSorted(conn.ID)
	t.sorted = slices.Concat(t.sorted[:index], t.sorted[index+1:])
}

func (h *Host) getConnection(id ID) *connection {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	return h.connections[id]
}

func (h *Host) listConnections() []*connection {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	return h.sorted
}

// Peers returns the connected peers in ascending ID. Do not modify the slice.
func (h *Host) Peers() []Peer {
	if cached := h.cachedPeers.Load(); cached != nil {
		return *cached
	}
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	peers := make([]Peer, len(h.sorted))
	for index, conn := range h.sorted {
		peers[index] = conn.Peer
	}
	h.cachedPeers.Store(&peers)
	return peers
}
