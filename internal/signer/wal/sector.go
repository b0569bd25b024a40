package wal

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
)

// A batch occupies whole sectors, the unit that a disk writes atomically. Each
// has its own checksum, so a power loss leaves only valid sectors, old or new,
// and an invalid one is damage even in the last batch. Little-endian layout:
//
//	 0  uint32  CRC-32C of bytes 4 to 511, seeded with the sector's index
//	 4  uint8   format version
//	 5  uint8   1 in the last sector of a batch
//	 6  uint16  payload length
//	 8  uint64  generation
//	16  uint32  sequence
//	20  payload, padded with zeros
const (
	formatVersion     = 1
	sectorSize        = 512
	sectorHeaderSize  = 20
	sectorPayloadSize = sectorSize - sectorHeaderSize
)

var (
	checksumTable = crc32.MakeTable(crc32.Castagnoli)
	zeroSector    [sectorSize]byte
)

// batchID is written at most once, so sectors of different writes never combine.
type batchID struct {
	generation uint64 // rises with each compaction, from 1
	sequence   uint32 // 0 for the generation's snapshot
}

func (i batchID) isAfter(other batchID) bool {
	return i.generation > other.generation || i.generation == other.generation && i.sequence > other.sequence
}

// sector is a decoded sector. One that was never written has the zero batchID.
type sector struct {
	batchID
	payload []byte
	isLast  bool
	invalid bool
}

func computeChecksum(data []byte, offset int64) uint32 {
	return crc32.Update(uint32(offset/sectorSize), checksumTable, data[4:sectorSize])
}

// appendSectors encodes payload as the batch that starts at file offset.
func appendSectors(buffer, payload []byte, id batchID, offset int64) []byte {
	for isLast := false; !isLast; offset += sectorSize {
		buffer = append(buffer, zeroSector[:]...)
		data := buffer[len(buffer)-sectorSize:]
		length := copy(data[sectorHeaderSize:], payload)
		payload = payload[length:]
		data[4] = formatVersion
		if isLast = len(payload) == 0; isLast {
			data[5] = 1
		}
		binary.LittleEndian.PutUint16(data[6:], uint16(length))
		binary.LittleEndian.PutUint64(data[8:], id.generation)
		binary.LittleEndian.PutUint32(data[16:], id.sequence)
		binary.LittleEndian.PutUint32(data, computeChecksum(data, offset))
	}
	return buffer
}

// decodeSectors splits a file into sectors. The only error is ErrVersion.
func decodeSectors(content []byte) ([]sector, error) {
	sectors := make([]sector, 0, len(content)/sectorSize+1)
	for offset := 0; offset < len(content); offset += sectorSize {
		data := content[offset:min(offset+sectorSize, len(content))]
		switch {
		case bytes.Equal(data, zeroSector[:]):
			sectors = append(sectors, sector{})
		case len(data) < sectorSize || binary.LittleEndian.Uint32(data) != computeChecksum(data, int64(offset)):
			sectors = append(sectors, sector{invalid: true})
		case data[4] != formatVersion:
			return nil, fmt.Errorf("%w: version is %d, expected %d", ErrVersion, data[4], formatVersion)
		default:
			length := int(binary.LittleEndian.Uint16(data[6:]))
			sectors = append(sectors, sector{
				batchID: batchID{binary.LittleEndian.Uint64(data[8:]), binary.LittleEndian.Uint32(data[16:])},
				payload: data[sectorHeaderSize:][:min(length, sectorPayloadSize)],
				isLast:  data[5] == 1,
				invalid: length > sectorPayloadSize,
			})
		}
	}
	return sectors, nil
}

// joinBatch returns the payload of batch id at the start of sectors, and its
// sector count, which is 0 if the batch is incomplete.
func joinBatch(sectors []sector, id batchID) (payload []byte, sectorCount int) {
	for index, current := range sectors {
		if current.invalid || current.batchID != id {
			break
		}
		payload = append(payload, current.payload...)
		if current.isLast {
			return payload, index + 1
		}
	}
	return nil, 0
}

// appendRecords encodes each record with a varint length prefix.
func appendRecords(buffer []byte, records [][]byte) []byte {
	for _, record := range records {
		buffer = append(binary.AppendUvarint(buffer, uint64(len(record))), record...)
	}
	return buffer
}

func splitRecords(payload []byte) (records [][]byte, isValid bool) {
	for len(payload) > 0 {
		length, prefixSize := binary.Uvarint(payload)
		if prefixSize <= 0 || length > uint64(len(payload)-prefixSize) {
			return nil, false
		}
		payload = payload[prefixSize:]
		records = append(records, payload[:length:length])
		payload = payload[length:]
	}
	return records, true
}
