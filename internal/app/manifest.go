package app

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/haltsafe/haltsafe/internal/app/table"
)

// errDamaged marks bytes that do not match the application hash, as opposed to bytes that could not be read.
var errDamaged = errors.New("state is damaged")

// manifest is a state without its records: the header, and a hash for each chunk of each table. It
// determines the application hash, so the size and every chunk of a state are verified before use.
type manifest struct {
	header stateHeader
	tables []*table.Summary
}

func (m *manifest) computeHash() []byte { return computeAppHash(&m.header, m.tables) }

func (m *manifest) checkHash(expectedHash []byte) error {
	if hash := m.computeHash(); !bytes.Equal(hash, expectedHash) {
		return fmt.Errorf("%w: hash is %X, expected %X", errDamaged, hash, expectedHash)
	}
	return nil
}

func (m *manifest) encode() []byte {
	encoded := m.header.encodeHeader()
	for _, summary := range m.tables {
		encoded = append(encoded, summary.Encode()...)
	}
	return encoded
}

// readManifestHeader returns a manifest that has no tables yet. Unknown rules count as damage: the block store, which
// has checksums and is never behind a checkpoint, refuses those of a newer release.
func readManifestHeader(buffer *bytes.Buffer) (*manifest, error) {
	header, err := readHeader(buffer)
	if err != nil {
		err = fmt.Errorf("%w: %w", errDamaged, err)
	}
	return &manifest{header: header}, err
}

func decodeManifest(encoded, expectedHash []byte) (*manifest, error) {
	buffer := bytes.NewBuffer(encoded)
	m, err := readManifestHeader(buffer)
	if err != nil {
		return nil, err
	}
	for _, layout := range newState(m.header).listTables() {
		summary, err := layout.ReadSummary(buffer)
		if err != nil {
			return nil, fmt.Errorf("%w: %w", errDamaged, err)
		}
		m.tables = append(m.tables, summary)
	}
	if buffer.Len() > 0 {
		return nil, fmt.Errorf("%w: manifest has %d trailing bytes", errDamaged, buffer.Len())
	}
	return m, m.checkHash(expectedHash)
}

func (m *manifest) countChunks() (count int) {
	for _, summary := range m.tables {
		count += summary.CountChunks()
	}
	return count
}

// locateChunk converts an index below countChunks to a table and an index in that table.
func (m *manifest) locateChunk(index int) (tableIndex, indexInTable int) {
	for index >= m.tables[tableIndex].CountChunks() {
		index -= m.tables[tableIndex].CountChunks()
		tableIndex++
	}
	return tableIndex, index
}

func (m *manifest) verifyChunk(index int, chunk []byte) error {
	if tableIndex, indexInTable := m.locateChunk(index); !m.tables[tableIndex].VerifyChunk(indexInTable, chunk) {
		return fmt.Errorf("%w: chunk %d does not match its hash", errDamaged, index)
	}
	return nil
}

// stateBuilder assembles a state from its verified chunks, in order.
type stateBuilder struct {
	*manifest
	state     *state
	nextChunk int
}

func newStateBuilder(m *manifest) *stateBuilder {
	return &stateBuilder{manifest: m, state: newState(m.header)}
}

func (b *stateBuilder) addChunk(chunk []byte) error {
	tableIndex, indexInTable := b.locateChunk(b.nextChunk)
	b.nextChunk++
	target := b.state.listTables()[tableIndex]
	if indexInTable < b.tables[tableIndex].CountChunks()-1 {
		target.Append(chunk)
	} else if err := target.Load(chunk); err != nil {
		return err
	}
	if b.nextChunk == b.countChunks() {
		b.state.sums = b.state.computeTableSums()
	}
	return nil
}
