package app

import (
	"crypto/sha256"
	"io"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	abcitypes "github.com/cometbft/cometbft/abci/types"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/app/transaction"
)

const checkpointDirectory = "/data/app"

func listSnapshots(t *testing.T, application *Application) []*abcitypes.Snapshot {
	listed, err := application.ListSnapshots(t.Context(), nil)
	require.NoError(t, err)
	return listed.Snapshots
}

func listSnapshotHeights(t *testing.T, application *Application) (heights []uint64) {
	for _, snapshot := range listSnapshots(t, application) {
		heights = append(heights, snapshot.Height)
	}
	return heights
}

func readDirectory(t *testing.T, fs vfs.FS) map[string][]byte {
	names, err := fs.List(checkpointDirectory)
	require.NoError(t, err)
	contents := map[string][]byte{}
	for _, name := range names {
		file, err := fs.Open(fs.PathJoin(checkpointDirectory, name))
		require.NoError(t, err)
		contents[name], err = io.ReadAll(file)
		require.NoError(t, err)
		require.NoError(t, file.Close())
	}
	return contents
}

func overwriteCheckpoint(t *testing.T, fs vfs.FS, name string, offset int64, content string) {
	file, err := fs.OpenReadWrite(fs.PathJoin(checkpointDirectory, name), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte(content), offset)
	require.NoError(t, err)
	require.NoError(t, file.Close())
}

func TestRefuseUnreadableCheckpointAndChangeNothing(t *testing.T) {
	for expectedError, damage := range map[string]func(vfs.FS) vfs.FS{
		syscall.EIO.Error(): func(fs vfs.FS) vfs.FS {
			return errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind == errorfs.OpFileReadAt {
					return syscall.EIO
				}
				return nil
			}))
		},
		"format version is 9": func(fs vfs.FS) vfs.FS {
			overwriteCheckpoint(t, fs, "checkpoint-12", sha256.Size, "\xff\xf6\x00\x09")
			return fs
		},
	} {
		fs := vfs.NewMem()
		commitBlocks(t, startChain(t, fs, newTestGenesis()), 15)
		damaged := damage(fs)
		expected := readDirectory(t, fs)
		_, err := Open(Options{FS: damaged, Directory: checkpointDirectory})
		require.ErrorContains(t, err, expectedError)
		require.Equal(t, expected, readDirectory(t, fs))
	}
}

func TestFallBackFromDamagedCheckpoint(t *testing.T) {
	for _, offset := range []int64{0, 100, 900} {
		fs := vfs.NewMem()
		chain := startChain(t, fs, newTestGenesis())
		hashes, retainHeight := commitBlocks(t, chain, 15)
		require.EqualValues(t, 8, retainHeight)
		intact := readDirectory(t, fs)
		overwriteCheckpoint(t, fs, "checkpoint-12", offset, "damage")
		damaged := readDirectory(t, fs)
		chain.Application = openApplication(t, fs)
		chain.height = 8
		require.Equal(t, hashes[8], chain.appHash)
		require.Equal(t, damaged, readDirectory(t, fs))
		commitBlocks(t, chain, 7)
		require.Equal(t, intact, readDirectory(t, fs))
	}
}

func TestOfferEveryCheckpointAfterRestart(t *testing.T) {
	fs := vfs.NewMem()
	commitBlocks(t, startChain(t, fs, newTestGenesis()), 15)
	require.Equal(t, []uint64{8, 12}, listSnapshotHeights(t, openApplication(t, fs)))
}

// A Commit that waited for the disk would deadlock, which synctest reports.
func TestCommitWhileCheckpointWaitsForDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isBlocked atomic.Bool
		var diskBlocked sync.WaitGroup
		diskBlocked.Add(1)
		memory := vfs.NewMem()
		chain := startChain(t, errorfs.Wrap(memory, errorfs.InjectorFunc(func(errorfs.Op) error {
			if isBlocked.Load() {
				diskBlocked.Wait()
			}
			return nil
		})), newTestGenesis())
		hashes := map[int64][]byte{}
		isBlocked.Store(true)
		for range 10 {
			require.Zero(t, chain.execute(3, transaction.KindTransfer, 4, 10))
			hashes[chain.height] = chain.appHash
			_, err := chain.Commit(t.Context(), nil)
			require.NoError(t, err)
		}
		diskBlocked.Done()
		require.NoError(t, chain.Close())
		require.Equal(t, hashes[4], openApplication(t, memory).appHash)
	})
}

func TestUseOlderCheckpointAfterAnyFlippedBitInVersions(t *testing.T) {
	fs := vfs.NewMem()
	commitBlocks(t, startChain(t, fs, newTestGenesis()), 15)
	file, err := fs.Open(fs.PathJoin(checkpointDirectory, "checkpoint-12"))
	require.NoError(t, err)
	defer file.Close()
	// These are the format version, the manifest's size and the rules version.
	var intact [12]byte
	_, err = file.ReadAt(intact[:], versionOffset)
	require.NoError(t, err)
	for bit := range 8 * len(intact) {
		damaged := intact
		damaged[bit/8] ^= 1 << (bit % 8)
		overwriteCheckpoint(t, fs, "checkpoint-12", versionOffset, string(damaged[:]))
		application, err := Open(Options{FS: fs, Directory: checkpointDirectory})
		require.NoError(t, err, "bit %d", bit)
		require.Less(t, application.state.Height, int64(12))
		require.Positive(t, application.state.Height)
	}
}
