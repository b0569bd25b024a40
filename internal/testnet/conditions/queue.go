package conditions

import (
	"sync/atomic"
	"time"
)

// MaxQueueDelay is the backlog above which a link drops packets.
const MaxQueueDelay = 100 * time.Millisecond

// LinkQueue is the first-in, first-out queue in front of one direction of a capped link.
// Its times are those of CLOCK_MONOTONIC, which all processes share.
type LinkQueue struct {
	// drainTime is when the last queued packet leaves.
	drainTime atomic.Int64
}

// AddPacket queues a packet that occupies the link for transmitTime, and returns when it leaves.
// The caller may run late, so the backlog is measured at now and not at arrival.
func (q *LinkQueue) AddPacket(now, arrival, transmitTime time.Duration) (departure time.Duration, isQueued bool) {
	for {
		drainTime := time.Duration(q.drainTime.Load())
		if drainTime-now > MaxQueueDelay {
			return arrival, false
		}
		departure = max(drainTime, arrival) + transmitTime
		if q.drainTime.CompareAndSwap(int64(drainTime), int64(departure)) {
			return departure, true
		}
	}
}

// GetBacklog returns how long a packet that arrives at now waits.
func (q *LinkQueue) GetBacklog(now time.Duration) time.Duration {
	return max(time.Duration(q.drainTime.Load())-now, 0)
}
