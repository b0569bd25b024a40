package store

import (
	"slices"

	"github.com/haltsafe/haltsafe/internal/platform"
)

// cachedHeightCount covers what a returning peer fetches, and most of a replay. Older blocks are rarely read, and a
// reused page is cheaper than one that a virtual machine has never touched. See journal/decisions/cpu-per-block.md.
const cachedHeightCount = 32

// evictOldSegment drops a segment from the page cache once its last block is cachedHeightCount below height. It
// requires writeMutex.
func (s *Store) evictOldSegment(height int64) {
	for _, item := range slices.Backward(s.segments) {
		if lastHeight := item.lastHeight.Load(); lastHeight < height-cachedHeightCount {
			return
		} else if lastHeight == height-cachedHeightCount {
			platform.EvictFile(s.directory.fs, s.directory.getPath(item.name))
		}
	}
}
