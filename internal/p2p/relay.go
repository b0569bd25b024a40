package p2p

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/p2p/p2ppb"
)

// Node keys are free, so a longer ban would stop no attacker, and would prolong the effect of a faulty but honest peer.
var relayLimits = topologyLimits{banDuration: 5 * time.Second, quietTicks: quietTicks, maxHelloBytes: maxHelloBytes}

// relayState is the part of a Host that only the relay topology uses.
type relayState struct {
	book            addressBook
	exchangeDigest  atomic.Uint64
	hasExchangeNews atomic.Bool
	isJoining       atomic.Bool
	// exchangeAnswer is nil until the first request after a tick.
	exchangeAnswer atomic.Pointer[exchangeAnswer]

	ticksSinceHeight atomic.Int64
	relayCount       atomic.Int32
	relaysMutex      sync.Mutex
	// maxRelayValidatorIndex belongs to the relay with the least stake. It requires relaysMutex.
	maxRelayValidatorIndex int
	// relayCandidates and rankedBy are the inputs from which relays was computed. They require relaysMutex.
	relayCandidates []*verifiedRecord
	rankedBy        *chain.ValidatorSet
	relays          atomic.Pointer[[]ID]
	// announcement is the encoded Control that lists this node's appointments as a sentry, or nil.
	announcement  atomic.Pointer[[]byte]
	preferredHops atomic.Pointer[[]ID]
}

// relayTopology connects every node to every relay.
type relayTopology struct{ *Host }

func newRelayTopology(host *Host) relayTopology {
	host.book.getValidators = host.validators.Load
	host.book.seedDialedAt = host.startedAt
	host.relayCount.Store(MinRelayCount)
	return relayTopology{host}
}

func (h relayTopology) addConfigured(id ID, hostPort string, isPersistent bool) {
	h.book.addConfigured(id, hostPort, isPersistent)
}

func (h relayTopology) loadAddresses(stored *p2ppb.AddressBookFile) error {
	records, err := h.verifyStoredRecords(stored.Records)
	for _, record := range records {
		h.book.addRecord(record)
		// The sequence is a wall clock, so a wrong one must not outlast a restart.
		h.book.getOrInsert(record.ID).sequence = 0
	}
	return err
}

func (h relayTopology) takeUnsavedAddresses() *p2ppb.AddressBookFile {
	if records := h.book.takeUnsavedRecords(h.id); records != nil {
		return &p2ppb.AddressBookFile{Records: records}
	}
	return nil
}

// takeUnsavedRecords returns the best ranked records except that of ownID, or nil if none is new.
func (b *addressBook) takeUnsavedRecords(ownID ID) (records []*p2ppb.AddressRecord) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if !b.hasUnsavedRecords {
		return nil
	}
	b.hasUnsavedRecords = false
	for _, entry := range b.rankEntries() {
		if entry.record != nil && entry.ID != ownID && len(records) < maxStoredAddresses {
			records = append(records, entry.record)
		}
	}
	return records
}

func (h relayTopology) initialize() {
	if h.record != nil {
		h.book.addRecord(h.record)
	}
	h.updateRelays()
}

func (h relayTopology) maintain(ctx context.Context) { h.maintainTopology(ctx) }

func (h relayTopology) extendHello(hello *p2ppb.Hello) {
	hello.IntervalScale = uint32(h.getIntervalScale())
}

func (h relayTopology) admit(conn *connection, isReplacement bool) (evicted *connection, refusal error) {
	if isReplacement || conn.Outbound || h.persistentPeers[conn.ID] || len(h.connections) < h.maxPeers {
		return nil, nil
	}
	// Node keys are free, so idle strangers must not keep validators out.
	if h.isValidatorNode(conn) && len(h.byValidator[conn.Validator]) < maxRankedNodes {
		for _, other := range h.sorted {
			isProtected := h.isValidatorNode(other) && len(h.byValidator[other.Validator]) <= maxRankedNodes
			if !isProtected && !other.Outbound && !h.persistentPeers[other.ID] && !other.isClosed() {
				return other, nil
			}
		}
	}
	return nil, h.newPeerLimitError()
}

func (h relayTopology) decline(conn *connection) { conn.refuse(h.newPeerLimitError()) }

func (h relayTopology) addPeer(conn *connection) {
	if conn.record != nil {
		h.book.addRecord(conn.record)
	}
	h.book.recordResult(conn.ID, nil)
	if announcement := h.announcement.Load(); announcement != nil {
		conn.send(h.channels[controlChannel], *announcement)
	}
}

func (h relayTopology) removePeer(conn *connection) {
	if errors.Is(conn.reason, errSilent) || errors.Is(conn.reason, errRefused) {
		h.book.recordResult(conn.ID, conn.reason)
	}
}

func (h relayTopology) handlePeerChange(conn *connection) {
	// A relay sees every node come and go, and few of them change its relay set.
	if h.mayChangeRelays(conn) && h.updateRelays() || len(h.Relays()) < int(h.relayCount.Load()) {
		h.wakeMaintenance()
	}
}

func (h relayTopology) handleControl(conn *connection, control *p2ppb.Control) error {
	switch {
	case control.Appointments != nil:
		return h.acceptAppointments(conn, control.Appointments.Appointments)
	case control.NeighborRequest != 0:
		h.answerNeighborRequest(conn, control.NeighborRequest)
	case len(control.Neighbors) > 0:
		return h.acceptNeighbors(conn, control.Neighbors)
	case control.ExchangeRequest != nil:
		h.answerExchange(conn, control.ExchangeRequest)
	case control.ExchangeResponse != nil:
		return h.acceptExchange(conn, control.ExchangeResponse)
	}
	return nil
}
