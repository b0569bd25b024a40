package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/store/storepb"
)

// A record is a header, a storepb.Record and a raw body. The header holds four little-endian 32-bit
// values: the CRC-32C of everything after it, the format version and the two lengths.
const (
	formatVersion    = 1
	recordHeaderSize = 16
	maxRecordSize    = 1 << 30
)

var (
	castagnoliTable = crc32.MakeTable(crc32.Castagnoli)
	// errInvalidRecord marks bytes that are not a complete record: the end of a file, a torn write or damage.
	errInvalidRecord = errors.New("invalid record")
)

type record struct {
	*storepb.Record
	body []byte
	size int64
}

// encodeRecordPrefix returns the part of a record that precedes body, so that a block is written without a copy.
func encodeRecordPrefix(fields *storepb.Record, body []byte) []byte {
	prefix := append(make([]byte, recordHeaderSize), chain.MustMarshal(fields)...)
	binary.LittleEndian.PutUint32(prefix[4:], formatVersion)
	binary.LittleEndian.PutUint32(prefix[8:], uint32(len(prefix)-recordHeaderSize))
	binary.LittleEndian.PutUint32(prefix[12:], uint32(len(body)))
	binary.LittleEndian.PutUint32(prefix, crc32.Update(crc32.Checksum(prefix[4:], castagnoliTable), castagnoliTable, body))
	return prefix
}

// recordReader reads the records of a file whose first size bytes no longer change.
type recordReader struct {
	file io.ReaderAt
	size int64
}

func (reader recordReader) readRecord(offset int64) (record, error) {
	if offset < 0 || offset > reader.size-recordHeaderSize {
		return record{}, fmt.Errorf("%w: offset %d leaves no header in %d bytes", errInvalidRecord, offset, reader.size)
	}
	var header [recordHeaderSize]byte
	if count, err := reader.file.ReadAt(header[:], offset); count < len(header) {
		return record{}, fmt.Errorf("read record header at offset %d: %w", offset, err)
	}
	fieldsSize := int64(binary.LittleEndian.Uint32(header[8:]))
	size := recordHeaderSize + fieldsSize + int64(binary.LittleEndian.Uint32(header[12:]))
	if size > min(maxRecordSize, reader.size-offset) {
		return record{}, fmt.Errorf("%w: %d bytes at offset %d exceed the file", errInvalidRecord, size, offset)
	}
	payload := make([]byte, size-recordHeaderSize)
	if count, err := reader.file.ReadAt(payload, offset+recordHeaderSize); count < len(payload) {
		return record{}, fmt.Errorf("read record at offset %d: %w", offset, err)
	}
	if crc32.Update(crc32.Checksum(header[4:], castagnoliTable), castagnoliTable, payload) != binary.LittleEndian.Uint32(header[:]) {
		return record{}, fmt.Errorf("%w: checksum mismatch at offset %d", errInvalidRecord, offset)
	}
	if version := binary.LittleEndian.Uint32(header[4:]); version != formatVersion {
		return record{}, fmt.Errorf("record at offset %d has format version %d, expected %d", offset, version, formatVersion)
	}
	fields := &storepb.Record{}
	if err := fields.UnmarshalVT(payload[:fieldsSize]); err != nil {
		return record{}, fmt.Errorf("decode record at offset %d: %w", offset, err)
	}
	return record{Record: fields, body: payload[fieldsSize:], size: size}, nil
}

// scanRecords visits the valid records at the start of the file and returns the offset after the last one.
func (reader recordReader) scanRecords(visit func(offset int64, item record) error) (int64, error) {
	for offset := int64(0); ; {
		item, err := reader.readRecord(offset)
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

// withRecordReader opens path for one call of use. Readers hold no descriptors, so pruning never waits for them.
func withRecordReader(fs vfs.FS, path string, use func(recordReader) error) error {
	file, err := fs.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err == nil {
		err = use(recordReader{file: file, size: info.Size()})
	}
	if err != nil {
		return fmt.Errorf("read %s: %w", path, err)
	}
	return nil
}

func readRecordFromFile(fs vfs.FS, path string, offset int64) (item record, err error) {
	err = withRecordReader(fs, path, func(reader recordReader) error {
		item, err = reader.readRecord(offset)
		return err
	})
	return item, err
}
