package catchup

import (
	"sync"
	"time"
)

const (
	// A response that takes busyLatency has waited in a queue. Servers answer in arrival order, so a node's
	// share of them is proportional to its window. See journal/resume-after-halt.md.
	busyLatency = 300 * time.Millisecond
	// promptLatency is the latency above which more requests would only lengthen a queue.
	promptLatency = 2 * time.Second
	minWindowSize = 3
	minHedgeDelay = 4 * time.Second
	maxHedgeDelay = time.Minute
)

// congestionWindow adapts the number of outstanding requests, and the wait before a second peer is asked, to the link.
type congestionWindow struct {
	mutex sync.Mutex
	// growth is the size above minWindowSize.
	growth int
	// recentLatency is a maximum that decays with each delivery.
	recentLatency time.Duration
}

func (w *congestionWindow) recordLatency(latency time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.recentLatency = max(latency, w.recentLatency*7/8)
	if latency < promptLatency {
		w.growth = min(w.growth+2, maxPipelineDepth-minWindowSize)
	} else {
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
