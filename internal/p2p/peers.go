package p2p

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
)

// peerTable indexes the connections. Its slices are replaced and never modified, so readers may keep them.
type peerTable struct {
	connections map[ID]*connection
	// sorted is in ascending ID.
	sorted []*connection
	// byValidator lists each validator's own nodes, and sentries those that it has appointed.
	byValidator, sentries validatorIndex
}

type validatorIndex map[chain.Address][]ID

func (i validatorIndex) add(validator chain.Address, id ID) {
	if validator != (chain.Address{}) {
		i[validator] = append(slices.Clip(i[validator]), id)
	}
}

func (i validatorIndex) remove(validator chain.Address, id ID) {
	i[validator] = excludeID(i[validator], id)
	if len(i[validator]) == 0 {
		delete(i, validator)
	}
}

func excludeID(ids []ID, excluded ID) []ID {
	return slices.DeleteFunc(slices.Clone(ids), func(id ID) bool { return id == excluded })
}

func newPeerTable() peerTable {
	return peerTable{connections: map[ID]*connection{}, byValidator: validatorIndex{}, sentries: validatorIndex{}}
}

func (t *peerTable) setGuardedValidators(sentry *connection, validators []chain.Address) {
	for _, validator := range sentry.guardedValidators {
		t.sentries.remove(validator, sentry.ID)
	}
	sentry.guardedValidators = validators
	for _, validator := range validators {
		t.sentries.add(validator, sentry.ID)
	}
}

func (t *peerTable) searchSorted(id ID) int {
	index, _ := slices.BinarySearchFunc(t.sorted, id, func(conn *connection, id ID) int { return conn.ID.Compare(id) })
	return index
}

func (t *peerTable) insertConnection(conn *connection) {
	t.connections[conn.ID] = conn
	t.sorted = slices.Insert(slices.Clip(t.sorted), t.searchSorted(conn.ID), conn)
	t.byValidator.add(conn.Validator, conn.ID)
}

func (t *peerTable) removeConnection(conn *connection) {
	delete(t.connections, conn.ID)
	index := t.searchSorted(conn.ID)
	t.sorted = slices.Concat(t.sorted[:index], t.sorted[index+1:])
	t.byValidator.remove(conn.Validator, conn.ID)
	t.setGuardedValidators(conn, nil)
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

// GetValidatorPeers returns the connected nodes and sentries of validator. Do not modify the slice.
func (h *Host) GetValidatorPeers(validator chain.Address) []ID {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	return append(slices.Clip(h.byValidator[validator]), h.sentries[validator]...)
}

// GetForwardingPeers returns the next hops of a message for validator that the peer from has sent. Each hop is
// closer to the validator, so messages need no hop count.
func (h *Host) GetForwardingPeers(validator chain.Address, from ID) []ID {
	if validator == h.validator {
		return nil
	}
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	nodes, sentries := h.byValidator[validator], h.sentries[validator]
	isSentry := slices.ContainsFunc(nodes, func(id ID) bool { return h.connections[id].IsGuarded })
	if isSentry || slices.Contains(sentries, from) {
		sentries = nil
	}
	return excludeID(slices.Concat(nodes, sentries), from)
}

// SetPreferredHops restricts SelectNextHop to relays, if there are several. The slice must not be modified afterwards.
func (h *Host) SetPreferredHops(relays []ID) { h.preferredHops.Store(&relays) }

// SelectNextHop returns the relay through which to reach a validator that is no peer: the nearest of a few random
// ones, so that a relay that drops messages loses few of them.
func (h *Host) SelectNextHop() (nextHop ID, found bool) {
	const sampleCount = 3
	relays, lowest := h.Relays(), time.Duration(math.MaxInt64)
	if preferred := h.preferredHops.Load(); preferred != nil && len(*preferred) > 1 {
		relays = *preferred
	}
	relays = excludeID(relays, h.id)
	for range min(sampleCount, len(relays)) {
		relay := relays[rand.IntN(len(relays))]
		if roundTrip := h.GetRoundTrip(relay); roundTrip < lowest {
			nextHop = relay
			lowest = roundTrip
		}
	}
	return nextHop, len(relays) > 0
}
