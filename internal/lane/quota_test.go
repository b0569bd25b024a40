package lane

import (
	"testing"
	"time"
)

func (n *testNode) submitMany(count int) (records []*record) {
	for range count {
		records = append(records, n.submitNew(testTransactionBytes, 1))
	}
	return records
}

// A busy sender that changes its node has no share of the recent traffic there.
func TestQuotaGrowsWhileLanesHaveRoom(t *testing.T) {
	c := startChain(t, chainOptions{powers: listEqualPowers(12), capacityBytes: smallCapacityBytes})
	newcomer := c.nodes[0]
	c.offerLoad(c.nodes[1:], smallCapacityRate/4, 2*time.Second)
	newcomer.Call(func() { newcomer.origin.quota.applyUntil(newcomer.Mesh.Now() + quotaLifetime) })
	const count = smallCapacityRate / 5
	requireWithin(t, "admitted count at first", countAdmitted(newcomer.submitMany(count)), 1, count/4)
	c.offerLoad(c.nodes[1:], smallCapacityRate/4, quotaLifetime*3/5)
	c.requireAcceptance(time.Second, newcomer.submitMany(count)...)
}

func TestLateLanesAtOneNodeRefuseNothing(t *testing.T) {
	c := startChain(t, chainOptions{powers: listEqualPowers(12)})
	c.offerLoad(c.nodes[1:], 4000, 2*time.Second)
	lossy := c.nodes[0]
	lossy.Call(func() {
		limits := &lossy.table.capacity
		limits.rateLimit, limits.isLate, limits.drainsUntil = minRateLimit, true, lossy.Mesh.Now()+drainTime
	})
	c.requireAcceptance(time.Second, lossy.submitMany(300)...)
}

func TestLargeRequestDoesNotWaitForSubmitPeriod(t *testing.T) {
	c := startChain(t, chainOptions{powers: listEqualPowers(12)})
	origin := c.nodes[0]
	c.offerLoad(c.nodes[1:], 2000, time.Second) // The lanes are no longer nearly idle.
	origin.submitMany(20)
	c.Run(2 * idleSubmitPeriod)
	origin.submitMany(minBulkBytes/testTransactionBytes + 1)
	c.Run(2 * idleSubmitPeriod)
	if byteCount := origin.origin.unsealedBytes; byteCount >= minBulkBytes {
		t.Fatalf("unsealedBytes is %d, expected under %d", byteCount, minBulkBytes)
	}
}
