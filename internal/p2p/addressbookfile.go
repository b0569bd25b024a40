package p2p

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/p2p/p2ppb"
	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/platform/durable"
)

const (
	addressBookVersion = 1
	maxStoredAddresses = 256
	saveInterval       = 2 * time.Second
)

// addressBookFile lets a node rejoin through its earlier peers when its seeds are gone.
type addressBookFile struct {
	fileSystem vfs.FS
	// path is empty if nothing is stored.
	path    string
	content []byte
}

func (f *addressBookFile) readRecords() (*p2ppb.AddressBookFile, error) {
	file, err := f.fileSystem.Open(f.path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	f.content, err = io.ReadAll(file)
	var stored p2ppb.AddressBookFile
	if err = errors.Join(err, stored.UnmarshalVT(f.content)); err != nil {
		return nil, err
	}
	if stored.Version != addressBookVersion {
		return nil, fmt.Errorf("format version is %d, expected %d", stored.Version, addressBookVersion)
	}
	return &stored, nil
}

// writeRecords does not sync the directory: the previous version of the file is as useful as the new one.
func (f *addressBookFile) writeRecords(stored *p2ppb.AddressBookFile) error {
	stored.Version = addressBookVersion
	content := chain.MustMarshal(stored)
	if bytes.Equal(content, f.content) {
		return nil
	}
	if err := durable.ReplaceFile(f.fileSystem, f.path+".tmp", f.path, bytes.Clone(content)); err != nil {
		return err
	}
	f.content = content
	return nil
}

// loadAddressBook leaves an unreadable file as it is, and continues with the seeds.
func (h *Host) loadAddressBook() {
	if h.bookFile.path == "" {
		return
	}
	stored, err := h.bookFile.readRecords()
	if err == nil {
		err = h.topology.loadAddresses(stored)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		h.logger.Warn("the address book is unreadable: delete it and restart to store peer addresses again",
			"path", h.bookFile.path, "error", err)
		h.bookFile.path = ""
	}
}

func (h *Host) persistAddressBook(ctx context.Context) {
	for isRunning := h.bookFile.path != ""; isRunning; {
		isRunning = platform.Sleep(ctx, saveInterval+2*h.overload.GetDelay())
		if stored := h.topology.takeUnsavedAddresses(); stored != nil {
			if err := h.bookFile.writeRecords(stored); err != nil {
				h.logger.Warn("cannot store the address book", "path", h.bookFile.path, "error", err)
			}
		}
	}
}
