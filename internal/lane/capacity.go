package lane

import (
	"math/bits"
	"time"
)

const (
	// The lanes save the credit of maxSavedBlockCount blocks. After as many intervals without one, they seal at most
	// maxHaltBytes more: validators that return must fetch and verify all of it within the first rounds.
	maxSavedBlockCount = 3
	maxHaltBytes       = 1 << 20
	// maxSavedTime bounds a burst after an idle period.
	maxSavedTime = 300 * time.Millisecond
	// targetLoad is the utilization that two thirds of the power should not exceed.
	// The rate limit rises only below it, and falls only above maxLoad, so that a burst of reconnections costs no client.
	targetLoad = 0.85
	maxLoad    = 0.93
	// The rate limit falls to no less than maxDecrease of the peak rate, and then not again for drainTime.
	maxDecrease = 0.85
	drainTime   = time.Second
	// A limit far above the calm rate first falls only to calmMargin times that, since a failover also causes a lag.
	calmMargin = 1.25
	// peakDecay of the peak rate remains after a tick.
	peakDecay = 0.9
	// It rises by minIncrease in a tick. That grows by increaseGrowth with each tick whose lag is below calmLag of the
	// target, since a queue shows only after seconds.
	minIncrease    = 0.03
	increaseGrowth = 1.5
	calmLag        = 0.5
	// lagSmoothingTicks is the time constant of capacity.meanLag.
	lagSmoothingTicks = 8
	// intervalSmoothingCount is that of capacity.meanInterval, in commits.
	intervalSmoothingCount = 3
	// The rate limit exceeds initialRateLimit, which one small core carries, only up to twice the observed rate.
	initialRateLimit = 2560 << 10
	// maxIdleRate is about 800 transfers per second.
	maxIdleRate = 192 << 10
	// minRateLimit, in bytes per second, keeps the lanes working if the load has another cause.
	minRateLimit = 256 << 10
	// outlierFactor exceeds what the lanes still deliver after a decrease.
	outlierFactor = 1.25
	// maxConcentration is also the multiple of the rate limit that a burst can reach until the next tick.
	maxConcentration = 2
)

// capacity limits what a node seals. Its rates and credits count the bytes of all lanes together, so an owner pays
// for each of its bytes once per share. Credits can be negative, so that no entry is too large for a lane.
type capacity struct {
	commit      Commit
	committedAt time.Duration
	// meanInterval is the moving average of the time between commits, in block intervals of at least a second.
	meanInterval float64
	// slowBits has a bit for each recent commit that took over slowInterval, the latest lowest.
	slowBits uint8
	// laneCount is the number of open lanes, and at least 1.
	laneCount int
	// concentration is the number of shares that each lane may seal, and at least 1.
	concentration float64
	// extraSavedTime is what a slowdown adds to maxSavedTime, since it lengthens the seal period too.
	extraSavedTime time.Duration
	// rateLimit is the configured rate, or the lower one that the machines sustain.
	rateLimit float64
	// increase is the next one of rateLimit, which has last fallen drainTime before drainsUntil.
	increase    float64
	drainsUntil time.Duration
	// isLate is set while the median lane arrives later than the target.
	isLate bool
	// meanLag is the moving average of strain.meanLag.
	meanLag float64
	// congestedRate bounds rateLimit after the chain has waited for full downlinks, and is otherwise infinite.
	congestedRate float64
	// Time fills timeCredit, and committed blocks fill blockCredit.
	timeCredit, blockCredit float64
	refilledAt              time.Duration
	// observedRate is a moving average that rises at once, and observedBytes have arrived since its last update.
	observedRate  float64
	observedBytes int
	// peakRate is the decaying maximum of observedRate. A lag shows a second or more after the rate that has caused it.
	peakRate float64
	// calmRate is the moving average of the rate in the ticks without an excessive load or lag.
	calmRate float64
}

func (c *capacity) getConfiguredRate() float64 {
	return float64(c.commit.CapacityBytes) / c.commit.BlockInterval.Seconds()
}

// isNearlyIdle reports whether a packet for each transaction is affordable.
func (c *capacity) isNearlyIdle() bool { return c.observedRate < maxIdleRate }

func (c *capacity) isNearlyFull() bool { return c.observedRate > targetLoad*c.rateLimit }

// isOutlier reports whether the other owners seal far more than rateLimit, as if only this node's links lose packets.
func (c *capacity) isOutlier() bool { return c.observedRate > outlierFactor*c.rateLimit }

// isLosingPace needs two slow commits among the last three, since a failover causes one.
func (c *capacity) isLosingPace() bool {
	return c.meanInterval > slowInterval && bits.OnesCount8(c.slowBits&0b111) >= 2
}

func (c *capacity) hasCommit() bool { return c.commit.BlockInterval > 0 }

func (c *capacity) isHalted(now time.Duration) bool {
	return now-c.committedAt > maxSavedBlockCount*c.commit.BlockInterval
}

