package session_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/platform/overload"
)

func TestSendFewerRecoveryMessagesInOverloadAndStillRecover(t *testing.T) {
	countMessages := func(overloadDelay time.Duration) (unicastCount, broadcastCount int) {
		network := newNetwork(t, 7, 1)
		for index, node := range network.nodes {
			node.SetOverloadDelay(overloadDelay)
			node.isDown = index >= 4
		}
		network.run(time.Minute)
		unicastCount, broadcastCount = network.unicastCount, network.broadcastCount
		for _, node := range network.nodes[4:] {
			node.restart(node.cluster.Replicas...)
			node.SetOverloadDelay(overloadDelay)
		}
		require.Less(t, network.runUntilReady(network.nodes...), 20*time.Second)
		return unicastCount, broadcastCount
	}
	usualUnicastCount, usualBroadcastCount := countMessages(0)
	unicastCount, broadcastCount := countMessages(overload.MaxDelay)
	require.Less(t, 5*unicastCount, usualUnicastCount)
	require.Less(t, 5*broadcastCount, usualBroadcastCount)
}
