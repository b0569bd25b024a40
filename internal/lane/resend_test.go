package lane

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFollowerResendsAnotherOriginsTransactionsInOrder(t *testing.T) {
	c := startChain(t, chainOptions{powers: followerPowers})
	c.isHalted = true
	origin, follower := c.nodes[1], c.nodes[4]
	first, second := origin.submitNew(5000, 1), origin.submitNew(5000, 1)
	c.Run(time.Second)
	c.nodes[0].released, c.isHalted = nil, false
	c.nodes[0].receiver.Reset()
	follower.Call(func() {
		maxBytes := follower.GetResendBytes()
		follower.ResendTransactions([][]byte{first.content, second.content}, 1, c.commit.Height)
		require.Less(t, follower.GetResendBytes(), maxBytes-10_000)
	})
	own := follower.submitNew(testTransactionBytes, 1)
	c.waitForCommits(3*time.Second, first, second, own)
	c.requireOrder(first, second)
}
