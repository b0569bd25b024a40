package table

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
)

// maxChunkSize bounds a chunk: the records below one node of the tree.
const maxChunkSize = 1 << 20

// Summary holds the hash of each chunk of a table. It determines the table's hash, so once that is
// checked, each chunk can be verified by itself.
type Summary struct {
	// Size is the number of bytes of all records.
	Size int
	// ChunkSize is the number of bytes of every chunk but the last.
	ChunkSize int

	leafSize, level int
	chunkHashes     []byte
}

func (t *Table) newSummary(size int) *Summary {
	s := &Summary{Size: size, ChunkSize: t.records.nodeSize, leafSize: t.records.nodeSize}
	for s.ChunkSize*arity <= maxChunkSize {
		s.ChunkSize *= arity
		s.level++
	}
	return s
}

// Summarize returns the summary of the current records. It counts as a call of Hash.
func (t *Table) Summarize() *Summary {
	t.tree.update(&t.records)
	s := t.newSummary(t.records.size)
	s.chunkHashes = t.tree.copyLevel(s.level)
	return s
}

// SummarizeRecords returns the summary of size bytes of records of t's layout, which readRange supplies.
func (t *Table) SummarizeRecords(size int, readRange func(offset, size int) ([]byte, error)) (*Summary, error) {
	s := t.newSummary(size)
	for index := range s.CountChunks() {
		chunk, err := readRange(s.GetChunkRange(index))
		if err != nil {
			return nil, err
		}
		s.chunkHashes = append(s.chunkHashes, s.hashChunk(chunk)...)
	}
	return s, nil
}

// ReadSummary consumes the result of Encode for a table of t's layout.
func (t *Table) ReadSummary(buffer *bytes.Buffer) (*Summary, error) {
	var size uint64
	if err := binary.Read(buffer, binary.BigEndian, &size); err != nil {
		return nil, fmt.Errorf("read table size: %w", err)
	}
	s := t.newSummary(int(size))
	if size > uint64(buffer.Len()/hashSize*s.ChunkSize) {
		return nil, fmt.Errorf("read the chunk hashes of a table of %d bytes: %w", size, io.ErrUnexpectedEOF)
	}
	s.chunkHashes = buffer.Next(s.CountChunks() * hashSize)
	return s, nil
}

// Encode returns Size in eight big-endian bytes, and then the chunk hashes.
func (s *Summary) Encode() []byte {
	return append(binary.BigEndian.AppendUint64(nil, uint64(s.Size)), s.chunkHashes...)
}

// Hash returns the hash of the summarized table.
func (s *Summary) Hash() [hashSize]byte { return computeRoot(s.Size, s.chunkHashes) }

// CountChunks returns the number of chunks, which is zero for an empty table.
func (s *Summary) CountChunks() int { return divideRoundingUp(s.Size, s.ChunkSize) }

// GetChunkRange locates the chunk at index in the concatenated records.
func (s *Summary) GetChunkRange(index int) (offset, size int) {
	return index * s.ChunkSize, min(s.ChunkSize, s.Size-index*s.ChunkSize)
}

// VerifyChunk reports whether chunk is the one at index.
func (s *Summary) VerifyChunk(index int, chunk []byte) bool {
	_, size := s.GetChunkRange(index)
	return len(chunk) == size && bytes.Equal(s.hashChunk(chunk), s.chunkHashes[index*hashSize:][:hashSize])
}

func (s *Summary) hashChunk(chunk []byte) []byte {
	hashes := hashNodes(chunk, s.leafSize)
	// The tree of a table with one chunk ends at its first single hash.
	for level := 0; level < s.level && (len(hashes) > hashSize || s.CountChunks() > 1); level++ {
		hashes = hashNodes(hashes, arity*hashSize)
	}
	return hashes
}
