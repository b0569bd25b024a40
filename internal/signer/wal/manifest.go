package wal

import (
	"encoding/binary"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	manifestEntrySize = 24
	manifestSize      = 2 * manifestEntrySize
)

// fileIdentity changes when a file is replaced by a copy. It omits the device
// number, which may change at a reboot. Unavailable fields are 0.
type fileIdentity struct {
	inode     uint64
	birthTime int64 // Unix nanoseconds
}

// manifest precedes the records of each snapshot and describes both files.
type manifest [2]struct {
	identity fileIdentity
	size     int64 // files never shrink, so a smaller one was truncated
}

func (l *Log) buildManifest() (manifest, error) {
	var result manifest
	for index, file := range l.files {
		result[index].size = l.sizes[index]
		if file == nil || file.Fd() == vfs.InvalidFd {
			continue
		}
		identity, err := readFileIdentity(int(file.Fd()))
		if err != nil {
			return result, fmt.Errorf("read inode and birth time of %s: %w", fileNames[index], err)
		}
		result[index].identity = identity
	}
	return result, nil
}

func (m *manifest) encode(destination []byte) {
	for index, entry := range m {
		data := destination[index*manifestEntrySize:]
		binary.LittleEndian.PutUint64(data, entry.identity.inode)
		binary.LittleEndian.PutUint64(data[8:], uint64(entry.identity.birthTime))
		binary.LittleEndian.PutUint64(data[16:], uint64(entry.size))
	}
}

func (m *manifest) decode(source []byte) {
	for index := range m {
		data := source[index*manifestEntrySize:]
		m[index].identity = fileIdentity{binary.LittleEndian.Uint64(data), int64(binary.LittleEndian.Uint64(data[8:]))}
		m[index].size = int64(binary.LittleEndian.Uint64(data[16:]))
	}
}
