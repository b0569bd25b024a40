package p2p

import (
	"context"
	"time"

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
	slowDialThreshold = 400 * time.Millisecond
	// replacementInterval spaces the connections to nodes beyond the best ranked, unless the node has
	// fewer than minRelaysForRateLimit.
	replacementInterval   = 250 * time.Millisecond
	minRelaysForRateLimit = 4
	// An unreachable node that would be a relay is dialed at relayRedialInterval, others less often.
	relayRedialInterval = 400 * time.Millisecond
	otherRedialInterval = 4 * time.Second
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

// isPromising is false for an entry whose last attempt failed: a paused process accepts connections too.
func (e *addressEntry) isPromising(now time.Time) bool {
	return e.failureCount == 0 &&
		(e.phase == dialHandshaking || e.phase == dialConnecting && now.Sub(e.attemptedAt) < slowDialThreshold)
}

// countDials returns the dials in progress, and those of them that are likely to succeed.
func (b *addressBook) countDials(now time.Time) (dialCount, activeCount int) {
	for _, entry := range b.entries {
		if entry.phase != dialIdle {
			dialCount++
		}
		if entry.isPromising(now) {
			activeCount++
		}
	}
	return dialCount, activeCount
}

// dialRelays walks the address book in order of rank and dials until enough entries are connected
// or about to be. Unreachable entries on the way are retried, so a relay that returns is used again.
// It reports whether any dial is likely to succeed.
func (h *Host) dialRelays(ctx context.Context) bool {
	book := &h.book
	book.mutex.Lock()
	defer book.mutex.Unlock()
	now, relayCount, usableCount := time.Now(), int(h.relayCount.Load()), 0
	dialCount, activeCount := book.countDials(now)
	dialLimit := max(maxDials>>book.timeoutCount, 2*maxActiveDials)
	mayReplace := len(h.Relays()) < minRelaysForRateLimit || !now.Before(book.nextReplacementAt)
	var dueSeed *addressEntry
	for rank, entry := range book.rankEntries() {
		isPinned := entry.isPersistent || entry.isNeighbor
		if usableCount >= relayCount && !isPinned {
			isIdleSeed := entry.isConfigured && entry.phase == dialIdle && h.getConnection(entry.ID) == nil
			if isIdleSeed && (dueSeed == nil || entry.attemptedAt.Before(dueSeed.attemptedAt)) {
				dueSeed = entry
			}
			continue
		}
		if conn := h.getConnection(entry.ID); conn != nil || entry.ID == h.id {
			if conn == nil || conn.record != nil {
				usableCount++
			}
			continue
		}
		isReplacement, interval := rank >= relayCount && !isPinned, relayRedialInterval*time.Duration(h.getIntervalScale()/2+1)
		if isReplacement && rank >= 2*relayCount {
			interval = otherRedialInterval
		}
		if entry.isDormant(now) && !entry.isPersistent {
			interval = dormantRedialInterval
		}
		isDue := entry.phase == dialIdle && now.Sub(entry.attemptedAt) >= interval && (mayReplace || !isReplacement)
		if isDue && dialCount < dialLimit && activeCount < maxActiveDials {
			h.startDial(ctx, entry, isReplacement)
			dialCount++
			if entry.failureCount == 0 {
				activeCount++
			}
		}
		if entry.isPromising(now) || entry.phase == dialIdle && entry.failureCount == 0 {
			usableCount++
		}
	}
	// A seed that has lost its address book knows nobody, and a seed may know nodes that no relay knows.
	if dueSeed != nil && now.Sub(book.seedDialedAt) >= seedRedialInterval {
		book.seedDialedAt = now
		h.startDial(ctx, dueSeed, false)
	}
	return activeCount > 0
}

// startDial requires the mutex of the address book.
func (h *Host) startDial(ctx context.Context, entry *addressEntry, isReplacement bool) {
	entry.phase = dialConnecting
	entry.attemptedAt = time.Now()
	address, isRetry := entry.address, entry.failureCount > 0
	h.goroutines.Go(func() { h.dial(ctx, entry, address, isReplacement, isRetry) })
}

func (b *addressBook) setDialPhase(entry *addressEntry, phase dialPhase, isReplacement bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	entry.phase = phase
	if isReplacement && phase == dialHandshaking {
		b.nextReplacementAt = time.Now().Add(max(0, time.Until(b.nextReplacementAt)) + replacementInterval)
	}
}

func (b *addressBook) getBackOff() int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.timeoutCount
}

// recordHandshakeTime backs off already when a handshake has come near the first timeout.
func (b *addressBook) recordHandshakeTime(duration time.Duration) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if duration > handshakeTimeout/2 {
		b.timeoutCount = min(b.timeoutCount+1, maxTimeoutDoublings)
	} else if duration < handshakeTimeout/8 {
		b.timeoutCount = max(b.timeoutCount-1, 0)
	}
}

func (h *Host) dial(ctx context.Context, entry *addressEntry, address string, isReplacement, isRetry bool) {
	socket, err := dial.Connect(ctx, h.network, address)
	var conn *connection
	if err == nil {
		h.book.setDialPhase(entry, dialHandshaking, isReplacement)
		startedAt := time.Now()
		conn, err = h.performHandshake(ctx, socket, &entry.ID, handshakeTimeout<<h.book.getBackOff())
		h.book.recordHandshakeTime(time.Since(startedAt))
	}
	if err != nil {
		h.logHandshakeFailure(err)
		h.book.recordResult(entry.ID, false)
	}
	isAdmitted := err == nil && h.admit(conn)
	h.book.setDialPhase(entry, dialIdle, isReplacement)
	if err == nil || !isRetry {
		h.wakeMaintenance()
	}
	if err == nil {
		h.serve(ctx, conn, isAdmitted)
	}
}
