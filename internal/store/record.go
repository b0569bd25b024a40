package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/platform/durable"
	"github.com/haltsafe/haltsafe/internal/store/storepb"
)

// A record is a header, a storepb.Record and a raw body. The header holds four little-endian 32-bit
// values: the CRC-32C of everything after it, the format version and the two lengths. No version
// may change this framing, so that an unknown version is never taken for damage.
const (
	segmentFormatVersion = 2
	indexFormatVersion   = 2
	restoreFormatVersion = 1

	recordHeaderSize = 16
	maxRecordSize    = 1 << 30
)

var (
	castagnoliTable = crc32.MakeTable(crc32.Castagnoli)
	// errInvalidRecord marks bytes that are not a complete record: the end of a file, a torn write or damage.
	errInvalidRecord  = errors.New("invalid record")
	errUnknownVersion = errors.New("unknown format version")
)

type record struct {
	*storepb.Record
	body    []byte
	size    int64
	version uint32
}

func computeChecksum(first, second []byte) uint32 {
	return crc32.Update(crc32.Checksum(first, castagnoliTable), castagnoliTable, second)
}

// encodeRecordPrefix returns the part of a record that precedes body, so that a block is written without a copy.
func encodeRecordPrefix(version uint32, fields *storepb.Record, body []byte) []byte {
	prefix := append(make([]byte, recordHeaderSize), chain.MustMarshal(fields)...)
	binary.LittleEndian.PutUint32(prefix[4:], version)
	binary.LittleEndian.PutUint32(prefix[8:], uint32(len(prefix)-recordHeaderSize))
	binary.LittleEndian.PutUint32(prefix[12:], uint32(len(body)))
	binary.LittleEndian.PutUint32(prefix, computeChecksum(prefix[4:], body))
	return prefix
}

func encodeRecord(version uint32, fields *storepb.Record, body []byte) []byte {
	return append(encodeRecordPrefix(version, fields, body), body...)
}

// readRecord returns the stated size of a record also with a checksum mismatch.
func readRecord(file *io.SectionReader, maxVersion uint32, offset int64) (record, error) {
	if offset < 0 || offset > file.Size()-recordHeaderSize {
		return record{}, fmt.Errorf("%w: offset %d leaves no header in %d bytes", errInvalidRecord, offset, file.Size())
	}
	var header [recordHeaderSize]byte
	if count, err := file.ReadAt(header[:], offset); count < len(header) {
		return record{}, fmt.Errorf("read record header at offset %d: %w", offset, err)
	}
	fieldsSize := int64(binary.LittleEndian.Uint32(header[8:]))
	size := recordHeaderSize + fieldsSize + int64(binary.LittleEndian.Uint32(header[12:]))
	if size > min(maxRecordSize, file.Size()-offset) {
		return record{}, fmt.Errorf("%w: %d bytes at offset %d exceed the file", errInvalidRecord, size, offset)
	}
	payload := make([]byte, size-recordHeaderSize)
	if count, err := file.ReadAt(payload, offset+recordHeaderSize); count < len(payload) {
		return record{}, fmt.Errorf("read record at offset %d: %w", offset, err)
	}
	if computeChecksum(header[4:], payload) != binary.LittleEndian.Uint32(header[:]) {
		return record{size: size}, fmt.Errorf("%w: checksum mismatch at offset %d", errInvalidRecord, offset)
	}
	version := binary.LittleEndian.Uint32(header[4:])
	if version > maxVersion {
		return record{}, fmt.Errorf("%w %d at offset %d, expected at most %d",
			errUnknownVersion, version, offset, maxVersion)
	}
	fields := &storepb.Record{}
	if err := fields.UnmarshalVT(payload[:fieldsSize]); err != nil {
		return record{}, fmt.Errorf("decode record at offset %d: %w", offset, err)
	}
	return record{Record: fields, body: payload[fieldsSize:], size: size, version: version}, nil
}

// scanRecords visits the valid records at the start of a segment and returns the offset after the last one.
func scanRecords(file *io.SectionReader, visit func(offset int64, item record) error) (int64, error) {
	for offset := int64(0); ; {
		item, err := readRecord(file, segmentFormatVersion, offset)
		if errors.Is(err, errInvalidRecord) {
			return offset, nil
		}
		if err == nil {
			err = visit(offset, item)
		}
		if err != nil {
			return offset, err
		}
		offset += item.size
	}
}

// readRecord holds a descriptor only during the call, so pruning never waits for a reader.
func (d directory) readRecord(name string, maxVersion uint32, offset int64) (item record, err error) {
	err = durable.ReadFile(d.fs, d.getPath(name), func(file *io.SectionReader) error {
		item, err = readRecord(file, maxVersion, offset)
		return err
	})
	return item, err
}
