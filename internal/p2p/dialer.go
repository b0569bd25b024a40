package p2p

import (
	"context"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/platform/dial"
)

// A node that gets no answer cannot tell a dead relay from an overloaded one, and every extra
// handshake adds to the overload. So dials are few at a time, and replacements are paced. See
// journal/topology.md.
const (
	// maxActiveDials bounds the dials that are likely to succeed, and maxDials all of them.
	maxActiveDials = 8
	maxDials       = 64
	// slowDialThreshold is when a dial without an answer stops counting as a future relay.
	slowDialThreshold      = 400 * time.Millisecond
	slowHandshakeThreshold = 2 * time.Second
	// replacementInterval, times the interval scale, spaces the connections to nodes beyond the best ranked, unless the
	// node has fewer than minRelaysForRateLimit.
	replacementInterval   = 250 * time.Millisecond
	minRelaysForRateLimit = 4
	// An unreachable node that would be a relay is dialed at relayRedialInterval, others less often.
	relayRedialInterval = 400 * time.Millisecond
	otherRedialInterval = 4 * time.Second
	// redialSpacing is the mean time between any two redials of a node, for each step of the interval scale.
	redialSpacing = 50 * time.Millisecond
	// An address that has failed for dormancyThreshold is dialed at dormantRedialInterval. It is never forgotten,
	// since it may be the only link to the other side of a partition.
	dormancyThreshold     = 10 * time.Minute
	dormantRedialInterval = 10 * time.Second
	// seedRedialInterval spaces the dials of seeds that are not needed as relays. They take turns.
	seedRedialInterval = 10 * time.Second
)

type dialPhase uint8

const (
	dialIdle dialPhase = iota
	dialConnecting
	dialHandshaking
)

// dialPolicy holds the inputs of one pass over the address book.
type dialPolicy struct {
	now                       time.Time
	relayCount, intervalScale int
	overloadDelay             time.Duration
	hasFewRelays              bool
	// getLink reports whether id is connected or the node itself, and whether it can serve as a relay.
	getLink func(id ID) (isConnected, isPublic bool)
}

// isPromising reports whether entry is being dialed and is likely to become a relay, so that it needs no replacement.
func (p dialPolicy) isPromising(entry *addressEntry) bool {
	age := p.now.Sub(entry.attemptedAt) - p.overloadDelay
	if entry.phase == dialConnecting {
		return entry.failureCount == 0 && age < slowDialThreshold
	}
	return entry.isAwaitingHandshake() && (!p.hasFewRelays || age < handshakeTimeout)
}

// isActive reports whether entry counts toward maxActiveDials. A few paused relays must not hold up the other dials.
func (p dialPolicy) isActive(entry *addressEntry) bool {
	return p.isPromising(entry) && p.now.Sub(entry.attemptedAt) < slowHandshakeThreshold+p.overloadDelay
}

// isAwaitingHandshake is false for a node that has stalled before: a paused process accepts connections too.
func (e *addressEntry) isAwaitingHandshake() bool { return e.phase == dialHandshaking && !e.hasStalled }

// getRedialInterval keeps the total rate of redials constant once failingCount addresses fail.
func (p dialPolicy) getRedialInterval(entry *addressEntry, rank, failingCount int) time.Duration {
	interval := relayRedialInterval * time.Duration(p.intervalScale/2+1)
	switch {
	case entry.isPersistent:
		return interval
	case entry.isDormant(p.now):
		return dormantRedialInterval
	case rank >= 2*p.relayCount && !entry.isNeighbor:
		interval = otherRedialInterval
	}
	sharedInterval := time.Duration(failingCount*p.intervalScale) * redialSpacing
	return min(max(interval, sharedInterval)+p.overloadDelay, dormantRedialInterval)
}

// plannedDial is an entry that has entered dialConnecting.
type plannedDial struct {
	entry   *addressEntry
	address string
	timeout time.Duration
	isRetry bool
	// replacementDelay postpones the next replacement if this dial reaches its node. It is zero for a relay.
	replacementDelay time.Duration
}

func (p dialPolicy) beginDial(entry *addressEntry, isReplacement bool) plannedDial {
	entry.phase = dialConnecting
	entry.attemptedAt = p.now
	planned := plannedDial{
		entry: entry, address: entry.address, timeout: handshakeTimeout << entry.timeoutCount,
		isRetry: entry.failureCount > 0,
	}
	if isReplacement {
		planned.replacementDelay = replacementInterval*time.Duration(p.intervalScale) + p.overloadDelay
	}
	return planned
}

// countDials returns the dials in progress, those of them that are likely to succeed, and the failing addresses that
// are being redialed.
func (b *addressBook) countDials(policy dialPolicy) (dialCount, activeCount, failingCount int) {
	for _, entry := range b.entries {
		if entry.phase != dialIdle {
			dialCount++
			if policy.isActive(entry) {
				activeCount++
			}
		}
		if entry.failureCount > 0 && policy.now.Sub(entry.attemptedAt) < 2*dormantRedialInterval &&
			!entry.isDormant(policy.now) {
			failingCount++
		}
	}
	return dialCount, activeCount, failingCount
}

