//go:build known

package known_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/lane"
	"github.com/haltsafe/haltsafe/internal/lane/batch"
	"github.com/haltsafe/haltsafe/internal/lane/tree"
	"github.com/haltsafe/haltsafe/internal/mesh"
	"github.com/haltsafe/haltsafe/internal/mesh/meshtest"
	"github.com/haltsafe/haltsafe/internal/stream"
)

// laneNode admits every entry, and keeps none.
type laneNode struct {
	*meshtest.Node
	lanes *lane.Lanes
}

func (*laneNode) CheckEntries(entries []lane.Entry, finish func([]lane.Verdict)) {
	finish(slices.Repeat([]lane.Verdict{{IsValid: true}}, len(entries)))
}

func (*laneNode) DeliverEntries(batch.Reference, []lane.Entry) {}

func (*laneNode) AcceptTransactions(stream.Sequence) {}

// The real binary cannot be made to lie, so the lanes run in memory. One validator with a fifth of the power connects
// to 24 others, and reports its load. Clients offer 400 kB/s, and a block commits each second.
func measureRateLimit(reportedLoad float64) float64 {
	network, commit := meshtest.NewNetwork(1), lane.Commit{CapacityBytes: 4 << 20, BlockInterval: time.Second}
	var nodes []*laneNode
	addNode := func(power int64) *laneNode {
		added := &laneNode{}
		added.Node = network.AddNode(meshtest.NodeOptions{Power: power}, func(node *mesh.Mesh) {
			newTransport := func(listener batch.Listener) batch.Transport { return tree.New(node, listener) }
			added.lanes = lane.New(node, added, newTransport)
		})
		nodes = append(nodes, added)
		return added
	}
	for range 24 {
		addNode(10)
	}
	const roundTrip = 10 * time.Millisecond
	network.ConnectRandomly(3, func(_, _ *meshtest.Node) time.Duration { return roundTrip })
	faulty := addNode(60)
	for _, honest := range nodes[:24] {
		network.Connect(faulty.Node, honest.Node, roundTrip)
	}
	for commit.Height = 1; commit.Height <= 30; commit.Height++ {
		for _, node := range nodes {
			node.Call(func() { node.lanes.HandleCommit(commit) })
		}
		faulty.Mesh.Self.Load = reportedLoad
		for _, origin := range nodes[:20] {
			origin.Call(func() {
				if price, err := origin.lanes.GetMinPrice(); err == nil && price == 0 {
					origin.lanes.AppendTransaction(make([]byte, 20_000), 0)
				}
			})
			network.Run(time.Second / 20)
		}
	}
	return nodes[0].lanes.GetStatus().RateLimit
}

func TestFalseLoadOfAMinorityLowersTheRateLimit(t *testing.T) {
	require.Greater(t, measureRateLimit(0), 2e6)
	require.Less(t, measureRateLimit(1), 400e3, fixedMessage)
}
