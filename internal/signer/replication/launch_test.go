package replication_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/proof"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/replication"
	"github.com/haltsafe/haltsafe/internal/signer/signertest"
)

func importWithoutHistory(t *testing.T) (*signertest.World, *signertest.Cluster) {
	world := newWorld(t)
	cluster := world.NewCluster("main", 1, false, testKey)
	cluster.Initialize(protocol.Initialize{})
	return world, cluster
}

func newLaunchCommand(cluster *signertest.Cluster) protocol.Command {
	return protocol.Command{Key: testKey.ID(), ConfirmLaunch: &protocol.ConfirmLaunch{
		GenesisHash: cluster.World.Chain.State.GenesisHash, Members: protocol.ListMembers(cluster.GetStatuses(testKey), nil),
	}}
}

func TestKeyWithoutHistoryIsRestoredAtFirstHeight(t *testing.T) {
	_, cluster := importWithoutHistory(t)
	require.Equal(t, inBothSets(protocol.StateRestored), attest(cluster.Replicas[0]).States)
	proveHalt(0, cluster.Replicas[0])
	require.Equal(t, inBothSets(protocol.StateRestored), attest(cluster.Restart(0, nil, "")).States)
}

func TestLaunchStatementEndsWithProcess(t *testing.T) {
	_, cluster := importWithoutHistory(t)
	command := newLaunchCommand(cluster)
	require.Contains(t, connectNode(cluster.Replicas[0]).status.Fence.Remedy, "confirm-launch")
	require.NoError(t, cluster.Replicas[0].RunCommand(command))
	require.Equal(t, inBothSets(protocol.StateIntact), attest(cluster.Replicas[0]).States)

	restarted := cluster.Restart(0, nil, "")
	require.ErrorContains(t, restarted.RunCommand(command), "restarted")
	require.Equal(t, inBothSets(protocol.StateRestored), attest(restarted).States)
}

func TestLaunchedKeyIsIntactAfterRestartBeforeFirstClaim(t *testing.T) {
	for _, isStatementLate := range []bool{false, true} {
		_, cluster := importWithoutHistory(t)
		replica := cluster.Replicas[0]
		if isStatementLate {
			proveHalt(0, replica)
		}
		require.NoError(t, replica.RunCommand(newLaunchCommand(cluster)))
		proveHalt(0, replica)
		requireSigned(t, replica, newPrevote(2, 1, blockX))
		require.Equal(t, inBothSets(protocol.StateIntact), attest(cluster.Restart(0, nil, "")).States)
	}
}

func TestLaunchStatementIsRefusedForOtherGenesisOrAfterBlock(t *testing.T) {
	world, cluster := importWithoutHistory(t)
	command := newLaunchCommand(cluster)
	command.ConfirmLaunch.GenesisHash[0]++
	require.ErrorContains(t, cluster.Replicas[0].RunCommand(command), "is pinned")

	connectNode(cluster.Replicas[0]).sendControl(protocol.NodeControl{Report: &protocol.Report{Height: 7}})
	require.ErrorContains(t, cluster.Replicas[0].RunCommand(newLaunchCommand(cluster)), "reached height 7")

	advanceChain(world, 2)
	proveHalt(0, cluster.Replicas...)
	require.ErrorContains(t, cluster.Restart(0, nil, "").RunCommand(newLaunchCommand(cluster)), "reached height 2")
}

func TestOnlyNewKeyStaysIntactUnderAnotherGenesis(t *testing.T) {
	_, launched := importWithoutHistory(t)
	require.NoError(t, launched.Replicas[0].RunCommand(newLaunchCommand(launched)))
	used, unused := newWorld(t).NewCluster("main", 1, true, testKey), newWorld(t).NewCluster("main", 1, true, testKey)
	proveHalt(0, launched.Replicas[0], used.Replicas[0], unused.Replicas[0])
	requireSigned(t, used.Replicas[0], newPrevote(2, 1, blockX))
	for _, cluster := range []*signertest.Cluster{launched, used, unused} {
		cluster.Configure = func(config *replication.Config) {
			config.TrustRoots = map[string]proof.TrustRoot{testKey.ChainID: {GenesisHash: chain.Hash{1}, Height: 1}}
		}
		require.Equal(t, cluster == unused, getStatus(cluster.Restart(0, nil, "")).State == protocol.StateIntact)
	}
}
