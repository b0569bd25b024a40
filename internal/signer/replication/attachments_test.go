package replication_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/protocol/signerpb"
	"github.com/haltsafe/haltsafe/internal/signer/replication"
	"github.com/haltsafe/haltsafe/internal/signer/signertest"
	"github.com/haltsafe/haltsafe/internal/signer/wal"
)

// The keys have migrated one at a time, so each handover has the pending claims of all earlier ones.
func TestSnapshotOfManyHandoversFitsLog(t *testing.T) {
	const keyCount = 200
	f := newMigrationFixture(t)
	f.completeHandover()
	migration := getStatus(f.target.Replicas[0]).Migration
	migration.Handover.Supplement = &migration.Handover.Retirements[0]
	oldLog, expected := &signerpb.LogBatch{Version: 2}, map[protocol.KeyID][]byte{}
	var keys []signertest.Key
	for index := range keyCount {
		key := signertest.NewKey(fmt.Sprint("key-", index), false)
		claim := protocol.PendingClaim{Validator: key.PublicKey.Address(), Sequence: 2, Target: chain.Hash{1}}
		for index := range migration.Handover.Retirements {
			state := &migration.Handover.Retirements[index].AttesterState
			state.Pending = append(state.Pending, claim)
			state.Asked = []protocol.Asked{{Height: 3, Validators: claim.Validator[:]}}
		}
		keys, expected[key.ID()] = append(keys, key), protocol.EncodeJSON(migration)
		oldLog.Keys = append(oldLog.Keys, &signerpb.LogKey{Key: uint64(key.ID()), Migration: expected[key.ID()]})
	}
	cluster := f.world.NewCluster("large", 1, false, keys...)
	snapshot := cluster.Restart(0, [][]byte{chain.MustMarshal(oldLog)}, "").TakeSnapshot()
	require.Less(t, len(snapshot)/keyCount, wal.MaxBatchSize/replication.MaxKeys)

	restarted := cluster.Restart(0, [][]byte{snapshot}, "")
	for id, encoded := range expected {
		require.Equal(t, encoded, protocol.EncodeJSON(restarted.GetKeyStatus(0, id).Migration))
	}
	require.Empty(t, restarted.GetStatus(0).Keys[0].Migration.Handover.Supplement.AttesterState.Pending)
}
