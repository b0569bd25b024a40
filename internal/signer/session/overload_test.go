package session_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/platform/overload"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/session/base"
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

// The replica stands for one whose full link delays every upload, so that it keeps asking.
func TestNodePausesUploadsThatBringNoSignature(t *testing.T) {
	network, uploader := startLiveNetwork(t, 1)
	var last *node
	for range 4 {
		last = network.addNode(uploader.cluster, uploader.cluster.Replicas...)
	}
	network.settle()
	countUploads := func(asked *node, requestCount int) (uploadCount int) {
		for range requestCount {
			network.run(base.RetryInterval)
			asked.HandleFrame(network.Now, 0, &protocol.ReplicaFrame{
				Key: asked.key.ID(), Control: &protocol.ReplicaControl{NeedsHeight: network.getHeight()},
			})
			for _, sent := range asked.Flush().Frames {
				uploadCount += len(sent.Frame.HeightProofs)
			}
		}
		return uploadCount
	}
	require.Equal(t, 8, countUploads(uploader, 8))
	require.Equal(t, 2, countUploads(last, 4))
	requireOutcome(t, protocol.OutcomeSigned, last.vote(0, chain.StepPrevote, blockX))
	require.Equal(t, 2, countUploads(last, 2))
	require.InDelta(t, 7, countUploads(last, 120), 4, "pauses of 1 to 12 s in 30 s")
}
