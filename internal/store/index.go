package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/haltsafe/haltsafe/internal/app/transaction"
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/platform/durable"
	"github.com/haltsafe/haltsafe/internal/store/storepb"
)

// An index entry is 64 bits: the first 48 of a block's hash, a transaction's hash or its transaction.HashNonce, then
// the offset of the height in its segment. An index file groups the entries by their first byte, so that writing
// it needs no sort and a lookup reads one bucket.
const (
	heightOffsetMask = 1<<16 - 1
	bucketCount      = 256
	entrySize        = 8
)

// segmentIndex locates a segment's commits and hashes. It is immutable, and can be rebuilt from the log.
type segmentIndex struct {
	commitOffsets []int64
	// blockEntries has the entries of each block, until bucketOffsets locates them in the index file.
	blockEntries  [][]uint64
	bucketOffsets []int64
	// lacksNonces is set for a file of format version 1.
	lacksNonces bool
}

func getHashPrefix(hash chain.Hash) uint64 {
	return binary.BigEndian.Uint64(hash[:]) &^ heightOffsetMask
}

func getBucket(entry uint64) int { return int(entry >> 56) }

func (i *segmentIndex) withBlock(
	commitOffset int64, blockHash chain.Hash, transactions [][]byte, transactionHashes []chain.Hash,
) *segmentIndex {
	heightOffset := uint64(len(i.commitOffsets))
	entries := append(make([]uint64, 0, 1+2*len(transactions)), getHashPrefix(blockHash)|heightOffset)
	for _, hash := range transactionHashes {
		entries = append(entries, getHashPrefix(hash)|heightOffset)
	}
	for _, encoded := range transactions {
		if hash, hasNonce := transaction.HashNonce(encoded); hasNonce {
			entries = append(entries, getHashPrefix(hash)|heightOffset)
		}
	}
	return &segmentIndex{
		commitOffsets: append(i.commitOffsets, commitOffset), blockEntries: append(i.blockEntries, entries),
	}
}

