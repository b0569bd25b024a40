package pool

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/haltsafe/haltsafe/internal/platform/durable"
	"github.com/haltsafe/haltsafe/internal/pool/poolpb"
	"github.com/haltsafe/haltsafe/internal/stream/streamlog"
)

// LogDirectoryName is the directory of the log, within the data directory.
const LogDirectoryName = "stream"

// Release 0.3.0 kept pending transactions in one file, with a SavedBatch in each frame. Now the file has one empty
// batch with currentFileVersion. Releases 0.3.0 and 0.4.0, which would overlook pending transactions, refuse that.
const (
	releasedFileName    = "mempool"
	releasedFileVersion = 1
	currentFileVersion  = 2
)

// shortHash is the start of a transaction's hash.
type shortHash [8]byte

type releasedRecord struct {
	streamlog.Record
	predecessor shortHash
	isOrdered   bool
}

func reportDamage(logger *slog.Logger, path string, ignoredBytes int) {
	if ignoredBytes > 0 {
		logger.Warn("the saved pending transactions have an interrupted write or damage",
			"path", path, "ignored_bytes", ignoredBytes)
	}
}

// loadLog returns the distinct transactions that earlier runs have saved, in order. It moves those of release 0.3.0
// into the log, and then replaces their file. A repetition after a crash adds nothing.
func (l *ledger) loadLog() (records []streamlog.Record, err error) {
	log, fileSystem, dataDirectory := l.log, l.options.FS, l.options.DataDirectory
	path := fileSystem.PathJoin(dataDirectory, releasedFileName)
	released, version, err := readReleasedFile(fileSystem, path, l.options.Logger)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("load pending transactions: %s: %w", path, err)
	}
	loaded, ignoredBytes, err := log.Load()
	if err != nil {
		return nil, fmt.Errorf("load pending transactions: %w", err)
	}
	reportDamage(l.options.Logger, fileSystem.PathJoin(dataDirectory, LogDirectoryName), ignoredBytes)
	isLoaded := map[string]bool{}
	for _, record := range loaded {
		if isLoaded[string(record.Transaction)] {
			log.Remove(record.Key)
		} else {
			records, isLoaded[string(record.Transaction)] = append(records, record), true
		}
	}
	if version == currentFileVersion {
		return records, nil
	}
	for _, record := range orderByPredecessor(released) {
		if !isLoaded[string(record.Transaction)] {
			record.Key = log.Add(record.Transaction, record.Height)
			records, isLoaded[string(record.Transaction)] = append(records, record.Record), true
		}
	}
	l.mutex.Lock()
	commit := log.StartCommit()
	l.mutex.Unlock()
	if err := commit.Wait(context.Background()); err != nil {
		return nil, fmt.Errorf("migrate pending transactions: %w", err)
	}
	return records, writeVersionFile(fileSystem, path)
}

func writeVersionFile(fileSystem vfs.FS, path string) error {
	body, err := (&poolpb.SavedBatch{Version: currentFileVersion}).MarshalVT()
	if err != nil {
		return err
	}
	if err := durable.ReplaceFile(fileSystem, path+".tmp", path, streamlog.AppendFrame(nil, body, 0)); err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	return durable.SyncDirectory(fileSystem, fileSystem.PathDir(path))
}

// readReleasedFile returns a version of zero for a file without an intact batch.
func readReleasedFile(
	fileSystem vfs.FS, path string, logger *slog.Logger,
) (records []*releasedRecord, version uint32, err error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return nil, 0, err
	}
	content, err := io.ReadAll(file)
	if err := errors.Join(err, file.Close()); err != nil {
		return nil, 0, err
	}
	ignoredBytes := 0
	for len(content) > 0 {
		var body []byte
		var batch poolpb.SavedBatch
		size := len(content)
		if body, content = streamlog.CutFrame(content, 0); body == nil || batch.UnmarshalVT(body) != nil {
			ignoredBytes += size - len(content)
			continue
		}
		if version = batch.Version; version != releasedFileVersion && version != currentFileVersion {
			return nil, 0, fmt.Errorf("format version is %d, expected at most %d; run a newer release", version,
				currentFileVersion)
		}
		for _, transaction := range batch.Transactions {
			record := &releasedRecord{Record: streamlog.Record{Transaction: transaction, Height: batch.Height}}
			copy(record.predecessor[:], batch.Predecessor)
			records = append(records, record)
		}
	}
	reportDamage(logger, path, ignoredBytes)
	return records, version, nil
}

// orderByPredecessor restores the order of a peer's transactions, which the file has in order of arrival.
func orderByPredecessor(records []*releasedRecord) (ordered []*releasedRecord) {
	byHash := map[shortHash]*releasedRecord{}
	for _, record := range records {
		hash := sha256.Sum256(record.Transaction)
		byHash[shortHash(hash[:])] = record
	}
	for _, record := range records {
		start := len(ordered)
		for ; record != nil && !record.isOrdered; record = byHash[record.predecessor] {
			record.isOrdered, ordered = true, append(ordered, record)
		}
		slices.Reverse(ordered[start:])
	}
	return ordered
}
