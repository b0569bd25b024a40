package admin

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/client"
	"github.com/haltsafe/haltsafe/internal/signer/keystore"
	"github.com/haltsafe/haltsafe/internal/signer/pki"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
)

// runConcurrently returns the results of run(0) and run(1).
func runConcurrently(run func(index int) error) (results [2]error) {
	var commands sync.WaitGroup
	for index := range results {
		commands.Go(func() { results[index] = run(index) })
	}
	commands.Wait()
	return results
}

// openWithPrompt opens the admin home at path for a command that waits at its passphrase prompt while meanwhile runs.
func (c *testCluster) openWithPrompt(path string, meanwhile func()) *Admin {
	options := c.getOptions(adminHost)
	options.ReadSecret = sync.OnceValues(func() (keystore.Secret, error) {
		meanwhile()
		return c.secret, nil
	})
	opened, err := Open(path, options)
	require.NoError(c.t, err)
	return opened
}

func TestRevocationAppliesDespiteDiskFault(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		injectFault    func(*testCluster, string) func()
		home, expected string
	}{
		"full":       {(*testCluster).failDisk, "a", "replica a"},
		"hung":       {(*testCluster).hangDisk, "a", "replica a: it has been waiting"},
		"admin home": {(*testCluster).failDisk, DirectoryName, "this home cannot store it"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startTestCluster(t)
			credential := c.issueCredential("node", "key")
			repair := test.injectFault(c, test.home)
			require.ErrorContains(t, c.admin.RevokeCredentials(t.Context(), []string{"node"}, true), test.expected)
			require.ErrorContains(t, c.checkAccess(credential, "a"), "is revoked")
			repair()
			require.NoError(t, c.admin.RevokeCredentials(t.Context(), []string{"node"}, true))
		})
	}
}

func TestRevocationCrossesSiteCut(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	first, _ := c.issueCredential("first", "key"), c.issueCredential("second", "key")
	c.cutSite()
	require.NoError(t, c.admin.RevokeCredentials(t.Context(), []string{"first"}, true))
	require.ErrorContains(t, c.checkAccess(first, "b"), "is revoked")

	c.failDisk("b")
	require.ErrorContains(t, c.admin.RevokeCredentials(t.Context(), []string{"second"}, true), "replica b")
}

func TestWitnessRelaysRevocationThatItLearnedFromPeer(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	credential := c.issueCredential("node", "key")
	c.admin.GetStatus(t.Context())
	restored := c.copyHome("a")
	c.stopReplicas("w")
	require.NoError(t, c.admin.RevokeCredentials(t.Context(), []string{"node"}, true))
	c.stopReplicas("a")
	c.cutLinks("a", "b")
	c.startReplica("w", c.join("w"))
	c.startReplica("a", restored)
	c.waitUntil("replica a refuses the node", func() bool {
		err := c.checkAccess(credential, "a")
		return err != nil && strings.Contains(err.Error(), "is revoked")
	})
}

func TestRevocationAppliesToMinority(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	credential := c.issueCredential("node", "key")
	c.stopReplicas("b", "w")
	require.ErrorContains(t, c.admin.RevokeCredentials(t.Context(), []string{"node"}, true), "expected a majority")
	require.ErrorContains(t, c.checkAccess(credential, "a"), "is revoked")
}

func TestReplicaWithoutPeerStoresRevocationOnlyOfValidAdministrator(t *testing.T) {
	t.Parallel()
	for _, isSenderRevoked := range []bool{false, true} {
		c := startTestCluster(t)
		credential := c.issueCredential("node", "key")
		require.NoError(t, c.admin.CreateAdministratorHome(t.Context(), "alice", c.join("alice")))
		c.stopReplicas("b")
		if isSenderRevoked {
			c.waitUntil("the peers of replica b miss it", func() bool { return !c.admin.GetStatus(t.Context()).isRunning(1) })
			require.NoError(t, c.admin.RevokeCredentials(t.Context(), []string{"alice"}, true))
		}
		c.cutLinks("b", "a", "w")
		c.cutLinks(adminHost, "a", "w")
		c.startReplica("b", c.join("b"))
		c.waitUntil("replica b answers", func() bool { return c.checkAccess(credential, "b") == nil })
		alice := c.openHome(c.join("alice"))
		next := alice.newChange()
		require.NoError(t, alice.planRevocation(alice.GetRegistry(), Status{}, next, []string{"node"}))
		require.NoError(t, alice.mergeChange(next))
		require.ErrorContains(t, alice.synchronize(t.Context(), noKeys)[1].err, "it hears no peer")
		require.ErrorContains(t, c.checkAccess(credential, "b"), "is revoked")

		c.restoreLinks()
		c.waitUntil("the replicas agree", func() bool {
			return (c.checkAccess(credential, "a") == nil) == isSenderRevoked &&
				(c.checkAccess(credential, "b") == nil) == isSenderRevoked
		})
		require.Equal(t, !isSenderRevoked, c.readRegistry("b").RevokedNames["node"])
	}
}

