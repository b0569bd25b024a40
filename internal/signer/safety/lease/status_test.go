package lease_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/safety/lease"
	"github.com/haltsafe/haltsafe/internal/signer/signertest"
)

// showHalt is an RPC of process whose latest block has stayed at height.
func (n *network) showHalt(process *signertest.Process, height int64, isStale bool) {
	process.ObserveChain(n.Now, testKey.ChainID, &lease.Observation{
		Height: height, HasBlocks: true, IsHalted: true, IsStale: isStale, Time: int64(n.Now),
		Powers: map[chain.PublicKey]int64{testKey.PublicKey: n.power}, TotalPower: n.totalPower,
	})
	process.Step()
	n.Settle()
}

func TestStaleViewAdvisesNoResume(t *testing.T) {
	for _, power := range []int64{smallPower, largePower} {
		n := newNetwork(t, power)
		cluster := n.startGenerated(3)
		cluster = n.restartCluster(cluster, copyDisks(cluster), "")
		n.showChain(cluster.Replicas[0], 3)
		n.showHalt(cluster.Replicas[0], 3, true)
		for _, status := range cluster.GetStatuses(testKey) {
			require.Contains(t, status.Fence.Missing, "stale")
			require.Empty(t, status.Fence.Command)
			require.False(t, status.ShowsHalt())
		}
		n.showHalt(cluster.Replicas[1], 3, false)
		for _, status := range cluster.GetStatuses(testKey) {
			require.Contains(t, status.Fence.Command, "--height 3")
			require.True(t, status.ShowsHalt())
		}
	}
}

func TestHaltBelowTheMarkIsStale(t *testing.T) {
	n := newNetwork(t, smallPower)
	cluster := n.startGenerated(20)
	n.showHalt(cluster.Replicas[0], 5, false)
	require.True(t, n.getStatus(cluster).Lease.View.IsStale)
	require.False(t, n.getStatus(cluster).ShowsHalt())
}

// A held request blocks its node, which then falls behind the chain.
func TestRequestAboveHungRPCIsHeldOnlyIfChainNeedsKey(t *testing.T) {
	for power, expected := range map[int64]protocol.Outcome{33: protocol.OutcomeRefused, 34: protocol.OutcomeFenced} {
		n := newNetwork(t, power)
		replica := n.startGenerated(3).Replicas[0]
		n.followChain(lease.Length + 1)
		n.showChain(replica, n.height)
		requestPrevote := func() protocol.Outcome {
			outcome := n.sendVote(replica, chain.Position{Height: n.height + 3, Step: chain.StepPrevote}, polkaBlock)
			n.Settle()
			return *outcome
		}
		require.Equal(t, expected, requestPrevote(), "power=%d, and the RPC lags", power)
		replica.ObserveChain(n.Now, testKey.ChainID, nil)
		replica.Step()
		n.Settle()
		require.Equal(t, expected, requestPrevote(), "power=%d, and no RPC responds", power)
	}
}
