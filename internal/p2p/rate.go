package p2p

import (
	"cmp"
	"slices"
	"time"
)

const (
	// The first estimate is the payload rate of a 100 Mbit/s link.
	initialBytesPerSecond = 11.5e6
	minBytesPerSecond     = 1.2e6
	maxBytesPerSecond     = 60e6
	rateIncrease          = 1.25
	rateDecrease          = 0.9
	// One sample lowers the estimate to no less than maxRateDecrease of it.
	maxRateDecrease = 0.5
	// A backlog of minSampleBytes starts a sample, which ends with the backlog or after maxSampleDuration.
	minSampleBytes    = 192 << 10
	maxSampleDuration = 150 * time.Millisecond
	// A burst that delays a ping by less than delayTolerance was not limited by the uplink.
	delayTolerance = 15 * time.Millisecond
	// A shorter burst than minIncreaseDuration stays within that tolerance even on a much slower link.
	minIncreaseDuration = 60 * time.Millisecond
	pongTimeout         = 2 * time.Second
	// The uplink is saturated while three quarters of the links show a queue of saturationDelay. Below minSteadyRate,
	// that has another cause.
	saturationDelay = 40 * time.Millisecond
	minSteadyRate   = 0.5e6
	// drainShare of the delivered rate lets the queue drain.
	drainShare = 0.95
	// Without a queue, a steady load above usedShare of the estimate raises it by steadyIncrease in each tick. From
	// initialBytesPerSecond on, it does so by rateIncrease, and only for a sender that has more.
	usedShare      = 0.4
	steadyIncrease = 1.01
)

// rateEstimator measures the uplink by a ping before and after a burst. All connections share the uplink's queue, so
// the second ping is delayed by what the link could not carry. It has no clock or lock.
type rateEstimator struct {
	bytesPerSecond float64
	// noise is a moving average of negative delays. They show how much a busy processor at either end adds.
	// schedulingDelay is how long this process has lately waited for a processor, which is no queue of the uplink.
	noise, schedulingDelay time.Duration
	// startedAt is zero between samples, and finishedAt until the second ping is sent.
	startedAt, finishedAt time.Duration
	sampleBytes           int
	// firstArrivals holds, per peer, its clock when the first ping arrived.
	firstArrivals map[ID]time.Duration
	// deliveredRates are those of the last ticks, the latest first.
	deliveredRates [6]float64
	// hasDemand is the last value of SetUplinkDemand.
	hasDemand bool
}

// pong is the answer to the ping of sentAt. arrivedAt is on the peer's clock, so the downlink does not affect it.
type pong struct {
	peer                                        ID
	sentAt, arrivedAt, answeredAt, minRoundTrip time.Duration
}

func (e *rateEstimator) computeDuration(byteCount int) time.Duration {
	return time.Duration(float64(byteCount) / e.bytesPerSecond * float64(time.Second))
}

func (e *rateEstimator) recordSent(byteCount int) {
	if e.finishedAt == 0 {
		e.sampleBytes += byteCount
	}
}

// startSample reports whether the caller must send the first ping.
func (e *rateEstimator) startSample(now time.Duration, backlogBytes int) bool {
	if backlogBytes < minSampleBytes || e.startedAt != 0 && now-e.startedAt < pongTimeout {
		return false
	}
	e.startedAt = now
	e.finishedAt = 0
	e.sampleBytes = 0
	e.firstArrivals = map[ID]time.Duration{}
	return true
}

// finishSample reports whether the caller must send the second ping.
func (e *rateEstimator) finishSample(now time.Duration, backlogBytes int) bool {
	if e.startedAt == 0 || e.finishedAt != 0 || backlogBytes > 0 && now-e.startedAt < maxSampleDuration {
		return false
	}
	e.finishedAt = now
	return true
}

// recordPong trusts the first peer that answers both pings, and only as far as the round trip confirms. A peer that
// lies about the delay can therefore lower the estimate no further than an honest one would.
func (e *rateEstimator) recordPong(answer pong) {
	if e.startedAt != 0 && answer.sentAt == e.startedAt {
		e.firstArrivals[answer.peer] = answer.arrivedAt
		return
	}
	firstArrival, found := e.firstArrivals[answer.peer]
	if !found || answer.sentAt != e.finishedAt {
		return
	}
	duration := e.finishedAt - e.startedAt
	delay := min(answer.arrivedAt-firstArrival-duration, answer.answeredAt-answer.sentAt)
	e.noise += (min(max(0, -delay), maxSampleDuration) - e.noise) / 8
	// The ping may also have waited a round trip for the window of its own connection.
	delay -= answer.minRoundTrip
	estimate := rateIncrease * e.bytesPerSecond
	switch noise := max(4*e.noise, e.schedulingDelay); {
	case delay > delayTolerance+noise:
		measured := float64(e.sampleBytes) / (e.computeDuration(e.sampleBytes) + delay).Seconds()
		estimate = max(rateDecrease*measured, maxRateDecrease*e.bytesPerSecond)
	case noise > delayTolerance || delay > delayTolerance: // The sample proves nothing, so return to the default.
		estimate = min(estimate, max(initialBytesPerSecond, rateDecrease*e.bytesPerSecond))
	case e.computeDuration(e.sampleBytes) < minIncreaseDuration:
		estimate = e.bytesPerSecond
	}
	*e = rateEstimator{
		bytesPerSecond: min(maxBytesPerSecond, max(min(minBytesPerSecond, e.bytesPerSecond), estimate)), noise: e.noise,
		schedulingDelay: e.schedulingDelay, deliveredRates: e.deliveredRates, hasDemand: e.hasDemand,
	}
}

// recordSamples follows a steady load, which has no bursts. A saturated uplink delivers its capacity. It takes the
// highest recent rate, since reports lag behind both the onset of a queue and its end. It reorders samples.
func (e *rateEstimator) recordSamples(samples []linkSample) {
	copy(e.deliveredRates[1:], e.deliveredRates[:])
	e.deliveredRates[0] = 0
	for _, sample := range samples {
		e.deliveredRates[0] += sample.bytesPerSecond
	}
	slices.SortFunc(samples, func(a, b linkSample) int { return cmp.Compare(a.queueDelay, b.queueDelay) })
	switch rate := slices.Max(e.deliveredRates[:]); {
	case len(samples) == 0:
	case samples[len(samples)/4].queueDelay < saturationDelay+e.schedulingDelay:
		if rate > usedShare*e.bytesPerSecond && e.bytesPerSecond < initialBytesPerSecond {
			e.bytesPerSecond *= steadyIncrease
		} else if rate > usedShare*e.bytesPerSecond && e.hasDemand {
			e.bytesPerSecond = min(rateIncrease*e.bytesPerSecond, maxBytesPerSecond)
		}
	case rate > minSteadyRate:
		e.bytesPerSecond = min(drainShare*rate, rateIncrease*e.bytesPerSecond, maxBytesPerSecond)
	}
}
