package admin

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/configfile"
	"github.com/haltsafe/haltsafe/internal/signer/home"
)

func TestOverlappingReplacementsKeepBothAddresses(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	c.stopReplicas("a", "b")
	c.waitUntil("the witness hears no peer", func() bool {
		return c.probeReplicas()[witnessIndex].status.PeersAlive == [3]bool{}
	})
	specs := []ReplicaSpec{{Name: "a", Address: c.allocateAddress("a")}, {Name: "b", Address: c.allocateAddress("b")}}
	waiting := c.openWithPrompt(c.admin.home.Path, func() {
		require.NoError(t, c.admin.ReplaceReplica(t.Context(), specs[0], c.join("new-a")))
	})
	require.NoError(t, waiting.ReplaceReplica(t.Context(), specs[1], c.join("new-b")))
	for index, spec := range specs {
		require.Equal(t, spec.Address, c.readRegistry("w").Cluster.Members[index].Address)
	}
}

func TestHomeFromBeforeGrowthReplacesReplica(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	path, contents := c.copyHome(DirectoryName), *c.admin.GetRegistry()
	contents.Cluster.Revision, contents.Cluster.Members = 0, contents.Cluster.Members[:1]
	require.NoError(t, configfile.WriteJSON(path+"/"+home.RegistryFile, contents, 0o600))
	require.NoError(t, c.openHome(path).ReplaceReplica(t.Context(), ReplicaSpec{Name: "b"}, c.join("new-b")))
}

func TestReplacementNamesReplicaThatLacksIt(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	c.stopReplicas("b")
	repair := c.failDisk("w")
	require.ErrorContains(t, c.admin.ReplaceReplica(t.Context(), ReplicaSpec{Name: "b"}, c.join("new-b")), "replica w")
	c.startReplica("b", c.join("new-b"))
	repair()
	require.ErrorIs(t, c.admin.ReplaceReplica(t.Context(), ReplicaSpec{Name: "b"}, c.join("new-b")), errAlreadyReplaced)
	c.waitUntilReady()
}

func TestRepeatedReplacementKeepsSuccessorThatHasMoved(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	replaceReplica := func() error { return c.admin.ReplaceReplica(t.Context(), ReplicaSpec{Name: "b"}, c.join("new-b")) }
	c.stopReplicas("b")
	repair := c.failDisk("w")
	require.ErrorIs(t, replaceReplica(), errPartialDelivery)
	require.NoError(t, os.Rename(c.join("new-b"), c.join("moved-b")))
	repair()
	successor := c.openHome(c.join("moved-b")).home.GetCredential().Subject
	require.ErrorIs(t, replaceReplica(), errAlreadyReplaced)
	require.NoError(t, c.readRegistry("w").CheckCertificate(successor))

	require.NoError(t, replaceReplica())
	require.ErrorContains(t, c.readRegistry("w").CheckCertificate(successor), "is revoked")
}
