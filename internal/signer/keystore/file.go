package keystore

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/haltsafe/haltsafe/internal/configfile"
	"github.com/haltsafe/haltsafe/internal/platform/durable"
)

const temporaryPrefix = ".tmp-"

// DeleteTemporaryFiles removes the copies of keys that a process left in directory when it was killed. No other
// process may be storing a key there.
func DeleteTemporaryFiles(directory string) error {
	entries, err := os.ReadDir(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), temporaryPrefix) {
			path := filepath.Join(directory, entry.Name())
			err = errors.Join(err, os.Remove(path), durable.SyncDirectory(vfs.Default, directory))
		}
	}
	return err
}

// createPrivateFile is linkPrivateFile with a sync of the directory.
func createPrivateFile(path string, content []byte) error {
	if err := linkPrivateFile(path, content); err != nil {
		return err
	}
	return durable.SyncDirectory(vfs.Default, filepath.Dir(path))
}

// linkPrivateFile creates path with mode 0600. The file appears complete or not at all, and never
// replaces another (ErrExists). It is durable once its directory has been synced.
func linkPrivateFile(path string, content []byte) error {
	temporary, err := os.CreateTemp(filepath.Dir(path), temporaryPrefix+"*")
	if err != nil {
		return fmt.Errorf("create %s: %w", path, err)
	}
	_, err = temporary.Write(content)
	if err = errors.Join(err, configfile.SetDirectoryOwner(temporary), temporary.Sync(), temporary.Close()); err == nil {
		err = os.Link(temporary.Name(), path)
	}
	err = errors.Join(err, os.Remove(temporary.Name()))
	if errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("%s %w", path, ErrExists)
	}
	if err != nil {
		return fmt.Errorf("create %s: %w", path, err)
	}
	return nil
}

// CheckPrivateMode refuses a file or directory that other users can access. It allows the group of a setgid
// directory, which is how container platforms give a volume to a process.
func CheckPrivateMode(path string) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	parent, err := os.Stat(filepath.Dir(path))
	if err != nil {
		return err
	}
	forbiddenBits := fs.FileMode(0o077)
	if parent.Mode()&fs.ModeSetgid != 0 {
		forbiddenBits = 0o007
	}
	if mode := info.Mode().Perm(); mode&forbiddenBits != 0 {
		return fmt.Errorf("%s has mode %04o, which gives other users access: run chmod go= %s", path, mode, path)
	}
	return nil
}

func readPrivateFile(path string) ([]byte, error) {
	if err := CheckPrivateMode(path); err != nil {
		return nil, err
	}
	return os.ReadFile(path)
}
