package p2p

import "time"

const (
	// The uplink is saturated once the last saturatedPingCount pings to each probed peer have queued for saturationDelay.
	saturationDelay    = 60 * time.Millisecond
	saturatedPingCount = 2
	// The limit grows by limitIncrease in each tick, so it doubles in about 17 s without saturation.
	limitIncrease = 1.02
	// maxClockDrift is how far two clocks can diverge in a tick.
	maxClockDrift = tickInterval / 2000
	// maxPendingTicks bounds the pings whose pongs are awaited.
	maxPendingTicks = 16
)

// saturationMeter measures the uplink under a steady load, where rateEstimator sees no burst. While pings queue on
// their way out, the link is never idle, so its rate is at most the bytes between two pings over the time between their
// arrivals. Some of those bytes still wait in other sockets, so the limit falls further as the sender backs off. It has
// no clock or lock.
type saturationMeter struct {
	// limit is in bytes per second.
	limit     float64
	sentBytes int
	// ticks is in ascending time.
	ticks []meterTick
	paths map[ID]*probedPath
}

type meterTick struct {
	time      time.Duration
	sentBytes int
}

type probedPath struct {
	// minOffset is the lowest difference between the peer's clock at an arrival and this node's at the departure.
	minOffset time.Duration
	// arrivedAt and sentBytes belong to the last ping, and bytesPerSecond to the interval before it.
	arrivedAt      time.Duration
	sentBytes      int
	bytesPerSecond float64
	// queuedCount is the number of consecutive pings that have queued.
	queuedCount int
}

// advanceTick reports whether the caller must ping probedPeers now. A load that any link carries needs no measurement.
func (m *saturationMeter) advanceTick(now time.Duration, probedPeers []ID) bool {
	paths := make(map[ID]*probedPath, len(probedPeers))
	for _, peer := range probedPeers {
		paths[peer] = m.paths[peer]
	}
	m.paths, m.limit = paths, min(m.limit*limitIncrease, maxBytesPerSecond)
	var previous meterTick
	if len(m.ticks) > 0 {
		previous = m.ticks[len(m.ticks)-1]
	}
	m.ticks = append(m.ticks[max(0, len(m.ticks)-maxPendingTicks):], meterTick{now, m.sentBytes})
	return float64(m.sentBytes-previous.sentBytes) > minBytesPerSecond*(now-previous.time).Seconds()
}

// recordPong believes the peer that shows the highest rate, so one slow or lying peer lowers nothing.
func (m *saturationMeter) recordPong(answer pong) {
	path, isProbed := m.paths[answer.peer]
	if !isProbed {
		return
	}
	if path == nil {
		path = &probedPath{minOffset: answer.arrivedAt - answer.sentAt}
		m.paths[answer.peer] = path
	}
	for _, tick := range m.ticks {
		if tick.time == answer.sentAt {
			path.recordPong(answer, tick.sentBytes)
			m.updateLimit()
		}
	}
}

func (p *probedPath) recordPong(answer pong, sentBytes int) {
	offset := answer.arrivedAt - answer.sentAt
	p.minOffset = min(p.minOffset+maxClockDrift, offset)
	if p.queuedCount++; min(offset-p.minOffset, answer.answeredAt-answer.sentAt-answer.minRoundTrip) < saturationDelay {
		p.queuedCount = 0
	}
	p.bytesPerSecond = float64(sentBytes-p.sentBytes) / max(answer.arrivedAt-p.arrivedAt, time.Millisecond).Seconds()
	p.arrivedAt, p.sentBytes = answer.arrivedAt, sentBytes
}

func (m *saturationMeter) updateLimit() {
	limit := minBytesPerSecond
	for _, path := range m.paths {
		if path == nil || path.queuedCount < saturatedPingCount {
			return
		}
		limit = max(limit, path.bytesPerSecond)
	}
	m.limit = min(m.limit, limit)
}
