package lane

import (
	"cmp"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/haltsafe/haltsafe/internal/lane/batch"
	"github.com/haltsafe/haltsafe/internal/lane/tree"
	"github.com/haltsafe/haltsafe/internal/mesh"
	"github.com/haltsafe/haltsafe/internal/mesh/meshtest"
	"github.com/haltsafe/haltsafe/internal/stream"
)

// A test transaction starts with the index of its record.
const testTransactionBytes = 200

// record is what the test knows of a transaction. Its times are zero until the event.
type record struct {
	content                              []byte
	price                                Price
	isForged                             bool
	origin                               *testNode
	lanes                                *Lanes
	sequence                             stream.Sequence
	refusal                              error
	submittedAt, acceptedAt, committedAt time.Duration
}

// testNode is the Pool of a node, and passes the events of its transport on unless it censors.
type testNode struct {
	*meshtest.Node
	*Lanes
	testHolder
	chain    *testChain
	receiver *stream.Receiver[Entry]
	// released holds the transactions in the order of release, with repetitions.
	released, unaccepted  []*record
	deliveredBytes        int
	isBehind, isCensoring bool
	// interceptSubmission replaces the handling of each submission, as a faulty last hop can.
	interceptSubmission func(owner *testNode, lane batch.LaneID, route batch.Route, payload []byte)
}

// testChain commits, once a second, all that its proposer has released.
type testChain struct {
	*meshtest.Network
	t        *testing.T
	options  chainOptions
	nodes    []*testNode
	records  []*record
	commit   Commit
	isHalted bool
	// contents makes the transactions incompressible.
	contents *rand.ChaCha8
}

type chainOptions struct {
	seed   uint64
	powers []int64
	// Node i is in site i modulo siteCount, which defaults to 2.
	siteCount     int
	roundTrip     time.Duration
	capacityBytes int
	// The last sharedKeyCount nodes belong to one validator.
	sharedKeyCount        int
	hasBackups, hasNonces bool
}

func listEqualPowers(nodeCount int) []int64 { return slices.Repeat([]int64{10}, nodeCount) }

// startChain returns once the lanes have settled. Node 0 is the proposer.
func startChain(t *testing.T, options chainOptions) *testChain {
	t.Helper()
	c := &testChain{
		Network: meshtest.NewNetwork(options.seed), t: t, options: options, contents: rand.NewChaCha8([32]byte{}),
		commit: Commit{Height: 1, CapacityBytes: cmp.Or(options.capacityBytes, 2560<<10), BlockInterval: time.Second},
	}
	for index, power := range options.powers {
		node, nodeOptions := &testNode{chain: c}, meshtest.NodeOptions{Power: power}
		if index >= len(options.powers)-options.sharedKeyCount {
			nodeOptions.Validator[0] = 1
		}
		node.Node = c.AddNode(nodeOptions, node.buildProtocols)
		c.nodes = append(c.nodes, node)
	}
	c.ConnectRandomly(6, c.getRoundTrip)
	c.Schedule(time.Second, c.commitBlock)
	c.Run(12 * time.Second)
	return c
}

func (c *testChain) getRoundTrip(a, b *meshtest.Node) time.Duration {
	if (a.Index-b.Index)%cmp.Or(c.options.siteCount, 2) == 0 {
		return time.Millisecond
	}
	return cmp.Or(c.options.roundTrip, 20*time.Millisecond)
}

func (c *testChain) commitBlock() {
	if c.Schedule(time.Second, c.commitBlock); c.isHalted {
		return
	}
	for _, next := range c.nodes[0].released {
		c.commitTransaction(next)
	}
	c.commit.Height++
	for _, node := range c.nodes {
		if !node.isBehind {
			node.Call(func() { node.HandleCommit(c.commit) })
		}
	}
}

func (c *testChain) commitTransaction(committed *record) {
	if committed.committedAt == 0 {
		if committed.committedAt = c.Now(); committed.lanes == committed.origin.Lanes {
			committed.origin.Call(func() { committed.origin.RemoveTransaction(committed.sequence) })
		}
	}
}

func (c *testChain) waitUntil(timeout time.Duration, description string, condition func() bool) {
	c.t.Helper()
	if !c.RunUntil(timeout, condition) {
		c.t.Fatalf("timeout of %v: expected %s", timeout, description)
	}
}

func (c *testChain) waitForCommits(timeout time.Duration, records ...*record) {
	c.t.Helper()
	c.waitUntil(timeout, "every admitted transaction to be accepted and committed", func() bool {
		return !slices.ContainsFunc(records, func(r *record) bool {
			return r.refusal == nil && (r.acceptedAt == 0 || r.committedAt == 0)
		})
	})
}

// offerLoad submits rate transactions per second at random origins, with a price of 1.
func (c *testChain) offerLoad(origins []*testNode, rate int, duration time.Duration) (records []*record) {
	const stepsPerSecond = 50
	for end := c.Now() + duration; c.Now() < end; c.Run(time.Second / stepsPerSecond) {
		for range rate / stepsPerSecond {
			records = append(records, origins[c.Random.IntN(len(origins))].submitNew(testTransactionBytes, 1))
		}
	}
	return records
}

