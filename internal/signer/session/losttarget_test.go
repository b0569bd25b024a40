package session_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/signertest"
)

// loseTarget returns a halt in which the first validator's node reaches only the source of a handover, whose target has
// signed blockCount blocks and then a prevote.
func loseTarget(t *testing.T, blockCount int) (*network, *node, *signertest.Cluster) {
	network, first := startLiveNetwork(t, 3)
	target := network.addConnectedTarget("target", 3, first)
	network.runMigrationUntilTargetSigns(first.cluster, target)
	network.commitBlocks(blockCount)
	requireOutcome(t, protocol.OutcomeSigned, first.vote(0, chain.StepPrevote, blockX))
	first.restart(first.cluster.Replicas...)
	network.nodes[3].isDown = true
	return network, first, target
}

// followStatus waits until cluster asks for a statement whose remedy has expected, and makes it.
func (n *network) followStatus(cluster *signertest.Cluster, expected string) {
	n.t.Helper()
	var status *protocol.KeyStatus
	n.runUntil(func() bool {
		status = cluster.GetStatuses(cluster.Keys[0])[0]
		return status.Fence != nil && status.Fence.Command != ""
	})
	require.Contains(n.t, status.Fence.Remedy, expected)
	n.run(time.Second)
	command := protocol.Command{
		Key:          status.Key.ID(),
		ConfirmMoved: &protocol.ConfirmMoved{Members: protocol.ListMembers(cluster.GetStatuses(cluster.Keys[0]), nil)},
	}
	command.Scope.ClusterID, command.Scope.Sequence = status.Fence.FormerClusterID, status.Claims.Latest.Sequence
	for _, replica := range cluster.Replicas {
		require.NoError(n.t, replica.RunCommand(command))
	}
}

// requireRecovery expects cluster to resume above the lost target's prevote, and to end with a claim of its own.
func requireRecovery(t *testing.T, node *node, cluster *signertest.Cluster) {
	t.Helper()
	network := node.network
	network.runUntilReady(node)
	requireOutcome(t, protocol.OutcomeFencedRound, node.vote(0, chain.StepPrevote, noBlock))
	for range 8 {
		network.runUntilReady(node)
		require.Equal(t, 1, network.commitBlocks(1))
	}
	requireStates(t, protocol.StateContinuous, cluster.GetStatuses(node.key))
}

func TestLostTargetIsRecoveredToSource(t *testing.T) {
	for blockCount := range chain.ClaimDelay {
		network, first, target := loseTarget(t, blockCount)
		first.cluster.OrderTakeOver(target)
		requireStaysFenced(t, first)
		network.followStatus(first.cluster, "no replica of cluster target")
		requireRecovery(t, first, first.cluster)
	}
}

func TestLostSourceAndTargetAreRecovered(t *testing.T) {
	for blockCount := range chain.ClaimDelay {
		network, first, target := loseTarget(t, blockCount)
		first.restart()
		clear(network.claims)
		spare := network.addConnectedTarget("spare", 3, first)
		spare.OrderTakeOver(first.cluster)
		network.followStatus(spare, "no replica of cluster cluster0")
		requireStaysFenced(t, first)
		network.followStatus(spare, "no replica of that target")
		if blockCount > 0 {
			network.runUntilReady(first)
			spare.OrderTakeOver(target)
		}
		requireRecovery(t, first, spare)
	}
}

func TestLostTargetOfContestedHandoverIsReplaced(t *testing.T) {
	network, first := startLiveNetwork(t, 3)
	first.restartWithSigner("")
	network.runUntilReady(first)
	target := network.addConnectedTarget("target", 3, first)
	network.runMigrationUntilTargetSigns(first.cluster, target)
	first.restartWithSigner("")
	spare := network.addConnectedTarget("spare", 3, first)
	// The restarted source confirms again, without a receipt.
	for _, replica := range first.cluster.Replicas {
		network.settle()
		retire := &protocol.Retire{Claim: first.getStatus().Migration.Claim}
		require.NoError(t, replica.RunCommand(protocol.Command{Key: first.key.ID(), Retire: retire}))
	}
	spare.OrderTakeOver(target)
	network.followStatus(spare, "no replica of cluster target")
	requireRecovery(t, first, spare)
}

