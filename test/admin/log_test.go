//go:build integration

package admin_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/protocol/signerpb"
	"github.com/haltsafe/haltsafe/internal/signer/wal"
)

// While these files exist, a recording replica's log fails each sync, and blocks each write.
const (
	failSyncFile   = "fail-sync"
	blockWriteFile = "block-write"
)

func injectLogFault(operation errorfs.Op) error {
	hasFault := func(name string) bool {
		_, err := os.Stat(name)
		return err == nil && strings.HasPrefix(operation.Path, "main/a/data/log.")
	}
	for operation.Kind == errorfs.OpFileWriteAt && hasFault(blockWriteFile) {
		time.Sleep(10 * time.Millisecond)
	}
	if operation.Kind == errorfs.OpFileSyncData && hasFault(failSyncFile) {
		return syscall.EIO
	}
	return nil
}

func TestVoteWhoseSyncFailedWaitsForNextDurableWrite(t *testing.T) {
	d := launchWithImportedKey(t, blockingPower)
	d.Run("touch " + failSyncFile)
	d.waitForOutput("cat logs/*-main-a", "write protection log")
	d.stop("main/a")
	signatureCount := len(d.readSignatures("main"))

	d.runf("mv %s %s", failSyncFile, blockWriteFile)
	d.start("main/a", "standby")
	d.waitForOutput("cat logs/*-standby", "connected to signer replica")
	require.Never(t, func() bool { return len(d.readSignatures("main")) > signatureCount },
		3*time.Second, 100*time.Millisecond)
	d.Run("rm " + blockWriteFile)
	d.waitForPrecommit()
	d.requireNoDoubleSignature()
}

// Nodes for hundreds of keys would take minutes, so the test multiplies the record of one real handover.
func TestTargetRestartsWithHundredsOfHandovers(t *testing.T) {
	const keyCount = 600
	d := launchWithImportedKey(t, minorPower)
	d.isRecording = false
	d.startCluster("next", "a")
	d.haltChain()
	d.handOverToNext()
	d.stop("next/a")

	log, recovery, err := wal.Open(vfs.Default, d.Join("next/a/data"))
	require.NoError(t, err)
	migration := readLastMigration(t, recovery.Records)
	state := &migration.Handover.Retirements[0].AttesterState
	for index := range keyCount {
		key, _ := chaintest.NewKey(fmt.Sprint(index))
		state.Pending = append(state.Pending,
			protocol.PendingClaim{Validator: key.Address(), Sequence: 2, Target: chain.Hash{1}})
	}
	encoded := protocol.EncodeJSON(migration)
	require.Greater(t, keyCount*len(encoded), 32<<20)
	require.NoError(t, log.Compact(recovery.Records))
	for index := range uint64(keyCount) {
		batch := &signerpb.LogBatch{Version: 2, Keys: []*signerpb.LogKey{{Key: index + 1, Migration: encoded}}}
		require.NoError(t, log.Append([][]byte{chain.MustMarshal(batch)}))
	}
	require.NoError(t, log.Close())

	for range 2 {
		d.start("next/a")
		d.waitForOutput("haltsafe signer status --home $NEW_ADMIN --json | jq '.keys[0].can_sign'", "true")
		d.stop("next/a")
	}
	log, recovery, err = wal.Open(vfs.Default, d.Join("next/a/data"))
	require.NoError(t, err)
	require.NoError(t, log.Close())
	require.Less(t, len(bytes.Join(recovery.Records, nil)), 4<<20)
}

func readLastMigration(t *testing.T, records [][]byte) (migration protocol.Migration) {
	for _, record := range records {
		batch, err := protocol.DecodeLogBatch(record)
		for _, key := range batch.GetKeys() {
			if len(key.Migration) > 0 {
				err = errors.Join(err, json.Unmarshal(key.Migration, &migration))
			}
		}
		require.NoError(t, err)
	}
	return migration
}
