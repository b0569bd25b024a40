package replication_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/replication"
)

func TestFormerIdentityServesOnlyUntilNextClaim(t *testing.T) {
	world, cluster := startCluster(t, 1, testKey)
	released := cluster.Replicas[0]
	formerIdentity := getStatus(released).Replica.Member.Identity
	released.Stop()
	cluster.Configure = func(config *replication.Config) { config.FormerIdentity = formerIdentity }
	upgraded := cluster.Start(0, "with UUID", released.Disk, "")
	cluster.Replicas[0] = upgraded
	proveHalt(0, upgraded)
	require.True(t, isMember(upgraded))
	require.Equal(t, protocol.StateIntact, getStatus(upgraded).State)

	image := cluster.Start(0, "image", released.Disk, "")
	connectNode(image)
	require.Len(t, connectNode(upgraded).sendChallenge(newChallenge(image)).getVetoes(), 1)

	commitClaim(world, newClaim(cluster, testKey))
	requireSigned(t, upgraded, newPrevote(4, 0, blockX))
	proveHalt(0, image)
	require.False(t, getLatestGroup(image).Listed || isMember(image))
}
