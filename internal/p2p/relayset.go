package p2p

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
)

const (
	// MinRelayCount is the size of the smallest relay set, and the step by which it grows.
	MinRelayCount = 16
	maxRelayCount = 4 * MinRelayCount
	// Keepalive and redial intervals grow by one step for each linksPerIntervalStep links from relays to validators.
	linksPerIntervalStep = 3000
	maxIntervalScale     = 4

	// surplusTimeoutTicks is the least time that a replacement relay stays connected once it is not needed.
	surplusTimeoutTicks = 20
)

var errSurplus = errors.New("peer is no longer a relay")

// ComputeRelayCount returns the size of the relay set, which every node derives from the chain's state.
func ComputeRelayCount(validatorCount int) int {
	return min(maxRelayCount, max(1, validatorCount/MinRelayCount)*MinRelayCount)
}

func (h *Host) getIntervalScale() int32 {
	validators := h.validators.Load()
	if validators == nil {
		return 1
	}
	return min(maxIntervalScale, max(1, int32(validators.Len())*h.relayCount.Load()/linksPerIntervalStep))
}

// IsJoining reports whether the node lacks many of its relays, and is likely to connect to more.
func (h *Host) IsJoining() bool { return h.isJoining.Load() }

// IsRelay reports whether id is among Relays.
func (h *Host) IsRelay(id ID) bool {
	_, isRelay := slices.BinarySearchFunc(h.Relays(), id, ID.Compare)
	return isRelay
}

// SetValidators sizes and ranks the relay set, with effect from the next tick. Call it at each height.
func (h *Host) SetValidators(validators *chain.ValidatorSet) {
	h.ticksSinceHeight.Store(0)
	if previous := h.validators.Load(); previous == nil || previous.Hash() != validators.Hash() {
		h.relayCount.Store(int32(ComputeRelayCount(validators.Len())))
		h.validators.Store(validators)
	}
}

// Relays returns the best ranked among this node and its responsive peers, in ascending ID and
// without private nodes. Nodes that reach the same nodes get the same list. Do not modify it.
func (h *Host) Relays() []ID {
	if relays := h.relays.Load(); relays != nil {
		return *relays
	}
	return nil
}

// listRecords returns own, unless it is nil, and the records of the peers that pass filter.
func (h *Host) listRecords(own *verifiedRecord, filter func(*connection) bool) []*verifiedRecord {
	connections := h.listConnections()
	records := make([]*verifiedRecord, 0, len(connections)+1)
	if own != nil {
		records = append(records, own)
	}
	for _, conn := range connections {
		switch {
		case !filter(conn):
		case conn.record != nil:
			records = append(records, conn.record)
		case h.isGuarded: // A sentry is this node's relay even if it is private.
			records = append(records, &verifiedRecord{Candidate: Candidate{ID: conn.ID}})
		}
	}
	return records
}

// rankRecords returns the best count of records.
func rankRecords(records []*verifiedRecord, validators *chain.ValidatorSet, count int) []*verifiedRecord {
	ranked := RankCandidates(records, validators, func(record *verifiedRecord) Candidate { return record.Candidate })
	return ranked[:min(len(ranked), count)]
}

// mayBeRelay is false while enough better ranked nodes may still answer. Otherwise one slow relay would
// make every node count itself in, and send a relay's heartbeats and bundles to all the others.
func (h *Host) mayBeRelay() bool {
	if h.record == nil {
		return false
	}
	relayCount, inboundCount := int(h.relayCount.Load()), 0
	for _, conn := range h.listConnections() {
		if !conn.Outbound {
			inboundCount++
		}
	}
	awaitsRecords := time.Since(h.startedAt) < 2*exchangePeriodTicks*tickInterval
	return inboundCount >= relayCount || h.book.countPreferred(h.id, awaitsRecords) < relayCount
}

