package session_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/signertest"
)

func hasUnfencedMajority(cluster *signertest.Cluster) bool {
	unfencedCount := 0
	for _, status := range cluster.GetStatuses(cluster.Keys[0]) {
		if status.Fence == nil {
			unfencedCount++
		}
	}
	return protocol.IsMajority(unfencedCount, len(cluster.Replicas))
}

// restartWithNewNode restarts every replica of cluster, and connects them to a node of their own.
func (n *network) restartWithNewNode(cluster *signertest.Cluster) {
	n.addNode(cluster).restartWithSigner("")
}

func TestLostClusterThatReturnsStaysFenced(t *testing.T) {
	for _, lostCount := range []int{1, 3} {
		for _, isSimultaneous := range []bool{false, true} {
			t.Run(fmt.Sprintf("lostCount=%d,isSimultaneous=%v", lostCount, isSimultaneous), func(t *testing.T) {
				network, first := startLiveNetwork(t, lostCount)
				first.restart()
				if isSimultaneous {
					network.halt()
				}
				spare := network.addConnectedTarget("spare", 3, first)
				spare.OrderTakeOver(first.cluster)
				network.followStatus(spare, "no replica of cluster cluster0")
				network.run(5 * time.Second)
				network.restartWithNewNode(first.cluster)
				network.run(5 * time.Second)
				network.resume()
				network.run(20 * time.Second)
				require.False(t, hasUnfencedMajority(first.cluster))
				if isSimultaneous {
					// Two fenced clusters may have vetoed each other. The operator stops one, and repeats the statement.
					network.nodes[len(network.nodes)-1].restart()
					spare.ConfirmMoved(first.cluster)
					network.run(20 * time.Second)
				}
				require.True(t, hasUnfencedMajority(spare))
			})
		}
	}
}

func TestLostTargetThatReturnsStaysFenced(t *testing.T) {
	for _, isRecoveredToSource := range []bool{false, true} {
		t.Run(fmt.Sprint("isRecoveredToSource=", isRecoveredToSource), func(t *testing.T) {
			network, first, target := loseTarget(t, 0)
			replacement := first.cluster
			if !isRecoveredToSource {
				replacement = network.addConnectedTarget("spare", 3, first)
			}
			replacement.OrderTakeOver(target)
			network.followStatus(replacement, "no replica of cluster target")
			network.runUntilReady(first)
			// The target would veto a request of the replacement that is still in flight.
			network.run(5 * time.Second)
			network.restartWithNewNode(target)
			network.run(20 * time.Second)
			require.False(t, hasUnfencedMajority(target))
			require.True(t, hasUnfencedMajority(replacement))
		})
	}
}

// Either name has the higher tag in one of the two orders.
func TestSecondRecoveryDoesNotFenceUnfencedFirst(t *testing.T) {
	for _, names := range [][]string{{"third", "fourth"}, {"fourth", "third"}} {
		network, first := startLiveNetwork(t, 3)
		first.restart()
		var spares []*signertest.Cluster
		for _, name := range names {
			spare := network.addConnectedTarget(name, 3, first)
			spare.OrderTakeOver(first.cluster)
			spares = append(spares, spare)
		}
		network.followStatus(spares[0], "no replica of cluster cluster0")
		network.runUntil(func() bool { return hasUnfencedMajority(spares[0]) })
		spares[1].ConfirmMoved(first.cluster)
		network.run(20 * time.Second)
		require.True(t, hasUnfencedMajority(spares[0]), names)
		require.Contains(t, spares[1].GetStatuses(first.key)[0].Fence.Missing, "vetoed", names)
		require.False(t, hasUnfencedMajority(spares[1]), names)
	}
}
