package session_test

import (
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

func (n *node) stop() {
	n.restart()
	n.isDown = true
}

func (n *node) start() { n.restart(n.cluster.Replicas...) }

// commitPowerChange advances to the height at which the key of node has power. Its blocks hold no claim.
func (n *network) commitPowerChange(node *node, power int64) {
	n.finalization.ValidatorUpdates = []abci.ValidatorUpdate{abci.Ed25519ValidatorUpdate(node.key.PublicKey[:], power)}
	for range 2 {
		n.run(time.Second)
		clear(n.claims)
		n.commitBlocks(1)
	}
}

func TestHandoverTargetStaysContinuousAfterPowerChange(t *testing.T) {
	// The validators that have stored the claim keep their quorum only if the power goes to one of them.
	for _, receiverIndex := range []int{1, 3} {
		network, first := startLiveNetwork(t, 3)
		network.nodes[3].stop()
		target := network.addConnectedTarget("target", 3, first)
		network.runMigrationUntilTargetSigns(first.cluster, target)
		network.commitPowerChange(network.nodes[receiverIndex], 2)
		require.Equal(t, receiverIndex == 1, first.GetStatus().Ready)

		network.nodes[receiverIndex].start()
		network.runUntilReady(first)
		requireStates(t, protocol.StateContinuous, target.GetStatuses(first.key))
		requireOutcome(t, protocol.OutcomeSigned, first.vote(0, chain.StepPrevote, blockX))
	}
}

// requireOnlySourceSigns asks the nodes of both clusters for conflicting votes, above the rounds of any halt proof.
func requireOnlySourceSigns(t *testing.T, source, target *node) {
	t.Helper()
	target.start()
	target.network.run(20 * time.Second)
	source.start()
	source.network.run(time.Second)
	requireOutcome(t, protocol.OutcomeSigned, source.vote(3, chain.StepPrecommit, blockX))
	require.NotEqual(t, protocol.OutcomeSigned, target.vote(3, chain.StepPrecommit, noBlock).Outcome, "a double signature")
}

func TestTargetDoesNotSignBesideSourceAfterStakeHasMovedTwice(t *testing.T) {
	network, first := startLiveNetwork(t, 3)
	backup, absent := first.backUpSigner(), network.nodes[3]
	absent.stop()
	target := network.addConnectedTarget("target", 3, first)
	network.runMigrationUntilTargetSigns(first.cluster, target)
	first.stop()
	absent.start()
	network.commitPowerChange(absent, 100)
	first.restartWithSigner("", backup...)
	network.runUntilReady(first)
	first.stop()
	network.commitPowerChange(absent, 1)

	second := network.addNode(target)
	requireOnlySourceSigns(t, first, second)
	first.stop()
	network.enterRound(3)
	for _, node := range network.nodes[1:4] {
		node.vote(3, chain.StepPrevote, blockX)
	}
	second.start()
	network.followStatus(target, "no replica of cluster "+first.getStatus().Replica.ClusterID.String())
	network.runUntilReady(second)
	requireOutcome(t, protocol.OutcomeFencedRound, second.vote(3, chain.StepPrecommit, noBlock))
	absent.stop()
	require.Equal(t, 8, network.commitBlocks(8))
	requireStates(t, protocol.StateContinuous, target.GetStatuses(first.key))
}

func TestTargetDoesNotSignBesideSourceIfStakeMovesBeforeStorage(t *testing.T) {
	network, first := startLiveNetwork(t, 3)
	backup, absent := first.backUpSigner(), network.nodes[3]
	target := network.addTarget("target", 3, first)
	network.halt()
	network.runMigrationUntilHandover(first.cluster, target)
	network.nodes[2].start()
	first.restartWithSigner("", backup...)
	network.runUntilReady(first)
	first.stop()
	network.run(10 * time.Second)
	absent.start()
	network.commitPowerChange(absent, 100)
	requireOnlySourceSigns(t, first, network.addNode(target))
}

// The wiped target knows only the retirements, which a restored source has repeated long after the storage.
func TestWipedTargetDoesNotSignBesideSourceAfterLateConfirmation(t *testing.T) {
	network, first := startLiveNetwork(t, 1)
	source, backup, absent := first.cluster, first.backUpSigner(), network.nodes[3]
	absent.stop()
	first.restartWithSigner("")
	network.runUntilReady(first)
	target := network.addTarget("target", 1, first)
	emptyTarget := target.Replicas[0].Disk
	network.runMigrationUntilHandover(source, target)
	second := network.addNode(target, target.Replicas...)
	network.runUntil(func() bool { return second.getStatus().Migration.Handover.GetPhase() == protocol.HandoverStored })
	first.stop()
	second.stop()
	network.run(10 * time.Second)
	absent.start()
	network.commitPowerChange(absent, 100)

	first.restartWithSigner("", backup...)
	network.runUntilReady(first)
	isActive := func() bool {
		network.runMigrationStep(source, target, allOrders)
		return second.getStatus().Migration.Handover.IsActive()
	}
	network.runUntil(isActive)
	target.Restart(0, emptyTarget, "")
	network.runUntil(isActive)
	first.restartWithSigner("", backup...)
	network.runUntilReady(first)
	requireOnlySourceSigns(t, first, second)
}

func TestHandoverFromLaggingSourceNeedsNoStatement(t *testing.T) {
	network, first := startLiveNetwork(t, 3)
	target := network.addTarget("target", 3, first)
	network.halt()
	network.runMigrationUntilHandover(first.cluster, target)
	first.stop()
	network.resume()
	clear(network.claims)
	network.commitBlocks(8)
	network.nodes[3].stop()

	first.start()
	first.connect(target.Replicas...)
	network.runUntilReady(first)
	require.Equal(t, 4, network.commitBlocks(4))
}
