package session_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The claim lists another machine for A, and B and W are restored. Their retirements alone make no handover.
func TestRestoredSourceKeepsKeyIfThirdReplicaCannotRetire(t *testing.T) {
	network, first := startLiveNetwork(t, 3)
	source, target := first.cluster, network.addTarget("target", 1, first)
	original := source.Replicas[0]
	original.Stop()
	source.Replicas[0] = source.Start(0, "elsewhere", original.Disk, "copied")
	first.restart(source.Replicas[0], source.Restart(1, nil, "copied"), source.Restart(2, nil, "copied"),
		target.Replicas[0])
	network.runUntilReady(first)
	for range 10 {
		network.runMigrationStep(source, target, allOrders)
		network.run(time.Second)
	}
	require.True(t, first.GetStatus().Ready)
	require.Len(t, network.claims, 1)
}

// The next migration replaces the handover, and a power loss may then take the last commit from every node.
func TestCommitIsDurableBeforeNextMigrationReplacesHandover(t *testing.T) {
	network, first := startLiveNetwork(t, 1)
	second, third := network.addTarget("second", 1, first), network.addTarget("third", 1, first)
	first.connect(second.Replicas[0], third.Replicas[0])
	network.runMigrationUntilTargetSigns(first.cluster, second)
	network.commitBlocks(1)
	earlierView := network.view
	network.commitBlocks(1)
	status := second.GetStatuses(first.key)[0]
	require.Equal(t, network.getHeight(), status.Claims.EffectiveHeight)
	require.NotNil(t, status.Migration.Handover)
	network.runMigrationStep(second, third, allOrders)
	require.Nil(t, second.GetStatuses(first.key)[0].Migration.Handover)

	network.view = earlierView
	first.restart(second.Restart(0, nil, ""))
	network.settle()
	require.NotNil(t, first.record.Commit)
	require.Equal(t, network.getHeight(), first.record.Commit.Height)
}
