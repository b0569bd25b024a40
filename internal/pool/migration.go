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
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/haltsafe/haltsafe/internal/pool/poolpb"
	"github.com/haltsafe/haltsafe/internal/stream/streamlog"
)

// LogDirectoryName is the directory of the log, within the data directory.
const LogDirectoryName = "stream"

// Release 0.3.0 kept pending transactions in one file, with a SavedBatch in each frame.
const (
	releasedFileName    = "mempool"
	releasedFileVersion = 1
)

// shortHash is the start of a transaction's hash.
type shortHash [8]byte

type releasedRecord struct {
	streamlog.Record
	predecessor shortHash
	isOrdered   bool
}

// LoadLog returns the distinct transactions that earlier runs have saved, in order. It moves those of release 0.3.0
// into log, and then deletes their file. A repetition after a crash adds nothing. It precedes every other use of log.
func LoadLog(
	log *streamlog.Log, lock sync.Locker, fileSystem vfs.FS, dataDirectory string, logger *slog.Logger,
) (records []streamlog.Record, err error) {
	reportDamage := func(path string, ignoredBytes int) {
		if ignoredBytes > 0 {
			logger.Warn("the saved pending transactions have an interrupted write or damage",
				"path", path, "ignored_bytes", ignoredBytes)
		}
	}
	loaded, ignoredBytes, err := log.Load()
	if err != nil {
		return nil, fmt.Errorf("load pending transactions: %w", err)
	}
	reportDamage(fileSystem.PathJoin(dataDirectory, LogDirectoryName), ignoredBytes)
	isLoaded := map[string]bool{}
	for _, record := range loaded {
		if isLoaded[string(record.Transaction)] {
			log.Remove(record.Key)
		} else {
			records, isLoaded[string(record.Transaction)] = append(records, record), true
		}
	}

	path := fileSystem.PathJoin(dataDirectory, releasedFileName)
	released, ignoredBytes, err := readReleasedFile(fileSystem, path)
	if errors.Is(err, fs.ErrNotExist) {
		return records, nil
	}
	if err != nil {
		return nil, fmt.Errorf("migrate pending transactions: %s: %w", path, err)
	}
	reportDamage(path, ignoredBytes)
	for _, record := range orderByPredecessor(released) {
		if !isLoaded[string(record.Transaction)] {
			record.Key = log.Add(record.Transaction, record.Height)
			records, isLoaded[string(record.Transaction)] = append(records, record.Record), true
		}
	}
	lock.Lock()
	commit := log.StartCommit()
	lock.Unlock()
	if err := commit.Wait(context.Background()); err != nil {
		return nil, fmt.Errorf("migrate pending transactions: %w", err)
	}
	return records, fileSystem.Remove(path)
}

func readReleasedFile(fileSystem vfs.FS, path string) (records []*releasedRecord, ignoredBytes int, err error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return nil, 0, err
	}
	content, err := io.ReadAll(file)
	if err := errors.Join(err, file.Close()); err != nil {
		return nil, 0, err
	}
	for len(content) > 0 {
		var body []byte
		var batch poolpb.SavedBatch
		size := len(content)
		if body, content = streamlog.CutFrame(content); body == nil || batch.UnmarshalVT(body) != nil {
			ignoredBytes += size - len(content)
			continue
		}
		if batch.Version != releasedFileVersion {
			return nil, 0, fmt.Errorf("format version is %d, expected %d", batch.Version, releasedFileVersion)
		}
		for _, transaction := range batch.Transactions {
			record := &releasedRecord{Record: streamlog.Record{Transaction: transaction, Height: batch.Height}}
			copy(record.predecessor[:], batch.Predecessor)
			records = append(records, record)
		}
	}
	return records, ignoredBytes, nil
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
