package meshhost_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/lane"
	"github.com/haltsafe/haltsafe/internal/lane/batch"
	"github.com/haltsafe/haltsafe/internal/lane/tree"
	"github.com/haltsafe/haltsafe/internal/mesh/meshhost"
	"github.com/haltsafe/haltsafe/internal/p2p"
	"github.com/haltsafe/haltsafe/internal/p2p/p2ptest"
	"github.com/haltsafe/haltsafe/internal/stream"
)

// The last node has no stake. Each transaction starts with the index of its origin and its own.
const (
	nodeCount        = 5
	transactionCount = 100
)

// testNode is the lane.Pool of one node.
type testNode struct {
	loop     *meshhost.Loop
	lanes    *lane.Lanes
	receiver *stream.Receiver[lane.Entry]

	submittedCount int
	accepted       stream.Sequence
	// receivedCounts holds the length of each origin's prefix that has arrived in order.
	receivedCounts [nodeCount]byte
	isMisordered   bool
}

func (n *testNode) CheckEntries(entries []lane.Entry, finish func([]lane.Verdict)) {
	verdicts := make([]lane.Verdict, len(entries))
	n.loop.Mesh.StartJob(func() {
		for index := range verdicts {
			verdicts[index].IsValid = true
		}
	}, func() { finish(verdicts) })
}

func (n *testNode) DeliverEntries(_ batch.Reference, entries []lane.Entry) {
	for _, entry := range entries {
		link := stream.Link{ID: entry.ID, Previous: entry.Previous}
		for _, released := range n.receiver.Add(nil, link, entry, len(entry.Encoded), 1) {
			for _, transaction := range released.Transactions {
				receivedCount := &n.receivedCounts[transaction[0]]
				n.isMisordered = n.isMisordered || transaction[1] > *receivedCount
				*receivedCount = max(*receivedCount, transaction[1]+1)
			}
		}
	}
}

func (n *testNode) AcceptTransactions(last stream.Sequence) { n.accepted = last }

// submitTransactions stops at a refusal. One transaction of the first node exceeds the window of a connection.
func (n *testNode) submitTransactions(nodeIndex int) {
	for ; n.submittedCount < transactionCount; n.submittedCount++ {
		transaction := make([]byte, 200)
		if nodeIndex == 0 && n.submittedCount == transactionCount/2 {
			transaction = make([]byte, stream.MaxTransactionBytes)
		}
		transaction[0], transaction[1] = byte(nodeIndex), byte(n.submittedCount)
		if minPrice, err := n.lanes.GetMinPrice(); err != nil || minPrice > 0 {
			return
		}
		n.lanes.AppendTransaction(transaction, 0)
	}
}

func (n *testNode) isComplete() bool {
	for _, receivedCount := range n.receivedCounts {
		if receivedCount < transactionCount {
			return false
		}
	}
	return n.accepted == transactionCount
}

func TestLanesDeliverInOrderOverSockets(t *testing.T) {
	var members []chain.Validator
	hosts := p2ptest.NewHosts(t, nodeCount, func(index int, options *p2p.Options) {
		if index < nodeCount-1 {
			publicKey, privateKey := chaintest.NewKey(options.Key.String())
			p2ptest.Endorse(options, privateKey)
			members = append(members, chain.Validator{PublicKey: publicKey, Power: 10})
		}
	})
	validators, err := chain.NewValidatorSet(members)
	require.NoError(t, err)
	var nodes []*testNode
	var goroutines sync.WaitGroup
	t.Cleanup(goroutines.Wait)
	for _, host := range hosts {
		host.SetValidators(validators)
		node := &testNode{
			loop:     meshhost.New(host, chaintest.ChainID, validators),
			receiver: stream.NewReceiver[lane.Entry](stream.Limits{MaxWaitingBytes: 64 << 20, MaxReleasedCount: 1 << 10}),
		}
		node.lanes = lane.New(node.loop.Mesh, node, func(listener batch.Listener) batch.Transport {
			return tree.New(node.loop.Mesh, listener)
		})
		node.lanes.HandleCommit(lane.Commit{Height: 1, CapacityBytes: 64 << 20, BlockInterval: time.Second})
		goroutines.Go(func() { node.loop.Run(t.Context()) })
		goroutines.Go(func() { _ = host.Run(t.Context()) })
		nodes = append(nodes, node)
	}

	var isMisordered bool
	require.Eventually(t, func() bool {
		isComplete, results := true, make(chan bool, 1)
		for index, node := range nodes {
			node.loop.Post(func() {
				node.submitTransactions(index)
				isMisordered = isMisordered || node.isMisordered
				results <- node.isComplete()
			})
			isComplete = <-results && isComplete
		}
		return isComplete
	}, p2ptest.Timeout, 20*time.Millisecond, "some node lacks a transaction, or has not accepted its own")
	require.False(t, isMisordered)
}