func (c *capacity) applyCommit(commit Commit, now time.Duration) {
	isFirst := !c.hasCommit()
	interval := min(float64(now-c.committedAt)/float64(max(commit.BlockInterval, time.Second)), maxSavedBlockCount)
	c.commit, c.committedAt = commit, now
	if c.slowBits <<= 1; interval > slowInterval {
		c.slowBits++
	}
	c.meanInterval += (interval - c.meanInterval) / intervalSmoothingCount
	if isFirst {
		c.rateLimit = min(c.getConfiguredRate(), initialRateLimit)
		c.blockCredit = maxSavedBlockCount * float64(commit.CapacityBytes)
	}
	blockBytes := min(c.rateLimit*commit.BlockInterval.Seconds(), float64(commit.CapacityBytes))
	c.blockCredit = min(c.blockCredit+blockBytes, maxSavedBlockCount*blockBytes)
}

// updateRates runs once per tickInterval. It sets rateLimit below the rate that has caused an excessive load or lag.
func (c *capacity) updateRates(measured strain, now time.Duration) {
	rate := float64(c.observedBytes) / tickInterval.Seconds()
	c.observedRate, c.observedBytes = max(rate, (rate+c.observedRate)/2), 0
	c.peakRate = max(c.observedRate, c.peakRate*peakDecay)
	c.meanLag += (measured.meanLag - c.meanLag) / lagSmoothingTicks
	if c.increase = min(c.increase*increaseGrowth, 1); measured.medianLag > calmLag || c.increase == 0 {
		c.increase = minIncrease
	}
	c.isLate = measured.medianLag > 1
	switch excess := max(measured.load/targetLoad, measured.medianLag); {
	case measured.load <= maxLoad && !c.isLate:
		c.calmRate += (rate - c.calmRate) / lagSmoothingTicks
		c.rateLimit *= 1 + min(max(targetLoad-measured.load, 0)/2, c.increase*(1-measured.medianLag))
	case rate > outlierFactor*c.rateLimit: // The queues from before the last decrease are draining.
	case now >= c.drainsUntil && c.observedRate >= minRateLimit/2: // A lower rate is not the cause.
		lowered := min(c.rateLimit, c.peakRate) * max(1/excess, maxDecrease)
		if firstStep := calmMargin * c.calmRate; firstStep < maxDecrease*c.rateLimit {
			lowered = max(lowered, firstStep)
		}
		c.rateLimit, c.drainsUntil = lowered, now+drainTime
	}
	if measured.ownLag > 1 { // The other owners' reports wait in the same queues.
		c.rateLimit = min(c.rateLimit, max(maxDecrease*c.peakRate, calmMargin*c.calmRate))
	}
	c.rateLimit = min(max(c.rateLimit, minRateLimit), max(initialRateLimit, 2*c.observedRate), c.getConfiguredRate(),
		c.congestedRate)
}

// updateConcentration lets nodes that lack CPU time use fewer lanes, and so fewer batches. The observed rate must still
// be able to double within the rate limit.
func (c *capacity) updateConcentration(slowdown float64) {
	c.concentration = max(min(1+slowdown, maxConcentration, c.rateLimit/(2*c.observedRate+1),
		float64(c.laneCount)/minActiveCount), 1)
	extraShare := min(slowdown, 1)
	if c.meanInterval > slowInterval {
		extraShare = c.concentration - 1 // Full lanes then seal less than the limit, which relieves the processors.
	}
	c.extraSavedTime = time.Duration(extraShare * float64(maxSavedTime))
}

// countShares returns the number of bytes that an owner pays for each one that it seals.
func (c *capacity) countShares() float64 { return float64(c.laneCount) / c.concentration }

func (c *capacity) refillCredit(now time.Duration) {
	maxCredit := c.rateLimit * (maxSavedTime + c.extraSavedTime).Seconds()
	c.timeCredit = min(c.timeCredit+c.rateLimit*(now-c.refilledAt).Seconds(), maxCredit)
	if c.refilledAt = now; c.isHalted(now) {
		c.blockCredit = min(c.blockCredit, maxHaltBytes)
	}
}

// getCreditBytes returns what this node's lane may still seal, or its negated debt.
func (c *capacity) getCreditBytes() int {
	return int(min(c.timeCredit, c.blockCredit) / c.countShares())
}

func (c *capacity) spendCredit(byteCount int) {
	c.timeCredit -= float64(byteCount) * c.countShares()
	c.blockCredit -= float64(byteCount) * c.countShares()
}

// getLaneRate returns one lane's bytes per second.
func (c *capacity) getLaneRate() float64 { return c.rateLimit / c.countShares() }

func (c *capacity) computeLaneBytes(duration time.Duration) int {
	return int(c.getLaneRate() * duration.Seconds())
}

func computeTransferTime(byteCount int, rate float64) time.Duration {
	return time.Duration(float64(byteCount) / rate * float64(time.Second))
}

func isQuorum(power, totalPower int64) bool { return power > 2*(totalPower-power) }
