package durable

import (
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ReadFile opens path for one call of read, which sees the bytes that the file had when it was opened.
func ReadFile(fileSystem vfs.FS, path string, read func(*io.SectionReader) error) error {
	file, err := fileSystem.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err == nil {
		err = read(io.NewSectionReader(file, 0, info.Size()))
	}
	if err != nil {
		return fmt.Errorf("read %s: %w", path, err)
	}
	return nil
}

// RemoveIfPresent removes the file at path. A power loss before SyncDirectory can bring it back.
func RemoveIfPresent(fileSystem vfs.FS, path string) error {
	if err := fileSystem.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
