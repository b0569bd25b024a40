package mempool

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"github.com/haltsafe/haltsafe/internal/mempool/mempoolpb"
	"github.com/haltsafe/haltsafe/internal/stream/streamlog"
)

// Release 0.3.0 kept pending transactions in one file, with a SavedBatch in each frame.
const (
	releasedFileName    = "mempool"
	releasedFileVersion = 1
)

// shortHash is the start of a transaction's hash.
type shortHash [8]byte

type releasedRecord struct {
	backup
	predecessor shortHash
	isOrdered   bool
}

// migrateReleasedFile deletes the file once the log holds its transactions. A repetition after a crash adds nothing.
func (m *Mempool) migrateReleasedFile() error {
	path := m.options.FS.PathJoin(m.options.DataDirectory, releasedFileName)
	file, err := m.options.FS.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	content, err := io.ReadAll(file)
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	records, ignoredBytes, err := decodeReleasedFile(content)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	m.reportDamage(releasedFileName, ignoredBytes)
	for _, record := range orderByPredecessor(records) {
		m.backups.insertBackup(orphanOrigin, record.backup)
	}
	if err := m.startCommit().Wait(context.Background()); err != nil {
		return err
	}
	return m.options.FS.Remove(path)
}

func decodeReleasedFile(content []byte) (records []*releasedRecord, ignoredBytes int, err error) {
	for len(content) > 0 {
		var body []byte
		var batch mempoolpb.SavedBatch
		size := len(content)
		if body, content = streamlog.CutFrame(content); body == nil || batch.UnmarshalVT(body) != nil {
			ignoredBytes += size - len(content)
			continue
		}
		if batch.Version != releasedFileVersion {
			return nil, 0, fmt.Errorf("format version is %d, expected %d", batch.Version, releasedFileVersion)
		}
		for _, transaction := range batch.Transactions {
			record := &releasedRecord{backup: backup{transaction: transaction, checkedHeight: batch.Height}}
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
		hash := hashTransaction(record.transaction)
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
