package meshhost

import "time"

const (
	// toleratedWakeDelay covers the resolution of the runtime's timers, and the node's own bursts.
	toleratedWakeDelay = 1500 * time.Microsecond
	// Each wakeDelayStep of the mean beyond that adds 1 to the slowdown, up to maxSlowdown.
	wakeDelayStep = time.Millisecond
	maxSlowdown   = 3
	// maxWakeDelay bounds a sample, so that a single pause of the process changes little.
	maxWakeDelay = 50 * time.Millisecond
	// minWakeCount is the least divisor of the mean, for the same reason.
	minWakeCount = 25
	// slowdownDecay is the part that remains after a sampleInterval. A fast decay would restore the load that caused it.
	slowdownDecay = 0.9
)

// slowdownMeter computes mesh.Self.Slowdown from how late the idle loop wakes for its timer. Unlike the CPU time of the
// process, that shows other processes on its cores, a CPU quota and a busy hypervisor.
type slowdownMeter struct {
	delaySum  time.Duration
	wakeCount int
	slowdown  float64
}

// recordWake takes a wait from idleAt to now, for events or until deadline.
func (m *slowdownMeter) recordWake(idleAt, deadline, now time.Duration) {
	if idleAt < deadline && deadline <= now {
		m.delaySum, m.wakeCount = m.delaySum+min(now-deadline, maxWakeDelay), m.wakeCount+1
	}
}

// updateSlowdown runs once per sampleInterval.
func (m *slowdownMeter) updateSlowdown() float64 {
	meanDelay := m.delaySum / time.Duration(max(m.wakeCount, minWakeCount))
	measured := min(float64(meanDelay-toleratedWakeDelay)/float64(wakeDelayStep), maxSlowdown)
	*m = slowdownMeter{slowdown: max(measured, slowdownDecay*m.slowdown)}
	return m.slowdown
}
