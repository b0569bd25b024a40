package lease_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

func TestOldTimestampWithTheTagGivesNoLease(t *testing.T) {
	n := newNetwork(t, smallPower)
	cluster := n.startImported("main")
	n.commitBlock(0)
	n.commitBlock(int64(n.getStatus(cluster).Lease.Epoch))
	require.Equal(t, bothRefused, n.voteAt(cluster.Replicas[0], 3, otherBlock))
}

// A held node would never show the blocks that the other validators commit.
func TestUnknownGenesisPowersHoldNoNode(t *testing.T) {
	n := newNetwork(t, 0)
	n.totalPower = 0
	cluster := n.startImported("main")
	require.Equal(t, bothRefused, n.voteAt(cluster.Replicas[0], 1, polkaBlock))
	require.Contains(t, n.getStatus(cluster).Fence.Command, "--height 0")
}

func TestLostClusterStopsWhenItReturns(t *testing.T) {
	n := newNetwork(t, smallPower)
	lost := n.startGenerated(3)
	disks := copyDisks(lost)
	n.stopCluster(lost)
	recovered := n.startImported("recovered")
	n.followChain(100, recovered)
	lost = n.startCopy(lost, disks, "")
	n.followChain(30, lost)
	require.EqualValues(t, 3, n.getStatus(lost).HighWaterMark.Height)
	require.NoError(t, n.resumeKey(lost, nil))
	require.Less(t, n.followChain(maxClaimLength, lost), maxClaimLength)
}

func TestRestoredClusterClaimsWithoutResume(t *testing.T) {
	for _, restoreEvidence := range []string{"", "copied"} {
		n := newNetwork(t, smallPower)
		cluster := n.startGenerated(3)
		backup := copyDisks(cluster)
		if restoreEvidence != "" {
			cluster = n.restartCluster(cluster, backup, "")
		}
		n.followChain(100, cluster)
		cluster = n.restartCluster(cluster, backup, restoreEvidence)
		require.LessOrEqual(t, n.followChain(100, cluster), maxClaimLength, "restoreEvidence=%q", restoreEvidence)
	}
}

func TestKeyThatReturnsIsNoLongerStopped(t *testing.T) {
	n := newNetwork(t, smallPower)
	former := n.startGenerated(3)
	n.followChain(100, n.startImported("recovered"))
	n.followChain(1, former)
	require.True(t, n.getStatus(former).Lease.Stop.IsActive())
	for _, replica := range former.Replicas {
		require.NoError(t, replica.RunCommand(protocol.Command{Key: testKey.ID(), Retire: &protocol.Retire{}}))
	}
	former.Initialize(protocol.Initialize{})
	require.LessOrEqual(t, n.followChain(100, former), maxClaimLength)
}
