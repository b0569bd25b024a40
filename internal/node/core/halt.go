package core

import "time"

// A chain is halted after haltIntervalCount block intervals, plus haltMargin, without a commit.
const (
	haltIntervalCount  = 3
	haltMargin         = time.Second
	stallIntervalCount = 2
	// maxSlowExtension bounds how much longer a height may last without a report, while a quorum works on it.
	maxSlowExtension = 10 * time.Second
)

// HaltDetector defines when a node counts its chain as halted.
type HaltDetector struct {
	interval time.Duration
	// commitTime is the time of the last commit, or of the node's start until hasCommitted is set.
	commitTime   time.Duration
	hasCommitted bool
	// votingTime is the latest time at which a quorum was working on this height, or zero.
	votingTime time.Duration
}

func (h *HaltDetector) observeCommit(now time.Duration) {
	h.commitTime = now
	h.hasCommitted = true
}

// GetHaltTimeout returns the time without a commit after which a chain is no longer live.
func GetHaltTimeout(blockInterval time.Duration) time.Duration {
	return haltIntervalCount*blockInterval + haltMargin
}

func (h *HaltDetector) getTimeout() time.Duration { return GetHaltTimeout(h.interval) }

func (h *HaltDetector) isHalted(now time.Duration) bool { return now-h.commitTime > h.getTimeout() }

// observeVotingQuorum postpones the report of a halt, but withdraws none.
func (h *HaltDetector) observeVotingQuorum(now, votingTime time.Duration) {
	if !h.isHalted(now) || h.isSlow(now) {
		h.votingTime = max(h.votingTime, votingTime)
	}
}

// isSlow reports whether the height is late although a quorum has been working on it throughout.
func (h *HaltDetector) isSlow(now time.Duration) bool {
	return h.votingTime > h.commitTime && now-min(h.votingTime, h.commitTime+maxSlowExtension) <= h.getTimeout()
}

// isLive is not the negation of isHalted: after a start or a missed block, neither is known to hold.
func (h *HaltDetector) isLive(now time.Duration) bool {
	return h.hasCommitted && now-h.commitTime <= stallIntervalCount*h.interval
}
