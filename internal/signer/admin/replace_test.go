package admin

import (
	"errors"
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

// isolateReplicaB leaves b running alone, after it has missed the revocation of the returned administrator if
// isRevoked is set.
func (c *testCluster) isolateReplicaB(isRevoked bool) *Admin {
	require.NoError(c.t, c.admin.CreateAdministratorHome(c.t.Context(), "alice", c.join("alice")))
	c.stopReplicas("b")
	if isRevoked {
		c.waitUntil("the peers of replica b miss it", func() bool { return !c.admin.GetStatus(c.t.Context()).isRunning(1) })
		require.NoError(c.t, c.admin.RevokeCredentials(c.t.Context(), []string{"alice"}, true))
	}
	c.stopReplicas("a", "w")
	c.startReplica("b", c.join("b"))
	alice := c.openHome(c.join("alice"))
	c.waitUntil("replica b answers", func() bool { return alice.GetStatus(c.t.Context()).Replicas[1].Reachable })
	return alice
}

func TestRevokedAdministratorReplacesNoReplicaThroughIsolatedOne(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	alice, expected := c.isolateReplicaB(true), c.readRegistry("b")
	// These are the steps of ReplaceReplica, without its stop at a failed delivery.
	spec := ReplicaSpec{Name: "a", Address: c.allocateAddress("successor")}
	next, err := alice.planReplacement(spec, alice.GetStatus(t.Context()))
	require.NoError(t, err)
	successor, err := alice.createReplicaHome(next, spec, c.join("successor"))
	require.NoError(t, err)
	require.NoError(t, errors.Join(alice.mergeChange(next), successor.Complete()))
	require.ErrorContains(t, alice.synchronize(t.Context(), noKeys)[1].err, "it hears no peer")

	c.startReplica("successor", successor.Path)
	t.Cleanup(func() { c.stopReplicas("successor") })
	c.waitUntil("replica b hears the successor", func() bool {
		status := alice.synchronize(t.Context(), noKeys)[1].status
		return status != nil && status.PeersAlive[0]
	})
	require.ErrorContains(t, alice.synchronize(t.Context(), noKeys)[1].err, "it hears no peer")
	require.ErrorContains(t, c.openHome(successor.Path).synchronize(t.Context(), noKeys)[1].err, "it hears no peer")
	require.Equal(t, expected, c.readRegistry("b"))

	c.startReplica("a", c.join("a"))
	c.startReplica("w", c.join("w"))
	c.waitUntil("replica b has the revocation", func() bool { return c.readRegistry("b").Contains(c.readRegistry("a")) })
	c.waitUntil("all replicas answer", func() bool { return c.admin.synchronize(t.Context(), noKeys).joinErrors() == nil })
	require.NotContains(t, c.readRegistry("b").Credentials, successor.GetCredential().Subject.Serial)
	require.Equal(t, expected.Cluster, c.readRegistry("b").Cluster)
}

func TestConfirmedAdministratorReplacesBothPeersOfLastReplica(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	alice := c.isolateReplicaB(false)
	path := c.join("b", "config", "confirmed-"+alice.home.GetCredential().Subject.Serial)
	ctx := t.Context()
	require.ErrorContains(t, alice.ReplaceReplica(ctx, ReplicaSpec{Name: "a"}, c.join("new-a")), "`touch "+path+"`")
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	for _, name := range []string{"a", "w"} {
		require.NoError(t, alice.ReplaceReplica(ctx, ReplicaSpec{Name: name}, c.join("new-"+name)))
	}
	c.startReplica("a", c.join("new-a"))
	c.startReplica("w", c.join("new-w"))
	c.waitUntil("replica b has deleted the confirmation", func() bool {
		_, err := os.Stat(path)
		return errors.Is(err, os.ErrNotExist)
	})
	c.waitUntil("all replicas answer", func() bool { return alice.synchronize(ctx, noKeys).joinErrors() == nil })
}

func TestReplicaCatchesUpFromPeersThatWereBothRotated(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	require.NoError(t, c.admin.CreateAdministratorHome(t.Context(), "alice", c.join("alice")))
	c.stopReplicas("b")
	c.waitUntil("the peers of replica b miss it", func() bool { return !c.admin.GetStatus(t.Context()).isRunning(1) })
	for _, name := range []string{"a", "w"} {
		_, err := c.admin.RotateCredential(t.Context(), name, true)
		require.NoError(t, err)
	}
	c.startReplica("b", c.join("b"))
	c.waitUntil("replica b has caught up", func() bool { return c.readRegistry("b").Contains(c.readRegistry("a")) })
}
