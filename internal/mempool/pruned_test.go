package mempool

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// startPrunedHashes runs only the database in directory.
func startPrunedHashes(t *testing.T, directory string, blocks *testBlocks) (mempool *Mempool, stop func()) {
	mempool = &Mempool{options: newOptions(&plainApplication{}), pruned: prunedHashes{signal: make(chan struct{}, 1)}}
	mempool.options.Blocks, mempool.options.PrunedHashesPath = blocks, directory
	ctx, cancel := context.WithCancel(t.Context())
	var goroutines sync.WaitGroup
	goroutines.Go(func() { mempool.maintainPrunedHashes(ctx) })
	t.Cleanup(goroutines.Wait)
	return mempool, func() {
		cancel()
		goroutines.Wait()
	}
}

func countKnownCommits(t *testing.T, mempool *Mempool, texts ...string) (count int) {
	for _, transaction := range toBytes(texts...) {
		searchBlocks := func() error { return mempool.searchStoredBlocks(transaction, mempool.options.ReplayCheckHeight) }
		err := searchBlocks()
		for start := time.Now(); errors.Is(err, ErrMissingBlocks); err = searchBlocks() {
			require.Less(t, time.Since(start), time.Minute, err)
			time.Sleep(time.Millisecond)
		}
		if errors.Is(err, ErrCommitted) {
			count++
		}
	}
	return count
}

func TestPrunedHashesSurviveRestartsAndDamage(t *testing.T) {
	texts := make([]string, 5000)
	for index := range texts {
		texts[index] = fmt.Sprint(index)
	}
	flipByte := func(path string) error {
		content, err := os.ReadFile(path)
		content[len(content)/2] ^= 0xff
		return errors.Join(err, os.WriteFile(path, content, 0o600))
	}
	for _, fault := range []struct {
		pattern  string
		apply    func(path string) error
		minCount int
	}{
		{"LOG", os.Remove, 5000}, {"CURRENT", os.Remove, 5000}, {"MANIFEST-*", os.Remove, 5000},
		{"MANIFEST-*", flipByte, 5000}, {"*.ldb", flipByte, 0}, {"*.ldb", os.Remove, 0},
	} {
		t.Run(fault.pattern, func(t *testing.T) {
			directory, blocks := t.TempDir(), &testBlocks{}
			blocks.addBlock(2, texts...)
			mempool, stop := startPrunedHashes(t, directory, blocks)
			require.Eventually(t, func() bool { return mempool.ReleaseBlocks(3) == 3 }, time.Minute, time.Millisecond)
			stop()
			blocks = &testBlocks{}
			blocks.addBlock(1, "later")
			mempool, stop = startPrunedHashes(t, directory, blocks)
			require.Equal(t, len(texts), countKnownCommits(t, mempool, texts...))
			require.Eventually(t, func() bool { return mempool.ReleaseBlocks(2) == 2 }, time.Minute, time.Millisecond)
			stop()

			paths, err := filepath.Glob(filepath.Join(directory, fault.pattern))
			require.NoError(t, err)
			require.NoError(t, fault.apply(paths[0]))
			mempool, _ = startPrunedHashes(t, directory, &testBlocks{})
			require.GreaterOrEqual(t, countKnownCommits(t, mempool, texts...), fault.minCount)
			require.Equal(t, 1, countKnownCommits(t, mempool, "later"))
			require.Zero(t, countKnownCommits(t, mempool, "new"))
		})
	}
}

func TestUnrecordedBlocksAreNotPruned(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	mempool, _ := startPrunedHashes(t, path, &testBlocks{})
	require.Zero(t, mempool.ReleaseBlocks(3))
	require.ErrorIs(t, mempool.searchStoredBlocks([]byte("new"), 1), ErrMissingBlocks)
}

func TestSubmissionSearchesOnlyUnrecordedBlocks(t *testing.T) {
	const lastHeight = 3 * recordIntervalBlocks
	directory, blocks := t.TempDir(), &testBlocks{}
	for height := 2; height <= lastHeight; height++ {
		blocks.addBlock(height, fmt.Sprint(height))
	}
	mempool, _ := startPrunedHashes(t, directory, blocks)
	mempool.host = newIdleMempool(t, &plainApplication{}).host
	mempool.mutex.Lock()
	mempool.height = lastHeight
	mempool.mutex.Unlock()
	// The third signal is taken only once the first has been handled.
	waitForRecording := func() {
		for range 3 {
			mempool.pruned.signal <- struct{}{}
		}
	}
	waitForRecording()
	require.ErrorIs(t, mempool.searchStoredBlocks([]byte("1"), 1), ErrMissingBlocks)
	blocks.addBlock(1, "1")
	waitForRecording()

	// A search of this block would now fail.
	blocks.mutex.Lock()
	blocks.blocks[0] = nil
	blocks.mutex.Unlock()
	require.Equal(t, 3, countKnownCommits(t, mempool, "1", "600", fmt.Sprint(lastHeight), "new"))
}

func TestLostJournalHidesNoRetainedTransaction(t *testing.T) {
	const lastHeight = 3 * recordIntervalBlocks
	directory, blocks := t.TempDir(), &testBlocks{}
	for height := range lastHeight {
		blocks.addBlock(height+1, fmt.Sprint(height+1))
	}
	mempool, stop := startPrunedHashes(t, directory, blocks)
	isRecorded := func() bool { return mempool.ReleaseBlocks(lastHeight) == lastHeight }
	require.Eventually(t, isRecorded, time.Minute, time.Millisecond)
	stop()
	journals, err := filepath.Glob(filepath.Join(directory, "*.log"))
	require.NoError(t, err)
	require.NoError(t, os.Remove(journals[0]))
	mempool, _ = startPrunedHashes(t, directory, blocks)
	require.Equal(t, 1, countKnownCommits(t, mempool, "new", "1"))
}
