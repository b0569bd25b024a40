package streamlog

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const targetSegmentBytes = 1 << 20

// segmentName has the salt of the frames' checksums, which is zero in the files of release 0.4.0.
type segmentName struct {
	number uint64
	salt   uint32
}

func (n segmentName) String() string {
	if n.salt == 0 {
		return fmt.Sprintf("%012d.log", n.number)
	}
	return fmt.Sprintf("%012d-%08x.log", n.number, n.salt)
}

func parseSegmentName(text string) (name segmentName, isValid bool) {
	_, _ = fmt.Sscanf(text, "%012d-%08x.log", &name.number, &name.salt) // It fails after the number without a salt.
	return name, name.String() == text
}

type segment struct {
	segmentName
	size int
	// keys are those of its additions, including removed ones.
	keys []Key
}

// segmentFiles is the directory of a log. A removal is never in an earlier segment than its record, so segments are
// deleted oldest first.
type segmentFiles struct {
	fileSystem  vfs.FS
	directory   string
	targetBytes int
	// salt is that of new segments.
	salt uint32
	// segments is in ascending order. A new one is listed after its first durable write.
	segments []segment
	// head is the open file of the last segment, or nil.
	head vfs.File
}

func (s *segmentFiles) getPath(name segmentName) string {
	return s.fileSystem.PathJoin(s.directory, name.String())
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
	last := segment{segmentName: segmentName{1, s.salt}}
	if s.head != nil {
		last = s.segments[len(closed)]
	} else {
		if len(closed) > 0 {
			last.number = closed[len(closed)-1].number + 1
		}
		err = s.createHead(last.segmentName)
	}
	content := appended.encode(last.salt)
	if err == nil {
		_, err = s.head.Write(content)
	}
	if err == nil {
		err = s.head.SyncData()
	}
	if err != nil {
		return fmt.Errorf("write %s: %w", s.getPath(last.segmentName), errors.Join(err, s.closeHead()))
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

func (s *segmentFiles) createHead(name segmentName) error {
	if err := s.fileSystem.MkdirAll(s.directory, 0o700); err != nil {
		return err
	}
	if len(s.segments) == 0 {
		if err := s.syncDirectory(s.fileSystem.PathDir(s.directory)); err != nil {
			return err
		}
	}
	file, err := s.fileSystem.Create(s.getPath(name), vfs.WriteCategoryUnspecified)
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
		if err := s.fileSystem.RemoveAll(s.getPath(s.segments[0].segmentName)); err != nil {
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
