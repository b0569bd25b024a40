package lane

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/klauspost/compress/s2"

	"github.com/haltsafe/haltsafe/internal/lane/batch"
	"github.com/haltsafe/haltsafe/internal/stream"
)

func requireUnaccepted(t *testing.T, records ...*record) {
	t.Helper()
	for index, next := range records {
		if next.refusal != nil || next.acceptedAt != 0 {
			t.Fatalf("transaction %d has refusal %v and acceptedAt %v, expected it to wait", index, next.refusal,
				next.acceptedAt)
		}
	}
}

// requireOrder compares the first release of each transaction at the proposer.
func (c *testChain) requireOrder(expected ...*record) {
	c.t.Helper()
	var indexes []int
	for _, next := range expected {
		indexes = append(indexes, slices.Index(c.nodes[0].released, next))
	}
	if indexes[0] < 0 || !slices.IsSorted(indexes) {
		c.t.Fatalf("release indexes are %v, expected ascending ones from 0", indexes)
	}
}

// submitLost returns a transaction whose first submission every owner has dropped.
func (c *testChain) submitLost(origin *testNode) *record {
	for _, node := range c.nodes {
		node.isCensoring = true
	}
	lost := origin.submitNew(testTransactionBytes, 1)
	c.Run(150 * time.Millisecond)
	for _, node := range c.nodes {
		node.isCensoring = false
	}
	return lost
}

// followerPowers has four validators and a follower, which owns no lane.
var followerPowers = []int64{10, 10, 10, 10, 0}

func TestAcceptanceWaitsForAnotherSite(t *testing.T) {
	c := startChain(t, chainOptions{powers: listEqualPowers(6), roundTrip: 100 * time.Millisecond})
	setOtherSiteSilent := func(isSilent bool) {
		c.isHalted = isSilent // Half of the power is there.
		for index := 1; index < len(c.nodes); index += 2 {
			c.nodes[index].SetSilent(isSilent)
		}
	}
	setOtherSiteSilent(true)
	// The origin avoids every lane but that of a neighbor in its site, and the size requests an acknowledgement.
	origin := c.nodes[2]
	for _, view := range origin.table.views {
		if view.Lane.Owner != c.nodes[4].ID {
			view.avoidedUntil = c.Now() + time.Second
		}
	}
	submitted := origin.submitNew(16<<10, 1)
	c.Run(5 * time.Second)
	c.requireOrder(submitted)
	requireUnaccepted(t, submitted)
	setOtherSiteSilent(false)
	c.waitForCommits(5*time.Second, submitted)
}

func TestAcceptanceWaitsForPredecessors(t *testing.T) {
	c := startChain(t, chainOptions{powers: followerPowers})
	first := c.submitLost(c.nodes[4])
	second := c.nodes[4].submitNew(testTransactionBytes, 1)
	c.waitUntil(500*time.Millisecond, "a complete second entry", func() bool {
		entries := c.nodes[4].origin.entries
		return len(entries) == 2 && entries[1].isComplete
	})
	requireUnaccepted(t, first, second)
	c.waitForCommits(3*time.Second, first, second)
	c.requireOrder(first, second)
}

func TestRestartBeginsNewIncarnationWithTheDisk(t *testing.T) {
	c := startChain(t, chainOptions{powers: followerPowers})
	origin := c.nodes[4]
	c.isHalted = true
	records := c.offerLoad([]*testNode{origin}, 100, time.Second)
	c.waitUntil(time.Second, "acceptance", func() bool { return len(origin.unaccepted) == 0 })
	for _, node := range c.nodes {
		node.Restart()
	}
	origin.Call(func() {
		for _, restored := range records {
			restored.lanes, restored.sequence = origin.Lanes, origin.AppendTransaction(restored.content, restored.price)
		}
	})
	c.ConnectRandomly(4, c.getRoundTrip)
	c.waitUntil(5*time.Second, "a lane", func() bool { return !origin.GetStatus().IsCutOff })
	records, c.isHalted = append(records, origin.submitNew(testTransactionBytes, 1)), false
	c.waitForCommits(3*time.Second, records...)
	c.requireOrder(records...)

	// Equal content at an equal height must not give the ID that another start has used.
	var ids []stream.ID
	for range 2 {
		origin.Restart()
		origin.Call(func() {
			origin.AppendTransaction(records[0].content, 1)
			origin.origin.flushEntries()
		})
		ids = append(ids, origin.origin.entries[0].ID)
	}
	if ids[0] == ids[1] {
		t.Fatalf("two starts have sealed entry %x", ids[0])
	}
}

func TestDroppedTransactionBreaksNoLink(t *testing.T) {
	c := startChain(t, chainOptions{powers: followerPowers})
	origin := c.nodes[4]
	dropped := c.submitLost(origin)
	first, unsealed := origin.submitNew(testTransactionBytes, 1), origin.submitNew(testTransactionBytes, 1)
	c.commitTransaction(unsealed)
	c.Run(200 * time.Millisecond)
	// The entry of first links to one that is in no lane yet, and now loses its only transaction.
	c.commitTransaction(dropped)
	second := origin.submitNew(testTransactionBytes, 1)
	c.waitForCommits(3*time.Second, first, second)
	c.requireOrder(first, second)
}

