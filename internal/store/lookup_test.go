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
	_, err := target.FindTransactions(hash)
	require.Empty(t, target.ListDamage())
	require.ErrorIs(t, err, store.ErrDamaged)
	locations, err := target.FindTransactions(hash)
	require.NoError(t, err)
	require.Equal(t, []store.Location{{Height: 17, Index: 3}}, locations)
}
