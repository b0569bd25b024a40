package lane

import (
	"errors"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/haltsafe/haltsafe/internal/stream"
)

// smallCapacityRate is the number of test transactions per second that fill smallCapacityBytes, without headers.
const (
	smallCapacityRate  = 1000
	smallCapacityBytes = smallCapacityRate * testTransactionBytes
)

func requireWithin(t *testing.T, name string, value, minValue, maxValue int) {
	t.Helper()
	if value < minValue || value > maxValue {
		t.Fatalf("%s is %d, expected %d to %d", name, value, minValue, maxValue)
	}
}

func (c *testChain) countBatches() (batchCount int) {
	for _, node := range c.nodes {
		batchCount += int(node.owner.tip.Sequence)
	}
	return batchCount
}

func TestBatchRateScalesWithLoad(t *testing.T) {
	c := startChain(t, chainOptions{powers: listEqualPowers(targetLaneCount), capacityBytes: 2 * smallCapacityBytes})
	for _, step := range []struct{ rate, minBatchRate, maxBatchRate int }{{0, 10, 14}, {450, 30, 65}, {1500, 90, 125}} {
		c.offerLoad(c.nodes, step.rate, 2*time.Second)
		before := c.countBatches()
		records := c.offerLoad(c.nodes, step.rate, 2*time.Second)
		requireWithin(t, "batches per second", (c.countBatches()-before)/2, step.minBatchRate, step.maxBatchRate)
		if step.rate > 0 {
			c.requireAcceptance(600*time.Millisecond, records...)
		}
	}
}

func TestHigherPriceGetsThroughFullLanes(t *testing.T) {
	c := startChain(t, chainOptions{powers: listEqualPowers(8), capacityBytes: smallCapacityBytes})
	c.offerLoad(c.nodes, 2*smallCapacityRate, 3*time.Second)
	var cheap, raised []*record
	for range 100 {
		cheap = append(cheap, c.offerLoad(c.nodes, 2*smallCapacityRate, 100*time.Millisecond)...)
		if refusal, isFull := errors.AsType[*CongestionError](c.nodes[1].submitNew(testTransactionBytes, 1).refusal); isFull {
			raised = append(raised, c.nodes[1].submitNew(testTransactionBytes, refusal.SufficientPrice))
		}
	}
	requireWithin(t, "admitted rate", countAdmitted(cheap)/10, smallCapacityRate*85/100, smallCapacityRate*105/100)
	requireWithin(t, "refusal count", len(raised), 25, 100)
	c.requireAcceptance(maxQueueDelay+maxSealPeriod, raised...)
	c.waitForCommits(3*time.Second, cheap...)
	c.requireAcceptance(600*time.Millisecond, c.offerLoad(c.nodes, smallCapacityRate/2, time.Second)...)
}

func TestUnstakedNodesShareBoundedPart(t *testing.T) {
	c := startChain(t, chainOptions{powers: []int64{10, 10, 10, 0, 0, 0}, capacityBytes: smallCapacityBytes})
	alone := c.offerLoad(c.nodes[3:], smallCapacityRate*7/10, 3*time.Second)
	c.requireAcceptance(600*time.Millisecond, alone...)
	c.offerLoad(c.nodes, 3*smallCapacityRate, 5*time.Second)
	c.nodes[1].released = nil
	c.offerLoad(c.nodes, 3*smallCapacityRate, 10*time.Second)
	totalCount := len(c.nodes[1].released)
	unstaked := slices.DeleteFunc(c.nodes[1].released, func(r *record) bool { return r.origin.Power > 0 })
	requireWithin(t, "percentage of unstaked transactions", 100*len(unstaked)/totalCount, 15, 33)
}

