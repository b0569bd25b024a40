package app

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"

	"github.com/haltsafe/haltsafe/internal/app/table"
)

// A checkpoint file starts with the application hash and a big-endian 32-bit format version. Version 2
// continues with the manifest's size in 32 bits, the manifest, and the records of each table. No hash covers the
// version, so each later one must have the complement of its low 16 bits in the high ones.
const (
	checkpointFormatVersion = 2
	versionOffset           = sha256.Size
	manifestSizeOffset      = versionOffset + 4
	manifestOffset          = manifestSizeOffset + 4
	// writeBufferSize exceeds every page of a table, so bufio always copies.
	writeBufferSize = 1 << 20
)

// checkpoint describes a checkpoint file.
type checkpoint struct {
	*manifest
	tableOffsets []int
}

func newCheckpoint(m *manifest) *checkpoint {
	entry, offset := &checkpoint{manifest: m}, manifestOffset+len(m.encode())
	for _, summary := range m.tables {
		entry.tableOffsets = append(entry.tableOffsets, offset)
		offset += summary.Size
	}
	return entry
}

// frozenState is a view of the state that later blocks do not change.
type frozenState struct {
	*manifest
	records []*table.Frozen
}

func (s *state) freeze() frozenState {
	frozen := frozenState{manifest: &manifest{header: s.stateHeader}}
	for _, stateTable := range s.listTables() {
		frozen.tables = append(frozen.tables, stateTable.Summarize())
		frozen.records = append(frozen.records, stateTable.Freeze())
	}
	return frozen
}

func (f frozenState) release() {
	for _, records := range f.records {
		records.Release()
	}
}

// writeCheckpoint passes only its own buffer to file, because vfs.File.Write may modify its argument.
func (f frozenState) writeCheckpoint(file io.Writer) error {
	writer, encoded := bufio.NewWriterSize(file, writeBufferSize), f.encode()
	prefix := binary.BigEndian.AppendUint32(f.computeHash(), checkpointFormatVersion)
	prefix = binary.BigEndian.AppendUint32(prefix, uint32(len(encoded)))
	if _, err := writer.Write(append(prefix, encoded...)); err != nil {
		return err
	}
	for _, records := range f.records {
		if _, err := records.WriteTo(writer); err != nil {
			return err
		}
	}
	return writer.Flush()
}

func readRange(file *io.SectionReader, offset, size int) ([]byte, error) {
	if int64(offset+size) > file.Size() {
		return nil, fmt.Errorf("%w: file has %d bytes, expected at least %d", errDamaged, file.Size(), offset+size)
	}
	content := make([]byte, size)
	_, err := io.ReadFull(io.NewSectionReader(file, int64(offset), int64(size)), content)
	return content, err
}

// readCheckpoint reads the manifest of file, and verifies it against the file's application hash.
func readCheckpoint(file *io.SectionReader) (*checkpoint, error) {
	prefix, err := readRange(file, 0, manifestOffset)
	if err != nil {
		return nil, err
	}
	appHash := prefix[:versionOffset]
	switch version := binary.BigEndian.Uint32(prefix[versionOffset:]); {
	case version == 1:
		return readCheckpointV1(file, appHash)
	case uint16(version>>16) == ^uint16(version):
		return nil, fmt.Errorf("format version is %d, expected at most %d", uint16(version), checkpointFormatVersion)
	case version != checkpointFormatVersion:
		return nil, fmt.Errorf("%w: format version field is %#x", errDamaged, version)
	}
	encoded, err := readRange(file, manifestOffset, int(binary.BigEndian.Uint32(prefix[manifestSizeOffset:])))
	if err != nil {
		return nil, err
	}
	decoded, err := decodeManifest(encoded, appHash)
	if err != nil {
		return nil, err
	}
	return newCheckpoint(decoded), nil
}

// readCheckpointV1 computes the manifest that version 1 lacks. There the version is the first field of
// the state header, which each table's size and records follow.
func readCheckpointV1(file *io.SectionReader, appHash []byte) (*checkpoint, error) {
	encoded, err := readRange(file, versionOffset, binary.Size(headerV1{}))
	if err != nil {
		return nil, err
	}
	entry, offset := &checkpoint{}, versionOffset+len(encoded)
	entry.manifest, err = readManifestHeader(bytes.NewBuffer(encoded))
	if err != nil {
		return nil, err
	}
	for _, layout := range newState(entry.header).listTables() {
		encodedSize, err := readRange(file, offset, 8)
		if err != nil {
			return nil, err
		}
		offset += len(encodedSize)
		tableSize := int(min(binary.BigEndian.Uint64(encodedSize), uint64(file.Size())))
		summary, err := layout.SummarizeRecords(tableSize, func(start, size int) ([]byte, error) {
			return readRange(file, offset+start, size)
		})
		if err != nil {
			return nil, err
		}
		entry.tables = append(entry.tables, summary)
		entry.tableOffsets = append(entry.tableOffsets, offset)
		offset += tableSize
	}
	return entry, entry.checkHash(appHash)
}

// readChunk returns the verified chunk at index.
func (c *checkpoint) readChunk(file *io.SectionReader, index int) ([]byte, error) {
	tableIndex, indexInTable := c.locateChunk(index)
	offset, size := c.tables[tableIndex].GetChunkRange(indexInTable)
	chunk, err := readRange(file, c.tableOffsets[tableIndex]+offset, size)
	if err != nil {
		return nil, err
	}
	return chunk, c.verifyChunk(index, chunk)
}

func (c *checkpoint) loadState(file *io.SectionReader) (*state, error) {
	builder := newStateBuilder(c.manifest)
	for index := range c.countChunks() {
		chunk, err := c.readChunk(file, index)
		if err == nil {
			err = builder.addChunk(chunk)
		}
		if err != nil {
			return nil, err
		}
	}
	return builder.state, nil
}
