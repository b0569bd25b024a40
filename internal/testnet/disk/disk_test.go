package disk

import (
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/haltsafe/haltsafe/internal/testnet/conditions"
)

func requireContent(t require.TestingT, path, expected string) {
	actual, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, expected, string(actual))
}

// The model has the visible and the durable content of one file.
func TestFaultsMatchModel(t *testing.T) {
	root := t.TempDir()
	rapid.Check(t, func(t *rapid.T) {
		home, faults := filepath.Join(root, "home"), new(conditions.Process)
		config := Config{UndoDirectory: filepath.Join(root, "undo"), FlushP50: 1, Faults: faults}
		require.NoError(t, EmptyDirectory(home))
		require.NoError(t, EmptyDirectory(config.UndoDirectory))
		path := filepath.Join(home, "file")
		var visible, durable []byte
		var file vfs.File
		var appendOffset int
		// A killed process closes nothing.
		restartProcess := func() {
			var err error
			file, err = NewFS(vfs.Default, config).OpenReadWrite(path, vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			appendOffset = 0
		}
		drawData := func(t *rapid.T, offset int) []byte {
			data := rapid.SliceOfN(rapid.Byte(), 1, 20).Draw(t, "data")
			visible = append(visible, make([]byte, max(offset+len(data)-len(visible), 0))...)
			copy(visible[offset:], data)
			return data
		}
		restartProcess()
		t.Repeat(map[string]func(*rapid.T){
			"write at": func(t *rapid.T) {
				offset := rapid.IntRange(0, 60).Draw(t, "offset")
				_, err := file.WriteAt(drawData(t, offset), int64(offset))
				require.NoError(t, err)
			},
			"write": func(t *rapid.T) {
				size, err := file.Write(drawData(t, appendOffset))
				require.NoError(t, err)
				appendOffset += size
			},
			"flush": func(t *rapid.T) {
				require.NoError(t, file.SyncData())
				durable = slices.Clone(visible)
			},
			"failing flush": func(t *rapid.T) {
				faults.FlushFails.Store(true)
				require.ErrorIs(t, file.Sync(), syscall.EIO)
				faults.FlushFails.Store(false)
				visible = slices.Clone(durable)
			},
			"close": func(t *rapid.T) {
				require.NoError(t, file.Close())
				restartProcess()
			},
			"kill": func(*rapid.T) { restartProcess() },
			"power loss": func(t *rapid.T) {
				require.NoError(t, DropUnflushedWrites(home, config.UndoDirectory))
				visible = slices.Clone(durable)
				restartProcess()
			},
			"": func(t *rapid.T) { requireContent(t, path, string(visible)) },
		})
	})
}

func TestPowerLossFollowsRenameAndDropsWritesDuringFlush(t *testing.T) {
	home, undoDirectory := t.TempDir(), t.TempDir()
	fileSystem := NewFS(vfs.Default, Config{UndoDirectory: undoDirectory})
	created, err := fileSystem.Create(filepath.Join(home, "temporary"), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = created.Write([]byte("before"))
	require.NoError(t, err)
	require.NoError(t, created.(*file).flush(func() error {
		_, err := created.Write([]byte(" during"))
		return err
	}))
	require.NoError(t, created.Close())
	require.NoError(t, fileSystem.Rename(filepath.Join(home, "temporary"), filepath.Join(home, "final")))
	require.NoError(t, DropUnflushedWrites(home, undoDirectory))
	requireContent(t, filepath.Join(home, "final"), "before")
}

func TestDiskDoesOneFlushAtATime(t *testing.T) {
	const flushTime, flushCount = 20 * time.Millisecond, 4
	directory, err := NewFS(vfs.Default, Config{FlushP50: flushTime, FlushP99: flushTime}).OpenDir(t.TempDir())
	require.NoError(t, err)
	defer directory.Close()
	var flushes sync.WaitGroup
	start, errs := time.Now(), make([]error, flushCount)
	for index := range flushCount {
		flushes.Go(func() { errs[index] = directory.Sync() })
	}
	flushes.Wait()
	require.Equal(t, make([]error, flushCount), errs)
	require.GreaterOrEqual(t, time.Since(start), flushCount*flushTime)
}

func TestRestoreKeepsIdentityOnlyIfSilent(t *testing.T) {
	home, snapshot := t.TempDir(), Snapshot(filepath.Join(t.TempDir(), "snapshot"))
	path, laterPath := filepath.Join(home, "data", "log"), filepath.Join(home, "data", "later")
	require.NoError(t, EmptyDirectory(filepath.Dir(path)))
	require.NoError(t, os.WriteFile(path, []byte("old"), 0o600))
	original, err := os.Stat(path)
	require.NoError(t, err)
	require.NoError(t, snapshot.Save(home))
	for _, isSilent := range []bool{true, false, true} {
		require.NoError(t, os.WriteFile(path, []byte("new content"), 0o600))
		require.NoError(t, os.WriteFile(laterPath, nil, 0o600))
		require.NoError(t, snapshot.Restore(home, "data", isSilent))
		requireContent(t, path, "old")
		require.NoFileExists(t, laterPath)
		restored, err := os.Stat(path)
		require.NoError(t, err)
		require.Equal(t, isSilent, os.SameFile(original, restored))
	}
}
