package session_test

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/migration"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/signertest"
)

const allOrders = math.MaxInt

// halt stops the last two of four validators, until resume.
func (n *network) halt() {
	n.nodes[2].isDown = true
	n.nodes[3].isDown = true
	n.run(4 * time.Second)
}

func (n *network) resume() {
	for _, node := range n.nodes[2:4] {
		node.restart(node.cluster.Replicas...)
	}
}

// signMigrationClaim runs the first step with a node of the target, which then stops.
func (n *network) signMigrationClaim(source, target *signertest.Cluster) {
	temporary := n.addNode(target, target.Replicas...)
	n.settle()
	n.runMigrationStep(source, target, allOrders)
	temporary.restart()
	temporary.isDown = true
}

// runMigrationUntilHandover stops once the target holds the source's record.
func (n *network) runMigrationUntilHandover(source, target *signertest.Cluster) *protocol.Handover {
	getHandover := func() *protocol.Handover { return target.GetStatuses(target.Keys[0])[0].Migration.Handover }
	n.signMigrationClaim(source, target)
	n.runUntil(func() bool {
		return isHandedOver(n.runMigrationStep(source, target, allOrders)) || getHandover() != nil
	})
	return getHandover()
}

func TestLiveMigrationMissesNoBlock(t *testing.T) {
	network, first := startLiveNetwork(t, 3)
	source, backup := first.cluster, first.backUpSigner()
	target := network.addTarget("target", 3, first)
	require.Contains(t, network.runMigrationStep(source, target, allOrders).Waiting, "a node of the key to connect")
	first.connect(target.Replicas...)
	blockCount := 0
	for ; !network.runMigrationStep(source, target, allOrders).Done; blockCount++ {
		require.Equal(t, 1, network.commitBlocks(1))
		require.Less(t, blockCount, 10)
	}

	first.restartWithSigner("", backup...)
	network.addNode(target, target.Replicas...)
	require.Equal(t, 8, network.commitBlocks(8))
	requireStaysFenced(t, first)
	require.Contains(t, first.getStatus().Fence.Missing, "names cluster")
}

func TestMigrationResumesAfterCrashAtEveryOrder(t *testing.T) {
	for _, isHalted := range []bool{false, true} {
		for _, crashesSource := range []bool{false, true} {
			for orderCount := range 13 {
				t.Run(fmt.Sprintf("halted=%v,source=%v,orders=%d", isHalted, crashesSource, orderCount),
					func(t *testing.T) {
						t.Parallel()
						runInterruptedMigration(t, isHalted, crashesSource, orderCount)
					})
			}
		}
	}
}

func runInterruptedMigration(t *testing.T, isHalted, crashesSource bool, orderCount int) {
	network, first := startLiveNetwork(t, 3)
	source, target := first.cluster, network.addTarget("target", 3, first)
	// Each cluster has its own node, so only the administrator connects them.
	second := network.addNode(target, target.Replicas...)
	if isHalted {
		network.halt()
	}
	for range orderCount {
		network.runMigrationStep(source, target, 1)
	}
	if crashesSource {
		first.restartWithSigner("")
	} else {
		second.restartWithSigner("")
	}
	network.run(time.Second)
	if isHalted {
		network.runMigrationUntilHandover(source, target)
		network.resume()
		network.runUntil(func() bool {
			return isHandedOver(network.runMigrationStep(source, target, allOrders)) && second.GetStatus().Ready
		})
		require.False(t, first.GetStatus().Ready)
		require.Equal(t, 2, network.commitBlocks(2))
		// A claim that lists processes which have since crashed costs the blocks until the next claim.
		require.True(t, network.commitBlocks(4) == 4 || !crashesSource)
		require.Equal(t, 2, network.commitBlocks(2))
		return
	}
	for range 16 {
		network.runMigrationStep(source, target, allOrders)
		network.commitBlocks(1)
	}
	require.True(t, network.runMigrationStep(source, target, allOrders).Done)
	require.True(t, second.GetStatus().Ready)
	require.False(t, first.GetStatus().Ready)
}

func TestHaltedMigrationCarriesRecordAndOutlivesSource(t *testing.T) {
	network, first := startLiveNetwork(t, 3)
	source, backup := first.cluster, first.backUpSigner()
	target := network.addTarget("target", 3, first)
	requireOutcome(t, protocol.OutcomeSigned, first.vote(0, chain.StepPrecommit, blockX))
	network.halt()
	handover := network.runMigrationUntilHandover(source, target)
	first.isDown = true
	second := network.addNode(target, target.Replicas...)
	requireStaysFenced(t, second)

	network.resume()
	network.runUntilReady(second)
	require.Equal(t, protocol.StateContinuous, second.getStatus().State)
	requireOutcome(t, protocol.OutcomeClosed, second.vote(0, chain.StepPrecommit, noBlock))
	requireOutcome(t, protocol.OutcomeLocked, second.vote(1, chain.StepPrevote, blockY))
	requireOutcome(t, protocol.OutcomeSigned, second.vote(1, chain.StepPrevote, blockX))

	handover.GenesisHash = network.view.State.GenesisHash
	command := protocol.Command{Key: first.key.ID(), Handover: handover}
	require.NoError(t, target.Replicas[0].RunCommand(command), "a repeated import")
	require.EqualValues(t, 1, second.getStatus().HighWaterMark.Round)
	require.ErrorContains(t, network.addTarget("third", 1, first).Replicas[0].RunCommand(command),
		"handover is for cluster")

	network.enterRound(1)
	first.restartWithSigner("", backup...)
	requireStaysFenced(t, first)
}

