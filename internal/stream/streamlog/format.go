package streamlog

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
)

// A segment is a series of frames: the length and the CRC-32 of a body, both big-endian, and then that body. Unlike
// Pebble's record format, this lets a reader continue after any damage. The first byte of a body is its kind, and
// each number in it is a uvarint.
const (
	frameHeaderBytes = 8
	// kindAdditions is followed by records: key, height, length and transaction.
	kindAdditions = 1
	// kindProgress ends each write. It is followed by a height, which applies to the remaining records of the same
	// segment, and by the removed keys.
	kindProgress = 2
	// targetFrameBytes bounds what one damaged byte loses.
	targetFrameBytes = 32 << 10
)

var errUnknownFormat = errors.New(
	"unknown format; run a newer release, or delete the file and send its transactions again")

// AppendFrame appends a frame with body, which must not be empty. Its CRC starts from salt.
func AppendFrame(content, body []byte, salt uint32) []byte {
	content = binary.BigEndian.AppendUint32(content, uint32(len(body)))
	return append(binary.BigEndian.AppendUint32(content, crc32.Update(salt, crc32.IEEETable, body)), body...)
}

// CutFrame returns the first body of content, or nil if that is damaged. The remainder starts at the next valid frame.
// A secret salt keeps a frame within a transaction from being taken for that.
func CutFrame(content []byte, salt uint32) (body, remainder []byte) {
	if body = readFrame(content, salt); body != nil {
		return body, content[frameHeaderBytes+len(body):]
	}
	end := 1
	for end < len(content) && readFrame(content[end:], salt) == nil {
		end++
	}
	if end > frameHeaderBytes && hasValidChecksum(content[:end], salt) {
		body = content[frameHeaderBytes:end] // Only the length is damaged.
	}
	return body, content[min(end, len(content)):]
}

// readFrame returns nil unless content starts with a valid frame.
func readFrame(content []byte, salt uint32) (body []byte) {
	if len(content) <= frameHeaderBytes {
		return nil
	}
	end := frameHeaderBytes + int(binary.BigEndian.Uint32(content))
	if end == frameHeaderBytes || end > len(content) || !hasValidChecksum(content[:end], salt) {
		return nil
	}
	return content[frameHeaderBytes:end]
}

func hasValidChecksum(frame []byte, salt uint32) bool {
	return crc32.Update(salt, crc32.IEEETable, frame[frameHeaderBytes:]) == binary.BigEndian.Uint32(frame[4:])
}

// changes is the content of one write, or of one frame.
type changes struct {
	added       []Record
	removedKeys []Key
	height      int64
}

// encode puts the removals last, so that an interrupted write loses no transaction that has moved to a new key.
func (c changes) encode(salt uint32) (content []byte) {
	body := []byte{kindAdditions}
	for index, added := range c.added {
		body = binary.AppendUvarint(binary.AppendUvarint(body, uint64(added.Key)), uint64(added.Height))
		body = append(binary.AppendUvarint(body, uint64(len(added.Transaction))), added.Transaction...)
		if len(body) >= targetFrameBytes || index == len(c.added)-1 {
			content, body = AppendFrame(content, body, salt), body[:1]
		}
	}
	body = binary.AppendUvarint(append(body[:0], kindProgress), uint64(c.height))
	for _, key := range c.removedKeys {
		body = binary.AppendUvarint(body, uint64(key))
	}
	return AppendFrame(content, body, salt)
}

func decodeChanges(body []byte) (decoded changes, err error) {
	kind, remainder := body[0], body[1:]
	cutNumber := func() uint64 {
		value, size := binary.Uvarint(remainder)
		if size <= 0 {
			size, err = len(remainder), errUnknownFormat
		}
		remainder = remainder[size:]
		return value
	}
	switch kind {
	case kindAdditions:
		for len(remainder) > 0 {
			key, height, size := Key(cutNumber()), int64(cutNumber()), cutNumber()
			if size > uint64(len(remainder)) {
				return changes{}, errUnknownFormat
			}
			transaction := append([]byte{}, remainder[:size]...)
			decoded.added = append(decoded.added, Record{Key: key, Height: height, Transaction: transaction})
			remainder = remainder[size:]
		}
	case kindProgress:
		decoded.height = int64(cutNumber())
		for len(remainder) > 0 {
			decoded.removedKeys = append(decoded.removedKeys, Key(cutNumber()))
		}
	default:
		err = errUnknownFormat
	}
	return decoded, err
}
