package session_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/signer/migration"
	"github.com/haltsafe/haltsafe/internal/signer/proof"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/replication"
	"github.com/haltsafe/haltsafe/internal/signer/signertest"
)

// addConnectedTarget is addTarget for a cluster that has no history, and that the node reaches.
func (n *network) addConnectedTarget(name string, replicaCount int, node *node) *signertest.Cluster {
	target := n.NewCluster(name, replicaCount, false, node.key)
	target.Initialize(protocol.Initialize{})
	node.connect(target.Replicas...)
	n.settle()
	return target
}

// requireMigrationWaits plans for ten seconds without a block.
func (n *network) requireMigrationWaits(source, target *signertest.Cluster, expected string) {
	var step migration.Step
	for range 10 {
		step = n.runMigrationStep(source, target, allOrders)
		require.False(n.t, step.Done)
		n.run(time.Second)
	}
	require.Contains(n.t, step.Waiting, expected)
}

func TestLiveMigrationCarriesMarkAboveChain(t *testing.T) {
	network, first := startLiveNetwork(t, 3)
	source, target := first.cluster, network.addConnectedTarget("target", 3, first)
	source.Initialize(protocol.Initialize{History: &protocol.ProtectionState{HighWaterMark: chain.Position{Height: 20}}})
	for network.getHeight() < 20 {
		network.runMigrationStep(source, target, allOrders)
		require.Zero(t, network.commitBlocks(1))
	}
	first.restart(target.Replicas...)
	require.Equal(t, 2, network.commitBlocks(2))
}

func TestAttestersKeepPendingClaimThroughLiveMigration(t *testing.T) {
	network, first := startLiveNetwork(t, 1)
	source, backup := first.cluster, first.backUpSigner()
	network.runMigrationUntilTargetSigns(source, network.addConnectedTarget("target", 1, first))
	first.isDown = true
	clear(network.claims)
	network.commitBlocks(1)
	for index, attester := range network.nodes[1:] {
		next := network.addConnectedTarget(fmt.Sprint("next", index), 1, attester)
		for blockCount := 0; !network.runMigrationStep(attester.cluster, next, allOrders).Done; blockCount++ {
			require.Less(t, blockCount, 10)
			network.commitBlocks(1)
		}
	}
	first.restartWithSigner("", backup...)
	requireStaysFenced(t, first)
}

// startBlockedHandover returns a halt in which the first validator's handover to target waits for the second validator.
// That has signed its migration to next, which its node does not reach.
func startBlockedHandover(t *testing.T) (network *network, target, next *signertest.Cluster) {
	network, first := startLiveNetwork(t, 1)
	target = network.addConnectedTarget("target", 1, first)
	network.nodes[3].isDown = true
	attester := network.nodes[1]
	next = network.addConnectedTarget("next", 1, attester)
	network.runMigrationStep(attester.cluster, next, allOrders)
	require.Len(t, network.claims, 1, "the node submits the claim without the administrator")
	attester.restart(attester.cluster.Replicas...)
	network.requireMigrationWaits(first.cluster, target, "to store the claim")
	return network, target, next
}

func TestAttesterThatHasSignedItsMigrationStoresNoClaim(t *testing.T) {
	network, target, next := startBlockedHandover(t)
	first, attester := network.nodes[0], network.nodes[1]
	require.True(t, attester.GetStatus().Ready, "the key does not retire while its target is unreachable")

	// Nobody repeats the attester's command.
	attester.connect(next.Replicas...)
	network.runMigrationUntilTargetSigns(first.cluster, target)
	network.runUntilReady(attester)
	require.Equal(t, 4, network.commitBlocks(4))
}

func TestLostTargetOfSignedMigrationIsReplacedDuringAnotherHandover(t *testing.T) {
	network, target, lost := startBlockedHandover(t)
	first, attester := network.nodes[0], network.nodes[1]
	spare := network.addConnectedTarget("spare", 3, attester)
	spare.OrderTakeOver(lost)
	network.runMigrationUntilTargetSigns(first.cluster, target)
	network.runUntil(func() bool { return spare.GetStatuses(attester.key)[2].Fence.Command != "" })
	spare.ConfirmMoved(lost)
	network.runUntilReady(attester)
	require.Equal(t, 2, network.commitBlocks(2))
}

func TestHaltedMigrationNeedsTargetThatFollowsChain(t *testing.T) {
	network, first := startLiveNetwork(t, 1)
	source, target := first.cluster, network.addTarget("target", 1, first)
	network.requireMigrationWaits(source, target, "a node of the key to connect")

	root := proof.NewTrustRoot(chaintest.NewChain(1).State)
	target.Configure = func(config *replication.Config) {
		config.TrustRoots = map[string]proof.TrustRoot{chaintest.ChainID: root}
	}
	target.Restart(0, nil, "")
	network.settle()
	require.ErrorContains(t, migration.Plan(source.GetStatuses(first.key), target.GetStatuses(first.key)).Err, "genesis")

	root.GenesisHash = network.view.State.GenesisHash
	root.Validators[0].PublicKey, _ = chaintest.NewKey("former validator")
	first.connect(target.Restart(0, nil, ""))
	network.requireMigrationWaits(source, target, "to verify the chain")
	require.Nil(t, first.getStatus().Migration.Claim)
}

