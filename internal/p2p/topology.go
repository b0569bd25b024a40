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

// rankRecords returns the best count records of this node and of the peers that pass filter.
func (host *Host) rankRecords(count int, filter func(*connection) bool) []*verifiedRecord {
	connections := host.listConnections()
	records := make([]*verifiedRecord, 0, len(connections)+1)
	if host.record != nil {
		records = append(records, host.record)
	}
	for _, conn := range connections {
		if conn.record != nil && filter(conn) {
			records = append(records, conn.record)
		}
	}
	ranked := RankCandidates(records, host.validators.Load(), func(record *verifiedRecord) Candidate { return record.Candidate })
	return ranked[:min(len(ranked), count)]
}

// updateRelays reports whether the relay set has changed.
func (host *Host) updateRelays() bool {
	host.relaysMutex.Lock()
	defer host.relaysMutex.Unlock()
	var relays []ID
	for _, record := range host.rankRecords(int(host.relayCount.Load()), (*connection).isResponsive) {
		relays = append(relays, record.ID)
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
