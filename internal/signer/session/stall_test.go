package session_test

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
)

func TestNodeSubscribesAgainAfterKeyReturns(t *testing.T) {
	network, first := startLiveNetwork(t, 1)
	replica := first.cluster.Replicas[0]
	replica.RemoveKey(first.key.ID())
	require.NoError(t, replica.AddKey(network.Now, first.key.Key, func(signBytes []byte) chain.Signature {
		return chain.Signature(ed25519.Sign([]byte(first.key.PrivateKey), signBytes))
	}))
	replica.Step()
	network.runUntil(func() bool { return first.getStatus().Fence == nil })
}

func TestTwoReplicasClaimWhileOnlyNodeReachesThird(t *testing.T) {
	for _, isReplaced := range []bool{false, true} {
		network, first := startLiveNetwork(t, 3)
		cluster := first.cluster
		if isReplaced {
			cluster.Replicas[2].Stop()
			cluster.Replicas[2] = cluster.Start(2, "elsewhere", nil, "")
		}
		network.Isolate(cluster.Replicas[2])
		cluster.Restart(1, nil, "")
		first.restart(cluster.Replicas...)
		network.commitBlocks(10)
		require.Equal(t, 3, network.commitBlocks(3), "replaced: %t", isReplaced)
	}
}

func TestSlowChainResumesInTime(t *testing.T) {
	network, first := startLiveNetwork(t, 1)
	network.view.State.Params.BlockIntervalMs = 10_000
	network.commitBlocks(2)
	first.restartWithSigner("")
	require.Less(t, network.runUntilReady(first), 20*time.Second)
}
