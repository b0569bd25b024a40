package store

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"

	"github.com/haltsafe/haltsafe/internal/chain"
)

// SetSegmentSize makes a short test cross many segments.
func (s *Store) SetSegmentSize(size int64) { s.segmentSize = size }

// RepairChecksums returns a copy of content in which every complete record has a valid checksum.
func RepairChecksums(content []byte) []byte {
	content = bytes.Clone(content)
	for rest := content; len(rest) >= recordHeaderSize; {
		size := recordHeaderSize + int(binary.LittleEndian.Uint32(rest[8:])) + int(binary.LittleEndian.Uint32(rest[12:]))
		if size > len(rest) {
			break
		}
		binary.LittleEndian.PutUint32(rest, crc32.Checksum(rest[4:size], castagnoliTable))
		rest = rest[size:]
	}
	return content
}

// ListPendingBlocks returns the IDs of the uncommitted blocks saved for height.
func (s *Store) ListPendingBlocks(height int64) (ids []chain.BlockID) {
	for _, reference := range s.pending {
		if reference.height == height {
			ids = append(ids, reference.id)
		}
	}
	return ids
}

// CountSegments returns the number of segment files.
func (s *Store) CountSegments() int { return len(s.segments) }

// CountUnmergedSegments returns the number of segments whose own index a lookup reads.
func (s *Store) CountUnmergedSegments() int {
	segments, _ := s.listRetainedSegments(0)
	_, segments = s.searchHashIndex(segments, chain.Hash{}, 0)
	return len(segments)
}
