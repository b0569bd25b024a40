package recipe

import (
	"slices"
	"testing"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/mesh/meshtest"
)

// BenchmarkSpreadBlock reports the simulated time in which a block of 2 MB reaches 260 nodes on three continents, at
// 100 Mbit/s. Computation takes no time, and the links carry nothing else.
func BenchmarkSpreadBlock(b *testing.B) {
	roundTripMillis := [3][3]int{{10, 85, 200}, {85, 1, 150}, {200, 150, 1}}
	getRegion := func(node *meshtest.Node) int { return max(0, node.Index%4-1) }
	for name, namedCount := range map[string]int{"all in batches": 10_000, "5% private": 9500, "all private": 0} {
		b.Run(name, func(b *testing.B) {
			var quorumTime, lastTime time.Duration
			var partCount, packetCount int
			for seed := range uint64(b.N) {
				c := newCluster(b, seed, 260, 0)
				c.ConnectRandomly(12, func(x, y *meshtest.Node) time.Duration {
					return time.Duration(roundTripMillis[getRegion(x)][getRegion(y)]) * time.Millisecond
				})
				c.Run(2 * time.Second)
				transactions := c.newTransactions(10_000)
				deliverBatches(transactions, c.nodes[0])
				deliverBatches(transactions[:namedCount], c.nodes...)
				proposal, startedAt := c.newProposal(chain.RulesV4, transactions), c.Now()
				for _, node := range c.nodes {
					node.SentPackets = 0
				}
				c.publishProposal(proposal)
				waitForNodes := func(count int) time.Duration {
					c.RunUntil(time.Minute, func() bool {
						isWaiting := func(node *testNode) bool { return len(node.delivered) == 0 }
						return len(slices.DeleteFunc(slices.Clone(c.nodes), isWaiting)) >= count
					})
					return c.Now() - startedAt
				}
				quorumTime, lastTime = quorumTime+waitForNodes(174), lastTime+waitForNodes(259)
				partCount += c.partCount
				for _, node := range c.nodes {
					packetCount += node.SentPackets
				}
			}
			b.ReportMetric(float64(quorumTime.Milliseconds())/float64(b.N), "ms-to-2/3")
			b.ReportMetric(float64(lastTime.Milliseconds())/float64(b.N), "ms-to-all")
			b.ReportMetric(float64(partCount)/259/float64(b.N), "parts/node")
			b.ReportMetric(float64(packetCount)/260/float64(b.N), "writes/node")
		})
	}
}
