package journal

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/haltsafe/haltsafe/internal/platform/durable"
)

const (
	// segmentCount is the number of full segments that share the size limit. The oldest is deleted as a whole.
	segmentCount = 64
	// maxSegmentCount also bounds the small segments, of which each start of a replica leaves one.
	maxSegmentCount = 4096
	// endMarker follows the last batch of a segment that its writer has closed with no entry lost.
	endMarker = "\nend"
)

// segmentTag says under which condition a segment was created.
type segmentTag string

const (
	tagRegular      segmentTag = "regular"
	tagNewHome      segmentTag = "newhome"
	tagWriteFailure segmentTag = "writefailure"
	// tagMigrated marks a segment of format 1, which has no endMarker.
	tagMigrated segmentTag = "migrated"
)

// The names carry the format version. Files with other names are neither read nor deleted.
var (
	segmentPattern         = regexp.MustCompile(`^(\d{19})-(\d{1,12})-([a-z]{1,16})\.v2$`)
	version1SegmentPattern = regexp.MustCompile(`^(\d{12})\.v1$`)
)

// segmentID is unique among all homes that a replica has had. Only the process that creates a segment adds batches to
// it, so the shorter of two copies is a prefix of the longer.
type segmentID struct {
	startTime time.Time
	// number is consecutive within one home, from 1.
	number int
	tag    segmentTag
}

// formatName returns a file name that sorts by startTime.
func (id segmentID) formatName() string {
	return fmt.Sprintf("%019d-%d-%s.v2", max(0, id.startTime.UnixNano()), id.number, id.tag)
}

func parseSegmentName(name string) (id segmentID, isValid bool) {
	match := segmentPattern.FindStringSubmatch(name)
	if match == nil {
		return id, false
	}
	nanoseconds, err := strconv.ParseInt(match[1], 10, 64)
	number, _ := strconv.Atoi(match[2])
	return segmentID{time.Unix(0, nanoseconds).UTC(), number, segmentTag(match[3])}, err == nil
}

// Segment describes one file of batches.
type Segment struct {
	Name string `json:"name"`
	Size int64  `json:"size"`
}

// GetStartTime returns the time at which the segment was created.
func (s Segment) GetStartTime() time.Time {
	id, _ := parseSegmentName(s.Name)
	return id.startTime
}

// countExpiredSegments returns how many of segments, which are oldest first, exceed the limits. The newest never does.
func countExpiredSegments(segments []Segment, maxSize int64) int {
	var totalSize int64
	for index := len(segments) - 1; index >= 0; index-- {
		if totalSize += segments[index].Size; totalSize > maxSize || len(segments)-index > maxSegmentCount {
			return min(index+1, len(segments)-1)
		}
	}
	return 0
}

// store is a directory with the segments that one replica has written. It is safe for concurrent use.
type store struct {
	directory string
	maxSize   int64
	// listMutex keeps a listing from missing a file that another one renames.
	listMutex sync.Mutex
}

func (s *store) getPath(name string) string { return filepath.Join(s.directory, name) }

// listSegments returns the segments, oldest first. It first migrates those of format 1.
func (s *store) listSegments() ([]Segment, error) {
	s.listMutex.Lock()
	defer s.listMutex.Unlock()
	if err := s.migrateSegments(); err != nil {
		return nil, ignoreNotExist(err)
	}
	files, err := os.ReadDir(s.directory)
	var segments []Segment
	for _, file := range files {
		if _, isValid := parseSegmentName(file.Name()); !isValid || !file.Type().IsRegular() {
			continue
		}
		info, infoErr := file.Info()
		if infoErr == nil {
			segments = append(segments, Segment{file.Name(), info.Size()})
		}
		err = errors.Join(err, ignoreNotExist(infoErr))
	}
	return segments, err
}

// migrateSegments renames the segments of format 1. Their content is valid in format 2.
func (s *store) migrateSegments() error {
	files, err := os.ReadDir(s.directory)
	startTime := time.Unix(0, 0)
	for _, file := range files {
		match := version1SegmentPattern.FindStringSubmatch(file.Name())
		if match == nil {
			continue
		}
		const maxHeaderSize = 4096
		content, err := s.readRange(file.Name(), 0, maxHeaderSize)
		if err != nil {
			return err
		}
		startTime = startTime.Add(time.Nanosecond)
		if header, _, err := decodeSummary(bytes.TrimSpace(content)); err == nil {
			startTime = getLaterTime(startTime, header.FirstTime)
		}
		number, _ := strconv.Atoi(match[1])
		name := segmentID{startTime, number, tagMigrated}.formatName()
		if err := os.Rename(s.getPath(file.Name()), s.getPath(name)); err != nil {
			return err
		}
	}
	return err
}

// readRange returns fewer than size bytes if the file ends before.
func (s *store) readRange(name string, offset, size int64) ([]byte, error) {
	file, err := os.Open(s.getPath(name))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	content := make([]byte, size)
	count, err := file.ReadAt(content, offset)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return content[:count], err
}

// writeRange makes content durable at offset. Offset 0 creates the segment if it is absent.
func (s *store) writeRange(name string, offset int64, content []byte) error {
	flags := os.O_WRONLY
	if offset == 0 {
		flags |= os.O_CREATE
		if err := durable.CreateDirectory(vfs.Default, s.directory); err != nil {
			return err
		}
	}
	file, err := os.OpenFile(s.getPath(name), flags, 0o600)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(content, offset)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil || offset > 0 {
		return err
	}
	return durable.SyncDirectory(vfs.Default, s.directory)
}

func (s *store) deleteExpiredSegments() error {
	segments, err := s.listSegments()
	for _, segment := range segments[:countExpiredSegments(segments, s.maxSize)] {
		err = errors.Join(err, ignoreNotExist(os.Remove(s.getPath(segment.Name))))
	}
	return err
}

func ignoreNotExist(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func getLaterTime(first, second time.Time) time.Time {
	if second.After(first) {
		return second
	}
	return first
}
