package catchup

import (
	"sync"
	"time"
)

const (
	// A response that takes busyLatency has waited in a queue. Servers answer in arrival order, so a node's
	// share of them is proportional to its window. See journal/decisions/resume-after-halt.md.
	busyLatency = 300 * time.Millisecond
	// promptLatency is the latency above which more requests would only lengthen a queue.
	promptLatency = 2 * time.Second
	minWindowSize = 3
	// A slow link loses packets, after which a distant peer sends slowly. It takes slowWindowSize requests to fill it.
	slowWindowSize = 6
	minHedgeDelay  = 4 * time.Second
	maxHedgeDelay  = time.Minute
	// The link is busy while responses arrive at a quarter of their peak rate, and at least minBusyBytesPerSecond.
	minBusyBytesPerSecond = 32 << 10
	minSampleInterval     = 200 * time.Millisecond
	maxSampleInterval     = 3 * time.Second
)

// congestionWindow adapts the number of outstanding requests, and the wait before a second peer is asked, to the link.
type congestionWindow struct {
	mutex sync.Mutex
	// growth is the size above minWindowSize.
	growth int
	// recentLatency is a maximum that decays with each delivery.
	recentLatency time.Duration
	// peakRate is in bytes per second, and decays likewise.
	peakRate float64
}

func (w *congestionWindow) recordDelivery(byteCount int, latency time.Duration) {
	w.recordLatency(latency)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.peakRate = max(float64(byteCount)/max(latency, time.Millisecond).Seconds(), w.peakRate*7/8)
}

// sampleRate takes the bytes that have arrived in the last interval, and reports whether the link is busy.
func (w *congestionWindow) sampleRate(byteCount uint64, interval time.Duration) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	rate := float64(byteCount) / interval.Seconds()
	w.peakRate = max(w.peakRate, rate)
	return rate >= max(minBusyBytesPerSecond, w.peakRate/4)
}

func (w *congestionWindow) recordLatency(latency time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.recentLatency = max(latency, w.recentLatency*7/8)
	switch {
	case latency < promptLatency:
		w.growth = min(w.growth+2, maxPipelineDepth-minWindowSize)
	case latency < initialRequestTimeout*3/4:
		w.growth = max(w.growth*3/4, slowWindowSize-minWindowSize)
	default:
		w.growth = w.growth * 3 / 4
	}
}

func (w *congestionWindow) getSize(yieldsBusyPeers bool) int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if yieldsBusyPeers && w.recentLatency >= busyLatency {
		return minWindowSize
	}
	return minWindowSize + w.growth
}

// getHedgeDelay returns the wait before another peer is asked, which is at least minDelay.
func (w *congestionWindow) getHedgeDelay(minDelay time.Duration) time.Duration {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return min(max(minDelay, 2*w.recentLatency), maxHedgeDelay)
}
