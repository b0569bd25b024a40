package indexdb

import (
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// metadataFS hides the failed writes at which Pebble panics: those of its manifest, of the marker that names it, and of
// its directory. It passes them to recordLoss, after which the database must be deleted.
type metadataFS struct {
	vfs.FS
	recordLoss func(error)
}

func (m metadataFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := m.FS.Create(name, category)
	base := m.PathBase(name)
	if !strings.HasPrefix(base, "MANIFEST-") && !strings.HasPrefix(base, "marker.") {
		return file, err
	}
	if err != nil {
		m.recordLoss(err)
		file, err = vfs.NewMem().Create(base, category)
	}
	return metadataFile{file, m.recordLoss}, err
}

func (m metadataFS) OpenDir(name string) (vfs.File, error) {
	directory, err := m.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return metadataFile{directory, m.recordLoss}, nil
}

type metadataFile struct {
	vfs.File
	recordLoss func(error)
}

func (f metadataFile) Write(data []byte) (int, error) {
	_, err := f.File.Write(data)
	return len(data), f.hideError(err)
}

func (f metadataFile) Sync() error  { return f.hideError(f.File.Sync()) }
func (f metadataFile) Close() error { return f.hideError(f.File.Close()) }

func (f metadataFile) hideError(err error) error {
	if err != nil {
		f.recordLoss(err)
	}
	return nil
}
