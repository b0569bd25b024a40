// Package meshtest runs the pure protocols of many nodes in one goroutine, on a simulated clock. Equal seeds give equal
// runs. Links have a delay and a rate, and computation takes no time.
package meshtest

import (
	"container/heap"
	"math/rand/v2"
	"time"

	"github.com/haltsafe/haltsafe/internal/mesh"
)

// conditionInterval is the simulated time between two evaluations of a RunUntil condition.
const conditionInterval = 10 * time.Millisecond

// Network is a set of nodes, their connections and their pending events.
type Network struct {
	Nodes  []*Node
	Random *rand.Rand
	// Closures lists every Mesh.Disconnect. Such nodes stay apart until the test connects them.
	Closures []Closure

	now        time.Duration
	events     eventQueue
	eventCount int
	nodesByID  map[mesh.NodeID]*Node
}

// Closure records that Node has disconnected Peer.
type Closure struct {
	Node, Peer *Node
	Reason     error
}

type event struct {
	time   time.Duration
	number int
	run    func()
}

type eventQueue []event

func (q eventQueue) Len() int      { return len(q) }
func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q *eventQueue) Push(x any)   { *q = append(*q, x.(event)) }

func (q eventQueue) Less(i, j int) bool {
	return q[i].time < q[j].time || q[i].time == q[j].time && q[i].number < q[j].number
}

func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

// NewNetwork returns a network without nodes.
func NewNetwork(seed uint64) *Network {
	return &Network{Random: rand.New(rand.NewPCG(seed, 0)), nodesByID: map[mesh.NodeID]*Node{}}
}

// Now returns the time since NewNetwork.
func (n *Network) Now() time.Duration { return n.now }

// Schedule calls run after delay, outside any node's event loop.
func (n *Network) Schedule(delay time.Duration, run func()) {
	n.eventCount++
	heap.Push(&n.events, event{n.now + delay, n.eventCount, run})
}

// Run advances the clock by duration.
func (n *Network) Run(duration time.Duration) {
	end := n.now + duration
	for len(n.events) > 0 && n.events[0].time <= end {
		next := heap.Pop(&n.events).(event)
		n.now = next.time
		next.run()
	}
	n.now = end
}

// RunUntil advances the clock until condition holds, or by timeout, and reports whether it holds.
func (n *Network) RunUntil(timeout time.Duration, condition func() bool) bool {
	for end := n.now + timeout; !condition(); n.Run(conditionInterval) {
		if n.now >= end {
			return false
		}
	}
	return true
}

// Connect joins two running nodes, in place of any connection between them.
func (n *Network) Connect(a, b *Node, roundTrip time.Duration) {
	n.Disconnect(a, b)
	a.links[b], b.links[a] = &link{roundTrip: roundTrip}, &link{roundTrip: roundTrip}
	a.addPeer(b)
	b.addPeer(a)
}

// ConnectRandomly lets each node dial up to dialCount running nodes to which it is not connected.
func (n *Network) ConnectRandomly(dialCount int, getRoundTrip func(a, b *Node) time.Duration) {
	for _, dialer := range n.Nodes {
		dialer.DialRandomly(dialCount, getRoundTrip)
	}
}

// Disconnect ends a connection at both ends, and loses its packets in flight.
func (n *Network) Disconnect(a, b *Node) {
	delete(a.links, b)
	delete(b.links, a)
	a.Call(func() { a.Mesh.RemovePeer(b.ID) })
	b.Call(func() { b.Mesh.RemovePeer(a.ID) })
}