// mayChangeRelays is false for a peer with less stake than every relay of a full set. The next tick ranks all peers
// anyway.
func (h *Host) mayChangeRelays(conn *connection) bool {
	h.relaysMutex.Lock()
	defer h.relaysMutex.Unlock()
	return len(h.Relays()) < int(h.relayCount.Load()) ||
		conn.record != nil && findValidatorIndex(h.validators.Load(), conn.record.Endorser) <= h.maxRelayValidatorIndex
}

// updateRelays reports whether the relay set has changed.
func (h *Host) updateRelays() bool {
	own := h.record
	if !h.mayBeRelay() {
		own = nil
	}
	h.relaysMutex.Lock()
	defer h.relaysMutex.Unlock()
	records, validators := h.listRecords(own, (*connection).isResponsive), h.validators.Load()
	if validators == h.rankedBy && slices.Equal(records, h.relayCandidates) {
		return false
	}
	h.rankedBy = validators
	h.relayCandidates = records
	var relays []ID
	h.maxRelayValidatorIndex = 0
	for _, record := range rankRecords(records, validators, int(h.relayCount.Load())) {
		relays = append(relays, record.ID)
		h.maxRelayValidatorIndex = max(h.maxRelayValidatorIndex, findValidatorIndex(validators, record.Endorser))
	}
	slices.SortFunc(relays, ID.Compare)
	isChanged := !slices.Equal(relays, h.Relays())
	h.relays.Store(&relays)
	return isChanged
}

// maintainTopology keeps this node connected to the relays and to its persistent peers.
func (h *Host) maintainTopology(ctx context.Context) {
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	var exchangeTick int
	for tickCount := 0; ; {
		h.updateRelays()
		isDialing := h.dialRelays(ctx)
		h.isJoining.Store(isDialing && len(h.Relays()) < int(h.relayCount.Load())*2/3)
		select {
		case <-ctx.Done():
			return
		case <-h.changed:
			if !isDialing && h.hasExchangeNews.Swap(false) {
				h.requestExchange(h.listConnections())
			}
		case <-ticker.C:
			tickCount++
			if h.IsJoining() {
				h.sampleHandshakes()
			}
			h.overload.RecordQueueDelay(h.queueDelays.measureDelay())
			h.exchangeAnswer.Store(nil)
			h.checkConnections()
			h.announceAppointments()
			h.updateNearestPeers()
			if tickCount%neighborSearchTicks == int(h.id[0])%neighborSearchTicks && h.overload.GetDelay() < tickInterval {
				h.requestNeighbors()
			}
			isSearching := tickCount < exchangePeriodTicks || len(h.Relays()) < int(h.relayCount.Load())
			waitedTicks := tickCount - exchangeTick - int(h.overload.GetDelay()/tickInterval)
			// Learned addresses outrank the seeds whose records are unknown, so they would divert the first dials.
			isBusy := isDialing && waitedTicks < maxExchangeWaitTicks
			if !isBusy && (isSearching && waitedTicks > 0 || waitedTicks >= exchangePeriodTicks) {
				exchangeTick = tickCount
				h.requestExchange(h.listConnections())
			}
		}
	}
}

// computeSurplusTicks returns the timeout of a surplus connection. It differs by column at both ends: a former
// replacement relay takes block chunks from these peers, and must not lose all its columns in one tick.
func computeSurplusTicks(first, second ID) uint {
	return surplusTimeoutTicks + uint(first.GetColumn()+second.GetColumn())%ColumnCount
}

func (h *Host) checkConnections() {
	relays, connections := h.Relays(), h.listConnections()
	isChainLive := h.ticksSinceHeight.Add(1) <= liveTicks
	isFull := len(relays) >= int(h.relayCount.Load())
	for _, conn := range connections {
		conn.checkLiveness(isChainLive)
		conn.surplusTicks++
		if h.IsRelay(conn.ID) || !isFull || !conn.Outbound || h.persistentPeers[conn.ID] || h.book.hasNeighbor(conn.ID) {
			conn.surplusTicks = 0
		} else if conn.surplusTicks >= computeSurplusTicks(h.id, conn.ID) {
			conn.close(errSurplus)
		}
	}
}
