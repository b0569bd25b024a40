// Package wal stores a signer replica's protection records.
//
// The log is two preallocated files that alternate. The active one holds a
// snapshot followed by batches; compaction writes the next snapshot over the
// other one. Both operations cost one write and one fdatasync, and neither
// waits for file system metadata. journal/decisions/signer-log.md explains the format.
package wal

import (
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/haltsafe/haltsafe/internal/platform/durable"
)

const (
	// MaxBatchSize limits the encoded size of a batch or snapshot, in bytes. 10,000 keys in a handover need about 80 MB.
	MaxBatchSize = 128 << 20
	// maxFileSize limits a file whose owner ignores ShouldCompact, and what Open reads.
	maxFileSize = 512 << 20
	minFileSize = 1 << 20
	// A file holds this many times its snapshot, which bounds write amplification.
	fileSizeFactor = 8

	lockFileName = "LOCK"
	// The marker preserves a restore sign while a repair overwrites its evidence.
	repairMarkerName = "REPAIRING"
)

var fileNames = [2]string{"log.0", "log.1"}

var (
	// ErrExists reports that Create found a log in the directory.
	ErrExists = errors.New("signer log already exists")
	// ErrLocked reports that the directory lock could not be acquired.
	ErrLocked = errors.New("signer log is locked by another process")
	// ErrFailed reports a failed write or sync. The process must exit: the
	// kernel may have dropped the data, so a later sync proves nothing.
	ErrFailed = errors.New("signer log failed")
	// ErrVersion reports a log in a format that this release cannot read.
	ErrVersion = errors.New("unsupported signer log version")
)

// Log is an open log. It is not safe for concurrent use.
type Log struct {
	fileSystem vfs.FS
	directory  string
	lock       io.Closer
	files      [2]vfs.File // nil if missing, until the first Compact
	sizes      [2]int64

	activeIndex int
	lastBatch   batchID // before the first Compact, the highest generation on disk
	offset      int64   // end of the last batch; 0 before the first Compact
	needsRepair bool
	failure     error

	marker             *os.File // nil until the first Compact
	externalMarkerPath string
	// mustSyncMarkers means that they have not been written since areMarkersSuspended was set.
	areMarkersSuspended, mustSyncMarkers bool
	positionCount                        int
	positionTime                         time.Time

	payload, sectors []byte // reused buffers
}

// Create writes a new log that holds records. Only an explicit initialization
// may call it: a log that is missing at startup is a sign of a restore.
func Create(fileSystem vfs.FS, directory string, records [][]byte) error {
	log, recovery, err := Open(fileSystem, directory)
	if err != nil {
		return err
	}
	if recovery.Sign != SignEmpty {
		return errors.Join(fmt.Errorf("%w in %s", ErrExists, directory), log.Close())
	}
	return errors.Join(log.Compact(records), log.Close())
}

// Open locks directory and reads its log. It repairs nothing: the caller must
// call Compact before Append, with a snapshot that records recovery.Sign.
// Until that snapshot is durable, every Open reports a sign again.
func Open(fileSystem vfs.FS, directory string) (*Log, Recovery, error) {
	return OpenWithMarker(fileSystem, directory, "")
}

// OpenWithMarker is Open with an external marker, unless externalMarkerPath is empty.
func OpenWithMarker(fileSystem vfs.FS, directory, externalMarkerPath string) (*Log, Recovery, error) {
	if err := durable.CreateDirectory(fileSystem, directory); err != nil {
		return nil, Recovery{}, fmt.Errorf("create signer log directory: %w", err)
	}
	lock, err := fileSystem.Lock(fileSystem.PathJoin(directory, lockFileName))
	// Creating the file fails with its path, and a held lock without one.
	if _, isFileError := errors.AsType[*os.PathError](err); isFileError || errors.Is(err, syscall.ENOLCK) {
		return nil, Recovery{}, fmt.Errorf("open signer log: %w", err)
	}
	if err != nil {
		return nil, Recovery{}, fmt.Errorf("%w: directory %s: %w", ErrLocked, directory, err)
	}
	log := &Log{fileSystem: fileSystem, directory: directory, lock: lock, externalMarkerPath: externalMarkerPath}
	recovery, err := log.recoverRecords()
	if err != nil {
		return nil, Recovery{}, errors.Join(fmt.Errorf("read signer log in %s: %w", directory, err), log.Close())
	}
	return log, recovery, nil
}

