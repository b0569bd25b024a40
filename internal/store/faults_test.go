package store_test

import (
	"errors"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/store"
)

// writeClosedStore returns a file system with all of entries, and the paths of its segments.
func (h history) writeClosedStore(t *testing.T) (vfs.FS, []string) {
	fs := vfs.NewMem()
	target := openStore(t, fs)
	h.commitThrough(t, target, int64(len(h)-1))
	require.NoError(t, target.Close())
	return fs, listFiles(t, fs, ".log")
}

func TestKeepOtherSegmentsWhenOneIsMissing(t *testing.T) {
	entries := newHistory(t, 52)
	for _, missingIndex := range []int{8, 0} {
		fs, paths := entries.writeClosedStore(t)
		require.NoError(t, fs.Remove(paths[missingIndex]))
		recovered := openStore(t, fs)
		require.Subset(t, listFiles(t, fs, ".log"), slices.Delete(paths, missingIndex, missingIndex+1))
		require.Equal(t, []int64{1, 52}, []int64{recovered.Base(), recovered.Height()})
		_, err := recovered.FindBlock([32]byte{1})
		require.ErrorContains(t, err, "is missing")
		require.NotErrorIs(t, err, store.ErrNotFound)
	}
}

func TestOpenDespiteDamagedFirstRecord(t *testing.T) {
	entries := newHistory(t, 12)
	_, paths := entries.writeClosedStore(t)
	for _, path := range paths {
		fs, _ := entries.writeClosedStore(t)
		flipByte(t, fs, path, 0.002)
		damaged := readFile(t, fs, path)
		recovered := openStore(t, fs)
		require.True(t, recovered.Height() == 12 || path == paths[len(paths)-1] && recovered.Height() > 6)
		require.Equal(t, damaged, readFile(t, fs, path))
	}
}

// writebackFS models Linux for one file: after a failed sync the written bytes stay readable, but no
// later sync writes them.
type writebackFS struct {
	vfs.FS
	isFailing bool
	// dirty and lost hold the offsets that await a sync, and those that no sync will write.
	dirty, lost map[int64]bool
}

type writebackFile struct {
	vfs.File
	fs *writebackFS
}

func (w *writebackFS) OpenReadWrite(
	name string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption,
) (vfs.File, error) {
	file, err := w.FS.OpenReadWrite(name, category)
	if strings.HasSuffix(name, "01.log") {
		file = writebackFile{file, w}
	}
	return file, err
}

func (f writebackFile) WriteAt(content []byte, offset int64) (int, error) {
	for index := range int64(len(content)) {
		f.fs.dirty[offset+index] = true
	}
	return f.File.WriteAt(content, offset)
}

func (f writebackFile) SyncData() error {
	for offset := range f.fs.dirty {
		f.fs.lost[offset] = f.fs.isFailing
	}
	clear(f.fs.dirty)
	if f.fs.isFailing {
		return syscall.EIO
	}
	return nil
}

func TestWriteTailAgainAfterFailedSync(t *testing.T) {
	entries, fs := newHistory(t, 3), &writebackFS{FS: vfs.NewMem(), dirty: map[int64]bool{}, lost: map[int64]bool{}}
	failed := openStore(t, fs)
	entries.commitThrough(t, failed, 1)
	fs.isFailing = true
	require.ErrorIs(t, errors.Join(failed.CommitBlock(entries[2]), failed.Close()), syscall.EIO)
	fs.isFailing = false
	restarted := openStore(t, fs)
	require.EqualValues(t, 2, restarted.Height())
	entries.commitThrough(t, restarted, 3)
	require.NoError(t, restarted.Close())

	path := listFiles(t, fs, ".log")[0]
	onDisk := readFile(t, fs, path)
	for offset, isLost := range fs.lost {
		if isLost {
			onDisk[offset] = 0
		}
	}
	writeFile(t, fs, path, onDisk)
	entries.requireContent(t, openStore(t, fs))
}