// issueUnregistered returns a credential as an earlier release issued it, with no notice to the replicas.
func (c *testCluster) issueUnregistered(key registry.Key, chainID string) client.Credential {
	certificates, err := c.admin.issueCertificates(c.admin.newChange(), pki.Subject{
		Role: pki.RoleNode, Name: "node", Keys: []chain.PublicKey{key.PublicKey}, ChainID: chainID,
	})
	require.NoError(c.t, err)
	return client.NewCredential(c.admin.GetRegistry().Cluster, key, certificates[0])
}

func TestOlderHomeRevokesCertificatesThatItHasNotIssued(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	c.issueCredential("node", "key")
	older := c.openHome(c.copyHome(DirectoryName))
	idle, connected := c.issueCredential("node", "key"), c.issueUnregistered(c.key, testChainID)
	require.NoError(t, c.connectNode(t.Context(), connected, "a", "a"))
	unknown := c.issueUnregistered(c.key, testChainID)
	require.NoError(t, older.RevokeCredentials(t.Context(), []string{"node"}, true))
	require.ErrorContains(t, c.checkAccess(idle, "a"), "is revoked")
	require.ErrorContains(t, c.checkAccess(connected, "a"), "is revoked")
	require.ErrorContains(t, c.checkAccess(unknown, "a"), "is revoked")
	require.NoError(t, c.checkAccess(c.issueCredential("node", "key"), "a"))
}

func TestConcurrentRevocationsFromTwoHomesKeepOneNode(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	names := []string{"primary", "standby"}
	for _, name := range names {
		require.NoError(t, c.connectNode(t.Context(), c.issueCredential(name, "key"), "a", "a"))
	}
	homes := []*Admin{c.admin, c.openHome(c.copyHome(DirectoryName))}
	results := runConcurrently(func(index int) error {
		return homes[index].RevokeCredentials(t.Context(), names[index:index+1], false)
	})
	require.Contains(t, results, nil)
	require.ErrorContains(t, errors.Join(results[:]...), "would lose its last node")
}

func TestCommandThatLostItsLockIsRefusedAfterAnotherChange(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	other := c.openHome(c.copyHome(DirectoryName))
	ctx, unlock, err := c.admin.lockCluster(t.Context())
	require.NoError(t, err)
	defer unlock()
	err = c.admin.applyChange(ctx, func(_ *registry.Registry, next *change) error {
		next.Cluster.Revision, next.Cluster.Operator = next.Cluster.Revision+1, "stale"
		c.cutLinks(adminHost, testReplicaNames...)
		c.waitUntil("the locks are lost", func() bool { return c.admin.getLock(ctx).replicas.heldCount.Load() == 0 })
		c.restoreLinks()
		_, err := other.IssueNodeCredentials(t.Context(), []NodeSpec{{"node", "key"}})
		return err
	})
	require.ErrorContains(t, err, "another command has changed the cluster")
	require.Empty(t, c.readRegistry(DirectoryName).Cluster.Operator)
}

func TestOverlappingRotationsKeepAccess(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	waiting := c.openWithPrompt(c.admin.home.Path, func() {
		_, err := c.admin.RotateCredential(t.Context(), DirectoryName, false)
		require.NoError(t, err)
	})
	_, err := waiting.RotateCredential(t.Context(), DirectoryName, false)
	require.NoError(t, c.openHome(c.admin.home.Path).SetOperator(t.Context(), "jisoo"))
	require.NoError(t, err)
}

