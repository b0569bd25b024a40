package disk

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// An undo log holds what reverses the unflushed writes of one inode. It is a file, so that it survives
// SIGKILL: a write that one run left unflushed is still lost if the power fails during the next.
//
// The header gives the range of live entries. It is updated after an entry is complete and before the
// write that the entry reverses, so a kill at any point leaves a valid log.
// Directory operations are not reversed, as if each were durable at once.
type undoHeader struct{ Start, End int64 }

// undoEntry is followed by SavedSize bytes: the content at Offset that the write replaced.
type undoEntry struct{ Offset, SavedSize, FileSize int64 }

const (
	undoHeaderSize = 16
	undoEntrySize  = 24
)

// undoLogs shares one log between all open descriptors of an inode.
type undoLogs struct {
	directory string
	mutex     sync.Mutex
	open      map[uint64]*undoLog
}

// undoLog's methods do nothing on a nil receiver, except for recordWrite.
type undoLog struct {
	path           string
	inode          uint64
	referenceCount int // guarded by undoLogs.mutex

	mutex  sync.Mutex
	file   *os.File // nil until there is an entry
	header undoHeader
	// base converts offsets in the file, which restart whenever the log empties, to increasing positions.
	base   int64
	buffer []byte
}

func getUndoPath(directory string, inode uint64) string {
	return filepath.Join(directory, strconv.FormatUint(inode, 10))
}

// acquire returns the log of an open file, or nil if it is a directory.
func (l *undoLogs) acquire(descriptor int) (*undoLog, error) {
	var status unix.Stat_t
	if err := unix.Fstat(descriptor, &status); err != nil || status.Mode&unix.S_IFMT != unix.S_IFREG {
		return nil, err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	log := l.open[status.Ino]
	if log == nil {
		log = &undoLog{path: getUndoPath(l.directory, status.Ino), inode: status.Ino}
		// Entries for an empty file belong to a deleted one that had the same inode number.
		if status.Size == 0 {
			if err := os.Remove(log.path); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return nil, err
			}
		}
		if err := log.load(); err != nil {
			return nil, err
		}
		l.open[status.Ino] = log
	}
	log.referenceCount++
	return log, nil
}

func (l *undoLogs) release(log *undoLog) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if log.referenceCount--; log.referenceCount > 0 {
		return nil
	}
	delete(l.open, log.inode)
	return log.close()
}

