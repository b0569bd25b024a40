package mempool

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRefusalNamesOnlyBlocksThatNoPeerHas(t *testing.T) {
	stores := []*testBlocks{{}, {}}
	for height := 3; height <= 20; height++ {
		stores[0].addBlock(height)
	}
	stores[1].addBlock(20)
	mempool := startRecordingMempools(t, stores...)[1]
	var err error
	require.Eventually(t, func() bool {
		err = mempool.searchStoredBlocks([]byte("new"), 1)
		return err != nil && strings.Contains(err.Error(), "mempool.replay_check_height =")
	}, 30*time.Second, 10*time.Millisecond)
	require.ErrorContains(t, err, "mempool.replay_check_height = 3 ")
}

func TestCopyingPeerDoesNotAnswerThatItLacksABlock(t *testing.T) {
	stores := []*testBlocks{{}, {}}
	for _, blocks := range stores {
		blocks.addBlock(3)
	}
	mempools := startRecordingMempools(t, stores...)
	require.Eventually(t, func() bool { return mempools[1].unobtainableHeight.Load() == 2 }, time.Minute, time.Millisecond)
	require.Eventually(t, func() bool {
		mempools[0].isCopyingHashes.Store(true)
		return mempools[1].unobtainableHeight.Load() == 0
	}, time.Minute, time.Millisecond)
}

func TestOrphansGetHashesBelowReplayCheckHeight(t *testing.T) {
	stores := []*testBlocks{{}, {}}
	stores[0].addBlock(3, "committed")
	stores[0].addBlock(4)
	stores[1].addBlock(4)
	mempools, _ := startMempools(t, len(stores), func(index int, options *Options) {
		options.Application, options.Blocks, options.PrunedHashesPath = &plainApplication{}, stores[index], t.TempDir()
		options.ReplayCheckHeight = 1_000_000
	})
	mempool := mempools[1]
	mempools[0].SkipTo(newState(4))
	mempool.SkipTo(newState(4))
	mempool.mutex.Lock()
	for _, transaction := range toBytes("committed", "pending") {
		mempool.backups.insertBackup(orphanOrigin, backup{transaction: transaction, addedHeight: 2, checkedHeight: 2})
	}
	mempool.mutex.Unlock()
	require.Eventually(t, func() bool {
		return len(mempool.pruned.database.Load().listGaps(heightRange{3, 4})) == 0
	}, 30*time.Second, 10*time.Millisecond)
	stores[1].addBlock(5)
	mempool.Update(newState(5), nil)
	require.Eventually(t, func() bool { return len(mempool.List(2)) > 0 }, 30*time.Second, 10*time.Millisecond)
	require.Equal(t, toBytes("pending"), mempool.List(2))
}
