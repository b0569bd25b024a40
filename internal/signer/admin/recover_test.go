package admin

import (
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/cometbft/chainwatch"
	"github.com/haltsafe/haltsafe/internal/signer/cometbft/chainwatch/rpctest"
	"github.com/haltsafe/haltsafe/internal/signer/interchange"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
	"github.com/haltsafe/haltsafe/internal/signer/safety/lease"
)

func TestRecoveryFromHomeWithoutPinNeedsStatement(t *testing.T) {
	t.Parallel()
	lost, target := initTestCluster(t), startTestCluster(t)
	_, err := lost.admin.GenerateKeys(t.Context(), []KeySpec{{Name: "native", ChainID: "demo-2"}})
	require.NoError(t, err)
	lost.generateKey("stock")

	_, err = PrepareRecovery(t.Context(), lost.admin, target.admin, MigrateOptions{})
	require.ErrorContains(t, err, "add --never-reset")
	require.Len(t, target.admin.GetRegistry().Keys, 1)
	for _, options := range []MigrateOptions{{ExceptKeys: []string{"native"}}, {WasNeverReset: true}} {
		_, err = PrepareRecovery(t.Context(), lost.admin, target.admin, options)
		require.NoError(t, err)
	}
	require.Len(t, target.admin.GetRegistry().Keys, 3)
}

// recordChain stores in the admin home that the stock key has signed up to height. blockHash may be zero.
func (c *testCluster) recordChain(key registry.Key, height int64, blockHash chain.Hash) {
	next := c.admin.newChange()
	next.ClaimFloors[key.ID()] = lease.NewClaimFloor(height)
	next.StockRoots[key.ChainID] = chainwatch.TrustRoot{Height: height, BlockHash: blockHash}
	require.NoError(c.t, c.admin.mergeChange(next))
}

func TestOnlyStatementEndsPendingFloorOfRecovery(t *testing.T) {
	t.Parallel()
	lost, target := startTestCluster(t), startTestCluster(t)
	key, options := lost.generateKey("moved"), MigrateOptions{Keys: []string{"moved"}}
	lost.recordChain(key, 10, chain.Hash{})
	_, err := PrepareMigration(t.Context(), lost.admin, target.admin, options)
	require.NoError(t, err)
	lost.stopReplicas(testReplicaNames...)
	getFloor := func() lease.ClaimFloor { return target.admin.GetRegistry().ClaimFloors[key.ID()] }
	prepareRecovery := func() {
		_, err := PrepareRecovery(t.Context(), lost.admin, target.admin, options)
		require.NoError(t, err)
	}

	prepareRecovery()
	require.True(t, getFloor().IsPending, "after a prepared migration")

	lost.recordChain(key, 20, chain.Hash{1})
	prepareRecovery()
	require.True(t, getFloor().IsPending, "after a repetition with a later home")

	status := &protocol.KeyStatus{}
	status.Lease.View.Height = 30
	statuses, driver := map[protocol.KeyID][]*protocol.KeyStatus{key.ID(): {status}}, recoveryDriver{target: target.admin}
	require.NoError(t, driver.raiseClaimFloors(t.Context(), []registry.Key{key}, statuses))
	require.True(t, getFloor().IsPending, "after the recovery of a key that is no validator")
	require.Equal(t, lease.NewClaimFloor(30).Height, getFloor().Height)

	_, err = target.admin.ResumeKeys(t.Context(), ResumeSpec{ChainID: testChainID, WasNeverReset: true})
	require.NoError(t, err)
	prepareRecovery()
	require.False(t, getFloor().IsPending)
}

func TestReuseForFormerChainNeedsStatement(t *testing.T) {
	t.Parallel()
	lost, target := startTestCluster(t), startTestCluster(t)
	key := lost.generateKey("former")
	lost.recordChain(key, 10, chain.Hash{})
	reuseKey := func(c *testCluster, name, source, chainID string) lease.ClaimFloor {
		keys, err := c.admin.ReuseKeys(t.Context(), []KeySpec{{Name: name, ChainID: chainID, Stock: true}}, []string{source})
		require.NoError(t, err)
		return c.admin.GetRegistry().ClaimFloors[keys[0].ID()]
	}
	require.False(t, reuseKey(lost, "second", "former", "demo-2").IsPending)
	lost.stopReplicas(testReplicaNames...)
	_, err := PrepareRecovery(t.Context(), lost.admin, target.admin, MigrateOptions{Keys: []string{"second"}})
	require.NoError(t, err)
	require.True(t, reuseKey(target, "former", "second", testChainID).IsPending)
}

func TestRecoveredKeyCannotLaunchOnLostLogs(t *testing.T) {
	t.Parallel()
	lost, target := initTestCluster(t), startTestCluster(t)
	key := lost.generateKey("moved")
	_, err := PrepareRecovery(t.Context(), lost.admin, target.admin, MigrateOptions{})
	require.NoError(t, err)
	stock := rpctest.NewChain(t, testChainID, 1, rpctest.NewSigner(60), rpctest.NewValidator(key.PublicKey, 40))
	require.NoError(t, target.admin.Attach(t.Context(), AttachmentSpec{
		Key: key.Name, Replica: "a", Address: "tcp://" + target.allocateAddress(""), RPCAddress: stock.StartServer(nil),
	}))
	target.stopReplicas(testReplicaNames...)
	for _, name := range testReplicaNames {
		require.NoError(t, os.RemoveAll(target.join(name, "data")))
		target.startReplica(name, target.join(name))
	}
	target.waitUntilJoined(key)
	var statuses []*protocol.KeyStatus
	target.waitUntil("a replica sees the chain", func() bool {
		statuses = target.admin.readStatuses(t.Context(), key)[key.ID()]
		return slices.ContainsFunc(statuses, func(status *protocol.KeyStatus) bool { return status.Lease.View.IsKnown })
	})
	require.False(t, hasCompleteLogs(statuses))
}

func TestStateFileBelowTrustRootCompletesNoLogs(t *testing.T) {
	t.Parallel()
	c := initTestCluster(t)
	key := c.generateKey("imported")
	c.recordChain(key, 10, chain.Hash{})
	isFinal := func(height int64) bool {
		record := &interchange.Record{}
		record.HighWaterMark.Height = height
		arrivals := []stockArrival{{KeyImport: KeyImport{Record: record}, key: key}}
		require.NoError(t, c.admin.planStockArrivals(t.Context(), c.admin.newChange(), arrivals, false))
		return arrivals[0].replacesLostLogs(nil)
	}
	require.False(t, isFinal(50), "release 0.4.0 may have imported the file since it stored the root")

	next := c.admin.newChange()
	next.StockRoots[key.ChainID] = chainwatch.TrustRoot{Height: 60, BlockHash: chain.Hash{1}}
	require.NoError(t, c.admin.mergeChange(next))
	require.False(t, isFinal(50))
	require.True(t, isFinal(60))
}
