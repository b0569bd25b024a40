package home

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// ErrLocked is the error of TryLock while another command holds the home.
var ErrLocked error = unix.EWOULDBLOCK

// TryLock reserves the home for one command, from its checks to its change. Merge does not need this lock.
func (h *Home) TryLock() (unlock func(), err error) {
	return lockDirectory(h.Path, unix.LOCK_EX|unix.LOCK_NB)
}

// lockConfiguration serializes changes of the registry between goroutines and between processes.
func (h *Home) lockConfiguration() (unlock func(), err error) {
	return lockDirectory(filepath.Dir(h.Join(RegistryFile)), unix.LOCK_EX)
}

func lockDirectory(path string, operation int) (unlock func(), err error) {
	directory, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(directory.Fd()), operation); err != nil {
		return nil, errors.Join(fmt.Errorf("lock %s: %w", path, err), directory.Close())
	}
	return func() { _ = directory.Close() }, nil
}
