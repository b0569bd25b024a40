package store

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/haltsafe/haltsafe/internal/platform/durable"
)

const (
	temporaryName = "writing.tmp"
	restoreName   = "restore"
	confirmedName = "confirmed"
	truncatedName = "truncated"
	lockName      = "lock"
)

// segment is a file with the commits from firstHeight to lastHeight. It is a part of the log, or a repair,
// which overrides the log for its heights.
type segment struct {
	name, indexName string
	isRepair        bool
	// sequence rises by one from segment to segment, and by two where the log skips heights.
	sequence    uint64
	firstHeight int64
	lastHeight  atomic.Int64
	// isMerged says that the hash index, if it is open, has all entries of the segment.
	isMerged atomic.Bool

	mutex sync.Mutex
	// index is nil until a read needs it.
	index *segmentIndex
	// salvagedOffsets locates every valid commit record by height. It is nil until a repair needs it.
	salvagedOffsets map[int64]int64
}

func newSegment(sequence uint64, firstHeight int64) *segment {
	item := &segment{
		name: fmt.Sprintf("%012d-%016d.log", sequence, firstHeight), indexName: fmt.Sprintf("%012d.index", sequence),
		sequence: sequence, firstHeight: firstHeight,
	}
	item.lastHeight.Store(math.MaxInt64)
	return item
}

func newRepairSegment(sequence uint64, firstHeight, lastHeight int64) *segment {
	prefix := fmt.Sprintf("repair-%012d-%016d-%016d", sequence, firstHeight, lastHeight)
	item := &segment{
		name: prefix + ".log", indexName: prefix + ".index",
		isRepair: true, sequence: sequence, firstHeight: firstHeight,
	}
	item.lastHeight.Store(lastHeight)
	return item
}

// parseSegmentName returns nil for any other file.
func parseSegmentName(name string) *segment {
	var sequence uint64
	var firstHeight, lastHeight int64
	// The comparison below detects every mismatch.
	_, _ = fmt.Sscanf(strings.TrimPrefix(name, "repair-"), "%d-%d-%d", &sequence, &firstHeight, &lastHeight)
	candidates := []*segment{newSegment(sequence, firstHeight), newRepairSegment(sequence, firstHeight, lastHeight)}
	for _, item := range candidates {
		if item.name == name {
			return item
		}
	}
	return nil
}

// appendSegment ends the earlier segments below the first height of next. That can leave one with no
// height, where the log was continued from before a damaged segment.
func appendSegment(segments []*segment, next *segment) []*segment {
	for _, earlier := range slices.Backward(segments) {
		if earlier.lastHeight.Load() < next.firstHeight {
			break
		}
		earlier.lastHeight.Store(next.firstHeight - 1)
	}
	return append(segments, next)
}

// directory names, creates and removes the store's files.
type directory struct {
	fs   vfs.FS
	path string
}

func (d directory) getPath(name string) string { return d.fs.PathJoin(d.path, name) }

func (d directory) removeFile(name string) error {
	return durable.RemoveIfPresent(d.fs, d.getPath(name))
}

func (d directory) removeFileDurably(name string) error {
	return errors.Join(d.removeFile(name), durable.SyncDirectory(d.fs, d.path))
}

func (d directory) removeSegments(segments []*segment) error {
	for _, item := range segments {
		if err := errors.Join(d.removeFile(item.indexName), d.removeFile(item.name)); err != nil {
			return err
		}
	}
	return nil
}

// writeFileDurably creates name so that a power loss leaves either all of content or no file.
// It consumes content.
func (d directory) writeFileDurably(name string, content []byte) error {
	if err := durable.ReplaceFile(d.fs, d.getPath(temporaryName), d.getPath(name), content); err != nil {
		return err
	}
	return durable.SyncDirectory(d.fs, d.path)
}