func TestHaltedMigrationIsDoneOnlyOnceClaimIsInForce(t *testing.T) {
	network, first := startLiveNetwork(t, 1)
	source, target := first.cluster, network.addConnectedTarget("target", 1, first)
	for range chain.ClaimDelay {
		network.requireMigrationWaits(source, target, migration.WaitingAfterHandover)
		require.Equal(t, 1, network.commitBlocks(1))
	}
	require.True(t, network.runMigrationStep(source, target, allOrders).Done)
}

func TestMigrationBackWaitsForPendingClaim(t *testing.T) {
	network, first := startLiveNetwork(t, 3)
	home, other := first.cluster, network.addConnectedTarget("other", 1, first)
	network.runMigrationStep(home, other, allOrders)
	network.requireMigrationWaits(other, home, "opposite migration")
	for blockCount := 0; !network.runMigrationStep(other, home, allOrders).Done; blockCount++ {
		require.Less(t, blockCount, 10)
		network.commitBlocks(1)
	}
	first.restart(home.Replicas...)
	require.Equal(t, 4, network.commitBlocks(4))
}

func TestLostTargetOfHandoverIsReplaced(t *testing.T) {
	network, first := startLiveNetwork(t, 3)
	source, target := first.cluster, network.addConnectedTarget("target", 3, first)
	network.runMigrationUntilTargetSigns(source, target)
	requireOutcome(t, protocol.OutcomeSigned, first.vote(0, chain.StepPrevote, blockX))
	first.restart(source.Replicas...)
	spare := network.addConnectedTarget("spare", 3, first)
	spare.OrderTakeOver(target)
	requireStaysFenced(t, first)
	require.Contains(t, spare.GetStatuses(first.key)[0].Fence.Remedy, "no replica of cluster target")

	spare.ConfirmMoved(target)
	network.runUntilReady(first)
	requireStates(t, protocol.StateRestored, spare.GetStatuses(first.key))
	requireOutcome(t, protocol.OutcomeFencedRound, first.vote(0, chain.StepPrevote, noBlock))
	require.Equal(t, 2, network.commitBlocks(2))
	// The lost target's claim is now in force.
	network.runUntilReady(first)
	require.Equal(t, 6, network.commitBlocks(6))
	requireStates(t, protocol.StateContinuous, spare.GetStatuses(first.key))
}

func TestHandoverDoesNotWaitForUnlistedReplica(t *testing.T) {
	network, first := startLiveNetwork(t, 3)
	source, backup := first.cluster, first.backUpSigner()
	target := network.addTarget("target", 1, first)
	source.Replicas[2].Stop()
	source.Replicas[2] = source.Start(2, "elsewhere", nil, "")
	first.connect(source.Replicas[2])
	network.halt()
	// The unlisted replica refuses its orders.
	source.Replicas[2].IsStopped = true
	network.runMigrationUntilHandover(source, target)
	first.restartWithSigner("copied", backup...)
	network.resume()
	network.runUntilReady(first)

	first.connect(target.Replicas...)
	network.runUntil(func() bool { return target.GetStatuses(first.key)[0].Migration.Handover.Stored })
	first.restartWithSigner("copied", backup...)
	first.connect(target.Replicas...)
	network.runUntil(func() bool { return target.GetStatuses(first.key)[0].Fence == nil })
}

func TestTargetThatRestartsAfterSigningClaimsAtOnce(t *testing.T) {
	network, first := startLiveNetwork(t, 3)
	source, target := first.cluster, network.addConnectedTarget("target", 3, first)
	network.runMigrationStep(source, target, allOrders)
	first.restart(source.Replicas...)
	for index := range target.Replicas {
		first.connect(target.Restart(index, nil, ""))
	}
	require.Equal(t, 10-chain.ClaimDelay, network.commitBlocks(10))
}

func TestClusterThatHasJustGrownHandsOver(t *testing.T) {
	network, first := startLiveNetwork(t, 1)
	single := first.cluster.Replicas[0]
	single.Stop()
	first.cluster = network.NewCluster(first.cluster.Name, 3, false, first.key)
	first.restartWithSigner("", single.Disk)
	network.runUntilReady(first)
	requireOutcome(t, protocol.OutcomeSigned, first.vote(3, chain.StepPrevote, noBlock))
	target := network.addConnectedTarget("target", 3, first)
	network.runMigrationUntilTargetSigns(first.cluster, target)
	requireOutcome(t, protocol.OutcomeClosed, first.vote(2, chain.StepPrevote, noBlock))
	require.Equal(t, 2, network.commitBlocks(2))
}
