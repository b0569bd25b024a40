package store

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// evictPrefix drops the first size bytes of file from the page cache, where they are clean.
func evictPrefix(file vfs.File, size int64) {
	if descriptor := file.Fd(); descriptor != vfs.InvalidFd && size > 0 {
		_ = unix.Fadvise(int(descriptor), 0, size, unix.FADV_DONTNEED) // It is only advice.
	}
}
