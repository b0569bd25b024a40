package store_test

import (
	"context"
	"crypto/rand"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/app/transaction"
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/store"
)

func startHashIndex(t testing.TB, target *store.Store) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var goroutines sync.WaitGroup
	goroutines.Go(func() { target.MaintainHashIndex(ctx, slog.New(slog.DiscardHandler)) })
	stop = func() {
		cancel()
		goroutines.Wait()
	}
	t.Cleanup(stop)
	return stop
}

func waitForUnmergedCount(t testing.TB, target *store.Store, expected int) {
	t.Helper()
	require.Eventually(t, func() bool { return target.CountUnmergedSegments() == expected }, 5*time.Minute,
		5*time.Millisecond)
}

func TestArchiveLookupReadsNoSegmentIndex(t *testing.T) {
	entries, disk := newHistory(t, 49), vfs.NewCrashableMem()
	var openedCount atomic.Int64
	target := openStore(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if strings.HasSuffix(operation.Path, ".index") {
			openedCount.Add(1)
		}
		return nil
	})))
	target.SetSegmentSize(1 << 10)
	entries.commitThrough(t, target, 38)
	require.NoError(t, target.SkipTo(store.Checkpoint{State: entries[40].State, Commit: entries[40].Commit}))
	entries.commitThrough(t, target, 49)
	// The node keeps the pool's record of committed transactions here.
	const poolDirectory = storePath + "/hashes"
	require.NoError(t, disk.MkdirAll(poolDirectory, 0o700))
	stop := startHashIndex(t, target)
	// The active segment remains, the one that lacks the skipped heights, and a group that the repair will complete.
	waitForUnmergedCount(t, target, 2+15)
	names, err := disk.List(poolDirectory)
	require.NoError(t, err)
	require.Empty(t, names)
	_, err = target.FindTransactionsFrom(entries[39].TransactionHashes[0], 0)
	require.ErrorIs(t, err, store.ErrDamaged)
	require.NoError(t, target.Repair(entries[38].State, entries[39:41]))
	entries.requireContent(t, target)
	waitForUnmergedCount(t, target, 2)
	entries.requireContent(t, target)

	openedCount.Store(0)
	locations, err := target.FindTransactionsFrom(entries[2].TransactionHashes[0], 0)
	require.NoError(t, err)
	require.Equal(t, []store.Location{{Height: 2}, {Height: 5, Index: 20}}, locations)
	nonceHash, _ := transaction.HashNonce(entries[2].Block.Transactions[0])
	lastHeight, err := target.FindLastNonceUse(t.Context(), nonceHash, func(int64) (bool, error) { return true, nil })
	require.NoError(t, err)
	require.EqualValues(t, 5, lastHeight)
	require.Less(t, openedCount.Load(), int64(20), "operations on index files")

	// The power loss precedes the first flush of the hash index.
	disks := []vfs.FS{disk.CrashClone(vfs.CrashCloneCfg{}), disk}
	stop()
	entries.requireContent(t, target)
	require.NoError(t, target.Close())
	for _, fileSystem := range disks {
		reopened := openStore(t, fileSystem)
		startHashIndex(t, reopened)
		entries.requireContent(t, reopened)
		waitForUnmergedCount(t, reopened, 2)
		entries.requireContent(t, reopened)
	}
}

// BenchmarkArchiveLookup alternates lookups with and without the hash index. Each segment's index has the 20,000
// entries of 10,000 transfers, and its log has a small block. Run it with -benchtime 1x -v.
func BenchmarkArchiveLookup(b *testing.B) {
	const segmentCount, extraEntryCount, lookupCount = 1500, 20_000, 200
	entries := newHistory(b, segmentCount)
	target, err := store.Open(vfs.Default, b.TempDir())
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, target.Close()) })
	target.SetSegmentSize(1 << 10)
	entries.commitThrough(b, target, 0)
	for _, entry := range entries[1:] {
		extraHashes := make([]chain.Hash, extraEntryCount)
		for index := range extraHashes {
			rand.Read(extraHashes[index][:8])
		}
		entry.TransactionHashes = slices.Concat(entry.TransactionHashes, extraHashes)
		require.NoError(b, target.CommitBlock(entry))
	}
	measureLookups := func(name string) {
		var durations []time.Duration
		for index := range lookupCount {
			startTime := time.Now()
			locations, err := target.FindTransactionsFrom(entries[10+7*index].TransactionHashes[3], 0)
			durations = append(durations, time.Since(startTime))
			require.NoError(b, err)
			require.Len(b, locations, 1)
		}
		slices.Sort(durations)
		b.Logf("%s: median %v, 99th percentile %v", name, durations[lookupCount/2], durations[lookupCount*99/100-1])
	}
	for range 3 {
		measureLookups("segment indexes")
		startTime, stop := time.Now(), startHashIndex(b, target)
		waitForUnmergedCount(b, target, 1+segmentCount%16)
		measureLookups("hash index, ready after " + time.Since(startTime).String())
		stop()
	}
}
