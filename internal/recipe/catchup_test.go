package recipe

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/lane/tree"
	"github.com/haltsafe/haltsafe/internal/mesh"
	"github.com/haltsafe/haltsafe/internal/mesh/meshtest"
)

// The lagging node has missed the proposal and the last commit, but holds most of the batches.
func TestAssembleMissedBlockFromHint(t *testing.T) {
	for heldCount, maxPartCount := range map[int]int{2000: 0, 1950: 2} {
		c := newCluster(t, 1, 4, 3)
		transactions, lagging := c.newTransactions(2000), c.nodes[3]
		lagging.Kill()
		deliverBatches(transactions, c.nodes[:3]...)
		proposal := c.newProposal(chain.RulesV4, transactions)
		c.publishProposal(proposal)
		c.waitForBlock(time.Second, proposal, c.nodes[1:3]...)
		c.Run(time.Second)
		hint := c.nodes[1].blocks.FindHint(testHeight, proposal.Block)
		require.Equal(t, hint[1:], c.nodes[0].blocks.FindHint(testHeight, proposal.Block)[1:]) // The ages differ.
		c.callNodes(func(blocks *Blocks) { blocks.proposals = nil })

		lagging.Restart()
		lagging.commit = nil
		lagging.DialRandomly(3, getRoundTrip)
		deliverBatches(transactions[:heldCount], lagging)
		var results [][]byte
		assemble := func(hint []byte) {
			lagging.Call(func() {
				lagging.blocks.AssembleBlock(testHeight, proposal.Block, hint, func(encoded []byte) {
					results = append(results, encoded)
				})
			})
		}
		assemble(hint[:len(hint)-1])
		assemble(hint)
		c.Run(2 * time.Second)
		require.Equal(t, [][]byte{nil, proposal.Content.Encoded}, results)
		require.LessOrEqual(t, c.partCount, maxPartCount)
		require.Empty(t, lagging.delivered)
	}
}

func newHint(proposal Proposal) []byte {
	return append([]byte{0, 0}, encodeRecipe(proposal.Content, nil, 0)...)
}

// storeOldBlocks gives servers blocks of 400 kB in their stores, from testHeight on, and returns them with their hints.
func (c *cluster) storeOldBlocks(count int, servers ...*testNode) (proposals []Proposal, hints [][]byte) {
	for range count {
		proposal := c.newProposal(chain.RulesV4, c.newTransactions(2000))
		for _, server := range servers {
			server.storedBlocks[proposal.Block] = proposal.Content.Encoded
		}
		proposals, hints = append(proposals, proposal), append(hints, newHint(proposal))
	}
	c.setHeight(testHeight+30, servers...)
	return proposals, hints
}

func (c *cluster) setHeight(height int64, nodes ...*testNode) {
	state := *c.state
	state.Height = height
	for _, node := range nodes {
		node.Call(func() { node.blocks.SetState(&state) })
	}
}

// startAssemblies returns the results so far, by index.
func (n *testNode) startAssemblies(proposals []Proposal, hints [][]byte) map[int][]byte {
	results := map[int][]byte{}
	for index, proposal := range proposals {
		n.Call(func() {
			n.blocks.AssembleBlock(testHeight+int64(index), proposal.Block, hints[index], func(encoded []byte) {
				results[index] = encoded
			})
		})
	}
	return results
}

// The servers' chain advances meanwhile.
func TestNodeWithoutLanesFetchesEachPartOfOldBlocksOnce(t *testing.T) {
	const blockCount = 8
	c := newCluster(t, 2, 7, 6)
	servers, lagging := c.nodes[:6], c.nodes[6]
	lagging.blocks.IsBehind = func() bool { return true }
	proposals, hints := c.storeOldBlocks(blockCount, servers...)
	results := lagging.startAssemblies(proposals, hints)
	for step := range int64(10) {
		c.Run(200 * time.Millisecond)
		c.setHeight(testHeight+31+step, servers...)
	}
	for index, proposal := range proposals {
		require.True(t, bytes.Equal(proposal.Content.Encoded, results[index]), "block %d", index)
	}
	require.LessOrEqual(t, c.partCount, blockCount*countParts(proposals[0]))
	for _, server := range servers {
		require.LessOrEqual(t, server.loadCount, blockCount)
	}
	c.Run(servingPeriod)
	c.setHeight(testHeight+50, servers...)
	require.Empty(t, servers[0].blocks.blocks)
}

func TestFetchContinuesOnceServerHasReadDroppedBlockAgain(t *testing.T) {
	c := newCluster(t, 6, 2, 1)
	server, lagging := c.nodes[0], c.nodes[1]
	results := lagging.startAssemblies(c.storeOldBlocks(1, server))
	require.True(t, c.RunUntil(time.Second, func() bool { return c.partCount > 0 }))
	server.Call(func() { server.blocks.blocks = nil })
	require.True(t, c.RunUntil(restartInterval/2, func() bool { return results[0] != nil }))
}

