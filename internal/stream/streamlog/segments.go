package streamlog

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	targetSegmentBytes = 1 << 20
	segmentNameFormat  = "%012d.log"
)

type segment struct {
	number uint64
	size   int
	// keys are those of its additions, including removed ones.
	keys []Key
}

// segmentFiles is the directory of a log. A removal is never in an earlier segment than its record, so segments are
// deleted oldest first.
type segmentFiles struct {
	fileSystem  vfs.FS
	directory   string
	targetBytes int
	// segments is in ascending order. A new one is listed after its first durable write.
	segments []segment
	// head is the open file of the last segment, or nil.
	head vfs.File
}

func (s *segmentFiles) getPath(number uint64) string {
	return s.fileSystem.PathJoin(s.directory, fmt.Sprintf(segmentNameFormat, number))
}

func (s *segmentFiles) listClosed() (closed []segment, byteCount int) {
	if closed = s.segments; s.head != nil {
		closed = closed[:len(closed)-1]
	}
	for _, listed := range closed {
		byteCount += listed.size
	}
	return closed, byteCount
}

// appendChanges returns once they are durable. After an error the file's content is unknown, so it gets no more writes.
func (s *segmentFiles) appendChanges(appended changes) (err error) {
	closed, _ := s.listClosed()
	last := segment{number: 1}
	if s.head != nil {
		last = s.segments[len(closed)]
	} else {
		if len(closed) > 0 {
			last.number = closed[len(closed)-1].number + 1
		}
		err = s.createHead(last.number)
	}
	content := appended.encode()
	if err == nil {
		_, err = s.head.Write(content)
	}
	if err == nil {
		err = s.head.SyncData()
	}
	if err != nil {
		return fmt.Errorf("write %s: %w", s.getPath(last.number), errors.Join(err, s.closeHead()))
	}
	for _, added := range appended.added {
		last.keys = append(last.keys, added.Key)
	}
	last.size += len(content)
	if s.segments = append(closed, last); last.size >= s.targetBytes {
		return s.closeHead()
	}
	return nil
}

func (s *segmentFiles) createHead(number uint64) error {
	if err := s.fileSystem.MkdirAll(s.directory, 0o700); err != nil {
		return err
	}
	if len(s.segments) == 0 {
		if err := s.syncDirectory(s.fileSystem.PathDir(s.directory)); err != nil {
			return err
		}
	}
	file, err := s.fileSystem.Create(s.getPath(number), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	s.head = file
	return s.syncDirectory(s.directory)
}

func (s *segmentFiles) closeHead() (err error) {
	if s.head != nil {
		err, s.head = s.head.Close(), nil
	}
	return err
}

func (s *segmentFiles) deleteOldest(count int) error {
	for range count {
		if err := s.fileSystem.RemoveAll(s.getPath(s.segments[0].number)); err != nil {
			return err
		}
		if err := s.syncDirectory(s.directory); err != nil {
			return err
		}
		s.segments = s.segments[1:]
	}
	return nil
}

func (s *segmentFiles) syncDirectory(path string) error {
	directory, err := s.fileSystem.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
