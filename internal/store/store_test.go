package store_test

import (
	"crypto/sha256"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/execution"
	"github.com/haltsafe/haltsafe/internal/execution/executiontest"
	"github.com/haltsafe/haltsafe/internal/store"
)

const (
	storePath       = "data/blocks"
	testSegmentSize = 24 << 10
)

// history is a real chain. entries[0] has only the genesis state.
type history []store.Entry

// newHistory changes the validator set at height 3, and repeats the first transfer of height 2 at height 5.
func newHistory(t testing.TB, blockCount int) history {
	network := executiontest.NewNetwork(t, 0, 10, 20, 30)
	var entries history
	node := network.StartNode(t, executiontest.Options{OnCommit: func(committed *execution.Committed) {
		encoded, err := committed.Block.Encode()
		require.NoError(t, err)
		entries = append(entries, store.Entry{
			Block: committed.Block, Encoded: encoded, Commit: committed.Commit, State: committed.State,
			Results: committed.Results, TransactionHashes: committed.TransactionHashes,
		})
	}})
	entries = append(entries, store.Entry{State: node.State()})
	for height := 1; height <= blockCount; height++ {
		transactions := network.NewTransfers(20)
		switch height {
		case 3:
			transactions = append(transactions, network.NewValidatorCreation("newcomer", 15))
		case 5:
			transactions = append(transactions, entries[2].Block.Transactions[0])
		}
		node.CommitBlock(t, transactions...)
	}
	return entries
}

func openStore(t testing.TB, fs vfs.FS) *store.Store {
	t.Helper()
	opened, err := store.Open(fs, storePath)
	require.NoError(t, err)
	opened.SetSegmentSize(testSegmentSize)
	t.Cleanup(func() { _ = opened.Close() })
	return opened
}

func (h history) commitThrough(t testing.TB, target *store.Store, lastHeight int64) {
	t.Helper()
	if target.Head().State == nil {
		require.NoError(t, target.Reset(store.Checkpoint{State: h[0].State}))
	}
	for height := target.Height() + 1; height <= lastHeight; height++ {
		require.NoError(t, target.CommitBlock(h[height]))
	}
}

// requireContent checks every read method at every height from Base to Height.
func (h history) requireContent(t testing.TB, source *store.Store) {
	t.Helper()
	executiontest.RequireSameState(t, h[source.Height()].State, source.Head().State)
	for height := source.Height(); height >= source.Base(); height-- {
		expected := h[height]
		encoded, err := source.LoadEncodedBlock(height, expected.State.LastBlockID)
		require.NoError(t, err)
		require.Equal(t, expected.Encoded, encoded)
		meta, err := source.LoadBlockMeta(height)
		require.NoError(t, err)
		require.Equal(t, store.BlockMeta{
			ID: expected.State.LastBlockID, Header: expected.Block.Header, LastCommit: expected.Block.LastCommit,
			Size: len(expected.Encoded), TransactionCount: len(expected.Block.Transactions),
		}, *meta)
		commit, err := source.LoadCommit(height)
		require.NoError(t, err)
		require.Equal(t, expected.Commit, commit)
		results, err := source.LoadResults(height)
		require.NoError(t, err)
		require.Equal(t, expected.Results.TxResults, results.TxResults)
		state, err := source.LoadState(height - 1)
		require.NoError(t, err)
		executiontest.RequireSameState(t, h[height-1].State, state)
		foundHeight, err := source.FindBlock(expected.Block.Hash())
		require.NoError(t, err)
		require.Equal(t, height, foundHeight)
		locations, err := source.FindTransactionsFrom(expected.TransactionHashes[7], 0)
		require.NoError(t, err)
		require.Equal(t, []store.Location{{Height: height, Index: 7}}, locations)
	}
}

func listFiles(t testing.TB, fs vfs.FS, suffix string) []string {
	names, err := fs.List(storePath)
	require.NoError(t, err)
	var paths []string
	for _, name := range slices.Sorted(slices.Values(names)) {
		if strings.HasSuffix(name, suffix) {
			paths = append(paths, fs.PathJoin(storePath, name))
		}
	}
	return paths
}

