package store

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/platform/indexdb"
)

// The hash index merges the index files of sealed segments into one database, so that a lookup in an archive does not
// read each of them. An entry only names a candidate, which the lookup verifies, so an obsolete one is harmless.
// Segments are merged in groups, since Pebble's compactions cost by the key. See journal/decisions/archive-lookup.md.
//
//	'e' the first 16 bits of a hash, a group    for each entry, the next 32 bits and its height as a varint
//	's' a segment's name, its last height       empty; written after all entries of its group
const (
	hashIndexName    = "lookup-index"
	hashIndexVersion = 1
	// A lookup reads the index files of an incomplete group in under a millisecond.
	segmentsPerGroup   = 16
	groupIDSize        = 12
	mergeCheckInterval = time.Second
	// mergeIdleFactor is the ratio of idle time to work, which leaves most of a processor to consensus.
	mergeIdleFactor = 3
)

// MaintainHashIndex merges sealed segments into the hash index, until ctx ends. It must return before Close.
// Lookups give the same results without it. It removes no pruned entries, so it suits only an archive.
func (s *Store) MaintainHashIndex(ctx context.Context, logger *slog.Logger) {
	for len(s.listSealedSegments()) < 2*segmentsPerGroup {
		if !platform.Sleep(ctx, mergeCheckInterval) {
			return
		}
	}
	s.hashIndex.Run(ctx, indexdb.Options{
		FS: s.directory.fs, Directory: s.directory.getPath(hashIndexName), Logger: logger, Verify: s.markMergedSegments,
		Identity: fmt.Sprintf("hashes of %v, version %d", s.Head().State.GenesisHash, hashIndexVersion),
	}, s.mergeSegments)
}

func (s *Store) listSealedSegments() []*segment {
	retained, _ := s.listRetainedSegments(0)
	return slices.DeleteFunc(retained, func(item *segment) bool { return item.lastHeight.Load() == math.MaxInt64 })
}

func encodeSegmentKey(name string, lastHeight int64) []byte {
	return fmt.Appendf(nil, "s%s %d", name, lastHeight)
}

func encodeEntryKey(entry uint64, groupID []byte) []byte {
	return append(binary.BigEndian.AppendUint16([]byte{'e'}, uint16(entry>>48)), groupID...)
}

func (s *Store) markMergedSegments(reader pebble.Reader) error {
	s.mutex.RLock()
	segments := slices.Concat(s.segments, s.repairs)
	s.mutex.RUnlock()
	for _, item := range segments {
		marker, err := indexdb.Get(reader, encodeSegmentKey(item.name, item.lastHeight.Load()))
		if err != nil {
			return err
		}
		item.isMerged.Store(marker != nil)
	}
	return nil
}

// groupMember is a segment with a complete index file.
type groupMember struct {
	*segment
	fileIndex *segmentIndex
	markerKey []byte
}

func (s *Store) mergeSegments(ctx context.Context, database *pebble.DB) error {
	for {
		var group []groupMember
		for _, item := range s.listSealedSegments() {
			if item.isMerged.Load() || ctx.Err() != nil {
				continue
			}
			lastHeight := item.lastHeight.Load()
			index, err := s.loadIndexWithNonces(item)
			if err != nil {
				return err
			}
			if index.bucketOffsets != nil && item.firstHeight+int64(len(index.commitOffsets)) > lastHeight {
				group = append(group, groupMember{item, index, encodeSegmentKey(item.name, lastHeight)})
			}
			if len(group) == segmentsPerGroup {
				if err := s.mergeGroup(ctx, database, group); err != nil {
					return err
				}
				group = nil
			}
		}
		if !platform.Sleep(ctx, mergeCheckInterval) {
			return nil
		}
	}
}

// mergeGroup leaves the group unmerged if one of its index files has to be rebuilt.
func (s *Store) mergeGroup(ctx context.Context, database *pebble.DB, group []groupMember) error {
	digest := sha256.New()
	for _, member := range group {
		digest.Write(member.markerKey)
	}
	groupID := digest.Sum(nil)[:groupIDSize]
	for bucket := range uint64(bucketCount) {
		startTime := time.Now()
		var values [256][]byte
		for _, member := range group {
			entryLists, err := s.readEntries(member.segment, member.fileIndex, bucket<<56)
			if err != nil || !member.hasIndex(member.fileIndex) {
				_, err = s.loadIndex(member.segment, member.fileIndex)
				return err
			}
			for _, entry := range entryLists[0] {
				value := binary.BigEndian.AppendUint32(values[byte(entry>>48)], uint32(entry>>16))
				values[byte(entry>>48)] = binary.AppendUvarint(value, uint64(member.firstHeight)+entry&heightOffsetMask)
			}
		}
		for secondByte, value := range values {
			if value == nil {
				continue
			}
			key := encodeEntryKey(bucket<<56|uint64(secondByte)<<48, groupID)
			if err := database.Set(key, value, pebble.NoSync); err != nil {
				return err
			}
		}
		platform.Sleep(ctx, mergeIdleFactor*time.Since(startTime))
		if err := indexdb.WaitForCapacity(ctx, database); err != nil {
			return err
		}
	}
	batch := database.NewBatch()
	defer batch.Close()
	for _, member := range group {
		if err := batch.Set(member.markerKey, nil, nil); err != nil {
			return err
		}
	}
	err := batch.Commit(pebble.NoSync)
	for _, member := range group {
		member.isMerged.Store(err == nil)
	}
	return err
}

// searchHashIndex returns the ascending heights from firstHeight on that may hold hash in the merged ones of segments,
// and the segments that remain to be searched. Those are all of them while the hash index is unavailable.
func (s *Store) searchHashIndex(
	segments []*segment, hash chain.Hash, firstHeight int64,
) (heights []int64, remaining []*segment) {
	err := s.hashIndex.Read(func(database *pebble.DB) error {
		// The iterator is created afterwards, so it sees the entries of every segment that counts as merged.
		remaining = slices.DeleteFunc(slices.Clone(segments), func(item *segment) bool { return item.isMerged.Load() })
		if len(remaining) == len(segments) {
			return nil
		}
		prefix := getHashPrefix(hash)
		iterator, err := database.NewIter(&pebble.IterOptions{
			LowerBound: encodeEntryKey(prefix, nil),
			UpperBound: encodeEntryKey(prefix, bytes.Repeat([]byte{0xff}, groupIDSize+1)),
		})
		if err != nil {
			return err
		}
		for iterator.First(); iterator.Valid(); iterator.Next() {
			for value := iterator.Value(); len(value) > 0; {
				height, size := binary.Uvarint(value[4:])
				if binary.BigEndian.Uint32(value) == uint32(prefix>>16) && int64(height) >= firstHeight {
					heights = append(heights, int64(height))
				}
				value = value[4+size:]
			}
		}
		return iterator.Close()
	})
	if err != nil {
		return nil, segments
	}
	slices.Sort(heights)
	return slices.Compact(heights), remaining
}
