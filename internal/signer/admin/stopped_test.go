package admin

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStoppedHomesWithoutRouteNeedOfflineStatement(t *testing.T) {
	t.Parallel()
	c := initTestCluster(t)
	c.cutLinks(adminHost, "b")
	require.ErrorContains(t, c.admin.SetOperator(t.Context(), "jisoo"), "--offline")
	require.Empty(t, c.readRegistry(DirectoryName).Cluster.Operator)
	c.admin.options.IsOffline = true
	require.NoError(t, c.admin.SetOperator(t.Context(), "jisoo"))
	require.Equal(t, "jisoo", c.readRegistry("b").Cluster.Operator)
}

func TestRejectedConnectionDoesNotShowThatCopyIsStopped(t *testing.T) {
	t.Parallel()
	c := initTestCluster(t)
	c.startReplica("a", c.copyHome("a"))
	c.waitUntil("the copy runs", func() bool { return c.probeReplicas().countReachable() > 0 })
	c.admin.options.Environment.Network = refusingNetwork{c.admin.options.Environment.Network}
	require.ErrorContains(t, c.admin.SetOperator(t.Context(), "jisoo"), "--offline")
}