func readFile(t testing.TB, fs vfs.FS, path string) []byte {
	file, err := fs.Open(path)
	require.NoError(t, err)
	defer file.Close()
	content, err := io.ReadAll(file)
	require.NoError(t, err)
	return content
}

func writeFile(t testing.TB, fs vfs.FS, path string, content []byte) {
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt(content, 0)
	require.NoError(t, err)
	require.NoError(t, file.Close())
}

func flipByte(t testing.TB, fs vfs.FS, path string, fraction float64) {
	content := readFile(t, fs, path)
	content[int(fraction*float64(len(content)-1))] ^= 1
	writeFile(t, fs, path, content)
}

func TestReadEveryHeightBeforeAndAfterRestart(t *testing.T) {
	entries := newHistory(t, 70)
	for _, segmentSize := range []int64{testSegmentSize, 16 << 20} {
		fs := vfs.NewMem()
		first := openStore(t, fs)
		first.SetSegmentSize(segmentSize)
		entries.commitThrough(t, first, 70)
		entries.requireContent(t, first)
		require.NoError(t, first.Close())

		second := openStore(t, fs)
		require.Equal(t, []int64{1, 70}, []int64{second.Base(), second.Height()})
		entries.requireContent(t, second)
	}
}

func TestLoadValidatorsFromBaseToTwoAboveHeight(t *testing.T) {
	entries, source := newHistory(t, 14), openStore(t, vfs.NewMem())
	entries.commitThrough(t, source, 12)
	require.NoError(t, source.Prune(4))
	for height := int64(3); height <= 14; height++ {
		validators, err := source.LoadValidators(height)
		require.NoError(t, err)
		require.Equal(t, entries[height].State.LastValidators.ToProto(), validators.ToProto())
	}
	_, err := source.LoadValidators(2)
	require.ErrorIs(t, err, store.ErrPruned)
	_, err = source.LoadValidators(15)
	require.ErrorIs(t, err, store.ErrNotFound)
}

func TestFindEveryOccurrenceOfTransaction(t *testing.T) {
	entries, source := newHistory(t, 8), openStore(t, vfs.NewMem())
	entries.commitThrough(t, source, 8)
	repeated := entries[2].TransactionHashes[0]
	locations, err := source.FindTransactionsFrom(repeated, 0)
	require.NoError(t, err)
	require.Equal(t, []store.Location{{Height: 2, Index: 0}, {Height: 5, Index: 20}}, locations)

	sameIndexEntry := repeated
	sameIndexEntry[31] ^= 1
	locations, err = source.FindTransactionsFrom(sameIndexEntry, 0)
	require.NoError(t, err)
	require.Empty(t, locations)
	_, err = source.FindBlock(repeated)
	require.ErrorIs(t, err, store.ErrNotFound)
}

func TestWriteSavedBlockOnlyOnce(t *testing.T) {
	entries, fs := newHistory(t, 1), vfs.NewMem()
	target := openStore(t, fs)
	entries.commitThrough(t, target, 0)
	for range 2 {
		require.NoError(t, target.SaveBlock(1, entries[1].State.LastBlockID, entries[1].Encoded))
	}
	entries.commitThrough(t, target, 1)
	require.Equal(t, 1,
		strings.Count(string(readFile(t, fs, listFiles(t, fs, ".log")[0])), string(entries[1].Block.Transactions[0])))
	require.Empty(t, target.ListPendingBlocks(1))
}

func TestKeepPendingBlocksAcrossSegmentsRestartsAndPruning(t *testing.T) {
	entries, fs := newHistory(t, 12), vfs.NewMem()
	target := openStore(t, fs)
	entries.commitThrough(t, target, 6)
	decidedID := entries[7].State.LastBlockID
	require.NoError(t, target.SaveBlock(7, decidedID, entries[7].Encoded))
	for round := range 5 {
		require.NoError(t,
			target.SaveBlock(7, chaintest.NewBlockID(string(rune('a'+round))), make([]byte, 2*testSegmentSize)))
		require.NoError(t, target.Prune(6))
		require.NoError(t, target.Close())
		target = openStore(t, fs)
	}
	require.Len(t, target.ListPendingBlocks(7), 6)
	encoded, err := target.LoadEncodedBlock(7, decidedID)
	require.NoError(t, err)
	require.Equal(t, entries[7].Encoded, encoded)

	entries.commitThrough(t, target, 12)
	for retainHeight := int64(7); retainHeight <= 9; retainHeight++ {
		require.NoError(t, target.Prune(retainHeight))
		require.NoError(t, target.Close())
		target = openStore(t, fs)
		require.LessOrEqual(t, target.Base(), retainHeight)
		entries.requireContent(t, target)
	}
}

