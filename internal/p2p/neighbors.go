package p2p

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/p2p/p2ppb"
)

const (
	// ColumnCount is the number of classes into which IDs fall. A node that is no relay keeps a connection to a near
	// node of each, its neighbors, so that they can share the work of forwarding blocks.
	ColumnCount = 16
	// maxNearbyRoundTrip separates a region from the rest of the world.
	maxNearbyRoundTrip = 40 * time.Millisecond
	maxNearbyRecords   = 2 * ColumnCount
	// neighborSearchTicks spaces the searches of a node that lacks a neighbor in some column.
	neighborSearchTicks = 8
	// probedPeerCount peers get the pings that measure the uplink.
	probedPeerCount = 2
)

// GetColumn returns the class of id, below ColumnCount.
func (id ID) GetColumn() int { return int(id[len(id)-2]) % ColumnCount }

// getDistance puts a connection without a measurement last.
func (c *connection) getDistance() time.Duration {
	return time.Duration(cmp.Or(c.roundTrip.Load(), math.MaxInt64))
}

// IsNeighbor reports whether id is a responsive peer in this node's region, and no relay.
func (h *Host) IsNeighbor(id ID) bool {
	conn := h.getConnection(id)
	return conn != nil && conn.isResponsive() && conn.getDistance() <= maxNearbyRoundTrip*3/2 && !conn.IsGuarded &&
		!h.IsRelay(id)
}

// requestNeighbors asks a near relay, which is connected to every node, for the nodes near it.
func (h *Host) requestNeighbors() {
	relays := h.Relays()
	if h.isGuarded || h.IsRelay(h.id) || len(relays) < int(h.relayCount.Load()) {
		return
	}
	missingColumns := uint32(1<<ColumnCount-1) &^ (1 << h.id.GetColumn())
	var nearRelays []*connection
	for _, conn := range h.listConnections() {
		switch {
		case !h.IsRelay(conn.ID):
			missingColumns &^= 1 << conn.ID.GetColumn()
		case conn.getDistance() <= maxNearbyRoundTrip:
			nearRelays = append(nearRelays, conn)
		}
	}
	if missingColumns != 0 && len(nearRelays) > 0 {
		conn := nearRelays[rand.IntN(len(nearRelays))]
		conn.requestedColumns.Store(missingColumns)
		conn.sendControl(&p2ppb.Control{NeighborRequest: missingColumns})
	}
}

func (h *Host) answerNeighborRequest(asker *connection, columns uint32) {
	if !asker.listLimiter.Allow() {
		return
	}
	var records []*p2ppb.AddressRecord
	var counts [ColumnCount]int
	connections := h.listConnections()
	for _, index := range rand.Perm(len(connections)) {
		conn, column := connections[index], connections[index].ID.GetColumn()
		isRequested := columns&(1<<column) != 0 && counts[column] < maxNearbyRecords/ColumnCount
		if isRequested && conn.record != nil && conn.getDistance() <= maxNearbyRoundTrip && h.IsNeighbor(conn.ID) {
			counts[column]++
			records = append(records, conn.record.AddressRecord)
		}
	}
	if len(records) > 0 {
		asker.sendControl(&p2ppb.Control{Neighbors: records})
	}
}

func (h *Host) acceptNeighbors(conn *connection, records []*p2ppb.AddressRecord) error {
	columns := conn.requestedColumns.Swap(0)
	if columns == 0 {
		return nil
	}
	verified, err := h.verifyRecords(records[:min(len(records), maxNearbyRecords)])
	for _, record := range verified {
		if mask := uint32(1) << record.ID.GetColumn(); columns&mask != 0 && h.book.addNeighbor(record) {
			columns &^= mask
		}
	}
	h.wakeMaintenance()
	return err
}

// addNeighbor has record dialed, and kept connected until it fails. It reports whether that is likely to succeed.
func (b *addressBook) addNeighbor(record *verifiedRecord) bool {
	b.mutex.Lock()
	entry := b.getOrInsert(record.ID)
	entry.isNeighbor = true
	entry.address = cmp.Or(entry.address, record.Address)
	isFailing := entry.IsFailing
	b.mutex.Unlock()
	b.addRecord(record)
	return !isFailing
}

func (b *addressBook) hasNeighbor(id ID) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	index, found := b.search(id)
	return found && b.entries[index].isNeighbor
}

func (h *Host) updateNearestPeers() {
	var nearest []*connection
	for _, conn := range h.listConnections() {
		if conn.isResponsive() {
			index, _ := slices.BinarySearchFunc(nearest, conn.getDistance(), func(other *connection, own time.Duration) int {
				return cmp.Compare(other.getDistance(), own)
			})
			nearest = slices.Insert(nearest, index, conn)
			nearest = nearest[:min(len(nearest), probedPeerCount)]
		}
	}
	h.nearestPeers.Store(&nearest)
}

func (h *Host) pingNearestPeers(now time.Duration) {
	if nearest := h.nearestPeers.Load(); nearest != nil {
		for _, conn := range *nearest {
			conn.sendPing(now)
		}
	}
}
