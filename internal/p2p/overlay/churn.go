package overlay

import (
	"maps"
	"time"
)

// Each new connection gets new budgets and can have one invalid message verified, and node keys are free. So inbound
// peers without stake enter once in churnInterval, after a burst of churnBurst. The first of a subnet within
// subnetMemory always may, so that one subnet cannot keep out the others.
const (
	churnInterval = 500 * time.Millisecond
	churnBurst    = 64
	subnetMemory  = time.Minute
)

// churnLimiter counts the admissions of inbound peers without stake.
type churnLimiter struct {
	// busyUntil is when all would have entered at churnInterval.
	busyUntil, sweepAt time.Duration
	// expiryTimes is indexed by subnet.
	expiryTimes map[string]time.Duration
}

func (l *churnLimiter) canAdmit(now time.Duration, subnet string) bool {
	return l.busyUntil-now < churnBurst*churnInterval || now >= l.expiryTimes[subnet]
}

func (l *churnLimiter) recordAdmission(now time.Duration, subnet string) {
	if now >= l.sweepAt {
		l.sweepAt = now + subnetMemory
		maps.DeleteFunc(l.expiryTimes, func(_ string, expiresAt time.Duration) bool { return expiresAt <= now })
	}
	l.busyUntil = min(max(l.busyUntil, now), now+churnBurst*churnInterval) + churnInterval
	l.expiryTimes[subnet] = now + subnetMemory
}
