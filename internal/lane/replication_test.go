package lane

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Node 0 owns the only lane, so each batch reaches it before any other site.
func TestBatchOfOwnSiteIsProvenReplicatedLater(t *testing.T) {
	for _, isCutOff := range []bool{false, true} {
		c := startChain(t, chainOptions{powers: []int64{10, 0, 0, 0}})
		owner := c.nodes[0]
		owner.submitNew(testTransactionBytes, 1)
		c.waitUntil(time.Second, "the delivery", func() bool { return owner.deliveredBytes > 0 })
		require.False(t, owner.lastEntry.IsReplicated.Load())
		if isCutOff {
			c.nodes[1].SetSilent(true)
			c.nodes[3].SetSilent(true)
		}
		c.Run(500 * time.Millisecond)
		require.Equal(t, !isCutOff, owner.lastEntry.IsReplicated.Load())
	}
}
