package durable

import (
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// TemporaryFile is an open file that will get its final name.
type TemporaryFile interface {
	io.Closer
	Sync() error
}

// PublishFile ends an atomic replacement. It syncs and closes file, and only then calls rename, so that a power loss
// leaves the old or the whole new content. If writeErr is not nil, it only closes file. The new name is durable after
// SyncDirectory.
func PublishFile(file TemporaryFile, writeErr error, rename func() error) error {
	if writeErr == nil {
		writeErr = file.Sync()
	}
	if err := errors.Join(writeErr, file.Close()); err != nil {
		return err
	}
	return rename()
}

// ReplaceFile writes content to temporaryPath, and publishes it as path. It may modify content.
func ReplaceFile(fileSystem vfs.FS, temporaryPath, path string, content []byte) error {
	file, err := fileSystem.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	return PublishFile(file, err, func() error { return fileSystem.Rename(temporaryPath, path) })
}
