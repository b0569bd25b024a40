package lane

import (
	"cmp"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/mesh"
)

const (
	// maxSavedBlockCount bounds what the lanes seal in a halt.
	maxSavedBlockCount = 3
	// maxSavedTime bounds a burst after an idle period.
	maxSavedTime = 300 * time.Millisecond
	// targetLoad is the utilization that two thirds of the power should not exceed.
	targetLoad = 0.85
	// A lag of targetLag counts as targetLoad.
	targetLag = 400 * time.Millisecond
	// The rate limit exceeds initialRateLimit, which one small core carries, only up to twice the observed rate.
	initialRateLimit = 2560 << 10
	// maxIdleRate is about 800 transfers per second.
	maxIdleRate = 192 << 10
	// minRateLimit, in bytes per second, keeps the lanes working if the load has another cause.
	minRateLimit = 256 << 10
)

// capacity limits what a node seals. Its rates and credits count the bytes of all lanes together, so an owner pays
// for each of its bytes once per lane. Credits can be negative, so that no entry is too large for a lane.
type capacity struct {
	commit      Commit
	committedAt time.Duration
	// laneCount is the number of open lanes, and at least 1.
	laneCount int
	// rateLimit is the configured rate, or the lower one that the machines sustain.
	rateLimit float64
	// congestedRate bounds rateLimit after the chain has waited for full downlinks, and is otherwise infinite.
	congestedRate float64
	// Time fills timeCredit, and committed blocks fill blockCredit.
	timeCredit, blockCredit float64
	refilledAt              time.Duration
	// observedRate is a moving average that rises at once, and observedBytes have arrived since its last update.
	observedRate  float64
	observedBytes int
}

func (c *capacity) getConfiguredRate() float64 {
	return float64(c.commit.CapacityBytes) / c.commit.BlockInterval.Seconds()
}

// isNearlyIdle reports whether a packet for each transaction is affordable.
func (c *capacity) isNearlyIdle() bool { return c.observedRate < maxIdleRate }

func (c *capacity) hasCommit() bool { return c.commit.BlockInterval > 0 }

func (c *capacity) isHalted(now time.Duration) bool {
	return now-c.committedAt > maxSavedBlockCount*c.commit.BlockInterval
}

func (c *capacity) applyCommit(commit Commit, now time.Duration) {
	isFirst := !c.hasCommit()
	c.commit, c.committedAt = commit, now
	if isFirst {
		c.rateLimit = min(c.getConfiguredRate(), initialRateLimit)
		c.blockCredit = maxSavedBlockCount * float64(commit.CapacityBytes)
	}
	blockBytes := min(c.rateLimit*commit.BlockInterval.Seconds(), float64(commit.CapacityBytes))
	c.blockCredit = min(c.blockCredit+blockBytes, maxSavedBlockCount*blockBytes)
}

// updateRates runs once per tickInterval. Above targetLoad, it sets rateLimit below the rate that caused the load.
func (c *capacity) updateRates(load float64, lag time.Duration) {
	load = max(load, min(targetLoad*lag.Seconds()/targetLag.Seconds(), 1))
	rate := float64(c.observedBytes) / tickInterval.Seconds()
	c.observedRate, c.observedBytes = max(rate, (rate+c.observedRate)/2), 0
	if load > targetLoad {
		c.rateLimit = min(c.rateLimit, c.observedRate) * targetLoad / load
	} else {
		c.rateLimit *= 1 + (targetLoad-load)/2
	}
	c.rateLimit = min(max(c.rateLimit, minRateLimit), max(initialRateLimit, 2*c.observedRate), c.getConfiguredRate(),
		c.congestedRate)
}

func (c *capacity) refillCredit(now time.Duration) {
	c.timeCredit = min(c.timeCredit+c.rateLimit*(now-c.refilledAt).Seconds(), c.rateLimit*maxSavedTime.Seconds())
	c.refilledAt = now
}

// getCreditBytes returns what this node's lane may still seal, or its negated debt.
func (c *capacity) getCreditBytes() int { return int(min(c.timeCredit, c.blockCredit)) / c.laneCount }

func (c *capacity) spendCredit(byteCount int) {
	c.timeCredit -= float64(byteCount * c.laneCount)
	c.blockCredit -= float64(byteCount * c.laneCount)
}

// getLaneRate returns one lane's bytes per second.
func (c *capacity) getLaneRate() float64 { return c.rateLimit / float64(c.laneCount) }

func (c *capacity) computeLaneBytes(duration time.Duration) int {
	return int(c.getLaneRate() * duration.Seconds())
}

func computeTransferTime(byteCount int, rate float64) time.Duration {
	return time.Duration(float64(byteCount) / rate * float64(time.Second))
}

// measureQuorumLoad returns the lowest load that more than two thirds of the power do not exceed, among node and its
// usable peers.
func measureQuorumLoad(node *mesh.Mesh) float64 {
	type sample struct {
		load  float64
		power int64
	}
	samples, totalPower := []sample{{node.Self.Load, node.Self.Power}}, node.Self.Power
	for _, peer := range node.GetPeers() {
		if peer.IsUsable() {
			samples, totalPower = append(samples, sample{peer.Load, peer.Power}), totalPower+peer.Power
		}
	}
	slices.SortFunc(samples, func(a, b sample) int { return cmp.Compare(a.load, b.load) })
	var power int64
	for _, next := range samples {
		if power += next.power; isQuorum(power, totalPower) {
			return next.load
		}
	}
	return 0
}

func isQuorum(power, totalPower int64) bool { return power > 2*(totalPower-power) }
