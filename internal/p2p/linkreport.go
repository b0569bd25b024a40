package p2p

import (
	"sync"
	"time"

	"github.com/haltsafe/haltsafe/internal/p2p/p2ppb"
)

const (
	// A report joins the first write after reportInterval, so it costs no packet.
	reportInterval = 400 * time.Millisecond
	// linkSampleLifetime exceeds the longest time between two statuses of a mesh.
	linkSampleLifetime = 2500 * time.Millisecond
	// Two clocks drift apart by less than the elapsed time over driftDivisor.
	driftDivisor = 2000
)

// linkSample is what a peer has measured of this node's bytes.
type linkSample struct {
	queueDelay     time.Duration
	bytesPerSecond float64
}

// linkMeter exchanges the reports of one connection. Each now is the host's uptime.
type linkMeter struct {
	// These belong to the write goroutine.
	writtenBytes int64
	reportAt     time.Duration

	mutex sync.Mutex
	// received is the peer's last report, which arrived at receivedAt and showed arrivalRate.
	received    *p2ppb.LinkReport
	receivedAt  time.Duration
	arrivalRate float64
	// minOffset is the peer's lowest ArrivalOffset, that of an empty queue.
	minOffset time.Duration
}

// takeReport returns nil unless a report is due.
func (m *linkMeter) takeReport(now time.Duration) *p2ppb.LinkReport {
	if now < m.reportAt {
		return nil
	}
	m.reportAt = now + reportInterval
	m.mutex.Lock()
	defer m.mutex.Unlock()
	report := &p2ppb.LinkReport{Clock: int64(now), WrittenBytes: m.writtenBytes, ArrivalRate: int64(m.arrivalRate)}
	if m.received != nil {
		report.ArrivalOffset = new(int64(m.receivedAt) - m.received.Clock)
	}
	return report
}

// recordReport returns a sample of the round trip, or zero. The difference of the clocks cancels in it.
func (m *linkMeter) recordReport(now time.Duration, report *p2ppb.LinkReport) (roundTrip time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.received != nil {
		// Reports can arrive together after a retransmission.
		m.arrivalRate = float64(report.WrittenBytes-m.received.WrittenBytes) / max(now-m.receivedAt, reportInterval).Seconds()
	}
	if report.ArrivalOffset != nil {
		offset := time.Duration(*report.ArrivalOffset)
		m.minOffset += (now - m.receivedAt) / driftDivisor
		if m.received == nil || m.received.ArrivalOffset == nil || offset < m.minOffset {
			m.minOffset = offset
		}
		roundTrip = max(0, offset+now-time.Duration(report.Clock))
	}
	m.received, m.receivedAt = report, now
	return roundTrip
}

func (m *linkMeter) getSample(now time.Duration) (sample linkSample, isFresh bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.received == nil || m.received.ArrivalOffset == nil || now-m.receivedAt > linkSampleLifetime {
		return linkSample{}, false
	}
	queueDelay := time.Duration(*m.received.ArrivalOffset) - m.minOffset
	return linkSample{queueDelay, float64(max(m.received.ArrivalRate, 0))}, true
}

// updateUplinkRate runs once per tickInterval.
func (h *Host) updateUplinkRate() {
	var samples []linkSample
	for _, conn := range h.listConnections() {
		if sample, isFresh := conn.meter.getSample(h.getUptime()); isFresh {
			samples = append(samples, sample)
		}
	}
	h.pacer.mutex.Lock()
	defer h.pacer.mutex.Unlock()
	h.pacer.estimator.recordSamples(samples)
}
