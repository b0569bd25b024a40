package replay

import (
	"cmp"
	"encoding/binary"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/syndtr/goleveldb/leveldb"
	leveldberrors "github.com/syndtr/goleveldb/leveldb/errors"
	"github.com/syndtr/goleveldb/leveldb/opt"
	"github.com/syndtr/goleveldb/leveldb/util"

	"github.com/haltsafe/haltsafe/internal/configfile"
)

const (
	prunedHashSize = 16
	// hashKeyPrefix precedes the first prunedHashSize bytes of a transaction's hash.
	hashKeyPrefix = 1
	// recordKeyPrefix precedes the height of a block with transactions. The value is its record: all those hashes.
	recordKeyPrefix = 2
	// rangeKeyPrefix precedes the heightRange of one write. The keys are never merged, because a restored or truncated
	// database can lack earlier writes and still open without an error.
	rangeKeyPrefix = 3
	rangeKeySize   = 17
	// repairMarkerName is a file that exists while the range keys may claim hashes that a repair has dropped.
	repairMarkerName = "repairing"
)

// heightRange excludes end.
type heightRange struct{ first, end int64 }

// hashDatabase holds the hashes of committed transactions, and knows of which blocks it has them all.
type hashDatabase struct {
	*leveldb.DB
	mutex sync.Mutex
	// recorded is sorted, and its ranges do not touch.
	recorded []heightRange
}

func getPrunedKey(hash []byte) []byte { return append([]byte{hashKeyPrefix}, hash[:prunedHashSize]...) }

func encodeHeightKey(prefix byte, heights ...int64) []byte {
	key := []byte{prefix}
	for _, height := range heights {
		key = binary.BigEndian.AppendUint64(key, uint64(height))
	}
	return key
}

func openHashDatabase(path string, isDamaged bool, logger *slog.Logger) (database *hashDatabase, err error) {
	database = &hashDatabase{}
	markerPath := filepath.Join(path, repairMarkerName)
	if _, err := os.Stat(markerPath); err == nil {
		isDamaged = true
	} else if !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if !isDamaged {
		database.DB, err = leveldb.OpenFile(path, &opt.Options{Strict: opt.DefaultStrict | opt.StrictJournal})
		isDamaged = leveldberrors.IsCorrupted(err)
	}
	if isDamaged {
		logger.Error("the hashes of committed transactions are damaged; keeping intact files", "path", path)
		if err := configfile.WriteFile(markerPath, nil, 0o600); err != nil {
			return nil, err
		}
		// This drops a damaged table whole. A table that the library rebuilds instead makes it panic.
		database.DB, err = leveldb.RecoverFile(path, &opt.Options{Strict: opt.DefaultStrict | opt.StrictRecovery})
	}
	if err != nil {
		return nil, err
	}
	if !isDamaged {
		err = database.visitRangeKeys(func(key []byte) {
			database.addRange(heightRange{int64(binary.BigEndian.Uint64(key[1:])), int64(binary.BigEndian.Uint64(key[9:]))})
		})
	} else if err = database.deleteRangeKeys(); err == nil {
		err = os.Remove(markerPath)
	}
	if err == nil {
		return database, nil
	}
	if closeErr := database.Close(); isDamaged || !leveldberrors.IsCorrupted(err) {
		return nil, errors.Join(err, closeErr)
	}
	return openHashDatabase(path, true, logger)
}

func (d *hashDatabase) visitRangeKeys(visit func(key []byte)) error {
	iterator := d.NewIterator(util.BytesPrefix([]byte{rangeKeyPrefix}), nil)
	defer iterator.Release()
	for iterator.Next() {
		if len(iterator.Key()) == rangeKeySize {
			visit(iterator.Key())
		}
	}
	return iterator.Error()
}

func (d *hashDatabase) deleteRangeKeys() error {
	var batch leveldb.Batch
	if err := d.visitRangeKeys(batch.Delete); err != nil {
		return err
	}
	return d.Write(&batch, &opt.WriteOptions{Sync: true})
}

func (d *hashDatabase) addRange(added heightRange) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.recorded = slices.DeleteFunc(d.recorded, func(other heightRange) bool {
		isMerged := other.first <= added.end && added.first <= other.end
		if isMerged {
			added = heightRange{min(added.first, other.first), max(added.end, other.end)}
		}
		return isMerged
	})
	d.recorded = append(d.recorded, added)
	slices.SortFunc(d.recorded, func(a, b heightRange) int { return cmp.Compare(a.first, b.first) })
}

// listGaps returns the unrecorded parts of heights, in ascending order. A nil database has no records.
func (d *hashDatabase) listGaps(heights heightRange) (gaps []heightRange) {
	heights.first = max(1, heights.first)
	if d != nil {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		for _, recorded := range d.recorded {
			if end := min(recorded.first, heights.end); heights.first < end {
				gaps = append(gaps, heightRange{heights.first, end})
			}
			heights.first = max(heights.first, recorded.end)
		}
	}
	if heights.first < heights.end {
		gaps = append(gaps, heights)
	}
	return gaps
}

// loadRecord requires that height is recorded.
func (d *hashDatabase) loadRecord(height int64) ([]byte, error) {
	record, err := d.Get(encodeHeightKey(recordKeyPrefix, height), nil)
	if errors.Is(err, leveldb.ErrNotFound) {
		return nil, nil
	}
	return record, err
}

// writeRecords durably and atomically stores the records of the blocks from firstHeight on.
func (d *hashDatabase) writeRecords(firstHeight int64, records [][]byte) error {
	if len(records) == 0 {
		return nil
	}
	var batch leveldb.Batch
	for index, record := range records {
		for hash := range slices.Chunk(record, prunedHashSize) {
			batch.Put(getPrunedKey(hash), nil)
		}
		if len(record) > 0 {
			batch.Put(encodeHeightKey(recordKeyPrefix, firstHeight+int64(index)), record)
		}
	}
	written := heightRange{firstHeight, firstHeight + int64(len(records))}
	batch.Put(encodeHeightKey(rangeKeyPrefix, written.first, written.end), nil)
	if err := d.Write(&batch, &opt.WriteOptions{Sync: true}); err != nil {
		return err
	}
	d.addRange(written)
	return nil
}
