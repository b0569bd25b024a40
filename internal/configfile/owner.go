package configfile

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/haltsafe/haltsafe/internal/platform/durable"
)

func getOwner(info fs.FileInfo) (userID, groupID int) {
	stat := info.Sys().(*syscall.Stat_t)
	return int(stat.Uid), int(stat.Gid)
}

func isOwnedWithDirectory(file fs.FileInfo, directory string) bool {
	parent, err := os.Stat(directory)
	if err != nil {
		return false
	}
	fileOwner, _ := getOwner(file)
	directoryOwner, _ := getOwner(parent)
	return fileOwner == directoryOwner
}

// WriteServiceFile is WriteFile for a file in a service's home. If root creates the file or directories above it, each
// gets the owner of its parent directory.
func WriteServiceFile(path string, content []byte, mode os.FileMode) error {
	if err := CreateServiceDirectory(filepath.Dir(path)); err != nil {
		return err
	}
	return publishFile(path, content, mode, true, os.Rename)
}

// CreateServiceDirectory applies SetDirectoryOwner to each directory of path that does not exist yet.
func CreateServiceDirectory(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := CreateServiceDirectory(filepath.Dir(path)); err != nil {
		return err
	}
	if err := durable.CreateDirectory(vfs.Default, path); err != nil {
		return err
	}
	directory, err := os.OpenFile(path, os.O_RDONLY|syscall.O_DIRECTORY|syscall.O_NOFOLLOW, 0)
	if err != nil {
		return err
	}
	return errors.Join(SetDirectoryOwner(directory), directory.Close())
}

// SetDirectoryOwner gives a file that root has created to the owner of its directory. Otherwise a command under sudo
// would leave a service unable to read its own home.
func SetDirectoryOwner(file *os.File) error {
	info, fileErr := file.Stat()
	parent, parentErr := os.Stat(filepath.Dir(file.Name()))
	if err := errors.Join(fileErr, parentErr); err != nil {
		return err
	}
	userID, groupID := getOwner(parent)
	if creator, _ := getOwner(info); creator != 0 || userID == 0 {
		return nil
	}
	return file.Chown(userID, groupID)
}