func TestFirstReplacementOfLostTargetVetoesSecond(t *testing.T) {
	network, first, target := loseTarget(t, 0)
	second := network.addNode(first.cluster, first.cluster.Replicas...)
	for index, node := range []*node{first, second} {
		spare := network.addConnectedTarget([]string{"third", "fourth"}[index], 3, node)
		spare.OrderTakeOver(target)
		network.followStatus(spare, "or of a cluster to which that was recovered earlier")
		network.runUntilReady(first)
	}
	requireStaysFenced(t, second)
}

func TestOneOfTwoRecoveriesResumes(t *testing.T) {
	for _, lostCount := range []int{1, 3} {
		for _, isSimultaneous := range []bool{false, true} {
			network, first := startLiveNetwork(t, lostCount)
			first.restart()
			if isSimultaneous {
				network.halt()
			}
			var spares []*signertest.Cluster
			for _, name := range []string{"third", "fourth"} {
				spare := network.addConnectedTarget(name, 3, first)
				spare.OrderTakeOver(first.cluster)
				network.followStatus(spare, "no replica of cluster cluster0")
				network.run(5 * time.Second)
				spares = append(spares, spare)
			}
			network.resume()
			network.run(20 * time.Second)
			canSign := func(spare *signertest.Cluster) bool {
				return slices.ContainsFunc(spare.GetStatuses(first.key),
					func(status *protocol.KeyStatus) bool { return status.Fence == nil })
			}
			require.NotEqual(t, canSign(spares[0]), canSign(spares[1]), "%d lost, %v", lostCount, isSimultaneous)
		}
	}
}

func TestReplacementOfTargetVetoesRecoveryToSource(t *testing.T) {
	network, first, target := loseTarget(t, 0)
	spare := network.addConnectedTarget("spare", 3, first)
	spare.OrderTakeOver(target)
	network.followStatus(spare, "no replica of cluster target")
	first.restart(spare.Replicas...)
	network.runUntilReady(first)
	second := network.addNode(first.cluster, first.cluster.Replicas...)
	first.cluster.OrderTakeOver(target)
	network.followStatus(first.cluster, "no replica of cluster target")
	requireStaysFenced(t, second)
}

func TestTargetThatReturnsIsPreferredToAbandonedRecovery(t *testing.T) {
	network, _, next := startBlockedHandover(t)
	attester := network.nodes[1]
	spare := network.addConnectedTarget("spare", 1, attester)
	attester.restart(next.Replicas...)
	spare.OrderTakeOver(next)
	attester.connect(spare.Replicas...)
	attester.connect(attester.cluster.Replicas...)
	network.runUntil(func() bool { return next.GetStatuses(attester.key)[0].Fence == nil })
}

func TestRecoveryToSourceEndsBlockingMigration(t *testing.T) {
	network, target, lost := startBlockedHandover(t)
	network.nodes[1].cluster.OrderTakeOver(lost)
	network.runMigrationUntilTargetSigns(network.nodes[0].cluster, target)
}

func TestRecoveryToSourceSupersedesPartlySignedClaim(t *testing.T) {
	network, first := startLiveNetwork(t, 3)
	lost := network.addConnectedTarget("lost", 3, first)
	network.runMigrationStep(first.cluster, lost, 1)
	signed := first.getStatus().Migration.Claim
	first.cluster.OrderTakeOver(lost)
	require.Equal(t, 4, network.commitBlocks(4))
	require.Equal(t, signed.Sequence, first.getStatus().Claims.Latest.Sequence)
	require.False(t, first.getStatus().TakeOver)
}