// writeIndexFile moves the entries of index to the segment's index file. The file is not synced: a
// damaged one fails its checksums and is rebuilt. After an error the result is index itself.
func (s *Store) writeIndexFile(item *segment, index *segmentIndex) (*segmentIndex, error) {
	var buckets [bucketCount][]byte
	byteCount := 0
	for _, entries := range index.blockEntries {
		byteCount += len(entries) * entrySize
	}
	for bucket := range buckets {
		buckets[bucket] = make([]byte, 0, byteCount/bucketCount*9/8)
	}
	for _, entries := range index.blockEntries {
		for _, entry := range entries {
			buckets[getBucket(entry)] = binary.LittleEndian.AppendUint64(buckets[getBucket(entry)], entry)
		}
	}
	wire := &storepb.IndexDirectory{CommitOffsets: index.commitOffsets}
	content := make([]byte, 0, byteCount+bucketCount*recordHeaderSize)
	for _, bucket := range buckets {
		wire.BucketOffsets = append(wire.BucketOffsets, int64(len(content)))
		content = append(content, encodeRecordPrefix(indexFormatVersion, &storepb.Record{}, bucket)...)
		content = append(content, bucket...)
	}
	prefix := encodeRecord(indexFormatVersion, &storepb.Record{IndexDirectory: wire}, nil)
	file, err := s.directory.fs.Create(s.directory.getPath(item.indexName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return index, err
	}
	for _, part := range [][]byte{prefix, content} {
		if err == nil {
			_, err = file.Write(part)
		}
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return index, err
	}
	return newFileIndex(wire, int64(len(prefix))), nil
}

func newFileIndex(wire *storepb.IndexDirectory, directorySize int64) *segmentIndex {
	index := &segmentIndex{commitOffsets: wire.GetCommitOffsets()}
	for _, offset := range wire.GetBucketOffsets() {
		index.bucketOffsets = append(index.bucketOffsets, directorySize+offset)
	}
	return index
}

// loadIndex returns the segment's index, and records the heights that it lacks as damaged. A caller that
// found the index file damaged passes that index as damaged.
func (s *Store) loadIndex(item *segment, damaged *segmentIndex) (*segmentIndex, error) {
	item.mutex.Lock()
	defer item.mutex.Unlock()
	if item.index != nil && item.index != damaged {
		return item.index, nil
	}
	first, fileErr := s.directory.readRecord(item.indexName, indexFormatVersion, 0)
	if damaged == nil && fileErr == nil && len(first.GetIndexDirectory().GetBucketOffsets()) == bucketCount {
		item.index = newFileIndex(first.GetIndexDirectory(), first.size)
		item.index.lacksNonces = first.version == 1
	} else {
		index, isComplete, err := s.rebuildIndex(item)
		if err != nil {
			return nil, err
		}
		item.index = index
		if isComplete && !errors.Is(fileErr, errUnknownVersion) {
			// If the file cannot be written, the entries stay in memory and the read still succeeds.
			item.index, _ = s.writeIndexFile(item, index)
		}
	}
	s.recordDamage(item, Damage{
		FirstHeight: item.firstHeight + int64(len(item.index.commitOffsets)), LastHeight: item.lastHeight.Load(),
		Cause: fmt.Errorf("%s is damaged, or the segment after it is missing", s.directory.getPath(item.name)),
	})
	return item.index, nil
}

// rebuildIndex indexes the valid records at the start of a segment.
func (s *Store) rebuildIndex(item *segment) (index *segmentIndex, isComplete bool, err error) {
	index = &segmentIndex{}
	nextIntactHeight := item.firstHeight
	addRecord := func(offset int64, found record) error {
		if found.GetCommit() == nil {
			return nil
		}
		block, id, err := s.readCommittedBlock(commitRecord{Commit: found.GetCommit(), source: item})
		switch {
		case errors.Is(err, ErrPruned) || errors.Is(err, ErrDamaged):
			block = &chain.Block{}
		case err != nil:
			return err
		default:
			nextIntactHeight++
		}
		index = index.withBlock(offset, id.Hash, block.Transactions, chain.HashEachTransaction(block.Transactions))
		return nil
	}
	err = durable.ReadFile(s.directory.fs, s.directory.getPath(item.name), func(file *io.SectionReader) error {
		_, err := scanRecords(file, addRecord)
		return err
	})
	if isDamage(err) {
		err = nil
	}
	return index, nextIntactHeight > item.lastHeight.Load(), err
}

// listCandidateHeights returns, in ascending order, the heights of the segment that may hold hash.
func (s *Store) listCandidateHeights(item *segment, hash chain.Hash) ([]int64, error) {
	prefix := getHashPrefix(hash)
	index, err := s.loadIndex(item, nil)
	if err != nil {
		return nil, err
	}
	entryLists, err := s.readEntries(item, index, prefix)
	// In a file that was rebuilt meanwhile, the offset may be that of another bucket.
	if err != nil || !item.hasIndex(index) {
		if index, err = s.loadIndex(item, index); err == nil {
			entryLists, err = s.readEntries(item, index, prefix)
		}
	}
	var heights []int64
	for _, entries := range entryLists {
		for _, entry := range entries {
			if entry&^heightOffsetMask == prefix {
				heights = append(heights, item.firstHeight+int64(entry&heightOffsetMask))
			}
		}
	}
	return slices.Compact(heights), err
}

func (s *segment) hasIndex(index *segmentIndex) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.index == index
}

// readEntries returns a superset of the entries that have prefix.
func (s *Store) readEntries(item *segment, index *segmentIndex, prefix uint64) ([][]uint64, error) {
	if index.bucketOffsets == nil {
		return index.blockEntries, nil
	}
	bucket, err := s.directory.readRecord(item.indexName, indexFormatVersion, index.bucketOffsets[getBucket(prefix)])
	if err != nil {
		return nil, fmt.Errorf("read index bucket: %w", err)
	}
	entries := make([]uint64, len(bucket.body)/entrySize)
	for position := range entries {
		entries[position] = binary.LittleEndian.Uint64(bucket.body[position*entrySize:])
	}
	return [][]uint64{entries}, nil
}
