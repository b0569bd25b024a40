package admin

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/signer/cometbft/chainwatch/rpctest"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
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
		source.waitUntilJoined(keys[0])
		require.Equal(t, !mayBeSent, hasCompleteLogs(source.admin.readStatuses(t.Context(), keys...)[keys[0].ID()]))
	}
}

func TestMigrationKeepsKeyWhoseLeaseCannotMove(t *testing.T) {
	t.Parallel()
	source, target := startTestCluster(t), startTestCluster(t)
	keys := []registry.Key{source.generateKey("moved")}
	source.waitUntilJoined(keys[0])
	_, err := PrepareMigration(t.Context(), source.admin, target.admin, MigrateOptions{Keys: []string{"moved"}})
	require.NoError(t, err)
	// The witness gets no peer proof.
	source.cutLinks("w", "a")
	source.stopReplicas("w")
	source.startReplica("w", source.join("w"))
	source.waitUntil("every replica answers", func() bool { return source.probeReplicas().joinErrors() == nil })
	_, err = source.admin.exportKeys(t.Context(), keys, target.admin.GetRegistry(), 0)
	require.ErrorContains(t, err, "would lose its lease")
	require.False(t, slices.ContainsFunc(source.admin.readStatuses(t.Context(), keys...)[keys[0].ID()], isRetired))

	source.restoreLinks()
	require.NoError(t, deliverStockKeys(t.Context(), source.admin, target.admin, keys))
	target.waitUntil("the target has the lease", func() bool {
		statuses := target.admin.readStatuses(t.Context(), keys...)[keys[0].ID()]
		return slices.ContainsFunc(statuses, func(status *protocol.KeyStatus) bool { return status.Lease.IsCurrent })
	})
}

func TestLeaseCannotMoveWithoutLiveMajority(t *testing.T) {
	status := &protocol.KeyStatus{Replica: protocol.ReplicaIdentity{Count: 3}, LiveMembers: 1}
	statuses := []*protocol.KeyStatus{status, status, status}
	require.False(t, wouldLoseLease(statuses), "the key has no lease")
	status.Lease.IsCurrent = true
	require.True(t, wouldLoseLease(statuses))
	status.LiveMembers = 2
	require.False(t, wouldLoseLease(statuses))
}

func TestUnusedKeyMigratesAfterRestart(t *testing.T) {
	t.Parallel()
	source, target := startTestCluster(t), startTestCluster(t)
	key := source.generateKey("spare")
	source.waitUntilReady()
	source.stopReplicas(testReplicaNames...)
	for _, name := range testReplicaNames {
		source.startReplica(name, source.join(name))
	}
	source.waitUntilJoined(key)
	require.NoError(t, MigrateKeys(t.Context(), source.admin, target.admin, MigrateOptions{Keys: []string{"spare"}}))
}

func (c *testCluster) waitUntilJoined(key registry.Key) {
	isPartial := func(status *protocol.KeyStatus) bool {
		return status.LiveMembers < len(testReplicaNames) || !status.Lease.IsEpochDurable
	}
	c.waitUntil("every replica has joined an epoch", func() bool {
		statuses := c.admin.readStatuses(c.t.Context(), key)[key.ID()]
		return len(statuses) == len(testReplicaNames) && !slices.ContainsFunc(statuses, isPartial)
	})
}

func TestKilledMigrationStaysRepeatableDuringHalt(t *testing.T) {
	t.Parallel()
	source, target := startTestCluster(t), startTestCluster(t)
	keys := []registry.Key{source.generateKey("moved")}
	stock := rpctest.NewChain(t, testChainID, 1, rpctest.NewSigner(60), rpctest.NewValidator(keys[0].PublicKey, 40))
	require.NoError(t, source.admin.Attach(t.Context(), AttachmentSpec{
		Key: "moved", Replica: "a", Address: "tcp://" + source.allocateAddress(""), RPCAddress: stock.StartServer(nil),
	}))
	source.waitUntilJoined(keys[0])
	_, err := PrepareMigration(t.Context(), source.admin, target.admin, MigrateOptions{Keys: []string{"moved"}})
	require.NoError(t, err)
	_, err = source.admin.exportKeys(t.Context(), keys, target.admin.GetRegistry(), 0)
	require.NoError(t, err)

	spec := ResumeSpec{ChainID: testChainID, Keys: []string{"moved"}, WasNeverReset: true}
	_, err = source.admin.ResumeKeys(t.Context(), spec)
	require.ErrorContains(t, err, "Repeat `haltsafe key migrate`")
	require.NoError(t, deliverStockKeys(t.Context(), source.admin, target.admin, keys))
	target.waitUntilJoined(keys[0])
	require.True(t, hasCompleteLogs(target.admin.readStatuses(t.Context(), keys...)[keys[0].ID()]))
}
