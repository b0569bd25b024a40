package core

import "time"

// A chain is halted after haltIntervalCount block intervals, plus haltMargin, without a commit.
const (
	haltIntervalCount  = 3
	haltMargin         = time.Second
	stallIntervalCount = 2
)

// HaltDetector defines when a node counts its chain as halted.
type HaltDetector struct {
	interval time.Duration
	// commitTime is the time of the last commit, or of the node's start until hasCommitted is set.
	commitTime   time.Duration
	hasCommitted bool
}

func (h *HaltDetector) observeCommit(now time.Duration) {
	h.commitTime = now
	h.hasCommitted = true
}

func (h *HaltDetector) getTimeout() time.Duration { return haltIntervalCount*h.interval + haltMargin }

func (h *HaltDetector) isHalted(now time.Duration) bool { return now-h.commitTime > h.getTimeout() }

// isLive is not the negation of isHalted: after a start or a missed block, neither is known to hold.
func (h *HaltDetector) isLive(now time.Duration) bool {
	return h.hasCommitted && now-h.commitTime <= stallIntervalCount*h.interval
}
