package replication_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/proof"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/protocol/signerpb"
	"github.com/haltsafe/haltsafe/internal/signer/replication"
	"github.com/haltsafe/haltsafe/internal/signer/signertest"
)

func TestKeyOfEarlierGenesisDoesNotRelaunchCurrentKey(t *testing.T) {
	world, formerKey := newUnpinnedWorld(t), signertest.NewKey("former", false)
	cluster := world.NewCluster("main", 1, false, formerKey, testKey)
	lock := protocol.Lock{Height: 9, Block: blockX}
	oldLog := &signerpb.LogBatch{Version: 1}
	for index, genesisHash := range []chain.Hash{{1}, world.Chain.State.GenesisHash} {
		oldLog.Keys = append(oldLog.Keys, &signerpb.LogKey{
			Key: uint64(cluster.Keys[index].ID()), Initialized: true, GenesisHash: genesisHash[:],
			Mark: newPrecommit(9, 0, blockX).Position.ToProto(), Lock: lock.ToProto(),
		})
	}
	cluster.Replicas[0].Disk = [][]byte{chain.MustMarshal(oldLog)}
	for index, roots := range []map[string]proof.TrustRoot{
		nil,
		{testKey.ChainID: {GenesisHash: chain.Hash{2}, Height: 1}},
		{testKey.ChainID: proof.NewTrustRoot(world.Chain.State)},
	} {
		cluster.Configure = func(config *replication.Config) {
			config.TrustRoots, config.ProtectedKeys = roots, []protocol.Key{formerKey.Key, testKey.Key}
		}
		replica := cluster.Restart(0, nil, "")
		replica.Step()
		require.Equal(t, lock, replica.GetKeyStatus(world.Now, testKey.ID()).Lock)
		require.Equal(t, index < 2, replica.IsTrustRootRefused(testKey.ChainID))
	}
}

func TestDelayedTrustRootIsReported(t *testing.T) {
	world, cluster := startCluster(t, 1, testKey)
	replica, validator := cluster.Replicas[0], world.Chain.State.Validators.At(0)
	validator.Power++
	world.Chain.CommitBlock(nil, validator)
	advanceChain(world, 4)
	showHeight(replica)
	replica.Events = nil
	world.Advance(time.Minute)
	advanceChain(world, 5)
	showHeight(replica)
	require.Len(t, replica.Events, 1)
	require.Contains(t, replica.Events[0].Detail, "trusted height 4")
}
