// Package wal stores a signer replica's protection records.
//
// The log is two preallocated files that alternate. The active one holds a
// snapshot followed by batches; compaction writes the next snapshot over the
// other one. Both operations cost one write and one fdatasync, and neither
// changes file system metadata. journal/signer-log.md explains the format.
package wal

import (
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/haltsafe/haltsafe/internal/platform/durable"
)

const (
	// MaxBatchSize limits the encoded size of a batch or snapshot, in bytes.
	MaxBatchSize = 32 << 20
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
	if err := durable.CreateDirectory(fileSystem, directory); err != nil {
		return nil, Recovery{}, fmt.Errorf("create signer log directory: %w", err)
	}
	lock, err := fileSystem.Lock(fileSystem.PathJoin(directory, lockFileName))
	if err != nil {
		return nil, Recovery{}, fmt.Errorf("%w: directory %s: %w", ErrLocked, directory, err)
	}
	log := &Log{fileSystem: fileSystem, directory: directory, lock: lock}
	recovery, err := log.recoverRecords()
	if err != nil {
		return nil, Recovery{}, errors.Join(fmt.Errorf("read signer log in %s: %w", directory, err), log.Close())
	}
	return log, recovery, nil
}

// Append makes records durable as one atomic batch.
func (log *Log) Append(records [][]byte) error {
	if log.failure != nil {
		return log.failure
	}
	if log.offset == 0 {
		return errors.New("append to signer log: Compact must be the first write after Open")
	}
	log.payload = appendRecords(log.payload[:0], records)
	return log.recordFailure(log.writeBatch(batchID{log.lastBatch.generation, log.lastBatch.sequence + 1}))
}

// ShouldCompact reports that the preallocated space is nearly used. Append
// still works beyond it, but then each sync also writes file metadata.
func (log *Log) ShouldCompact() bool {
	return log.offset > log.sizes[log.activeIndex]/4*3
}

// Compact atomically and durably replaces the whole log with snapshot.
func (log *Log) Compact(snapshot [][]byte) error {
	if log.failure != nil {
		return log.failure
	}
	if log.needsRepair {
		return log.recordFailure(log.repairFiles(snapshot))
	}
	return log.recordFailure(log.writeSnapshot(snapshot))
}

// Close releases the files and the directory lock.
func (log *Log) Close() error {
	var err error
	for index, file := range log.files {
		if file != nil {
			err = errors.Join(err, file.Close())
			log.files[index] = nil
		}
	}
	if log.lock != nil {
		err = errors.Join(err, log.lock.Close())
		log.lock = nil
	}
	log.failure = fmt.Errorf("%w: %w", ErrFailed, os.ErrClosed)
	return err
}

func (log *Log) recordFailure(err error) error {
	if err != nil {
		log.failure = fmt.Errorf("%w in %s: %w", ErrFailed, log.directory, err)
	}
	return log.failure
}

// writeSnapshot starts the next generation in the inactive file. Until its sync
// completes, the other file still holds everything that was acknowledged.
func (log *Log) writeSnapshot(snapshot [][]byte) error {
	log.activeIndex, log.offset = 1-log.activeIndex, 0
	log.payload = appendRecords(append(log.payload[:0], make([]byte, manifestSize)...), snapshot)
	requiredSize := int64(minFileSize)
	for requiredSize < fileSizeFactor*int64(min(len(log.payload), MaxBatchSize)) {
		requiredSize *= 2
	}
	if size := log.sizes[log.activeIndex]; size < requiredSize {
		if err := log.fillWithZeros(log.activeIndex, size, requiredSize); err != nil {
			return err
		}
	}
	current, err := log.buildManifest()
	if err != nil {
		return err
	}
	current.encode(log.payload)
	return log.writeBatch(batchID{generation: log.lastBatch.generation + 1})
}

// writeBatch writes log.payload at the end of the active file and syncs it.
func (log *Log) writeBatch(id batchID) error {
	if len(log.payload) > MaxBatchSize {
		return fmt.Errorf("batch of %d bytes exceeds the limit of %d", len(log.payload), MaxBatchSize)
	}
	log.sectors = appendSectors(log.sectors[:0], log.payload, id, log.offset)
	end := log.offset + int64(len(log.sectors))
	if end > maxFileSize {
		return fmt.Errorf("log of %d bytes exceeds the limit of %d without compaction", end, maxFileSize)
	}
	if err := log.writeDurably(log.activeIndex, log.sectors, log.offset); err != nil {
		return err
	}
	log.lastBatch, log.offset = id, end
	return nil
}

// fillWithZeros preallocates by writing: fallocate leaves unwritten extents,
// whose conversion would add a file system journal commit to each later sync.
func (log *Log) fillWithZeros(fileIndex int, start, end int64) error {
	return log.writeDurably(fileIndex, make([]byte, end-start), start)
}

func (log *Log) writeDurably(fileIndex int, data []byte, offset int64) error {
	if _, err := log.files[fileIndex].WriteAt(data, offset); err != nil {
		return fmt.Errorf("write %d bytes at offset %d of %s: %w", len(data), offset, fileNames[fileIndex], err)
	}
	if err := log.files[fileIndex].SyncData(); err != nil {
		return fmt.Errorf("sync %s: %w", fileNames[fileIndex], err)
	}
	log.sizes[fileIndex] = max(log.sizes[fileIndex], offset+int64(len(data)))
	return nil
}

func (log *Log) getPath(name string) string {
	return log.fileSystem.PathJoin(log.directory, name)
}
