package store_test

import (
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
)

// This is an expected failure. A pruning node has no hash index, so the cost of a lookup grows with its segments.
func TestLookupWithoutHashIndexReadsEverySegmentIndex(t *testing.T) {
	const segmentCount = 48
	var readPaths sync.Map
	target := openStore(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if strings.HasSuffix(operation.Path, ".index") {
			readPaths.Store(operation.Path, true)
		}
		return nil
	})))
	target.SetSegmentSize(1 << 10)
	newHistory(t, segmentCount+1).commitThrough(t, target, segmentCount+1)
	require.NoError(t, target.Prune(3))
	readPaths.Clear()
	locations, err := target.FindTransactionsFrom(chain.Hash{1}, 0)
	require.NoError(t, err)
	require.Empty(t, locations)
	readCount := 0
	for range readPaths.Range {
		readCount++
	}
	require.GreaterOrEqual(t, readCount, segmentCount-3)
}
