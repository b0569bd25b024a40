package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/signer/registry"
)

func TestLogsStayCompleteOnlyIfNoExportWasSent(t *testing.T) {
	t.Parallel()
	for _, mayBeSent := range []bool{false, true} {
		source, target := startTestCluster(t), startTestCluster(t)
		keys := []registry.Key{source.generateKey("moved")}
		source.waitUntilReady()
		_, err := PrepareMigration(t.Context(), source.admin, target.admin, MigrateOptions{Keys: []string{"moved"}})
		require.NoError(t, err)
		if mayBeSent {
			// An earlier attempt was killed at an unknown step.
			_, err = source.admin.exportKeys(t.Context(), keys, target.admin.GetRegistry(), 0)
			require.NoError(t, err)
		}
		target.stopReplicas("w")
		require.ErrorContains(t, deliverStockKeys(t.Context(), source.admin, target.admin, keys), "needs every replica")

		spec := ResumeSpec{ChainID: testChainID, Keys: []string{"moved"}, WasNeverReset: mayBeSent}
		_, err = source.admin.ResumeKeys(t.Context(), spec)
		require.NoError(t, err)
		source.waitUntil("every replica has joined an epoch", func() bool {
			statuses := source.admin.readStatuses(t.Context(), keys...)[keys[0].ID()]
			return len(statuses) > 0 && statuses[0].LiveMembers == len(testReplicaNames) && statuses[0].Lease.IsEpochDurable
		})
		require.Equal(t, !mayBeSent, hasCompleteLogs(source.admin.readStatuses(t.Context(), keys...)[keys[0].ID()]))
	}
}
