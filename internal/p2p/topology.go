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
	validatorsPerRelayGroup = 400
	maxRelayCount           = 3 * MinRelayCount

	dialTimeout        = 2 * time.Second
	maxConcurrentDials = 64
	// slowDialThreshold is when a dial stops counting toward the relay set, and the next ID is tried too.
	slowDialThreshold = time.Second
	// An unreachable node that would be a relay is dialed at relayRedialInterval, others less often.
	relayRedialInterval = 400 * time.Millisecond
	otherRedialInterval = 4 * time.Second
	// addressExpiry is how long a learned address may fail while enough relays are connected.
	addressExpiry = 10 * time.Minute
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
	for _, conn := range host.getView().connections {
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
		host.dialRelays(ctx)
		select {
		case <-ctx.Done():
			return
		case <-host.changed:
			if host.hasExchangeNews.Swap(false) {
				host.requestExchange(host.getView().connections)
			}
		case <-ticker.C:
			tickCount++
			host.checkConnections(tickCount)
		}
	}
}

func (host *Host) checkConnections(tickCount int) {
	relays, connections := host.Relays(), host.getView().connections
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
	if !isFull || tickCount < exchangePeriodTicks || tickCount%exchangePeriodTicks == 0 {
		host.requestExchange(connections)
	}
}

// dialRelays walks the address book in ascending ID and dials until enough entries are connected
// or about to be. Unreachable entries on the way are retried, so a relay that returns is used again.
func (host *Host) dialRelays(ctx context.Context) {
	book := &host.book
	book.mutex.Lock()
	defer book.mutex.Unlock()
	now, relayCount, usableCount := time.Now(), int(host.relayCount.Load()), 0
	for rank, entry := range book.entries {
		if usableCount >= relayCount && !entry.isPersistent {
			continue
		}
		if entry.id == host.id {
			usableCount++
			continue
		}
		if conn := host.getConnection(entry.id); conn != nil {
			if conn.record != nil && conn.isResponsive() {
				usableCount++
			}
			continue
		}
		interval := relayRedialInterval
		if rank >= 2*relayCount && !entry.isPersistent {
			interval = otherRedialInterval
		}
		if !entry.isDialing && host.dialCount < maxConcurrentDials && now.Sub(entry.attemptedAt) >= interval {
			entry.isDialing, entry.attemptedAt = true, now
			host.dialCount++
			address := entry.address
			host.goroutines.Go(func() { host.dial(ctx, entry, address) })
		}
		if entry.isDialing && entry.failureCount == 0 && now.Sub(entry.attemptedAt) < slowDialThreshold {
			usableCount++
		}
	}
	if len(host.Relays()) >= relayCount {
		book.entries = slices.DeleteFunc(book.entries, func(entry *addressEntry) bool {
			return !entry.isConfigured && entry.failureCount > 0 && now.Sub(entry.failingSince) > addressExpiry
		})
	}
}

func (host *Host) dial(ctx context.Context, entry *addressEntry, address string) {
	dialContext, cancel := context.WithTimeout(ctx, dialTimeout)
	socket, err := host.network.Dial(dialContext, address)
	cancel()
	var conn *connection
	if err == nil {
		conn, err = host.performHandshake(ctx, socket, &entry.id)
	}
	if err != nil {
		host.logHandshakeFailure(err)
		host.book.recordResult(entry.id, false)
	}
	isAdmitted := err == nil && host.admit(conn)
	host.book.mutex.Lock()
	entry.isDialing = false
	host.dialCount--
	host.book.mutex.Unlock()
	host.wakeMaintenance()
	if err == nil {
		host.serve(ctx, conn, isAdmitted)
	}
}