// Append makes records durable as one atomic batch.
func (l *Log) Append(records [][]byte) error {
	if l.failure != nil {
		return l.failure
	}
	if l.offset == 0 {
		return errors.New("append to signer log: Compact must be the first write after Open")
	}
	l.payload = appendRecords(l.payload[:0], records)
	return l.recordFailure(l.writeBatch(batchID{l.lastBatch.generation, l.lastBatch.sequence + 1}))
}

// ShouldCompact reports that the preallocated space is nearly used. Append
// still works beyond it, but then each sync also writes file metadata.
func (l *Log) ShouldCompact() bool {
	return l.offset > l.sizes[l.activeIndex]/4*3
}

// Compact atomically and durably replaces the whole log with snapshot.
func (l *Log) Compact(snapshot [][]byte) error {
	if l.failure != nil {
		return l.failure
	}
	if l.needsRepair {
		return l.recordFailure(l.repairFiles(snapshot))
	}
	return l.recordFailure(l.writeSnapshot(snapshot))
}

// Close releases the files and the directory lock.
func (l *Log) Close() error {
	var err error
	if l.offset > 0 && l.failure == nil {
		err = l.recordPosition()
	}
	for index, file := range l.files {
		if file != nil {
			err = errors.Join(err, file.Close())
			l.files[index] = nil
		}
	}
	if l.marker != nil {
		err = errors.Join(err, l.marker.Close())
		l.marker = nil
	}
	if l.lock != nil {
		err = errors.Join(err, l.lock.Close())
		l.lock = nil
	}
	l.failure = fmt.Errorf("%w: %w", ErrFailed, os.ErrClosed)
	return err
}

func (l *Log) recordFailure(err error) error {
	if err != nil {
		l.failure = fmt.Errorf("%w in %s: %w", ErrFailed, l.directory, err)
	}
	return l.failure
}

// writeSnapshot starts the next generation in the inactive file. Until its sync
// completes, the other file still holds everything that was acknowledged.
func (l *Log) writeSnapshot(snapshot [][]byte) error {
	l.activeIndex, l.offset = 1-l.activeIndex, 0
	l.payload = appendRecords(append(l.payload[:0], make([]byte, manifestSize)...), snapshot)
	requiredSize := int64(minFileSize)
	for requiredSize < min(fileSizeFactor*int64(len(l.payload)), maxFileSize/2) {
		requiredSize *= 2
	}
	if size := l.sizes[l.activeIndex]; size < requiredSize {
		if err := l.fillWithZeros(l.activeIndex, size, requiredSize); err != nil {
			return err
		}
	}
	current, err := l.buildManifest()
	if err != nil {
		return err
	}
	current.encode(l.payload)
	return l.writeBatch(batchID{generation: l.lastBatch.generation + 1})
}

// writeBatch writes log.payload at the end of the active file and syncs it.
func (l *Log) writeBatch(id batchID) error {
	if len(l.payload) > MaxBatchSize {
		return fmt.Errorf("batch of %d bytes exceeds the limit of %d", len(l.payload), MaxBatchSize)
	}
	l.sectors = appendSectors(l.sectors[:0], l.payload, id, l.offset)
	end := l.offset + int64(len(l.sectors))
	if end > maxFileSize {
		return fmt.Errorf("log of %d bytes exceeds the limit of %d without compaction", end, maxFileSize)
	}
	if err := l.writeDurably(l.activeIndex, l.sectors, l.offset); err != nil {
		return err
	}
	l.lastBatch = id
	l.offset = end
	l.writeMarker()
	if time.Since(l.positionTime) > positionInterval {
		_ = l.recordPosition() // It is only evidence, and a full disk must not stop a preallocated log.
	}
	return nil
}

// fillWithZeros preallocates by writing: fallocate leaves unwritten extents,
// whose conversion would add a file system journal commit to each later sync.
func (l *Log) fillWithZeros(fileIndex int, start, end int64) error {
	return l.writeDurably(fileIndex, make([]byte, end-start), start)
}

func (l *Log) writeDurably(fileIndex int, data []byte, offset int64) error {
	if _, err := l.files[fileIndex].WriteAt(data, offset); err != nil {
		return fmt.Errorf("write %d bytes at offset %d of %s: %w", len(data), offset, fileNames[fileIndex], err)
	}
	if err := l.files[fileIndex].SyncData(); err != nil {
		return fmt.Errorf("sync %s: %w", fileNames[fileIndex], err)
	}
	l.sizes[fileIndex] = max(l.sizes[fileIndex], offset+int64(len(data)))
	return nil
}

func (l *Log) getPath(name string) string {
	return l.fileSystem.PathJoin(l.directory, name)
}
