package execution_test

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/app"
	"github.com/haltsafe/haltsafe/internal/execution/executiontest"
	"github.com/haltsafe/haltsafe/internal/store"
)

// findUnreportedLoss returns an error for a height that is neither readable nor in a gap that a start reports.
func findUnreportedLoss(blockStore *store.Store, keptHeight int64) error {
	gaps := blockStore.ListDamage()
	for height := int64(1); height <= max(keptHeight, blockStore.Height()); height++ {
		isInGap := func(gap store.Damage) bool { return gap.FirstHeight <= height && height <= gap.LastHeight }
		_, _, err := blockStore.LoadBlock(height)
		if err != nil && (height <= keptHeight || !slices.ContainsFunc(gaps, isInGap)) {
			return fmt.Errorf("block %d: %w", height, err)
		}
	}
	return nil
}

func TestKeepHistoryAfterPowerLossInRestoreAndRepair(t *testing.T) {
	network := executiontest.NewNetwork(t, 0, 10)
	source := network.StartNode(t, executiontest.Options{CheckpointInterval: 12})
	decisions := source.CommitTransferBlocks(t, 18, 2) // A checkpoint is durable within half an interval.
	for _, test := range []struct{ retainBlocks, keptHeight int64 }{{0, 0}, {0, 3}, {100, 0}, {100, 3}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			var isRestoring atomic.Bool
			var crashCount atomic.Int64
			fs := executiontest.VisitCrashPoints(func(survivor *vfs.MemFS) {
				if !isRestoring.Load() || t.Failed() {
					return
				}
				crashCount.Add(1)
				recovered, err := network.OpenNode(t, executiontest.Options{FS: survivor, RetainBlocks: test.retainBlocks})
				if assert.NoError(t, err) {
					assert.NoError(t, findUnreportedLoss(recovered.Store, test.keptHeight))
				}
			})
			node := network.StartNode(t, executiontest.Options{FS: fs, RetainBlocks: test.retainBlocks})
			for _, decision := range decisions[:test.keptHeight] {
				require.NoError(t, node.ApplyBlock(t.Context(), decision))
			}
			isRestoring.Store(true)
			require.NoError(t, node.RestoreSnapshot(t.Context(), loadNewestSnapshot(t, source)))
			for _, decision := range slices.Backward(decisions[test.keptHeight:12]) {
				before, err := source.Store.LoadState(decision.Commit.Height - 1)
				require.NoError(t, err)
				results, err := source.Store.LoadResults(decision.Commit.Height)
				require.NoError(t, err)
				require.NoError(t, node.RepairBlocks(before, nil, []store.Entry{
					{Block: decision.Block, Encoded: decision.Encoded, Commit: decision.Commit, Results: results},
				}))
			}
			require.Empty(t, node.Store.ListDamage())
			require.NoError(t, findUnreportedLoss(node.Store, 12))
			require.Greater(t, crashCount.Load(), int64(100))
			isRestoring.Store(false)
		})
	}
}

func TestEmptiedApplicationAwaitsPeersBelowAGapFromBlockOne(t *testing.T) {
	network := executiontest.NewNetwork(t, 0, 10)
	source := network.StartNode(t, executiontest.Options{CheckpointInterval: 12})
	source.CommitTransferBlocks(t, 18, 2)
	options := executiontest.Options{FS: vfs.NewMem(), DeferInitChain: true,
		WrapApplication: func(builtIn *app.Application) abci.Application { return struct{ abci.Application }{builtIn} }}
	node := network.StartNode(t, options)
	require.NoError(t, node.RestoreSnapshot(t.Context(), loadNewestSnapshot(t, source)))
	require.NoError(t, errors.Join(node.Close(), options.FS.RemoveAll("data/app")))

	node = network.StartNode(t, options)
	require.ErrorIs(t, node.GetMismatch().Cause, store.ErrDamaged)
	require.NoError(t, node.RestoreSnapshot(t.Context(), loadNewestSnapshot(t, source)))
	require.Nil(t, node.GetMismatch())
}
