package tree

import (
	"time"

	"github.com/haltsafe/haltsafe/internal/mesh"
)

// Cursors together send at pacedUplinkShare of the uplink, after a burst of maxBurstDuration. A backlog therefore waits
// where a cancellation can still discard it, and delays no status.
const (
	pacedUplinkShare = 0.9
	maxBurstDuration = 150 * time.Millisecond
)

// cursor is a peer's subscription at this node. It takes the place of a send queue.
type cursor struct {
	isChild bool
	sentTip uint64
	// isAnswerDue is set from a repair until its first batch.
	isAnswerDue bool
}

func (t *Trees) isUplinkBusy() bool { return t.budget.uplinkFreeAt > t.mesh.Now()+maxBurstDuration }

// sendNextBatch returns the size of the batch, or zero if there is none or it must wait.
func (t *Trees) sendNextBatch(child *edge) int {
	byteCount := t.sendBatch(child, child.sentTip+1)
	if byteCount > 0 {
		child.sentTip, child.isAnswerDue = child.sentTip+1, false
	}
	return byteCount
}

func (t *Trees) sendBatch(child *edge, sequence uint64) int {
	followed := child.lane
	next := followed.findRecord(sequence)
	if next == nil || !child.peer.HasBulkWindow() || t.isUplinkBusy() {
		return 0
	}
	header := appendDuration(append(make([]byte, 0, 2+pathBytes), kindBatch, followed.alias), followed.path.roundTripSum)
	header = append(appendDuration(header, followed.path.longestRoundTrip), followed.path.hopCount)
	t.sendMessage(child.peer.Peer, 0, header, next.Encoded)
	seconds := float64(len(next.Encoded)) / (pacedUplinkShare * t.mesh.Self.UplinkRate)
	t.budget.uplinkFreeAt = max(t.budget.uplinkFreeAt, t.mesh.Now()) + time.Duration(seconds*float64(time.Second))
	if t.isUplinkBusy() {
		t.pacingTimer.Reset(t.budget.uplinkFreeAt - t.mesh.Now() - maxBurstDuration/2)
	}
	return len(next.Encoded)
}

// advanceCursor sends one batch, and reports whether it did. It ends the subscription of a child that is silent, or
// whose next batch has expired.
func (t *Trees) advanceCursor(child *edge) bool {
	if child.isChild && (child.sentTip < child.lane.getExpiredTip() || !child.peer.IsUsable()) {
		t.refuseChild(child)
	}
	return child.isChild && t.sendNextBatch(child) > 0
}

func (t *Trees) forwardBatches(followed *lane) {
	for _, child := range followed.edges {
		for t.advanceCursor(child) {
		}
	}
}

func (t *Trees) ResumeSending(*mesh.Peer) { t.advanceCursors() }

// advanceCursors prefers the child whose next batch is the newest, because that one can serve other nodes soonest.
func (t *Trees) advanceCursors() {
	for !t.isUplinkBusy() {
		var best *edge
		var newest *record
		for _, followed := range t.lanes {
			for _, child := range followed.edges {
				if !child.isChild || !child.peer.HasBulkWindow() {
					continue
				}
				next := followed.findRecord(child.sentTip + 1)
				if next != nil && (best == nil || next.storedAt > newest.storedAt) {
					best, newest = child, next
				}
			}
		}
		if best == nil {
			return
		}
		t.advanceCursor(best)
	}
}
