package replication_test

import (
	"cmp"
	"encoding/json"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chainpb"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/protocol/signerpb"
	"github.com/haltsafe/haltsafe/internal/signer/replication"
	"github.com/haltsafe/haltsafe/internal/signer/signertest"
)

// The log was written by the first release.
func TestLogOfVersion1OpensWhole(t *testing.T) {
	encoded, err := os.ReadFile("testdata/log-version-1.json")
	require.NoError(t, err)
	var disk [][]byte
	require.NoError(t, json.Unmarshal(encoded, &disk))
	keys := []signertest.Key{testKey, stockKey, signertest.NewKey("imported", false), signertest.NewKey("unknown", false)}
	cluster := newUnpinnedWorld(t).NewCluster("main", 3, false, keys...)
	for range 2 { // the second time from the snapshot that the first has written
		replica := cluster.Restart(indexA, disk, "")
		replica.Step()
		disk = replica.Disk
		require.Equal(t, chain.Hash{1}, replica.GetTrustRoots()[testKey.ChainID].GenesisHash)

		precommit := newPrecommit(2, 2, blockX)
		status := getStatus(replica)
		require.Equal(t, protocol.ProtectionState{
			HighWaterMark: precommit.Position, Lock: protocol.Lock{Height: 2, Round: 2, Block: blockX},
			FencedRounds: protocol.FencedRounds{Height: 2, Round: 1, LockUnknown: true},
		}, status.ProtectionState)
		require.Equal(t, &precommit.SignPayload, status.LastIssued)
		require.Equal(t, protocol.StateIntact, status.State)
		require.Equal(t, chain.Hash{9}, status.Migration.Claim.ClusterID)
		stock := replica.GetKeyStatus(0, stockKey.ID())
		require.True(t, stock.Retired)
		require.Equal(t, newPrecommit(7, 0, blockY).Message, stock.LastIssued.Message)

		snapshot, err := protocol.DecodeLogBatch(disk[0])
		require.NoError(t, err)
		require.Equal(t, "polka", string(snapshot.Certificates[0].Encoded))
		require.Regexp(t, `"asked":.*"pending":`, string(snapshot.Memories[0].Memory))
		require.Len(t, snapshot.Keys, len(keys))
		for _, key := range snapshot.Keys {
			require.Equal(t, key.Key == uint64(keys[2].ID()), key.Imported)
			require.Equal(t, key.Key == uint64(keys[3].ID()), key.Restored && !key.Initialized)
		}
	}
}

func TestDamagedLogIsRefused(t *testing.T) {
	invalid, low := &chainpb.Position{Height: -1}, &chainpb.Position{Height: 1}
	config := replication.Config{Count: 1, ProcessNonce: 1, Identity: chain.Hash{1}}
	signertest.SetReplicaKey(&config, "replica")
	for expected, batch := range map[string]*signerpb.LogBatch{
		"format version 5": {Version: protocol.LogVersion + 1},
		"after mark":       {Keys: []*signerpb.LogKey{{Mark: &chainpb.Position{Height: 2}}, {Mark: low}}},
		"height -1":        {Keys: []*signerpb.LogKey{{Mark: invalid}}},
		"message position": {Votes: []*signerpb.LogVote{{}}},
		"has no claim":     {Keys: []*signerpb.LogKey{{Migration: []byte("{}")}}},
	} {
		batch.Version = cmp.Or(batch.Version, protocol.LogVersion)
		_, err := replication.NewReplica(config, [][]byte{chain.MustMarshal(batch)}, "")
		require.ErrorContains(t, err, expected)
	}
}
