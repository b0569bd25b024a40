package replay

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/p2p/p2ptest"
	"github.com/haltsafe/haltsafe/internal/pool/replay/replaytest"
)

type testBlocks = replaytest.Blocks

func hashText(text string) chain.Hash { return sha256.Sum256([]byte(text)) }

// startPrunedHashes runs only the database in directory.
func startPrunedHashes(t *testing.T, directory string, blocks *testBlocks) (history *History, stop func()) {
	history = newHistory(t, p2ptest.NewHosts(t, 1)[0], blocks)
	history.options.Path = directory
	ctx, cancel := context.WithCancel(t.Context())
	var goroutines sync.WaitGroup
	goroutines.Go(func() { history.maintainPrunedHashes(ctx) })
	t.Cleanup(goroutines.Wait)
	return history, func() {
		cancel()
		goroutines.Wait()
	}
}

func countKnownCommits(t *testing.T, history *History, texts ...string) (count int) {
	for _, text := range texts {
		searchBlocks := func() error { return history.SearchBlocks(hashText(text), 0) }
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
			blocks.AddBlock(2, texts...)
			history, stop := startPrunedHashes(t, directory, blocks)
			require.Eventually(t, func() bool { return history.ReleaseBlocks(3) == 3 }, time.Minute, time.Millisecond)
			stop()
			blocks = &testBlocks{}
			blocks.AddBlock(1, "later")
			history, stop = startPrunedHashes(t, directory, blocks)
			require.Equal(t, len(texts), countKnownCommits(t, history, texts...))
			require.Eventually(t, func() bool { return history.ReleaseBlocks(2) == 2 }, time.Minute, time.Millisecond)
			stop()

			paths, err := filepath.Glob(filepath.Join(directory, fault.pattern))
			require.NoError(t, err)
			require.NoError(t, fault.apply(paths[0]))
			history, _ = startPrunedHashes(t, directory, &testBlocks{})
			require.GreaterOrEqual(t, countKnownCommits(t, history, texts...), fault.minCount)
			require.Equal(t, 1, countKnownCommits(t, history, "later"))
			require.Zero(t, countKnownCommits(t, history, "new"))
		})
	}
}

func TestUnrecordedBlocksAreNotPruned(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	history, _ := startPrunedHashes(t, path, &testBlocks{})
	require.Zero(t, history.ReleaseBlocks(3))
	require.ErrorIs(t, history.SearchBlocks(hashText("new"), 1), ErrMissingBlocks)
}

func TestSubmissionSearchesOnlyUnrecordedBlocks(t *testing.T) {
	const lastHeight = 3 * recordIntervalBlocks
	directory, blocks := t.TempDir(), &testBlocks{}
	for height := 2; height <= lastHeight; height++ {
		blocks.AddBlock(height, fmt.Sprint(height))
	}
	history, _ := startPrunedHashes(t, directory, blocks)
	history.height.Store(lastHeight)
	// The third signal is taken only once the first has been handled.
	waitForRecording := func() {
		for range 3 {
			history.signal <- struct{}{}
		}
	}
	waitForRecording()
	require.ErrorIs(t, history.SearchBlocks(hashText("1"), 1), ErrMissingBlocks)
	blocks.AddBlock(1, "1")
	waitForRecording()

	// A search of this block would now fail.
	blocks.DamageBlock(1)
	require.Equal(t, 3, countKnownCommits(t, history, "1", "600", fmt.Sprint(lastHeight), "new"))
}

func TestLostJournalHidesNoRetainedTransaction(t *testing.T) {
	const lastHeight = 3 * recordIntervalBlocks
	directory, blocks := t.TempDir(), &testBlocks{}
	for height := range lastHeight {
		blocks.AddBlock(height+1, fmt.Sprint(height+1))
	}
	history, stop := startPrunedHashes(t, directory, blocks)
	isRecorded := func() bool { return history.ReleaseBlocks(lastHeight) == lastHeight }
	require.Eventually(t, isRecorded, time.Minute, time.Millisecond)
	stop()
	journals, err := filepath.Glob(filepath.Join(directory, "*.log"))
	require.NoError(t, err)
	require.NoError(t, os.Remove(journals[0]))
	history, _ = startPrunedHashes(t, directory, blocks)
	require.Equal(t, 1, countKnownCommits(t, history, "new", "1"))
}