func TestTargetProvesHaltFarAboveItsImportedMark(t *testing.T) {
	network, first := startLiveNetwork(t, 1)
	source, target := first.cluster, network.addTarget("target", 1, first)
	network.commitBlocks(66)
	network.halt()
	first.restartWithSigner("")
	first.connect(target.Replicas...)
	network.runMigrationUntilHandover(source, target)
	network.resume()
	network.runUntil(func() bool { return target.GetStatuses(first.key)[0].Fence == nil })
}

// The nodes leave the source before the migration begins, or while one height of its claim remains.
func TestHaltedMigrationFromSourceWithoutNodes(t *testing.T) {
	for _, isClaimCommitted := range []bool{false, true} {
		network, first := startLiveNetwork(t, 3)
		source, target := first.cluster, network.addTarget("target", 1, first)
		if isClaimCommitted {
			first.connect(target.Replicas...)
			network.runUntil(func() bool {
				network.runMigrationStep(source, target, allOrders)
				return len(network.claims) > 0
			})
			network.commitBlocks(1)
		}
		first.restart(target.Replicas...)
		network.runUntil(func() bool { return isHandedOver(network.runMigrationStep(source, target, allOrders)) })
		network.runUntilReady(first)
		require.Equal(t, 4, network.commitBlocks(4))
	}
}

// The source is restored and proves a halt before any attester has heard of the migration.
func TestTargetWaitsForSourceThatProvedHaltAfterExport(t *testing.T) {
	network, first := startLiveNetwork(t, 1)
	source, backup := first.cluster, first.backUpSigner()
	target := network.addTarget("target", 1, first)
	network.halt()
	network.runMigrationUntilHandover(source, target)
	first.restartWithSigner("", backup...)
	network.resume()
	network.runUntilReady(first)
	requireOutcome(t, protocol.OutcomeSigned, first.vote(2, chain.StepPrevote, noBlock))

	second := network.addNode(target, target.Replicas...)
	requireStaysFenced(t, second)
	require.True(t, second.getStatus().Migration.Handover.Stored)

	// A node that reaches both clusters finishes the migration by itself.
	second.connect(source.Replicas...)
	network.runUntil(func() bool { return second.getStatus().Fence == nil })
	require.True(t, first.getStatus().Retired)
	require.EqualValues(t, 2, second.getStatus().HighWaterMark.Round)
}

// The claim has committed, but the chain halts again one height before it is in force.
func TestRestoredSourceStaysFencedUntilClaimIsInForce(t *testing.T) {
	network, first := startLiveNetwork(t, 1)
	source, backup := first.cluster, first.backUpSigner()
	target := network.addTarget("target", 1, first)
	second := network.addNode(target, target.Replicas...)
	network.halt()
	network.runMigrationUntilHandover(source, target)
	network.resume()
	network.runUntilReady(second)
	network.run(time.Second)
	require.Equal(t, 1, network.commitBlocks(1))
	first.restartWithSigner("", backup...)
	requireStaysFenced(t, first)
}

// The attesters that stored the first key's claim move their own keys, to clusters that never saw it.
func TestPromiseSurvivesMigrationOfAttester(t *testing.T) {
	network, first := startLiveNetwork(t, 1)
	network.run(4 * time.Second)
	for index, node := range slices.Clone(network.nodes) {
		source, target := node.cluster, network.addTarget(fmt.Sprint("target", index), 1, node)
		moved := network.addNode(target, target.Replicas...)
		network.runUntil(func() bool { return isHandedOver(network.runMigrationStep(source, target, allOrders)) })
		network.runUntilReady(moved)
		node.isDown = true
		network.run(4 * time.Second)
	}
	first.restartWithSigner("empty", [][]byte{})
	requireStaysFenced(t, first)
}

// A retires, is restored and rejoins through B and W. Then B retires, but A and W still sign.
func TestRetirementsAtDifferentTimesAreNoMajority(t *testing.T) {
	network, first := startLiveNetwork(t, 3)
	source, backup := first.cluster, first.backUpSigner()
	target := network.addTarget("target", 1, first)
	network.halt()
	network.signMigrationClaim(source, target)
	claim := migration.Plan(source.GetStatuses(first.key), target.GetStatuses(first.key)).Target[0].Command.SubmitClaim
	first.isDown = true
	retire := func(index int, earlier ...protocol.Retirement) protocol.Retirement {
		require.NoError(t, source.Replicas[index].RunCommand(protocol.Command{
			Key: first.key.ID(), Retire: &protocol.Retire{Claim: claim, Earlier: earlier},
		}))
		return *source.GetStatuses(first.key)[index].Migration.Retirement
	}
	early := retire(0)
	source.Restart(0, backup[0], "")
	network.run(time.Second)
	require.Nil(t, first.getStatus().Fence)

	handover := &protocol.Handover{
		Claims: first.getStatus().Claims, Claim: claim, Retirements: []protocol.Retirement{early, retire(1, early)},
	}
	handover.GenesisHash = network.view.State.GenesisHash
	require.ErrorContains(t, target.Replicas[0].RunCommand(protocol.Command{Key: first.key.ID(), Handover: handover}),
		"confirm each other")
}