func TestCertificateFitsHandshakeAfterManyRotations(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	_, err := c.admin.RotateCredential(t.Context(), DirectoryName, false)
	require.NoError(t, err)
	authority, err := c.admin.home.OpenAuthority()
	require.NoError(t, err)
	authority.Approver = new(*authority.Approver)
	authority.Approver.Subject.Approvals = slices.Repeat(authority.Approver.Subject.Approvals, 1000)
	successor, err := authority.Issue(pki.Subject{Role: pki.RoleAdmin, Name: DirectoryName}, rand.Reader)
	require.NoError(t, err)
	require.NoError(t, c.admin.home.SetCredential(successor))
	require.NoError(t, c.admin.SetOperator(t.Context(), "jisoo"))
}

func TestLockedOutHomeIssuesNothing(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	older := c.openHome(c.copyHome(DirectoryName))
	_, err := c.admin.RotateCredential(t.Context(), DirectoryName, false)
	require.NoError(t, err)
	_, err = older.IssueNodeCredentials(t.Context(), []NodeSpec{{"node", "key"}})
	require.ErrorContains(t, err, "is revoked")
	require.ErrorContains(t, older.CreateObserverHome(t.Context(), "on-call", c.join("on-call")), "is revoked")
}

func TestCertificateWithoutChainServesOnlyFirstChain(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	keys, err := c.admin.ReuseKeys(t.Context(), []KeySpec{{Name: "next", ChainID: "demo-2", Stock: true}}, []string{"key"})
	require.NoError(t, err)
	require.NoError(t, c.checkAccess(c.issueUnregistered(c.key, ""), "a"))
	require.NoError(t, c.checkAccess(c.issueUnregistered(keys[0], "demo-2"), "a"))
	require.ErrorContains(t, c.checkAccess(c.issueUnregistered(keys[0], ""), "a"), "not authorized")
}

func TestNodeIsListedOnlyForItsLatestKey(t *testing.T) {
	t.Parallel()
	c := initTestCluster(t)
	former, rotated := c.generateKey("former"), c.generateKey("rotated")
	c.issueCredential("primary", "former")
	c.issueCredential("standby", "former")
	c.issueCredential("primary", "rotated")
	nodes, _ := c.admin.ListNodes(t.Context(), []registry.Key{rotated, former})
	require.Equal(t, []NodeSpec{{"primary", "rotated"}, {"standby", "former"}}, nodes)
}

func TestNodeIsListedDespiteSameNameForAnotherKey(t *testing.T) {
	t.Parallel()
	for _, isSameChain := range []bool{false, true} {
		c := startTestCluster(t)
		other := KeySpec{Name: "other", ChainID: "demo-2"}
		if isSameChain {
			other.ChainID = c.key.ChainID
		}
		require.NoError(t, getError(c.admin.GenerateKeys(t.Context(), []KeySpec{other})))
		require.NoError(t, c.connectNode(t.Context(), c.issueCredential("primary", "key"), "a", "a"))
		c.issueCredential("standby", "key")
		c.issueCredential("primary", "other")
		c.issueCredential("standby", "other")
		nodes, omitted := c.admin.ListNodes(t.Context(), []registry.Key{c.key})
		require.Equal(t, []NodeSpec{{"primary", "key"}}, nodes, other.ChainID)
		require.Equal(t, []NodeSpec{{"standby", "key"}}, omitted, other.ChainID)
	}
}

func TestCommandsWithoutRouteLeaveLeftoverHomesAlone(t *testing.T) {
	t.Parallel()
	c := initTestCluster(t)
	c.generateKey("key")
	c.issueCredential("node", "key")
	backupPath := c.writeBackup(DirectoryName)
	for _, name := range testReplicaNames {
		c.startReplica(name, c.copyHome(name))
	}
	requireFailure := func(command func(context.Context) error) {
		c.cutLinks(adminHost, testReplicaNames...)
		defer c.restoreLinks()
		ctx, cancel := context.WithTimeout(t.Context(), stragglerTimeout)
		defer cancel()
		before := c.readRegistry("a")
		require.ErrorContains(t, command(ctx), "expected a majority")
		require.Equal(t, before, c.readRegistry("a"))
	}
	requireFailure(func(ctx context.Context) error {
		_, err := c.admin.RemoveKeys(ctx, []string{"key"}, backupPath)
		return err
	})
	requireFailure(func(ctx context.Context) error { return c.admin.RevokeCredentials(ctx, []string{"node"}, true) })
	c.waitUntil("a replica answers", func() bool { return c.admin.GetStatus(t.Context()).HasAnswer() })
	requireFailure(func(ctx context.Context) error { return c.admin.SetOperator(ctx, "jisoo") })
}
