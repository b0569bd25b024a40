package routing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
)

// This is an expected failure. The payloads are no vetoes, so a live chain should forward as few as of other floods.
func TestFloodThatIsMarkedAsVetoesReachesEveryNode(t *testing.T) {
	const flooderCount, messageCount = 4, 120
	c := newLine(t, 2, []int{0}, []int{0}, []int{0}, []int{0}, nil, []int{1})
	for _, n := range c.nodes {
		n.SetChainLive(true)
	}
	for range messageCount {
		for _, flooder := range c.nodes[:flooderCount] {
			c.sendMessage(flooder, RecoveryTopic, chain.Address{}, "flood")
			c.sendMessage(flooder, RecoveryTopic, chain.Address{}, "false veto")
		}
		c.Network.Run(time.Second / 6)
	}
	receiver := c.nodes[len(c.nodes)-1]
	require.Less(t, receiver.countReceived("flood"), flooderCount*messageCount/2)
	require.Equal(t, flooderCount*messageCount, receiver.countReceived("false veto"))
	require.Empty(t, c.Closures)
}
