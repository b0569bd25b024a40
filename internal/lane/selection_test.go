package lane

import (
	"testing"
	"time"
)

func TestLargeRequestAvoidsLossyDistantLanes(t *testing.T) {
	for seed := range uint64(3) {
		c := startChain(t, chainOptions{seed: seed, powers: listEqualPowers(12), siteCount: 4})
		for index, node := range c.Nodes {
			for _, other := range c.Nodes[:index] {
				roundTrip := c.getRoundTrip(node, other)
				if (node.Index%4 == 3) != (other.Index%4 == 3) {
					roundTrip = 240 * time.Millisecond
				}
				c.Connect(node, other, roundTrip)
			}
			node.ReceiveWindowBytes = 8 << 10
		}
		c.Run(8 * time.Second)
		var records []*record
		for range 500 {
			records = append(records, c.nodes[0].submitNew(1000, 1))
		}
		c.requireAcceptance(700*time.Millisecond, records...)
	}
}