func TestPruneBoundsDiskUseWhileReadersRun(t *testing.T) {
	entries, fs := newHistory(t, 80), vfs.NewMem()
	target := openStore(t, fs)
	entries.commitThrough(t, target, 1)
	var readers sync.WaitGroup
	readers.Go(func() {
		for target.Height() < 80 && !t.Failed() {
			height := target.Base()
			_, _, blockErr := target.LoadBlock(height)
			_, stateErr := target.LoadState(height)
			_, findErr := target.FindTransactionsFrom(entries[height].TransactionHashes[1], 0)
			for _, err := range []error{blockErr, stateErr, findErr} {
				if err != nil {
					assert.ErrorIs(t, err, store.ErrNotFound)
				}
			}
		}
	})
	for height := int64(2); height <= 80; height++ {
		entries.commitThrough(t, target, height)
		require.NoError(t, target.Prune(height-9))
	}
	readers.Wait()
	require.EqualValues(t, 71, target.Base())
	require.LessOrEqual(t, len(listFiles(t, fs, ".log")), 5)
	require.LessOrEqual(t, len(listFiles(t, fs, ".index")), 4)
	entries.requireContent(t, target)
	_, _, err := target.LoadBlock(70)
	require.ErrorIs(t, err, store.ErrPruned)
	locations, err := target.FindTransactionsFrom(entries[70].TransactionHashes[1], 0)
	require.NoError(t, err)
	require.Empty(t, locations)
}

func TestRestartReadsOnlyLastSegment(t *testing.T) {
	entries, fs := newHistory(t, 60), vfs.NewMem()
	target := openStore(t, fs)
	entries.commitThrough(t, target, 60)
	require.NoError(t, target.Close())
	segments, readPaths := listFiles(t, fs, ".log"), map[string]bool{}
	require.Greater(t, len(segments), 10)
	openStore(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt {
			readPaths[operation.Path] = true
		}
		return nil
	})))
	require.Equal(t, map[string]bool{segments[len(segments)-1]: true}, readPaths)
}

func TestSurvivePowerLossAtEveryOperation(t *testing.T) {
	entries := newHistory(t, 26)
	var savedHeight, committedHeight, retainHeight int64
	var crashCount int
	fs := executiontest.VisitCrashPoints(func(survivor *vfs.MemFS) {
		crashCount++
		recovered := openStore(t, survivor)
		require.GreaterOrEqual(t, recovered.Height(), committedHeight)
		require.LessOrEqual(t, recovered.Base(), max(1, retainHeight))
		if savedHeight >= recovered.Base() {
			encoded, err := recovered.LoadEncodedBlock(savedHeight, entries[savedHeight].State.LastBlockID)
			require.NoError(t, err)
			require.Equal(t, entries[savedHeight].Encoded, encoded)
		}
		entries.commitThrough(t, recovered, recovered.Height()+1)
		entries.requireContent(t, recovered)
	})
	target := openStore(t, fs)
	entries.commitThrough(t, target, 0)
	for height := int64(1); height <= 24; height++ {
		switch height {
		case 9:
			require.NoError(t, target.Close())
			target = openStore(t, fs)
		case 15:
			height, retainHeight = 19, 19
			require.NoError(t, target.Reset(store.Checkpoint{State: entries[18].State, Commit: entries[18].Commit}))
			committedHeight = 18
		}
		require.NoError(t, target.SaveBlock(height, entries[height].State.LastBlockID, entries[height].Encoded))
		savedHeight = height
		entries.commitThrough(t, target, height)
		committedHeight, retainHeight = height, max(retainHeight, height-3)
		require.NoError(t, target.Prune(retainHeight))
	}
	require.NoError(t, target.Close())
	require.Greater(t, crashCount, 10*20, "each of the 20 blocks takes five operations")
}

