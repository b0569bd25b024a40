package lane

import (
	"errors"
	"testing"
	"time"
)

// waitForLane retries a submission as the pool does, and returns the first one that is not told to wait.
func (n *testNode) waitForLane() *record {
	for {
		if submitted := n.submitNew(testTransactionBytes, 1); !errors.Is(submitted.refusal, ErrLanePending) {
			return submitted
		}
		n.chain.Run(100 * time.Millisecond)
	}
}

func TestSlowHandshakeOnlyDelaysSubmissions(t *testing.T) {
	for _, isHalted := range []bool{false, true} {
		c := startChain(t, chainOptions{powers: listEqualPowers(4), siteCount: 1})
		c.isHalted = isHalted
		// Each restart starts a new wait.
		for range 2 {
			c.Run(10 * time.Second)
			c.nodes[3].Restart()
			for _, node := range c.Nodes[:3] {
				c.Connect(node, c.Nodes[3], 20*time.Millisecond)
			}
			c.Run(300 * time.Millisecond)
			submitted := c.nodes[1].waitForLane()
			if submitted.refusal != nil {
				t.Fatalf("refusal is %v with isHalted %v, expected none", submitted.refusal, isHalted)
			}
			c.waitUntil(2*time.Second, "acceptance", func() bool { return submitted.acceptedAt != 0 })
		}
	}
}

func TestLossOfOtherSiteOnlyDelaysSubmissionsWhileChainCommits(t *testing.T) {
	c := startChain(t, chainOptions{powers: listEqualPowers(6)})
	c.isolateSites()
	c.Run(100 * time.Millisecond)
	c.requireAcceptance(2*time.Second, c.nodes[2].waitForLane())
}

func TestWaitForLaneIsBounded(t *testing.T) {
	for name, test := range map[string]struct {
		applyFault func(c *testChain)
		maxDelay   time.Duration
	}{
		"silent node": {func(c *testChain) {
			c.nodes[2].SetSilent(true)
			c.Run(2 * time.Second)
		}, 0},
		"isolated site": {func(c *testChain) {
			c.isHalted = true
			c.isolateSites()
			c.Run(time.Second)
		}, 2500 * time.Millisecond},
		"unproven peers": {func(c *testChain) {
			c.isHalted = true
			c.isolateSites()
			var reconnect func()
			reconnect = func() {
				c.Connect(c.Nodes[1], c.Nodes[2], 20*time.Millisecond)
				c.Schedule(time.Second, reconnect)
			}
			reconnect()
			c.Run(100 * time.Millisecond)
		}, maxLaneWait + 200*time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			c := startChain(t, chainOptions{powers: listEqualPowers(6)})
			test.applyFault(c)
			startedAt := c.Now()
			err := c.nodes[2].waitForLane().refusal
			if delay := c.Now() - startedAt; !errors.Is(err, ErrCutOff) || delay > test.maxDelay {
				t.Fatalf("refusal is %v after %v, expected ErrCutOff within %v", err, delay, test.maxDelay)
			}
		})
	}
}

func TestIsolatedSiteRefusesAfterOneMissedCommit(t *testing.T) {
	c := startChain(t, chainOptions{powers: listEqualPowers(12)})
	c.offerLoad(c.nodes, 200, 3*time.Second)
	c.isHalted = true
	for index := 1; index < len(c.nodes); index += 2 {
		c.nodes[index].SetSilent(true)
	}
	c.Run(1600 * time.Millisecond)
	if err := c.nodes[2].submitNew(testTransactionBytes, 1).refusal; !errors.Is(err, ErrCutOff) ||
		errors.Is(err, ErrLanePending) {
		t.Fatalf("refusal is %v, expected ErrCutOff without a wait", err)
	}
}

func TestHighFeePassesLanesThatAHaltHasFilled(t *testing.T) {
	c := startChain(t, chainOptions{powers: listEqualPowers(4), capacityBytes: 100_000})
	c.isHalted = true
	c.offerLoad(c.nodes[:1], 1000, 10*time.Second)
	submitted := c.nodes[0].submitNew(testTransactionBytes, 1000)
	c.waitUntil(time.Second, "acceptance", func() bool { return submitted.acceptedAt != 0 })
}

func TestIdleLanesStayOpenWithShortBlockIntervals(t *testing.T) {
	c := startChain(t, chainOptions{powers: listEqualPowers(4)})
	for range 200 {
		c.commit.Height++
		for _, node := range c.nodes {
			node.Call(func() { node.HandleCommit(c.commit) })
		}
		c.Run(25 * time.Millisecond)
		if count := len(c.listOwners()); count != 4 {
			t.Fatalf("%d lanes are open at height %d, expected 4", count, c.commit.Height)
		}
	}
}

func TestRisingPricesLeaveBoundedOutbox(t *testing.T) {
	const capacityBytes = 300_000
	c := startChain(t, chainOptions{powers: listEqualPowers(4), capacityBytes: capacityBytes})
	var records []*record
	for step := range 1000 { // Twice the capacity.
		records = append(records, c.nodes[1].submitNew(capacityBytes/25, Price(1+step)))
		c.Run(20 * time.Millisecond)
	}
	c.waitForCommits(time.Minute, records...)
	for index, next := range records {
		if delay := next.committedAt - next.submittedAt; next.refusal == nil && delay > 2*maxOutboxDelay {
			t.Fatalf("transaction %d commits after %v, expected at most %v", index, delay, 2*maxOutboxDelay)
		}
	}
	if count := countAdmitted(records); count < len(records)*2/5 {
		t.Fatalf("%d of %d transactions are admitted, expected about half", count, len(records))
	}
}

func TestLateEchoEndsTheAvoidanceOfItsLane(t *testing.T) {
	c := startChain(t, chainOptions{powers: followerPowers, siteCount: 5})
	origin := c.nodes[4]
	submitted := origin.submitNew(testTransactionBytes, 1)
	c.waitUntil(time.Second, "a submission", func() bool { return len(origin.origin.entries) > 0 })
	lane := origin.origin.entries[0].lane
	for _, node := range c.nodes {
		if node.ID == lane.Lane.Owner {
			node.owner.flushedAt = node.Mesh.Now() + 2*echoTimeout
		}
	}
	c.waitUntil(2*echoTimeout, "a timeout", func() bool { return lane.avoidedUntil > origin.Mesh.Now() })
	c.Run(2*echoTimeout + refusalPenalty)
	if submitted.committedAt == 0 || lane.avoidedUntil > origin.Mesh.Now() {
		t.Fatalf("committedAt is %v and avoidedUntil %v, expected both past", submitted.committedAt, lane.avoidedUntil)
	}
}
