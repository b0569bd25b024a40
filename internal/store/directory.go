package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/haltsafe/haltsafe/internal/platform/durable"
)

const (
	segmentNameFormat = "%012d-%016d.log"
	indexNameFormat   = "%012d.index"
	temporaryName     = "writing.tmp"
	restoreName       = "restore"
	lockName          = "lock"
)

// segment is one file of the log. It holds the commits from firstHeight up to the next segment's.
type segment struct {
	// sequence rises by one from segment to segment, and by two where a snapshot replaced the history.
	sequence    uint64
	firstHeight int64

	mutex sync.Mutex
	// index is nil until a read needs it.
	index *segmentIndex
	// baseHeight is the lowest height that stays complete once all earlier segments are removed. Zero is unknown.
	baseHeight int64
}

// directory names, creates and removes the store's files.
type directory struct {
	fs   vfs.FS
	path string
}

func (dir directory) getPath(name string) string { return dir.fs.PathJoin(dir.path, name) }

func (dir directory) getSegmentPath(item *segment) string {
	return dir.getPath(fmt.Sprintf(segmentNameFormat, item.sequence, item.firstHeight))
}

func (dir directory) getIndexPath(item *segment) string {
	return dir.getPath(fmt.Sprintf(indexNameFormat, item.sequence))
}

// listSegments returns the newest run of consecutive segments. It removes the others, which an
// interrupted snapshot restore or pruning left behind.
func (dir directory) listSegments() ([]*segment, error) {
	names, err := dir.fs.List(dir.path)
	if err != nil {
		return nil, err
	}
	var segments []*segment
	for _, name := range names {
		item := &segment{}
		if _, err := fmt.Sscanf(name, "%d-%d.log", &item.sequence, &item.firstHeight); err == nil && dir.getSegmentPath(item) == dir.getPath(name) {
			segments = append(segments, item)
		}
	}
	slices.SortFunc(segments, func(a, b *segment) int { return cmp.Compare(a.sequence, b.sequence) })
	start := max(0, len(segments)-1)
	for start > 0 && segments[start-1].sequence+1 == segments[start].sequence {
		start--
	}
	return segments[start:], dir.removeSegments(segments[:start])
}

func (dir directory) removeSegments(segments []*segment) error {
	for _, item := range segments {
		if err := errors.Join(dir.removeIfPresent(dir.getIndexPath(item)), dir.removeIfPresent(dir.getSegmentPath(item))); err != nil {
			return err
		}
	}
	return nil
}

func (dir directory) removeIfPresent(path string) error {
	if err := dir.fs.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// writeFileDurably creates path so that a power loss leaves either all of content or no file.
// It consumes content.
func (dir directory) writeFileDurably(path string, content []byte) error {
	file, err := dir.fs.Create(dir.getPath(temporaryName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if _, err = file.Write(content); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return err
	}
	if err := dir.fs.Rename(dir.getPath(temporaryName), path); err != nil {
		return err
	}
	return durable.SyncDirectory(dir.fs, dir.path)
}
