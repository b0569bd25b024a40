package p2p

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
)

const (
	// MinRelayCount is the number of relays for each validatorsPerRelayGroup validators.
	MinRelayCount           = 16
	validatorsPerRelayGroup = 240
	maxRelayCount           = 4 * MinRelayCount

	// surplusTimeoutTicks is how long a replacement relay stays connected after it is no longer needed.
	surplusTimeoutTicks = 20
)

var errSurplus = errors.New("peer is no longer a relay")

// ComputeRelayCount returns the size of the relay set, which every node derives from the chain's state.
func ComputeRelayCount(validatorCount int) int {
	groupCount := max(1, (validatorCount+validatorsPerRelayGroup-1)/validatorsPerRelayGroup)
	return min(maxRelayCount, groupCount*MinRelayCount)
}

// SetValidators sizes and ranks the relay set, with effect from the next tick.
func (host *Host) SetValidators(validators *chain.ValidatorSet) {
	if previous := host.validators.Load(); previous == nil || previous.Hash() != validators.Hash() {
		host.validators.Store(validators)
		host.relayCount.Store(int32(ComputeRelayCount(validators.Len())))
	}
}

// Relays returns the best ranked among this node and its responsive peers, in ascending ID and
// without private nodes. Nodes that reach the same nodes get the same list. Do not modify it.
func (host *Host) Relays() []ID {
	if relays := host.relays.Load(); relays != nil {
		return *relays
	}
	return nil
}

// rankRecords returns the best count among own, which may be nil, and the records of the peers that pass filter.
func (host *Host) rankRecords(count int, own *verifiedRecord, filter func(*connection) bool) []*verifiedRecord {
	connections := host.listConnections()
	records := make([]*verifiedRecord, 0, len(connections)+1)
	if own != nil {
		records = append(records, own)
	}
	for _, conn := range connections {
		if conn.record != nil && filter(conn) {
			records = append(records, conn.record)
		}
	}
	ranked := RankCandidates(records, host.validators.Load(), func(record *verifiedRecord) Candidate { return record.Candidate })
	return ranked[:min(len(ranked), count)]
}

// mayBeRelay is false while enough better ranked nodes may still answer. Otherwise one slow relay would
// make every node count itself in, and send a relay's heartbeats and bundles to all the others.
func (host *Host) mayBeRelay() bool {
	if host.record == nil {
		return false
	}
	relayCount, inboundCount := int(host.relayCount.Load()), 0
	for _, conn := range host.listConnections() {
		if !conn.Outbound {
			inboundCount++
		}
	}
	awaitsRecords := time.Since(host.startedAt) < 2*exchangePeriodTicks*tickInterval
	return inboundCount >= relayCount || host.book.countPreferred(host.id, awaitsRecords) < relayCount
}

// mayChangeRelays is false for a peer with less stake than every relay of a full set. The next tick ranks all peers anyway.
func (host *Host) mayChangeRelays(conn *connection) bool {
	host.relaysMutex.Lock()
	defer host.relaysMutex.Unlock()
	return len(host.Relays()) < int(host.relayCount.Load()) ||
		conn.record != nil && findValidatorIndex(host.validators.Load(), conn.record.Endorser) <= host.maxRelayValidatorIndex
}

// updateRelays reports whether the relay set has changed.
func (host *Host) updateRelays() bool {
	own := host.record
	if !host.mayBeRelay() {
		own = nil
	}
	host.relaysMutex.Lock()
	defer host.relaysMutex.Unlock()
	var relays []ID
	host.maxRelayValidatorIndex = 0
	for _, record := range host.rankRecords(int(host.relayCount.Load()), own, (*connection).isResponsive) {
		relays = append(relays, record.ID)
		host.maxRelayValidatorIndex = max(host.maxRelayValidatorIndex, findValidatorIndex(host.validators.Load(), record.Endorser))
	}
	slices.SortFunc(relays, ID.Compare)
	isChanged := !slices.Equal(relays, host.Relays())
	host.relays.Store(&relays)
	return isChanged
}

func (host *Host) wakeMaintenance() {
	select {
	case host.changed <- struct{}{}:
	default:
	}
}

// maintainTopology keeps this node connected to the relays and to its persistent peers.
func (host *Host) maintainTopology(ctx context.Context) {
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	for tickCount := 0; ; {
		host.updateRelays()
		isDialing := host.dialRelays(ctx)
		select {
		case <-ctx.Done():
			return
		case <-host.changed:
			if !isDialing && host.hasExchangeNews.Swap(false) {
				host.requestExchange(host.listConnections())
			}
		case <-ticker.C:
			tickCount++
			host.checkConnections()
			isSearching := tickCount < exchangePeriodTicks || len(host.Relays()) < int(host.relayCount.Load())
			if isSearching && !isDialing || tickCount%exchangePeriodTicks == 0 {
				host.requestExchange(host.listConnections())
			}
		}
	}
}

func (host *Host) checkConnections() {
	relays, connections := host.Relays(), host.listConnections()
	isFull := len(relays) >= int(host.relayCount.Load())
	for _, conn := range connections {
		_, isRelay := slices.BinarySearchFunc(relays, conn.ID, ID.Compare)
		conn.checkLiveness(isRelay)
		conn.surplusTicks++
		if isRelay || !isFull || !conn.Outbound || host.persistentPeers[conn.ID] {
			conn.surplusTicks = 0
		} else if conn.surplusTicks >= surplusTimeoutTicks {
			conn.close(errSurplus)
		}
	}
}