// load reads the header of an existing log.
func (log *undoLog) load() error {
	log.header = undoHeader{undoHeaderSize, undoHeaderSize}
	file, err := os.OpenFile(log.path, os.O_RDWR, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	log.file = file
	var header undoHeader
	if err := binary.Read(file, binary.LittleEndian, &header); err != nil && !errors.Is(err, io.EOF) {
		return errors.Join(fmt.Errorf("read %s: %w", log.path, err), file.Close())
	}
	// A zero header means that the process was killed while it wrote the first entry.
	if header.Start != 0 {
		log.header = header
	}
	return nil
}

func (log *undoLog) close() error {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	if log.file == nil {
		return nil
	}
	if log.header.Start == log.header.End {
		return errors.Join(log.file.Close(), os.Remove(log.path))
	}
	return log.file.Close()
}

// recordWrite saves what a write of size bytes at offset replaces, and then calls write.
func (log *undoLog) recordWrite(target vfs.File, offset int64, size int, write func() (int, error)) (int, error) {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	if err := log.appendEntry(target, offset, int64(size)); err != nil {
		return 0, fmt.Errorf("append to undo log %s: %w", log.path, err)
	}
	return write()
}

func (log *undoLog) appendEntry(target vfs.File, offset, size int64) error {
	info, err := target.Stat()
	if err != nil {
		return err
	}
	if log.file == nil {
		if log.file, err = os.OpenFile(log.path, os.O_RDWR|os.O_CREATE, 0o600); err != nil {
			return err
		}
	}
	entry := undoEntry{Offset: offset, SavedSize: min(max(info.Size()-offset, 0), size), FileSize: info.Size()}
	entrySize := undoEntrySize + int(entry.SavedSize)
	log.buffer = slices.Grow(log.buffer[:0], entrySize)[:entrySize]
	if _, err := binary.Encode(log.buffer, binary.LittleEndian, entry); err != nil {
		return err
	}
	if _, err := target.ReadAt(log.buffer[undoEntrySize:], offset); err != nil {
		return err
	}
	if _, err := log.file.WriteAt(log.buffer, log.header.End); err != nil {
		return err
	}
	log.header.End += int64(entrySize)
	return log.writeHeader()
}

func (log *undoLog) writeHeader() error {
	return binary.Write(io.NewOffsetWriter(log.file, 0), binary.LittleEndian, log.header)
}

// getPosition returns the argument for markFlushed that covers all writes so far.
func (log *undoLog) getPosition() int64 {
	if log == nil {
		return 0
	}
	log.mutex.Lock()
	defer log.mutex.Unlock()
	return log.base + log.header.End
}

// markFlushed discards the entries below position.
func (log *undoLog) markFlushed(position int64) error {
	if log == nil {
		return nil
	}
	log.mutex.Lock()
	defer log.mutex.Unlock()
	return log.discardEntries(position - log.base)
}

func (log *undoLog) discardEntries(start int64) error {
	if start <= log.header.Start {
		return nil
	}
	log.header.Start = start
	if start == log.header.End {
		log.base += start - undoHeaderSize
		log.header = undoHeader{undoHeaderSize, undoHeaderSize}
	}
	return log.writeHeader()
}

// rollBack reverses the unflushed writes of the open file, whose descriptor may be read-only.
func (log *undoLog) rollBack(descriptor int) error {
	if log == nil {
		return nil
	}
	log.mutex.Lock()
	defer log.mutex.Unlock()
	return log.applyEntries(fmt.Sprintf("/proc/self/fd/%d", descriptor))
}

// applyEntries reverses the unflushed writes of the file at path, newest first.
func (log *undoLog) applyEntries(path string) error {
	if log.header.Start == log.header.End {
		return nil
	}
	content := make([]byte, log.header.End-log.header.Start)
	if _, err := log.file.ReadAt(content, log.header.Start); err != nil {
		return fmt.Errorf("read %s: %w", log.path, err)
	}
	var entries []undoEntry
	var savedContents [][]byte
	for len(content) > 0 {
		var entry undoEntry
		_, err := binary.Decode(content, binary.LittleEndian, &entry)
		if err != nil || entry.SavedSize < 0 || entry.SavedSize > int64(len(content)-undoEntrySize) {
			return fmt.Errorf("%s has an invalid entry %d bytes before its end", log.path, len(content))
		}
		entries = append(entries, entry)
		savedContents = append(savedContents, content[undoEntrySize:][:entry.SavedSize])
		content = content[undoEntrySize+entry.SavedSize:]
	}
	target, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer target.Close()
	for index, entry := range slices.Backward(entries) {
		if _, err := target.WriteAt(savedContents[index], entry.Offset); err != nil {
			return err
		}
	}
	if err := target.Truncate(entries[0].FileSize); err != nil {
		return err
	}
	return log.discardEntries(log.header.End)
}

// DropUnflushedWrites turns the kill of a process into a power loss. The process must have exited.
func DropUnflushedWrites(home, undoDirectory string) error {
	err := filepath.WalkDir(home, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		info, err := entry.Info()
		if err != nil {
			return err
		}
		log := &undoLog{path: getUndoPath(undoDirectory, info.Sys().(*syscall.Stat_t).Ino)}
		if err := log.load(); err != nil {
			return err
		}
		return errors.Join(log.applyEntries(path), log.close())
	})
	if err != nil {
		return fmt.Errorf("drop unflushed writes in %s: %w", home, err)
	}
	return EmptyDirectory(undoDirectory)
}