func TestHaltLeavesBoundedBacklog(t *testing.T) {
	c := startChain(t, chainOptions{powers: listEqualPowers(8), capacityBytes: smallCapacityBytes})
	measureSentBytes := func() (records []*record, sentBytes int) {
		before := c.nodes[1].SentBytes
		records = c.offerLoad(c.nodes, smallCapacityRate*7/10, 10*time.Second)
		return records, c.nodes[1].SentBytes - before
	}
	_, liveBytes := measureSentBytes()
	c.isHalted = true
	early, _ := measureSentBytes()
	late, haltedBytes := measureSentBytes()
	requireWithin(t, "admitted count", countAdmitted(early), 2*smallCapacityRate, 5*smallCapacityRate)
	requireWithin(t, "late admitted count", countAdmitted(late), 0, 0)
	requireWithin(t, "sent bytes", haltedBytes, 0, liveBytes/10)
	c.isHalted = false
	c.waitForCommits(4*time.Second, early...)
}

func TestRateLimitFollowsMeasuredLoad(t *testing.T) {
	const saturatingRate = 4000
	c := startChain(t, chainOptions{powers: listEqualPowers(4), capacityBytes: 64 << 20})
	var load float64
	runWithLoad := func(rate int, duration time.Duration) (records []*record) {
		for end := c.Now() + duration; c.Now() < end; {
			c.nodes[1].released = nil
			records = append(records, c.offerLoad(c.nodes, rate, 500*time.Millisecond)...)
			load += (min(2*float64(len(c.nodes[1].released))/saturatingRate, 1) - load) / 2
			for _, node := range c.nodes {
				node.Mesh.Self.Load = load
			}
		}
		return records
	}
	runWithLoad(2*saturatingRate, 6*time.Second)
	admittedRate := countAdmitted(runWithLoad(2*saturatingRate, 10*time.Second)) / 10
	requireWithin(t, "admitted rate", admittedRate, saturatingRate*7/10, saturatingRate*95/100)
}

func TestHotOriginIsNotHeldBack(t *testing.T) {
	c := startChain(t, chainOptions{powers: listEqualPowers(targetLaneCount), roundTrip: 80 * time.Millisecond})
	c.requireAcceptance(600*time.Millisecond, c.offerLoad(c.nodes[1:2], 10_000, 3*time.Second)...)
}

func TestLargestTransactionsDelayNoOtherOrigin(t *testing.T) {
	c := startChain(t, chainOptions{powers: listEqualPowers(targetLaneCount)})
	var small, large []*record
	for range 4 {
		large = append(large, c.nodes[1].submitNew(stream.MaxTransactionBytes, 1))
		small = append(small, c.offerLoad(c.nodes[2:], 200, time.Second)...)
	}
	c.requireAcceptance(time.Second, large...)
	c.requireAcceptance(time.Second, small...)
	for _, next := range slices.Concat(small, large) {
		requireWithin(t, "milliseconds until the commit", int((next.committedAt - next.submittedAt).Milliseconds()), 0, 3000)
	}
}

func TestSequentialClientWaitsForNoPeriod(t *testing.T) {
	for _, options := range []chainOptions{
		{powers: listEqualPowers(1)}, {powers: listEqualPowers(4), siteCount: 1},
		{powers: listEqualPowers(4), siteCount: 4, roundTrip: 6 * time.Millisecond},
	} {
		c := startChain(t, options)
		const transactionCount = 200
		startedAt := c.Now()
		for range transactionCount {
			submitted := c.nodes[0].submitNew(testTransactionBytes, 1)
			for submitted.acceptedAt == 0 && c.Now() < startedAt+time.Minute {
				c.Run(time.Millisecond)
			}
		}
		requireWithin(t, "milliseconds per transaction", int((c.Now()-startedAt).Milliseconds()/transactionCount), 1, 10)
	}
}

// TestLagLowersRateLimit has uplinks that carry half of the capacity, and no node reports a load.
func TestLagLowersRateLimit(t *testing.T) {
	const offeredRate, uplinkRate = 10_000, 1.2e6
	for seed := range uint64(2) {
		c := startChain(t, chainOptions{seed: seed, powers: listEqualPowers(6)})
		for _, node := range c.nodes {
			node.UplinkRate, node.Mesh.Self.UplinkRate = uplinkRate, uplinkRate
		}
		c.offerLoad(c.nodes, offeredRate, 10*time.Second)
		admitted := slices.DeleteFunc(c.offerLoad(c.nodes, offeredRate, 10*time.Second), func(r *record) bool {
			return r.refusal != nil
		})
		const linkRate = uplinkRate / testTransactionBytes
		requireWithin(t, "admitted rate", len(admitted)/10, linkRate/2, linkRate)
		c.requireAcceptance(10*time.Second, admitted...)
	}
}

