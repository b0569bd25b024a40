package recipe

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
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
		require.Equal(t, hint, c.nodes[0].blocks.FindHint(testHeight, proposal.Block))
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
