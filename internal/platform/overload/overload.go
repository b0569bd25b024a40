// Package overload lets a process tell a slow network from a lossy one. A fixed timer takes a late answer for a lost
// one, and its retry adds to the queue that made the answer late. So the parts of a process report the queueing delays
// that they measure, and add one common delay to their retry intervals. See journal/decisions/recovery-storms.md.
package overload

import (
	"context"
	"math"
	"sync"
	"time"
)

const (
	// MaxDelay leaves time for several retries within the 30 s in which a halt must end.
	MaxDelay = 8 * time.Second
	// toleratedQueueDelay is above what the bursts of a healthy chain cause.
	toleratedQueueDelay = 200 * time.Millisecond
	// gain is the delay that results from each unit of queueing delay above toleratedQueueDelay.
	gain     = 8
	halfLife = 4 * time.Second
	// An overload that outlasts maxBurstDuration raises the delay by a second each second. A merely proportional delay
	// would settle where retries use up all idle time, and leave none to the busiest processes.
	maxBurstDuration  = 8 * time.Second
	maxReportInterval = time.Second
	// timeoutFactor delays are added to a timeout, since one that expires wastes the work done so far.
	timeoutFactor = 4
)

// Monitor is safe for concurrent use. The zero value reports no overload.
type Monitor struct {
	mutex    sync.Mutex
	peak     time.Duration
	peakTime time.Time
	// duration is how long queues have been reported since the delay was last negligible.
	duration time.Duration
}

// RecordQueueDelay reports how long work has lately waited for a processor, here or at most peers. The caller must
// filter out what a single paused or hostile process can cause.
func (m *Monitor) RecordQueueDelay(queueDelay time.Duration) {
	if queueDelay <= toleratedQueueDelay {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delay := m.computeDelay()
	m.duration += min(time.Since(m.peakTime), maxReportInterval)
	if delay < toleratedQueueDelay {
		m.duration = 0
	}
	m.peak = min(MaxDelay, max(delay, gain*min(queueDelay-toleratedQueueDelay, MaxDelay), m.duration-maxBurstDuration))
	m.peakTime = time.Now()
}

func (m *Monitor) computeDelay() time.Duration {
	if m.peak == 0 {
		return 0
	}
	decay := math.Exp2(-float64(time.Since(m.peakTime)) / float64(halfLife))
	return time.Duration(decay * float64(m.peak)).Truncate(time.Millisecond)
}

// GetDelay returns the time to add to the interval of a retry or a poll, from zero to MaxDelay.
func (m *Monitor) GetDelay() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.computeDelay()
}

// ExtendTimeout returns what replaces timeout at the current load.
func (m *Monitor) ExtendTimeout(timeout time.Duration) time.Duration {
	return timeout + timeoutFactor*m.GetDelay()
}

// WithTimeout is context.WithTimeout for ExtendTimeout(timeout), which also follows an overload that begins later.
// After the timeout, context.Cause returns context.DeadlineExceeded.
func (m *Monitor) WithTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	startTime := time.Now()
	var timer *time.Timer
	timer = time.AfterFunc(math.MaxInt64, func() {
		if remaining := m.ExtendTimeout(timeout) - time.Since(startTime); remaining > 0 && ctx.Err() == nil {
			timer.Reset(min(remaining, halfLife))
		} else {
			cancel(context.DeadlineExceeded)
		}
	})
	timer.Reset(timeout)
	return ctx, func() {
		timer.Stop()
		cancel(nil)
	}
}
