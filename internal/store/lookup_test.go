package store_test

import (
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/store"
)

func TestSearchThatOverlapsRepairIsIncomplete(t *testing.T) {
	entries := newHistory(t, 30)
	var onNextOperation atomic.Pointer[func()]
	target := openStore(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(errorfs.Op) error {
		if action := onNextOperation.Swap(nil); action != nil {
			(*action)()
		}
		return nil
	})))
	entries.commitThrough(t, target, 15)
	require.NoError(t, target.SkipTo(store.Checkpoint{State: entries[20].State, Commit: entries[20].Commit}))
	entries.commitThrough(t, target, 30)
	hash := entries[17].TransactionHashes[3]
	onNextOperation.Store(new(func() { require.NoError(t, target.Repair(entries[15].State, entries[16:21])) }))
	_, err := target.FindTransactionsFrom(hash, 0)
	require.Empty(t, target.ListDamage())
	require.ErrorIs(t, err, store.ErrDamaged)
	locations, err := target.FindTransactionsFrom(hash, 0)
	require.NoError(t, err)
	require.Equal(t, []store.Location{{Height: 17, Index: 3}}, locations)
}

// An origin that returns after a halt sends its whole backlog again, which one large block may hold by then.
func TestLookupsOfOneBlockReadItOnce(t *testing.T) {
	entries := newHistory(t, 3)
	var readCount atomic.Int64
	target := openStore(t, countReads(&readCount))
	entries.commitThrough(t, target, 3)
	for index, hash := range entries[3].TransactionHashes {
		readCount.Store(0)
		locations, err := target.FindTransactionsFrom(hash, 0)
		require.NoError(t, err)
		require.Contains(t, locations, store.Location{Height: 3, Index: index})
		require.Equal(t, index == 0, readCount.Load() > 0, "index=%d read_count=%d", index, readCount.Load())
	}
}

func TestLookupReadsNoBlockAfterItsResult(t *testing.T) {
	entries := newHistory(t, 8)
	var readCount atomic.Int64
	target := openStore(t, countReads(&readCount))
	repeated := entries[1].TransactionHashes[0]
	for height := 2; height <= 8; height++ {
		entries[height].TransactionHashes[0] = repeated // The index then lists the height.
	}
	entries.commitThrough(t, target, 8)
	readCount.Store(0)
	require.NoError(t, target.VisitTransactions(repeated, 0, func(location store.Location) (bool, error) {
		require.Equal(t, store.Location{Height: 1}, location)
		return true, nil
	}))
	lookupReadCount := readCount.Swap(0)
	_, err := target.FindTransactionsFrom(repeated, 0)
	require.NoError(t, err)
	require.Less(t, lookupReadCount, readCount.Load())
}

func countReads(readCount *atomic.Int64) vfs.FS {
	return errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt {
			readCount.Add(1)
		}
		return nil
	}))
}
