package platform

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// EvictFile advises the kernel to drop the clean pages of path from its cache. It ignores every failure.
func EvictFile(fileSystem vfs.FS, path string) {
	if file, err := fileSystem.Open(path); err == nil {
		if descriptor := file.Fd(); descriptor != vfs.InvalidFd {
			_ = unix.Fadvise(int(descriptor), 0, 0, unix.FADV_DONTNEED)
		}
		_ = file.Close()
	}
}
