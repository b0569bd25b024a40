package replication_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/proof/proofenc"
	"github.com/haltsafe/haltsafe/internal/signer/proof/prooftest"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/signertest"
)

const initialHeight = 100

// startAtInitialHeight returns one replica of a chain whose first block is initialHeight. With isGenerated, its key
// has a claim from the start. Otherwise the key is imported without history.
func startAtInitialHeight(t *testing.T, isGenerated bool) (*signertest.World, *signertest.Cluster) {
	world := newUnpinnedWorld(t)
	cluster := world.NewCluster("main", 1, false, testKey)
	world.Settle()
	cluster.Initialize(protocol.Initialize{Generated: isGenerated})
	if isGenerated {
		world.Chain.Genesis.Validators[0].Claim = newClaim(cluster, testKey)
	}
	world.Chain.Genesis.InitialHeight, world.Chain.Genesis.RulesVersion = initialHeight, chain.RulesV5
	world.Chain = prooftest.NewChain(world.Chain.Chain)
	world.PinTrustRoot(world.Chain.State)
	showHeight(cluster.Replicas...)
	return world, cluster
}

func TestHeightsOfFormerChainAreClosed(t *testing.T) {
	_, cluster := startAtInitialHeight(t, true)
	replica := cluster.Replicas[0]
	requireOutcome(t, protocol.OutcomeClosed, askUnjustified(replica, newPrevote(initialHeight-1, 0, blockX)))
	requireOutcome(t, protocol.OutcomeSigned, askUnjustified(replica, newPrevote(initialHeight, 0, blockX)))
}

func TestGenesisProvesOnlyInitialHeight(t *testing.T) {
	world, cluster := startAtInitialHeight(t, true)
	forged := *world.Chain.State
	forged.Height++
	frame := protocol.NodeFrame{HeightProofs: [][]byte{proofenc.EncodeHeight(protocol.View{State: &forged}, true)}}
	require.Contains(t, sendFrame(cluster.Replicas[0], testKey, frame).getError(), "precedes height 100")
}

func TestLaunchStatementHoldsOnlyAtInitialHeight(t *testing.T) {
	world, cluster := startAtInitialHeight(t, false)
	replica, command := cluster.Replicas[0], newLaunchCommand(cluster)
	require.Contains(t, connectNode(replica).status.Fence.Remedy, "confirm-launch")
	require.ErrorContains(t, replica.RunCommand(command), "reached height 100")
	command.ConfirmLaunch.InitialHeight = initialHeight
	require.NoError(t, replica.RunCommand(command))
	require.Equal(t, inBothSets(protocol.StateIntact), attest(replica).States)

	world.Chain.CommitBlock(nil)
	showHeight(replica)
	require.ErrorContains(t, replica.RunCommand(command), "reached height 101")
}
