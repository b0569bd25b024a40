package tree

import (
	"encoding/binary"
	"time"

	"github.com/haltsafe/haltsafe/internal/mesh"
)

// With packet loss, one distant connection carries little more than a lane, so no subscription can deliver a backlog.
// A node therefore also requests each overdue batch at another peer. A peer gets one request at a time, which bounds
// the duplicates on its connection.
const (
	// requestInterval is the period of the search for overdue batches, while a lane is behind a peer.
	requestInterval = 100 * time.Millisecond
	// requestLifetime is how long a peer that has not answered gets no other request.
	requestLifetime = 4 * time.Second
	// minDistantRoundTrip is that of a connection on which packet loss can limit one lane.
	minDistantRoundTrip = 50 * time.Millisecond
	// maxRequestedBacklog is in batches. A longer backlog follows an outage, and a subscription delivers it faster.
	maxRequestedBacklog = 32
	// From saturatedSlowdown on, late batches wait for the processor, and a node requests none.
	saturatedSlowdown = 2
)

// batchRequest is the unanswered request at a peer, or zero.
type batchRequest struct {
	lane     *lane
	sequence uint64
	sentAt   time.Duration
}

func (e *edge) isRequested(sequence uint64) bool {
	return e.peer.request.lane == e.lane && e.peer.request.sequence == sequence
}

// isBacklogRequested reports whether requests are filling the gap between the lane's tip and the peer's.
func (e *edge) isBacklogRequested(now time.Duration) bool {
	return e.lane.requestedAt != 0 && now < e.lane.requestedAt+2*e.peer.getAnswerTimeout() &&
		e.tip <= e.lane.getTip()+maxRequestedBacklog && e.peer.RoundTrip >= minDistantRoundTrip
}

// findBacklog returns the highest tip of a peer, and since when the lane has been behind, or mesh.Never.
func (l *lane) findBacklog(now time.Duration) (tip uint64, since time.Duration) {
	since = mesh.Never
	for _, other := range l.edges {
		if other.isAhead() && other.peer.IsUsable() && other.tip <= l.getTip()+maxRequestedBacklog {
			awaitedSince := other.awaitedSince
			if other.peer.isSuspect(now) {
				awaitedSince = max(awaitedSince, l.advancedAt) // The tip can be false.
			}
			tip, since = max(tip, other.tip), min(since, awaitedSince)
		}
	}
	return tip, since
}

// requestBatches first allows the parent a retransmission. A node with a near parent leaves the requests to that one,
// unless the lane has stalled.
func (t *Trees) requestBatches(followed *lane) {
	now, delay := t.mesh.Now(), t.mesh.Self.ScaleDuration(repairDelay)+t.mesh.GetSchedulingDelay()
	if followed.last == nil || t.mesh.IsDownlinkFull() || t.mesh.Self.Load > saturatedLoad ||
		t.mesh.Self.Slowdown >= saturatedSlowdown {
		return
	}
	if parent := followed.parent; parent != nil && parent.peer.IsUsable() {
		if parent.peer.RoundTrip < minDistantRoundTrip && now < followed.advancedAt+maxBypassDelay {
			return
		}
		delay += parent.peer.RoundTrip
	}
	tip, since := followed.findBacklog(now)
	if since != mesh.Never {
		followed.requestTimer.FireWithin(requestInterval)
	}
	for sequence := followed.getTip() + 1; sequence <= tip && since <= now-delay; sequence++ {
		if holder := followed.selectHolder(sequence, now); holder != nil && followed.canHoldEarly(sequence) {
			holder.peer.request, followed.requestedAt = batchRequest{followed, sequence, now}, now
			t.sendMessage(holder.peer.Peer, 0, binary.BigEndian.AppendUint64([]byte{kindRequest, followed.alias}, sequence))
		}
	}
}

// selectHolder returns the edge with the least expected delay. It returns nil while an answer is expected.
func (l *lane) selectHolder(sequence uint64, now time.Duration) (best *edge) {
	leastDelay := mesh.Never
	for _, other := range l.edges {
		peer := other.peer
		if other.isRequested(sequence) && now < peer.request.sentAt+peer.getAnswerTimeout() {
			return nil
		}
		if peer.request.lane != nil && now < peer.request.sentAt+requestLifetime || other.isSource() || !peer.IsUsable() ||
			sequence <= other.expiredTip || sequence > other.tip {
			continue
		}
		delay := peer.RoundTrip * time.Duration(1+peer.sourceCount)
		if peer.isSuspect(now) {
			delay += maxLead
		}
		if delay < leastDelay {
			best, leastDelay = other, delay
		}
	}
	return best
}

// handleRequest answers only from spare capacity, so that requests cannot displace a child.
func (t *Trees) handleRequest(requester *edge, sequence uint64) {
	if t.budget.uplinkFreeAt <= t.mesh.Now()+maxBurstDuration/2 {
		t.sendBatch(requester, sequence)
	}
}