func TestRefuseWritesAfterFailedSync(t *testing.T) {
	entries := newHistory(t, 2)
	var isFailing atomic.Bool
	target := openStore(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSyncData && isFailing.Swap(false) {
			return errorfs.ErrInjected
		}
		return nil
	})))
	entries.commitThrough(t, target, 1)
	isFailing.Store(true)
	for range 2 {
		require.ErrorIs(t, target.SaveBlock(2, entries[2].State.LastBlockID, entries[2].Encoded), errorfs.ErrInjected)
	}
	require.ErrorIs(t, target.CommitBlock(entries[2]), errorfs.ErrInjected)
	require.EqualValues(t, 1, target.Height())
}

func TestRebuildDamagedIndexFiles(t *testing.T) {
	entries, fs := newHistory(t, 20), vfs.NewMem()
	target := openStore(t, fs)
	entries.commitThrough(t, target, 20)
	require.NoError(t, target.Close())
	indexes := listFiles(t, fs, ".index")
	require.NoError(t, fs.Remove(indexes[0]))
	flipByte(t, fs, indexes[1], 0)
	content := readFile(t, fs, indexes[2])
	writeFile(t, fs, indexes[2], content[:len(content)/5])
	entries.requireContent(t, openStore(t, fs))
}

func TestNeverReturnDamagedBlock(t *testing.T) {
	entries, fs := newHistory(t, 3), vfs.NewMem()
	target := openStore(t, fs)
	entries.commitThrough(t, target, 3)
	flipByte(t, fs, listFiles(t, fs, ".log")[0], 0.5)
	_, _, err := target.LoadBlock(2)
	require.ErrorContains(t, err, "checksum mismatch")
	require.NoError(t, target.Close())

	recovered := openStore(t, fs)
	require.EqualValues(t, 1, recovered.Height())
	entries.commitThrough(t, recovered, 3)
	entries.requireContent(t, recovered)
}

func TestRefuseSecondProcess(t *testing.T) {
	fs := vfs.NewMem()
	openStore(t, fs)
	_, err := store.Open(fs, storePath)
	require.ErrorContains(t, err, "lock block store")
}

// FuzzOpen gives the fuzzed segment valid checksums, so that the decoders behind them are reached.
func FuzzOpen(f *testing.F) {
	entries, seedFS := newHistory(f, 3), vfs.NewMem()
	seed := openStore(f, seedFS)
	entries.commitThrough(f, seed, 3)
	path := listFiles(f, seedFS, ".log")[0]
	f.Add(readFile(f, seedFS, path))
	f.Fuzz(func(t *testing.T, content []byte) {
		fs := vfs.NewMem()
		require.NoError(t, fs.MkdirAll(storePath, 0o700))
		writeFile(t, fs, path, store.RepairChecksums(content))
		opened, err := store.Open(fs, storePath)
		if err != nil {
			return
		}
		for height := range int64(4) {
			_, _, _ = opened.LoadBlock(height)
			_, _ = opened.LoadState(height)
			_, _ = opened.FindTransactionsFrom(sha256.Sum256(entries[1].Block.Transactions[height]), 0)
		}
		require.NoError(t, opened.Close())
	})
}

// BenchmarkFindUnknownTransaction reads one index bucket of every segment. The default window has
// about 130 segments at the full load.
func BenchmarkFindUnknownTransaction(b *testing.B) {
	entries := newHistory(b, 1300)
	opened, err := store.Open(vfs.Default, b.TempDir())
	require.NoError(b, err)
	defer opened.Close()
	opened.SetSegmentSize(4 << 10)
	for _, blockCount := range []int64{130, 1300} {
		entries.commitThrough(b, opened, blockCount)
		b.Run(fmt.Sprintf("segments=%d", opened.CountSegments()), func(b *testing.B) {
			for b.Loop() {
				_, err := opened.FindTransactionsFrom([32]byte{1}, 0)
				require.ErrorIs(b, err, store.ErrNotFound)
			}
		})
	}
}
