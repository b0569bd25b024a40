package lane

import (
	"testing"
	"time"

	"github.com/haltsafe/haltsafe/internal/lane/batch"
)

func TestSlowdownLowersBatchRate(t *testing.T) {
	c := startChain(t, chainOptions{powers: listEqualPowers(8), capacityBytes: 2 * smallCapacityBytes})
	measureBatchCount := func(slowdown float64) int {
		for _, node := range c.nodes {
			node.Mesh.Self.Slowdown = slowdown
		}
		c.offerLoad(c.nodes, smallCapacityRate, 2*time.Second)
		before := c.countBatches()
		records := c.offerLoad(c.nodes, smallCapacityRate, 2*time.Second)
		batchCount := c.countBatches() - before
		c.requireAcceptance(1500*time.Millisecond, records...)
		return batchCount
	}
	normalCount := measureBatchCount(0)
	requireWithin(t, "batch count in a slowdown", measureBatchCount(3), 1, normalCount*6/10)
}

func TestSlowdownSpacesSubmissionsByMaxSubmitPeriod(t *testing.T) {
	c := startChain(t, chainOptions{powers: followerPowers, siteCount: 5})
	origin, submissionCount := c.nodes[4], 0
	origin.Mesh.Self.Slowdown = 3
	c.offerLoad(c.nodes, 2000, 2*time.Second)
	for range 150 {
		flushedAt := origin.origin.flushedAt
		if c.offerLoad(c.nodes, 2000, 20*time.Millisecond); origin.origin.flushedAt != flushedAt {
			submissionCount++
		}
	}
	requireWithin(t, "flushes of the origin in 3 s", submissionCount, 9, 11)
}

func TestSlowdownKeepsCreditOfWholeSealPeriod(t *testing.T) {
	for _, observedRate := range []float64{0, initialRateLimit} {
		limits := capacity{
			laneCount: targetLaneCount, rateLimit: initialRateLimit, blockCredit: initialRateLimit, observedRate: observedRate,
		}
		limits.updateConcentration(1)
		limits.refillCredit(2 * maxSealPeriod)
		expectedBytes := limits.computeLaneBytes(2 * maxSealPeriod)
		requireWithin(t, "credit in bytes", limits.getCreditBytes(), expectedBytes-1, expectedBytes+1)
	}
}

func TestFullLanesOfSlowChainSaveNoExtraCredit(t *testing.T) {
	limits := capacity{
		laneCount: targetLaneCount, rateLimit: initialRateLimit, blockCredit: initialRateLimit,
		observedRate: initialRateLimit, meanInterval: 2,
	}
	limits.updateConcentration(1)
	limits.refillCredit(2 * maxSealPeriod)
	expectedBytes := limits.computeLaneBytes(maxSavedTime)
	requireWithin(t, "credit in bytes", limits.getCreditBytes(), expectedBytes-1, expectedBytes+1)
}

func TestAcceptanceDoesNotWaitForSeal(t *testing.T) {
	c := startChain(t, chainOptions{powers: listEqualPowers(6)})
	c.offerLoad(c.nodes, 2000, 2*time.Second)
	c.requireAcceptance(submitPeriod+50*time.Millisecond, c.offerLoad(c.nodes, 2000, time.Second)...)
}

func TestLostSubmissionIsRepeatedBeforeEchoTimeout(t *testing.T) {
	c := startChain(t, chainOptions{powers: followerPowers, siteCount: 5})
	isLost := false
	for _, node := range c.nodes {
		node.interceptSubmission = func(owner *testNode, lane batch.LaneID, route batch.Route, payload []byte) {
			if isLost {
				owner.Lanes.HandleSubmission(lane, true, route, payload)
			}
			isLost = true
		}
	}
	c.requireAcceptance(echoTimeout*2/3, c.nodes[4].submitNew(testTransactionBytes, 1))
}

func TestLateRepliesCauseNoLastingDuplicates(t *testing.T) {
	c := startChain(t, chainOptions{powers: followerPowers, siteCount: 5})
	for _, node := range c.nodes {
		node.interceptSubmission = func(owner *testNode, lane batch.LaneID, route batch.Route, payload []byte) {
			c.Schedule(time.Second, func() { owner.Call(func() { owner.Lanes.HandleSubmission(lane, true, route, payload) }) })
		}
	}
	c.offerLoad(c.nodes[4:], 100, 6*time.Second)
	c.Run(3 * time.Second)
	releasedCount := len(c.nodes[0].released)
	records := c.offerLoad(c.nodes[4:], 100, 2*time.Second)
	c.Run(3 * time.Second)
	requireWithin(t, "released transactions", len(c.nodes[0].released)-releasedCount, len(records), len(records))
}

func TestSlowdownHalvesActiveLanesWhileCapacityIsSpare(t *testing.T) {
	c := startChain(t, chainOptions{powers: listEqualPowers(targetLaneCount)})
	for _, node := range c.nodes {
		node.Mesh.Self.Slowdown = 1
	}
	c.offerLoad(c.nodes, 2500, 2*time.Second)
	before := c.countBatches()
	records := c.offerLoad(c.nodes, 2500, 2*time.Second)
	// With the heartbeats of idle lanes, four active lanes seal about 45 batches in that time, and eight about 70.
	requireWithin(t, "batch count", c.countBatches()-before, 1, 55)
	c.requireAcceptance(time.Second, records...)

	limits := capacity{laneCount: targetLaneCount, rateLimit: initialRateLimit, observedRate: initialRateLimit / 2}
	limits.updateConcentration(3)
	requireWithin(t, "share count at half of the rate limit", int(limits.countShares()), targetLaneCount, targetLaneCount)
}
