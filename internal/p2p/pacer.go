package p2p

import (
	"cmp"
	"slices"
	"sync"
	"time"
)

const (
	// pacingQuantum is the link time that is released at once. After a late timer, up to maxPacingDebt is.
	pacingQuantum = 8 * time.Millisecond
	maxPacingDebt = 20 * time.Millisecond
	// Urgent messages postpone the next release by at most maxUrgentDelay. Peers can request any number of them.
	maxUrgentDelay = 200 * time.Millisecond
	// A message of up to maxUnpacedBytes is one packet, which is not worth a wait.
	maxUnpacedBytes = 1400
	// probedPeerCount peers get the pings that measure the uplink.
	probedPeerCount = 2
)

// ticket is a message that waits for the uplink. The message itself is in the queue of its connection.
type ticket struct {
	conn           *connection
	remainingBytes int
}

// pacer releases the frames of all connections at the rate of the uplink. A burst would otherwise wait in a router,
// where votes and signer requests cannot overtake it, and where what does not fit costs a retransmission timeout.
type pacer struct {
	host  *Host
	timer *time.Timer

	mutex        sync.Mutex
	tickets      [PriorityLow + 1][]ticket
	backlogBytes int
	// freeAt is when the uplink will have sent all that was released.
	freeAt time.Duration
	// releasedAt is the time of the last release, or a later one without a backlog.
	releasedAt time.Duration
	estimator  rateEstimator
}

func newPacer(host *Host) *pacer {
	p := &pacer{host: host, estimator: rateEstimator{bytesPerSecond: initialBytesPerSecond}}
	p.timer = time.AfterFunc(time.Hour, func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.releaseFrames(host.getUptime())
	})
	p.timer.Stop()
	return p
}

// schedule lets conn send the message that it has just queued, now or later.
func (p *pacer) schedule(conn *connection, priority Priority, messageBytes int) {
	isUrgent := priority == PriorityHigh || messageBytes <= maxUnpacedBytes
	if isUrgent {
		conn.releaseFrames(priority, countFrames(messageBytes))
	}
	if messageBytes <= maxUnpacedBytes {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now, isIdle := p.host.getUptime(), p.backlogBytes == 0
	if isIdle {
		p.freeAt = max(p.freeAt, now)
		p.releasedAt = now
	}
	if isUrgent {
		p.freeAt = min(p.freeAt+p.estimator.computeDuration(messageBytes), p.releasedAt+maxUrgentDelay)
		p.estimator.recordSent(messageBytes)
		return
	}
	p.tickets[priority] = append(p.tickets[priority], ticket{conn, messageBytes})
	p.backlogBytes += messageBytes
	if isIdle {
		p.releaseFrames(now)
	} else if p.estimator.startSample(now, p.backlogBytes) {
		p.host.pingNearestPeers(now)
	}
}

// releaseFrames requires the mutex. The messages of one priority take turns, a frame at a time.
func (p *pacer) releaseFrames(now time.Duration) {
	p.freeAt = max(p.freeAt, now-maxPacingDebt)
	for priority := range p.tickets {
		for len(p.tickets[priority]) > 0 && p.freeAt <= now+pacingQuantum {
			next := p.tickets[priority][0]
			p.tickets[priority][0] = ticket{}
			p.tickets[priority] = p.tickets[priority][1:]
			frameBytes := min(next.remainingBytes, maxFrameBytes)
			if next.remainingBytes > frameBytes {
				p.tickets[priority] = append(p.tickets[priority], ticket{next.conn, next.remainingBytes - frameBytes})
			}
			p.backlogBytes -= frameBytes
			p.releasedAt = now
			p.freeAt += p.estimator.computeDuration(frameBytes)
			p.estimator.recordSent(frameBytes)
			next.conn.releaseFrames(Priority(priority), 1)
		}
	}
	if p.estimator.finishSample(now, p.backlogBytes) || p.estimator.startSample(now, p.backlogBytes) {
		p.host.pingNearestPeers(now)
	}
	if p.backlogBytes > 0 {
		p.timer.Reset(p.freeAt - now)
	}
}

func (p *pacer) recordPong(pong pong) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.estimator.recordPong(pong)
}

// SetSchedulingDelay reports how long the process waits for a processor, which must not lower GetUplinkRate.
func (h *Host) SetSchedulingDelay(delay time.Duration) {
	h.pacer.mutex.Lock()
	defer h.pacer.mutex.Unlock()
	h.pacer.estimator.schedulingDelay = delay
}

// SetUplinkDemand reports whether data has lately waited for its share of GetUplinkRate. Such a sender forms no backlog
// here, so no burst would measure a faster link.
func (h *Host) SetUplinkDemand(hasDemand bool) {
	h.pacer.mutex.Lock()
	defer h.pacer.mutex.Unlock()
	h.pacer.estimator.hasDemand = hasDemand
}

// GetUplinkRate returns the estimated bytes per second that this node can send.
func (h *Host) GetUplinkRate() float64 {
	h.pacer.mutex.Lock()
	defer h.pacer.mutex.Unlock()
	return h.pacer.estimator.bytesPerSecond
}

func (h *Host) updateNearestPeers() {
	var nearest []*connection
	for _, conn := range h.listConnections() {
		if conn.isResponsive() {
			index, _ := slices.BinarySearchFunc(nearest, conn.getDistance(), func(other *connection, own time.Duration) int {
				return cmp.Compare(other.getDistance(), own)
			})
			nearest = slices.Insert(nearest, index, conn)
			nearest = nearest[:min(len(nearest), probedPeerCount)]
		}
	}
	h.nearestPeers.Store(&nearest)
}

func (h *Host) pingNearestPeers(now time.Duration) {
	if nearest := h.nearestPeers.Load(); nearest != nil {
		for _, conn := range *nearest {
			conn.sendPing(now)
		}
	}
}
