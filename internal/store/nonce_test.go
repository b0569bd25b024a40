package store_test

import (
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/app/transaction"
	"github.com/haltsafe/haltsafe/internal/store"
)

func findLastNonceUse(t *testing.T, source *store.Store, signed []byte, maxHeight int64) (int64, error) {
	nonceHash, hasNonce := transaction.HashNonce(signed)
	require.True(t, hasNonce)
	isUsedAt := func(height int64) (bool, error) { return height <= maxHeight, nil }
	return source.FindLastNonceUse(t.Context(), nonceHash, isUsedAt)
}

func TestLastNonceUseNeedsEveryLaterBlock(t *testing.T) {
	entries, target := newHistory(t, 20), openStore(t, vfs.NewMem())
	entries.commitThrough(t, target, 3)
	require.NoError(t, target.SkipTo(store.Checkpoint{State: entries[8].State, Commit: entries[8].Commit}))
	entries.commitThrough(t, target, 20)
	repeated := entries[2].Block.Transactions[0]
	_, err := findLastNonceUse(t, target, repeated, 20)
	require.ErrorIs(t, err, store.ErrDamaged)
	require.NoError(t, target.Repair(entries[3].State, entries[4:9]))
	for maxHeight, expected := range map[int64]int64{20: 5, 4: 2, 1: 0} {
		actual, err := findLastNonceUse(t, target, repeated, maxHeight)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

func TestFindNoncesBehindIndexOfFormatVersionOne(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS("../execution/testdata/format1/data/blocks")))
	for range 2 {
		source, err := store.Open(vfs.Default, directory)
		require.NoError(t, err)
		for height := int64(3); height <= 8; height++ {
			block, _, err := source.LoadBlock(height)
			require.NoError(t, err)
			actual, err := findLastNonceUse(t, source, block.Transactions[0], 8)
			require.NoError(t, err)
			require.Equal(t, height, actual)
		}
		require.NoError(t, source.Close())
	}
}