func TestAskAllPeersIfNearestOnesAreSlow(t *testing.T) {
	c := newCluster(t, 7, 1, 0)
	lagging := c.nodes[0]
	for index := range firstSourceCount + 1 {
		server := c.addNode(meshtest.NodeOptions{Power: 1})
		c.Connect(server.Node, lagging.Node, time.Duration(1+index)*time.Millisecond)
		if index < firstSourceCount {
			server.UplinkRate, server.Mesh.Self.UplinkRate = 1e6, 1e6
		}
	}
	c.Run(time.Second)
	proposal := c.newProposal(chain.RulesV4, c.newTransactions(10_000))
	for _, server := range c.nodes[1:] {
		server.Call(func() {
			block := server.blocks.trackBlock(blockKey{testHeight, proposal.Block})
			block.servedUntil = mesh.Never
			server.blocks.addLocalCopy(block, proposal.Content.Encoded, nil)
		})
	}
	c.setHeight(testHeight+30, c.nodes[1:]...)
	results := lagging.startAssemblies([]Proposal{proposal}, [][]byte{newHint(proposal)})
	require.True(t, c.RunUntil(3*slowFetchDelay, func() bool { return results[0] != nil }))
}

func TestEvictOldBlockThatNoPeerHasRequestedForLongest(t *testing.T) {
	blocks := newCluster(t, 8, 1, 0).nodes[0].blocks
	blocks.SetAppliedHeight(100)
	current := blocks.trackBlock(blockKey{Height: 101})
	for height := range int64(maxSmallBlockCount) {
		blocks.trackBlock(blockKey{Height: height}).servedUntil = time.Duration(100 - height)
	}
	require.Same(t, current, blocks.findBlock(current.blockKey))
	require.NotNil(t, blocks.findBlock(blockKey{Height: 0}))
	require.Nil(t, blocks.findBlock(blockKey{Height: maxSmallBlockCount - 2}))
}

func TestLargeBlocksTakeAtMost48MiBOrEightSlots(t *testing.T) {
	for blockBytes, expectedCount := range map[int]int{1 << 20: 32, 4 << 20: 12, 16 << 20: 8} {
		blocks, buffer := newCluster(t, 8, 1, 0).nodes[0].blocks, make([]byte, blockBytes)
		for height := range int64(2 * maxSmallBlockCount) {
			blocks.trackBlock(blockKey{Height: height}).buffer = buffer
		}
		require.Equal(t, expectedCount, len(blocks.blocks), "blockBytes=%d", blockBytes)
	}
}

// The slowest server needs over assemblyTimeout.
func TestOldBlocksGetOnlySpareLoadOfServer(t *testing.T) {
	const uplinkRate, blockCount = 2e6, 3
	for load, expectedShare := range map[float64]float64{0: maxCatchUpShare, 0.75: fullLoad - 0.75, 1: minCatchUpShare} {
		c := newCluster(t, 3, 0, 0)
		server := c.addNode(meshtest.NodeOptions{Power: 1, UplinkRate: uplinkRate})
		lagging := c.addNode(meshtest.NodeOptions{})
		c.Connect(server.Node, lagging.Node, time.Millisecond)
		c.Run(time.Second)
		server.Mesh.Self.Load = load
		proposals, hints := c.storeOldBlocks(blockCount, server)
		results, startedAt := lagging.startAssemblies(proposals, hints), c.Now()
		require.True(t, c.RunUntil(time.Minute, func() bool { return len(results) == blockCount }))
		require.NotNil(t, results[blockCount-1])
		rate := float64(blockCount*len(results[0])) / (c.Now() - startedAt).Seconds()
		require.InEpsilon(t, expectedShare*uplinkRate, rate, 0.2, "load %v", load)
	}
}

func TestEndAssemblyOfBlockThatNoPeerHoldsOrThatIsApplied(t *testing.T) {
	c := newCluster(t, 4, 2, 1)
	lagging := c.nodes[1]
	results := lagging.startAssemblies(c.storeOldBlocks(2))
	lagging.Call(func() { lagging.blocks.SetAppliedHeight(testHeight) })
	c.Run(assemblyTimeout - time.Second)
	require.Equal(t, map[int][]byte{0: nil}, results)
	c.Run(3 * time.Second)
	require.Equal(t, map[int][]byte{0: nil, 1: nil}, results)
}

// A saturated node has started after the batches, as one does that ends a halt.
func TestWaitOnlyForBatchesThatLanesCanStillDeliver(t *testing.T) {
	for age, isAwaited := range map[time.Duration]bool{time.Second: true, 2 * tree.JoinPeriod: false} {
		c := newCluster(t, 5, 4, 3)
		transactions, returned := c.newTransactions(500), c.nodes[3]
		deliverBatches(transactions, c.nodes[:3]...)
		c.Run(age)
		deliverBatches(c.newTransactions(1), returned)
		returned.Mesh.Self.Load = 1
		proposal := c.newProposal(chain.RulesV4, transactions)
		c.publishProposal(proposal)
		c.Run(maxFetchDelay)
		require.Equal(t, isAwaited, c.partCount == 0, "age %v", age)
		c.waitForBlock(time.Second, proposal, returned)
	}
}
