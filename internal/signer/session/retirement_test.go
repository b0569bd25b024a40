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
	first.restart(source.Replicas[0], source.Restart(1, nil, "copied"), source.Restart(2, nil, "copied"), target.Replicas[0])
	network.runUntilReady(first)
	for range 10 {
		network.runMigrationStep(source, target, allOrders)
		network.run(time.Second)
	}
	require.True(t, first.GetStatus().Ready)
	require.Len(t, network.claims, 1)
}