// listOwners returns those of the open lanes that node 0 follows, by rank.
func (c *testChain) listOwners() (owners []*testNode) {
	for _, view := range c.nodes[0].table.views {
		owner := c.nodes[slices.IndexFunc(c.nodes, func(node *testNode) bool { return node.ID == view.Lane.Owner })]
		if c.nodes[0].table.isOpen(view) && owner.Mesh != nil {
			owners = append(owners, owner)
		}
	}
	return owners
}

func excludeNodes(nodes []*testNode, excluded ...*testNode) []*testNode {
	return slices.DeleteFunc(slices.Clone(nodes), func(node *testNode) bool { return slices.Contains(excluded, node) })
}

func countAdmitted(records []*record) (admittedCount int) {
	for _, next := range records {
		if next.refusal == nil {
			admittedCount++
		}
	}
	return admittedCount
}

// requireAcceptance requires that all records commit, and that 99% are accepted within maxDelay.
func (c *testChain) requireAcceptance(maxDelay time.Duration, records ...*record) {
	c.t.Helper()
	c.waitForCommits(20*time.Second, records...)
	var delays []time.Duration
	for index, next := range records {
		if next.refusal != nil {
			c.t.Fatalf("transaction %d of %d is refused: %v", index, len(records), next.refusal)
		}
		delays = append(delays, next.acceptedAt-next.submittedAt)
	}
	slices.Sort(delays)
	if delay := delays[len(delays)*99/100]; delay > maxDelay {
		c.t.Fatalf("p99 of acceptance is %v, expected at most %v", delay, maxDelay)
	}
}

func (n *testNode) buildProtocols(node *mesh.Mesh) {
	n.released, n.unaccepted = nil, nil
	n.receiver = stream.NewReceiver[Entry](stream.Limits{MaxWaitingBytes: 64 << 20, MaxReleasedCount: 1 << 20})
	n.Lanes = New(node, n, func(batch.Listener) batch.Transport { return tree.New(node, n) })
	if n.chain.options.hasBackups {
		n.node = n
		n.confirmedKey, n.backups = 0, n.NewBackups(&n.testHolder)
	}
	n.HandleCommit(n.chain.commit)
}

func (c *testChain) addRecord(origin *testNode, byteCount int, price Price) *record {
	next := &record{content: make([]byte, byteCount), price: price, origin: origin, submittedAt: c.Now()}
	_, _ = c.contents.Read(next.content)
	binary.BigEndian.PutUint32(next.content, uint32(len(c.records)))
	c.records = append(c.records, next)
	return next
}

func (n *testNode) submitNew(byteCount int, price Price) *record {
	next := n.chain.addRecord(n, byteCount, price)
	next.lanes = n.Lanes
	n.Call(func() {
		var minPrice Price
		switch minPrice, next.refusal = n.GetMinPrice(); {
		case next.refusal != nil:
		case price < minPrice:
			next.refusal = &CongestionError{price, minPrice}
		default:
			next.sequence, n.unaccepted = n.AppendTransaction(next.content, price), append(n.unaccepted, next)
		}
	})
	return next
}

func (n *testNode) getRecord(transaction []byte) *record {
	return n.chain.records[binary.BigEndian.Uint32(transaction)]
}

func (n *testNode) HandleSubmission(lane batch.LaneID, isStaked bool, route batch.Route, payload []byte) {
	if n.interceptSubmission != nil {
		n.interceptSubmission(n, lane, route, payload)
	} else if !n.isCensoring {
		n.Lanes.HandleSubmission(lane, isStaked, route, payload)
	}
}

func (n *testNode) CheckEntries(entries []Entry, finish func([]Verdict)) {
	verdicts := make([]Verdict, len(entries))
	for index, entry := range entries {
		verdicts[index] = Verdict{true, n.getRecord(entry.Transactions[0]).price}
		for _, transaction := range entry.Transactions {
			checked := n.getRecord(transaction)
			verdicts[index] = Verdict{verdicts[index].IsValid && !checked.isForged, min(verdicts[index].Price, checked.price)}
		}
	}
	n.Mesh.StartJob(func() {}, func() { finish(verdicts) })
}

func (n *testNode) DeliverEntries(_ batch.Reference, entries []Entry) {
	n.deliveredBytes += sumBytes(entries)
	for _, entry := range entries {
		link := stream.Link{ID: entry.ID, Previous: entry.Previous}
		for _, released := range n.receiver.Add(nil, link, entry, len(entry.Encoded), n.chain.commit.Height) {
			for _, transaction := range released.Transactions {
				n.released = append(n.released, n.getRecord(transaction))
			}
		}
	}
}

func (n *testNode) AcceptTransactions(last stream.Sequence) {
	for ; len(n.unaccepted) > 0 && n.unaccepted[0].sequence <= last; n.unaccepted = n.unaccepted[1:] {
		n.unaccepted[0].acceptedAt = n.chain.Now()
	}
}