func TestExcessiveCapacityAllowsNoBurst(t *testing.T) {
	const transactionBytes = 20 << 10
	c := startChain(t, chainOptions{powers: listEqualPowers(4), capacityBytes: 64 << 20})
	for range initialRateLimit * 4 / transactionBytes {
		c.nodes[c.Random.IntN(len(c.nodes))].submitNew(transactionBytes, 1)
	}
	c.Run(tickInterval)
	requireWithin(t, "sealed bytes", c.nodes[0].deliveredBytes, initialRateLimit/2, 3*initialRateLimit/2)
	c.waitForCommits(5*time.Second, c.records...)
}

// Clients hold a backlog after an overload, and each node takes all that it admits at once.
func TestBacklogOfClientsDoesNotFloodLanes(t *testing.T) {
	const maxRequestCount = 2000
	c := startChain(t, chainOptions{powers: listEqualPowers(12), capacityBytes: smallCapacityBytes})
	c.offerLoad(c.nodes, 2*smallCapacityRate, 5*time.Second)
	var admitted []*record
	for range 40 {
		for _, node := range c.nodes {
			for range maxRequestCount {
				next := node.submitNew(testTransactionBytes, 1)
				if next.refusal != nil {
					break
				}
				admitted = append(admitted, next)
			}
		}
		c.Run(250 * time.Millisecond)
	}
	requireWithin(t, "admitted rate", len(admitted)/10, smallCapacityRate*7/10, smallCapacityRate*11/10)
	c.requireAcceptance(hardQueueDelay, admitted...)
}

func TestLoadOfIdleLanesDoesNotLowerRateLimit(t *testing.T) {
	c := startChain(t, chainOptions{powers: listEqualPowers(4)})
	for _, node := range c.nodes {
		node.Mesh.Self.Load = 1
	}
	c.Run(3 * time.Second)
	for _, node := range c.nodes {
		node.Mesh.Self.Load = 0.5
	}
	c.requireAcceptance(600*time.Millisecond, c.offerLoad(c.nodes, 5000, 2*time.Second)...)
}

func TestLagAfterBurstLowersLimitFromBurstRate(t *testing.T) {
	const burstRate, pauseRate = 1 << 20, 200 << 10
	limits := capacity{congestedRate: math.Inf(1)}
	limits.applyCommit(Commit{CapacityBytes: 4 << 20, BlockInterval: time.Second}, 0)
	for index, rate := range []int{burstRate, pauseRate, pauseRate} {
		limits.observedBytes = rate / int(time.Second/tickInterval)
		limits.updateRates(strain{medianLag: 0.6 * float64(index)}, time.Duration(index)*tickInterval)
	}
	requireWithin(t, "rate limit", int(limits.rateLimit), burstRate*6/10, burstRate*85/100)
}

// Prices rise steadily, and the lanes have far more capacity than the load needs.
func TestHaltAdmitsLittleAfterItsFirstIntervals(t *testing.T) {
	const transactionBytes, stepCount, bytesPerSecond = 2000, 200, 400_000
	c := startChain(t, chainOptions{powers: listEqualPowers(8)})
	c.isHalted = true
	for step := range stepCount {
		for range bytesPerSecond / transactionBytes / 10 {
			c.nodes[c.Random.IntN(len(c.nodes))].submitNew(transactionBytes, Price(100+step))
		}
		c.Run(100 * time.Millisecond)
	}
	expectedBytes := maxSavedBlockCount*bytesPerSecond + maxHaltBytes
	requireWithin(t, "admitted bytes", countAdmitted(c.records)*transactionBytes, expectedBytes*2/3, expectedBytes*5/4)
}