// planDials walks the address book in order of rank, and selects entries until enough are connected or about to be.
// Unreachable entries on the way are retried, so a relay that returns is used again. It also reports whether any
// current or pending dial is likely to succeed.
func (b *addressBook) planDials(policy dialPolicy) (dials []plannedDial, isDialing bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	now, usableCount := policy.now, 0
	dialCount, activeCount, failingCount := b.countDials(policy)
	mayReplace := policy.hasFewRelays || !now.Before(b.nextReplacementAt)
	var dueSeed *addressEntry
	for rank, entry := range b.rankEntries() {
		isPinned := entry.isPersistent || entry.isNeighbor
		isNeeded := usableCount < policy.relayCount || isPinned
		if !isNeeded && !entry.isConfigured {
			continue
		}
		if isConnected, isPublic := policy.getLink(entry.ID); isConnected {
			if isPublic {
				usableCount++
			}
			continue
		}
		if !isNeeded {
			if entry.phase == dialIdle && (dueSeed == nil || entry.attemptedAt.Before(dueSeed.attemptedAt)) {
				dueSeed = entry
			}
			continue
		}
		interval := policy.getRedialInterval(entry, rank, failingCount)
		// Nodes that failed together tend to return together.
		if entry.attemptedAt.Before(b.lastReturnAt) {
			interval = policy.getRedialInterval(entry, rank, 0)
		}
		isReplacement := rank >= policy.relayCount && !isPinned
		isDue := entry.phase == dialIdle && now.Sub(entry.attemptedAt) >= interval && (mayReplace || !isReplacement)
		if isDue && dialCount+len(dials) < maxDials && activeCount < maxActiveDials {
			dials = append(dials, policy.beginDial(entry, isReplacement))
			if entry.failureCount == 0 {
				activeCount++
			}
		}
		if policy.isPromising(entry) || entry.phase == dialIdle && entry.failureCount == 0 {
			isDialing = true
			usableCount++
		}
	}
	// A seed that has lost its address book knows nobody, and a seed may know nodes that no relay knows.
	seedInterval := time.Duration(policy.intervalScale) * (seedRedialInterval + policy.overloadDelay)
	if dueSeed != nil && now.Sub(b.seedDialedAt) >= seedInterval {
		b.seedDialedAt = now
		dials = append(dials, policy.beginDial(dueSeed, false))
	}
	return dials, isDialing
}

// dialRelays starts the dials that are due, and reports whether any dial is likely to succeed.
func (h *Host) dialRelays(ctx context.Context) bool {
	dials, isDialing := h.book.planDials(dialPolicy{
		now: time.Now(), relayCount: int(h.relayCount.Load()), intervalScale: int(h.getIntervalScale()),
		overloadDelay: h.overload.GetDelay(), hasFewRelays: len(h.Relays()) < minRelaysForRateLimit,
		getLink: func(id ID) (isConnected, isPublic bool) {
			conn := h.getConnection(id)
			return conn != nil || id == h.id, conn == nil || conn.record != nil
		},
	})
	for _, planned := range dials {
		h.goroutines.Go(func() { h.dial(ctx, planned) })
	}
	return isDialing
}

func (b *addressBook) beginHandshake(planned plannedDial) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	planned.entry.phase = dialHandshaking
	if planned.replacementDelay > 0 {
		b.nextReplacementAt = time.Now().Add(max(0, time.Until(b.nextReplacementAt)) + planned.replacementDelay)
	}
}

// sampleHandshakes reports those that are still waiting, since an overloaded relay may finish none for a long time.
// A paused process accepts connections too, so they count only while the responsive peers have no more power, and
// form no quorum with this node.
func (h *Host) sampleHandshakes() {
	var waiting, responsive []chain.Address
	delays := map[ID]time.Duration{}
	h.book.mutex.Lock()
	for _, entry := range h.book.entries {
		if age := time.Since(entry.attemptedAt); entry.isAwaitingHandshake() && age > slowHandshakeThreshold {
			delays[entry.ID] = age - slowHandshakeThreshold
			waiting = append(waiting, entry.Endorser)
		}
	}
	h.book.mutex.Unlock()
	for _, conn := range h.listConnections() {
		if conn.isResponsive() {
			responsive = append(responsive, conn.Validator)
		}
	}
	if validators := h.validators.Load(); validators != nil &&
		(sumDistinctPower(validators, responsive) > sumDistinctPower(validators, waiting) ||
			validators.HasQuorum(sumDistinctPower(validators, append(responsive, h.validator)))) {
		return
	}
	for id, delay := range delays {
		h.queueDelays.addSample(id, delay)
	}
}

func sumDistinctPower(validators *chain.ValidatorSet, addresses []chain.Address) int64 {
	var members chain.Bitmap
	for _, address := range addresses {
		if index, isMember := validators.IndexOf(address); isMember {
			members.Set(index)
		}
	}
	return validators.SumPower(members)
}

func (b *addressBook) endDial(entry *addressEntry) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	entry.phase = dialIdle
}

func (h *Host) connect(ctx context.Context, planned plannedDial) (*connection, error) {
	startedAt := time.Now()
	socket, err := dial.Connect(ctx, h.network, planned.address)
	if err != nil {
		return nil, err
	}
	connectDuration := time.Since(startedAt)
	h.book.beginHandshake(planned)
	conn, err := h.performHandshake(ctx, socket, &planned.entry.ID, planned.timeout)
	if err != nil {
		return nil, err
	}
	conn.connectDuration = connectDuration
	h.queueDelays.addSample(conn.ID, conn.handshakeDuration/handshakeRoundTrips-connectDuration)
	return conn, nil
}

func (h *Host) dial(ctx context.Context, planned plannedDial) {
	conn, err := h.connect(ctx, planned)
	if err != nil {
		h.logHandshakeFailure(err)
		h.book.recordResult(planned.entry.ID, err)
	}
	isAdmitted := err == nil && h.admit(conn)
	h.book.endDial(planned.entry)
	if err == nil || !planned.isRetry {
		h.wakeMaintenance()
	}
	if err == nil {
		h.serve(ctx, conn, isAdmitted)
	}
}
