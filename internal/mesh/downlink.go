package mesh

import (
	"math"
	"time"
)

const (
	// The downlink is full while the last statuses of three quarters of the usable peers, and of minQueuedPeerCount, have
	// each taken fullQueueDelay longer than the fastest one. It counts as full for fullHoldTime more.
	fullQueueDelay     = 40 * time.Millisecond
	minQueuedPeerCount = 3
	fullHoldTime       = 2 * time.Second
	// The fastest status is that of the last one to two baselinePeriod, so a longer route is no lasting queue.
	baselinePeriod = 15 * time.Second
	// Above maxDownlinkLoad, statuses wait for the node's core.
	maxDownlinkLoad = 0.85
	noStatusTime    = math.MaxUint32
)

// transitMeter measures how long a peer's statuses wait on their way. It needs no common clock.
type transitMeter struct {
	// sentAt is the peer's time of its last status, in milliseconds, and receivedAt this node's.
	sentAt     uint32
	receivedAt time.Duration
	// queueDelay is the excess of the last transit time over the baseline, and periodDelay over the lowest one in the
	// period that lasts until periodEnd.
	queueDelay, periodDelay, periodEnd time.Duration
	// isCurrent is set unless the last status had noStatusTime.
	isCurrent bool
}

func (t *transitMeter) recordStatus(sentAt uint32, now time.Duration) {
	if t.isCurrent = sentAt != noStatusTime; !t.isCurrent {
		return
	}
	if t.periodEnd != 0 {
		increase := now - t.receivedAt - time.Duration(sentAt-t.sentAt)*time.Millisecond
		t.queueDelay, t.periodDelay = max(t.queueDelay+increase, 0), max(t.periodDelay+increase, 0)
	}
	if t.sentAt, t.receivedAt = sentAt, now; now >= t.periodEnd {
		t.queueDelay, t.periodDelay, t.periodEnd = t.periodDelay, 0, now+baselinePeriod
	}
}

// IsDownlinkFull reports whether data from most peers waits at this node's own link. A second request for late data
// would then only delay the first.
func (m *Mesh) IsDownlinkFull() bool { return m.now < m.downlinkFullUntil }

// getStatusTime returns noStatusTime if a status would wait for this node's own uplink.
func (m *Mesh) getStatusTime() uint32 {
	if m.uplinkFreeAt > m.now+fullQueueDelay/2 {
		return noStatusTime
	}
	return uint32(m.now.Milliseconds())
}

func (m *Mesh) updateDownlink() {
	sampleCount, queuedCount := 0, 0
	for _, peer := range m.peers {
		if peer.IsUsable() && peer.transit.isCurrent {
			sampleCount++
			if peer.transit.queueDelay >= fullQueueDelay+m.GetSchedulingDelay() {
				queuedCount++
			}
		}
	}
	if queuedCount >= minQueuedPeerCount && 4*queuedCount >= 3*sampleCount && m.Self.Load <= maxDownlinkLoad {
		m.downlinkFullUntil = m.now + fullHoldTime
	}
}
