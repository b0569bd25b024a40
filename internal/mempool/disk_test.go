package mempool

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/p2p"
	"github.com/haltsafe/haltsafe/internal/p2p/p2ptest"
	"github.com/haltsafe/haltsafe/internal/stream/streamlog"
)

// copySyncedFiles returns the options for a start after a power loss.
func copySyncedFiles(crashed *Mempool) Options {
	options := crashed.options
	options.FS = options.FS.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
	return options
}

func TestReplicatedTransactionSurvivesAPowerLossOfEveryHolder(t *testing.T) {
	mempools, _ := startMempools(t, 2, func(int, *Options) {})
	submitAll(t, mempools[0], "1 0 0", "1 1 0")
	waitForBackup(t, mempools[0], "1 1 0")
	restarted := startMempool(t, copySyncedFiles(mempools[0]))
	require.ErrorIs(t, restarted.SubmitBatch(t.Context(), toBytes("1 1 9"))[0].Err, ErrNonceTaken)
	waitForReap(t, restarted, "1 0 0", "1 1 0")
}

func TestOnlyNodeKeepsAcceptedTransactionsAcrossRestarts(t *testing.T) {
	application := &nonceApplication{}
	crashed := startMempool(t, newOptions(application))
	for nonce := range 2 {
		submitAll(t, crashed, fmt.Sprint(1, nonce, 0))
		require.NoError(t, crashed.Replicate(t.Context(), toBytes(fmt.Sprint(1, nonce, 0))))
	}
	application.commitBlock(crashed, 1, crashed.options.Blocks.(*testBlocks).AddBlock(1, "1 0 0"))
	stopped := startMempool(t, copySyncedFiles(crashed))
	waitForReap(t, stopped, "1 1 0")
	require.Empty(t, stopped.CountDrops())
	submitAll(t, stopped, "2 0 1")
	sendBackup(t, stopped, 1, "3 0 2")
	stopped.HandOver(t.Context())
	waitForReap(t, startMempool(t, copySyncedFiles(stopped)), "3 0 2", "2 0 1", "1 1 0")
}

func TestRestartsBeforeATakeoverRepeatNoCommit(t *testing.T) {
	origin := newIdleMempool(t, &plainApplication{})
	acceptSeparately(t, origin, "committed", "pending")
	for range 3 {
		origin.SkipTo(newState(1))
		origin = restartIdleMempool(t, origin)
	}
	origin.options.Blocks.(*testBlocks).AddBlock(1, "committed")
	origin.SkipTo(newState(1))
	origin.adoptOrphans(t.Context())
	require.Equal(t, toBytes("pending"), origin.List(10))
}

func TestNodeAcceptsNothingThatItCannotSave(t *testing.T) {
	directory := t.TempDir()
	mempools, _ := startMempools(t, 2, func(index int, options *Options) {
		if index == 0 {
			options.FS, options.DataDirectory = vfs.Default, directory
		}
	})
	origin, path := mempools[0], filepath.Join(directory, "stream")
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	submitAll(t, origin, "1 0 0")
	for _, hasOwnQuorum := range []bool{true, false} {
		origin.hasOwnQuorum.Store(hasOwnQuorum)
		require.ErrorIs(t, origin.Replicate(t.Context(), toBytes("1 0 0")), ErrNotSaved)
	}
	require.ErrorIs(t, origin.SubmitBatch(t.Context(), toBytes("1 1 0"))[0].Err, ErrNotSaved)
	require.NoError(t, os.Remove(path))
	waitForBackup(t, origin, "1 0 0")
	submitAll(t, origin, "1 1 0")
	require.NoError(t, origin.Close())
}

func TestPostponedTakeoverSurvivesACrash(t *testing.T) {
	holder := newIdleMempool(t, &nonceApplication{})
	require.True(t, holder.storeBackups(p2p.ID{1}, toBytes("1 0 0"), 0))
	disconnectOrigin(holder, 1)
	require.Eventually(t, func() bool {
		records, _, _ := streamlog.New(copySyncedFiles(holder).FS, "stream", nil).Load()
		return len(records) > 0
	}, p2ptest.Timeout, time.Millisecond)
	waitForReap(t, startMempool(t, copySyncedFiles(holder)), "1 0 0")
}

// Release 0.3.0 wrote the file at height 1. It has a record for each of a peer's "d", "b", "c" and "a", and one for the
// node's own "x", "committed" and "y".
func TestReleasedFileOpensWholeAndInOrder(t *testing.T) {
	for flippedBits, expected := range [][]string{{"a", "b", "c", "d", "x", "y"}, {"a", "b", "c", "x", "y"}} {
		content, err := os.ReadFile("../pool/testdata/mempool-0.3.0")
		require.NoError(t, err)
		content[10] ^= byte(flippedBits)
		options := newOptions(&plainApplication{})
		options.FS, options.DataDirectory = vfs.Default, t.TempDir()
		options.Blocks.(*testBlocks).AddBlock(2, "committed")
		path := filepath.Join(options.DataDirectory, "mempool")
		require.NoError(t, os.WriteFile(path, content, 0o600))
		migrated := New(p2ptest.NewHosts(t, 1)[0], options)
		require.NoError(t, migrated.LoadPending())
		require.NoError(t, migrated.Close())
		require.NoFileExists(t, path)
		restarted := startMempool(t, options)
		waitForReap(t, restarted, expected...)
		require.NoError(t, restarted.Close())
	}
}
