package p2p

import (
	"context"
	"errors"
	"slices"
	"time"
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

func computeRelayCount(validatorCount int) int {
	groupCount := max(1, (validatorCount+validatorsPerRelayGroup-1)/validatorsPerRelayGroup)
	return min(maxRelayCount, groupCount*MinRelayCount)
}

// SetValidatorCount sizes the relay set. Every node derives the same size from the chain's state.
func (host *Host) SetValidatorCount(validatorCount int) {
	host.relayCount.Store(int32(computeRelayCount(validatorCount)))
}

// Relays returns the lowest responsive IDs among this node and its peers, in ascending order and
// without private nodes. Nodes that reach the same nodes get the same list. Do not modify it.
func (host *Host) Relays() []ID {
	if relays := host.relays.Load(); relays != nil {
		return *relays
	}
	return nil
}

func (host *Host) updateRelays() {
	host.relaysMutex.Lock()
	defer host.relaysMutex.Unlock()
	relayCount := int(host.relayCount.Load())
	relays := make([]ID, 0, relayCount+1)
	for _, conn := range host.listConnections() {
		if len(relays) < relayCount && conn.record != nil && conn.isResponsive() {
			relays = append(relays, conn.ID)
		}
	}
	if host.hello.Record != nil {
		index, _ := slices.BinarySearchFunc(relays, host.id, ID.Compare)
		relays = slices.Insert(relays, index, host.id)
	}
	relays = relays[:min(len(relays), relayCount)]
	host.relays.Store(&relays)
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
