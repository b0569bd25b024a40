package recipe

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
)

func TestFetchKeepsQueueOfFullDownlinkShort(t *testing.T) {
	c := newCluster(t, 1, 12, 11)
	thin, transactions := c.nodes[11], c.newTransactions(20_000)
	thin.DownlinkRate = 500e3
	deliverBatches(transactions, c.nodes[:11]...)
	proposal := c.newProposal(chain.RulesV4, transactions)
	c.publishProposal(proposal)
	c.Run(4 * time.Second)
	require.False(t, c.RunUntil(3*time.Second, func() bool { return thin.GetDownlinkDelay() > 400*time.Millisecond }))
	c.waitForBlock(3*time.Second, proposal, thin)
}

func TestNodeThatIsBehindFetchesNothing(t *testing.T) {
	c := newCluster(t, 1, 2, 1)
	isBehind := true
	c.nodes[1].blocks.IsBehind = func() bool { return isBehind }
	proposal := c.newProposal(chain.RulesV4, c.newTransactions(500))
	c.publishProposal(proposal)
	c.Run(5 * time.Second)
	require.Zero(t, c.partCount)
	isBehind = false
	c.waitForBlock(time.Second, proposal, c.nodes[1])
}

func TestFullDownlinkWaitsWhileBatchesArrive(t *testing.T) {
	c := newCluster(t, 1, 6, 5)
	thin, transactions := c.nodes[5], c.newTransactions(500)
	thin.DownlinkRate = 500
	require.True(t, c.RunUntil(2*time.Second, thin.Mesh.IsDownlinkFull))
	deliverBatches(transactions, c.nodes[:5]...)
	proposal := c.newProposal(chain.RulesV4, transactions)
	thin.DownlinkRate = 1e9
	c.publishProposal(proposal)
	for range 6 {
		deliverBatches(c.newTransactions(1), thin)
		c.Run(maxFetchDelay / 2)
	}
	deliverBatches(transactions, thin)
	c.waitForBlock(5*time.Second, proposal, thin)
	require.Zero(t, c.partCount)
}
