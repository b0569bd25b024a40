package overlay

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/p2p/overlay/graph"
)

const (
	stepDuration   = 250 * time.Millisecond
	connectTimeout = 2 * time.Second
	regionCount    = 3
)

type testNode struct {
	*Selector
	description             Peer
	index, region           int
	isStopped, isUndialable bool
	pendingDials            []pendingDial
	// handshakeCount counts inbound handshakes.
	handshakeCount int
}

type pendingDial struct {
	Dial
	endsAt      time.Duration
	isReachable bool
}

// testNetwork runs selectors in steps. A dial takes one step, or its timeout if it fails.
type testNetwork struct {
	*testing.T
	random     *rand.Rand
	validators *chain.ValidatorSet
	nodes      []*testNode
	now        time.Duration
	isCut      func(first, second *testNode) bool
	closeCount int
}

// runSeeds calls test with networks that have one node per entry of powers, and the first node as their seed.
func runSeeds(t *testing.T, powers []int64, test func(*testNetwork)) {
	t.Parallel()
	validators := chaintest.NewChain(powers...).State.Validators
	for seed := range uint64(2) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			network := &testNetwork{T: t, random: rand.New(rand.NewPCG(seed, 0)), validators: validators}
			for index := range powers {
				network.addNode(validators.At(index).Address)
			}
			test(network)
		})
	}
}

func listEqualPowers(count int) []int64 { return slices.Repeat([]int64{30}, count) }

func (n *testNetwork) addNode(validators ...chain.Address) *testNode {
	index, id := len(n.nodes), ID{byte(n.random.Uint32())}
	binary.BigEndian.PutUint16(id[1:], uint16(index))
	node := &testNode{
		Selector: NewSelector(id, n.random), index: index, region: index % regionCount,
		description: Peer{ID: id, Validators: validators, Subnet: fmt.Sprint(index)},
	}
	node.SetValidators(n.validators)
	node.SetOwnValidators(validators)
	if index > 0 {
		node.AddConfigured(n.nodes[0].self, "seed", false)
	}
	n.nodes = append(n.nodes, node)
	return node
}

func (n *testNetwork) getNode(id ID) *testNode { return n.nodes[binary.BigEndian.Uint16(id[1:])] }

func (n *testNetwork) isReachable(first, second *testNode) bool {
	return !first.isStopped && !second.isStopped && (n.isCut == nil || !n.isCut(first, second))
}

func (n *testNetwork) addRecords(node *testNode, records ...[]byte) {
	for _, record := range records {
		if id := ID(record); node.IsNews(id, 1, false) {
			node.AddAddress(Address{id, "learned", 1, n.getNode(id).description.Validators, record})
		}
	}
}

func (n *testNetwork) closeLink(first, second *testNode, outcome Outcome) {
	n.closeCount++
	first.RemovePeer(n.now, second.self, outcome)
	second.RemovePeer(n.now, first.self, outcome)
}

func (n *testNetwork) finishDial(node *testNode, dial pendingDial) {
	target, roundTrip := n.getNode(dial.ID), time.Millisecond
	if !dial.isReachable {
		node.FailDial(n.now, dial.ID, OutcomeFailed)
		return
	}
	if node.region != target.region {
		roundTrip = 100 * time.Millisecond
	}
	node.RecordRoundTrip(dial.ID, roundTrip)
	if dial.MaxRoundTrip != 0 && roundTrip > dial.MaxRoundTrip {
		node.FailDial(n.now, dial.ID, OutcomeDistant)
		return
	}
	target.handshakeCount++
	n.addRecords(target, node.self[:])
	n.addRecords(node, target.self[:])
	if node.findPeer(dial.ID) != nil { // Both have dialed.
		node.FailDial(n.now, dial.ID, OutcomeDeclined)
		return
	}
	outbound := target.description
	outbound.IsOutbound = true
	node.AddPeer(n.now, outbound)
	declined, isAdmitted := target.AddPeer(n.now, node.description)
	if !isAdmitted {
		declined = []ID{node.self}
	}
	for _, id := range declined {
		n.addRecords(n.getNode(id), target.SampleRecords(n.now)...)
		n.closeLink(target, n.getNode(id), OutcomeDeclined)
	}
}

func (n *testNetwork) stepNode(node *testNode) {
	for _, connected := range slices.Clone(node.peers) {
		if other := n.getNode(connected.ID); !n.isReachable(node, other) {
			n.closeLink(node, other, OutcomeFailed)
		}
	}
	node.pendingDials = slices.DeleteFunc(node.pendingDials, func(dial pendingDial) bool {
		if dial.endsAt <= n.now {
			n.finishDial(node, dial)
		}
		return dial.endsAt <= n.now
	})
	actions := node.Plan(n.now)
	for _, id := range actions.Closures {
		n.closeLink(node, n.getNode(id), OutcomeDeclined)
	}
	for _, id := range actions.Requests {
		n.addRecords(node, n.getNode(id).SampleRecords(n.now)...)
	}
	for _, dial := range actions.Dials {
		target := n.getNode(dial.ID)
		pending := pendingDial{dial, n.now, n.isReachable(node, target) && !target.isUndialable}
		if !pending.isReachable && dial.MaxRoundTrip != 0 {
			pending.endsAt += ProbeTimeout
		} else if !pending.isReachable {
			pending.endsAt += connectTimeout
		}
		node.pendingDials = append(node.pendingDials, pending)
	}
}

// runFor checks the degree of each node at each step.
func (n *testNetwork) runFor(duration time.Duration) {
	for end := n.now + duration; n.now < end; n.now += stepDuration {
		for _, index := range n.random.Perm(len(n.nodes)) {
			if node := n.nodes[index]; !node.isStopped {
				n.stepNode(node)
				require.LessOrEqual(n, len(node.peers), MaxDegree)
			}
		}
	}
}

// buildGraph returns the links among nodes.
func (n *testNetwork) buildGraph(nodes []*testNode) graph.Graph {
	links := graph.Graph{}
	for _, node := range nodes {
		links[node.index] = nil
		for _, connected := range node.peers {
			links[node.index] = append(links[node.index], n.getNode(connected.ID).index)
		}
	}
	links.DeleteOneWayLinks()
	return links
}

// requireMesh checks the links among nodes, without the help of any other node.
func (n *testNetwork) requireMesh(nodes []*testNode, minDegree int) {
	n.Helper()
	links := n.buildGraph(nodes)
	require.True(n, links.IsConnected())
	require.GreaterOrEqual(n, links.ListDegrees()[0], minDegree)
	require.LessOrEqual(n, links.ComputeDiameter(), 4)
}

func (n *testNetwork) listRegion(region int) []*testNode {
	return slices.DeleteFunc(slices.Clone(n.nodes), func(node *testNode) bool { return node.region != region })
}

// countLinks returns the number of links whose dialer and acceptor match.
func (n *testNetwork) countLinks(matches func(dialer, acceptor *testNode) bool) (count int) {
	for _, node := range n.nodes {
		for _, connected := range node.peers {
			if connected.IsOutbound && matches(node, n.getNode(connected.ID)) {
				count++
			}
		}
	}
	return count
}