func TestOriginResealsAfterLossOfCompleteEntries(t *testing.T) {
	c := startChain(t, chainOptions{powers: followerPowers})
	c.isHalted = true
	first := c.nodes[1].submitNew(testTransactionBytes, 1)
	c.Run(time.Second)
	c.nodes[0].released, c.isHalted = nil, false
	c.nodes[0].receiver.Reset()
	second := c.nodes[1].submitNew(testTransactionBytes, 1)
	c.waitForCommits((2*minAuditBlockCount+2)*time.Second, first, second)
	c.requireOrder(first, second)
}

func TestOwnerSealsNoForgedEntry(t *testing.T) {
	c := startChain(t, chainOptions{powers: followerPowers})
	forged := c.nodes[4].submitNew(testTransactionBytes, 1)
	forged.isForged = true
	c.requireAcceptance(600*time.Millisecond, c.offerLoad(c.nodes[:4], 100, 3*time.Second)...)
	if forged.committedAt != 0 {
		t.Fatal("a forged transaction has reached the proposer")
	}
}

func TestFaultyLaneIsDropped(t *testing.T) {
	large := stream.Entry{Transactions: [][]byte{make([]byte, stream.MaxTransactionBytes)}}
	for name, body := range map[string][]byte{
		"corrupt compression": {1},
		"excessive size":      s2.Encode(nil, make([]byte, batch.MaxBodyBytes+1)),
		"truncated header":    s2.Encode(nil, []byte{1}),
		"malformed entry":     s2.Encode(nil, append(encodeMessage(batchHeader{}, nil), 1)),
		"excessive rate":      encodeBatchBody(batchHeader{}, []Entry{{Encoded: large.AppendEncoding(nil)}}),
	} {
		t.Run(name, func(t *testing.T) {
			c := startChain(t, chainOptions{powers: followerPowers, capacityBytes: 100_000})
			c.waitForCommits(2*time.Second, c.nodes[0].submitNew(testTransactionBytes, 1))
			faulty := c.nodes[1].owner
			c.nodes[1].Call(func() {
				for range 2 {
					sealed := batch.Seal(faulty.mesh, faulty.tip, body)
					faulty.tip = sealed.Reference
					faulty.transport.PublishBatch(sealed)
				}
			})
			c.waitUntil(2*time.Second, "a dropped lane", func() bool {
				return c.nodes[0].table.findView(faulty.tip.Lane) == nil
			})
			if c.Run(10 * time.Second); c.nodes[0].table.findView(faulty.tip.Lane) != nil {
				t.Fatal("the faulty lane is followed again")
			}
		})
	}
}

func TestCutOffNodeRefusesAtOnce(t *testing.T) {
	c := startChain(t, chainOptions{powers: listEqualPowers(30)})
	origin := c.nodes[1]
	origin.DialRandomly(30, c.getRoundTrip)
	c.offerLoad(c.nodes, 100, 3*time.Second)
	origin.SetSilent(true)
	c.Run(900 * time.Millisecond)
	if err := origin.submitNew(testTransactionBytes, 1).refusal; !errors.Is(err, ErrCutOff) ||
		errors.Is(err, ErrLanePending) {
		t.Fatalf("refusal is %v, expected ErrCutOff without a wait", err)
	}
	c.Run(2 * dropTimeout)
	origin.SetSilent(false)
	c.Run(3 * time.Second)
	c.requireAcceptance(time.Second, origin.submitNew(testTransactionBytes, 1))
}

func TestNodeWithoutLaneIsStartingOnlyAtFirst(t *testing.T) {
	node := startChain(t, chainOptions{powers: listEqualPowers(4)}).nodes[1]
	node.Restart()
	for _, expected := range []bool{true, false} {
		if err := node.submitNew(testTransactionBytes, 1).refusal; !errors.Is(err, ErrCutOff) ||
			errors.Is(err, ErrLanePending) != expected {
			t.Fatalf("refusal is %v, expected ErrCutOff, and ErrLanePending: %v", err, expected)
		}
		node.chain.Run(maxLaneWait)
	}
}

func TestSingleValidatorAcceptsWithAndWithoutFollowers(t *testing.T) {
	for _, powers := range [][]int64{{10}, {10, 0, 0}} {
		c := startChain(t, chainOptions{powers: powers})
		c.requireAcceptance(400*time.Millisecond, c.offerLoad(c.nodes, 10_000, 2*time.Second)...)
	}
}

func TestOriginDoesNotResealDrainingBacklog(t *testing.T) {
	c := startChain(t, chainOptions{powers: followerPowers})
	records := c.offerLoad(c.nodes[1:2], 100, 500*time.Millisecond)
	c.isHalted = true
	records = append(records, c.offerLoad(c.nodes[1:2], 100, time.Second)...)
	for _, next := range records[len(records)-4*minAuditBlockCount:] {
		c.commitTransaction(next)
		c.commit.Height++
		for _, node := range c.nodes {
			node.Call(func() { node.HandleCommit(c.commit) })
		}
		c.Run(time.Second)
	}
	requireWithin(t, "released count", len(c.nodes[0].released), len(records), len(records))
}
