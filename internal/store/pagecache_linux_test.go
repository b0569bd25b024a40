package store_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// readRecordingFS lists the files that are opened for reading, which a commit does only to evict one.
type readRecordingFS struct {
	vfs.FS
	paths []string
}

func (fs *readRecordingFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	fs.paths = append(fs.paths, path)
	return fs.FS.Open(path, options...)
}

func TestEvictOnlySegmentsWithoutRecentBlocks(t *testing.T) {
	const oldHeight, cachedHeightCount = 12, 32
	blocks, fs := newHistory(t, oldHeight+cachedHeightCount), &readRecordingFS{FS: vfs.NewMem()}
	target := openStore(t, fs)
	blocks.commitThrough(t, target, oldHeight)
	oldPaths := listFiles(t, fs, ".log")
	require.Greater(t, len(oldPaths), 2)

	fs.paths = nil
	blocks.commitThrough(t, target, cachedHeightCount)
	require.Empty(t, fs.paths)
	blocks.commitThrough(t, target, oldHeight+cachedHeightCount)
	require.Equal(t, oldPaths[:len(oldPaths)-1], fs.paths)
	blocks.requireContent(t, target)
}
