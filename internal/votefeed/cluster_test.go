package votefeed_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/mesh"
	"github.com/haltsafe/haltsafe/internal/mesh/feed"
	"github.com/haltsafe/haltsafe/internal/mesh/meshtest"
	"github.com/haltsafe/haltsafe/internal/votefeed"
)

const roundTrip = 20 * time.Millisecond

var testBlockID = chaintest.NewBlockID("block")

// testNode records what its protocol delivers.
type testNode struct {
	*meshtest.Node
	votes      *votefeed.Votes
	signers    map[chain.Message]chain.Bitmap
	conflicts  []int
	peerHeight int64
	onVotes    func(*chain.VoteGroup)
}

func (n *testNode) OnVotes(group *chain.VoteGroup) {
	signers := n.signers[group.Message]
	signers.Merge(group.Signers)
	n.signers[group.Message] = signers
	if n.onVotes != nil {
		n.onVotes(group)
	}
}

func (n *testNode) OnConflict(index int, _, _ chain.SignedMessage) {
	n.conflicts = append(n.conflicts, index)
}

func (n *testNode) OnPeerHeight(_ mesh.NodeID, height int64) { n.peerHeight = height }

func (n *testNode) publishVotes(groups ...*chain.VoteGroup) {
	n.Call(func() {
		for _, group := range groups {
			n.votes.PublishVotes(group)
		}
	})
}

func (n *testNode) getCommit(height int64) (commit *chain.VoteGroup) {
	n.Call(func() { commit = n.votes.GetCommit(height) })
	return commit
}

func (n *testNode) withholdVotes() {
	n.Mesh.IsWithheld = func(id mesh.ProtocolID, header []byte) bool {
		return id == mesh.ProtocolVotes && header[0] == votefeed.KindForwarded
	}
}

type cluster struct {
	*meshtest.Network
	*chaintest.Chain
	t     testing.TB
	nodes []*testNode
}

// newCluster returns unconnected nodes at the first height of a chain with validators of equal power.
func newCluster(t testing.TB, seed uint64, nodeCount, validatorCount int) *cluster {
	c := &cluster{
		Network: meshtest.NewNetwork(seed), Chain: chaintest.NewChain(slices.Repeat([]int64{1}, validatorCount)...), t: t,
	}
	for range nodeCount {
		c.addNode(meshtest.NodeOptions{Power: 1})
	}
	return c
}

func (c *cluster) addNode(options meshtest.NodeOptions) *testNode {
	node := &testNode{signers: map[chain.Message]chain.Bitmap{}}
	node.Node = c.AddNode(options, func(m *mesh.Mesh) {
		m.Self.ChainID = chaintest.ChainID
		node.votes = votefeed.New(m, feed.New(m), node)
		node.votes.SetState(c.State, nil)
	})
	c.nodes = append(c.nodes, node)
	return node
}

func (c *cluster) connectRandomly(dialCount int) {
	c.ConnectRandomly(dialCount, func(_, _ *meshtest.Node) time.Duration { return roundTrip })
	c.Run(time.Second)
}

func (c *cluster) connectInLine() {
	for index, node := range c.nodes[1:] {
		c.Connect(c.nodes[index].Node, node.Node, roundTrip)
	}
	c.Run(time.Second)
}

func (c *cluster) signVotes(message chain.Message, indexes ...int) *chain.VoteGroup {
	return c.SignGroup(c.State.Validators, message, indexes...)
}

// sendVotes bypasses the store of from, and returns once to has handled the votes.
func (c *cluster) sendVotes(from, to *testNode, groups ...*chain.VoteGroup) {
	from.Call(func() {
		for _, group := range groups {
			from.votes.SendVotesTo(from.Mesh.FindPeer(to.ID), group)
		}
	})
	c.Run(4 * roundTrip)
}

func (c *cluster) waitForVotes(timeout time.Duration, message chain.Message, count int, nodes ...*testNode) {
	c.t.Helper()
	isIncomplete := func(node *testNode) bool { return node.signers[message].Count() < count }
	if !c.RunUntil(timeout, func() bool { return !slices.ContainsFunc(nodes, isIncomplete) }) {
		node := nodes[slices.IndexFunc(nodes, isIncomplete)]
		c.t.Fatalf("%v has %d votes for %v after %v, expected %d", node, node.signers[message].Count(), message, timeout,
			count)
	}
	require.Empty(c.t, c.Closures)
}

// getState returns the state after height.
func (c *cluster) getState(height int64) *chain.State {
	state := *c.State
	state.Height, state.LastValidators = height, state.Validators
	return &state
}

func newVote(height int64, round int32, step chain.Step, block chain.BlockID) chain.Message {
	return chain.Message{Position: chain.Position{Height: height, Round: round, Step: step}, Block: block}
}

func listIndexes(count int) (indexes []int) {
	for index := range count {
		indexes = append(indexes, index)
	}
	return indexes
}

// failOnMessage returns a mesh.Mesh.IsWithheld that allows only statuses.
func failOnMessage(t testing.TB) func(mesh.ProtocolID, []byte) bool {
	return func(id mesh.ProtocolID, header []byte) bool {
		t.Fatalf("a node sends a message of protocol %d and kind %d, expected none", id, header[0])
		return false
	}
}
