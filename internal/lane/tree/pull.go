package tree

import (
	"encoding/binary"
	"time"
)

const (
	// lossyWindowBytes is about the congestion window of TCP at a packet loss of 1%.
	lossyWindowBytes = 12 << 10
	// pullDelay is how long a batch is overdue before a node pulls the backlog.
	pullDelay = 300 * time.Millisecond
	// maxPullQueueDelay bounds the estimated time that a peer needs for earlier pulls.
	maxPullQueueDelay = 250 * time.Millisecond
)

// isWindowLimited reports whether packet loss can keep the connection from carrying the lane and a backlog.
func (e *edge) isWindowLimited() bool {
	return e != nil && e.lane.byteRate*e.peer.RoundTrip.Seconds() > lossyWindowBytes/2
}

// pullBacklog requests each overdue batch from another peer, since no single distant connection would catch up. A node
// with a near parent leaves that to the parent.
func (t *Trees) pullBacklog(followed *lane) {
	now, isOverdue := t.mesh.Now(), false
	for _, other := range followed.edges {
		isOverdue = isOverdue || other.isAhead() && now-other.awaitedSince > pullDelay && !other.peer.isSuspect(now)
	}
	if !isOverdue || !followed.parent.isWindowLimited() {
		return
	}
	roundTripCount := 1 + len(followed.last.Encoded)/lossyWindowBytes
	for sequence := max(followed.getTip(), followed.pulledTip) + 1; followed.canHoldEarly(sequence); sequence++ {
		holder := t.selectSource(followed, func(e *edge) bool {
			return !e.isSource() && e.peer.IsUsable() && !e.peer.isSuspect(now) && e.pulledSequence <= followed.getTip() &&
				e.expiredTip < sequence && sequence <= e.tip && e.peer.pullsEndAt < now+maxPullQueueDelay
		})
		if holder == nil {
			return
		}
		followed.pulledTip, holder.pulledSequence = sequence, sequence
		holder.peer.pullsEndAt = max(holder.peer.pullsEndAt, now) + time.Duration(roundTripCount)*holder.peer.RoundTrip
		t.Counters.PullCount++
		t.sendMessage(holder.peer.Peer, 0, binary.BigEndian.AppendUint64([]byte{kindPull, followed.alias}, sequence))
	}
}

// handlePull shares the allowance of refused repairs. A pull that exceeds it gets no answer.
func (t *Trees) handlePull(from *edge, sequence uint64) {
	held := from.lane.findRecord(sequence)
	if held != nil && t.budget.refusalBytes > 0 && from.peer.HasWindow() && !t.isUplinkBusy() {
		t.budget.refusalBytes -= float64(len(held.Encoded))
		t.sendBatch(from, held)
	}
}
