package disk

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// sharedFileName is the one file that homes share through hard links. It never changes, so it is never copied.
const sharedFileName = "genesis.json"

// Snapshot is the directory of a saved copy of a home. Beside the content of each file it
// keeps a hard link to the original, so that a restore can bring back its inode and birth time.
type Snapshot string

func (s Snapshot) getContentPath(name string) string {
	return filepath.Join(string(s), "content", name)
}

func (s Snapshot) getIdentityPath(name string) string {
	return filepath.Join(string(s), "identity", name)
}

// Exists reports whether Save has written the snapshot.
func (s Snapshot) Exists() bool {
	_, err := os.Stat(s.getContentPath("."))
	return err == nil
}

// Save replaces the snapshot with a copy of home, whose process must be stopped or frozen.
func (s Snapshot) Save(home string) error {
	if err := os.RemoveAll(string(s)); err != nil {
		return err
	}
	return walkTree(home, func(name string, info fs.FileInfo) error {
		source, content, identity := filepath.Join(home, name), s.getContentPath(name), s.getIdentityPath(name)
		if info.IsDir() {
			return errors.Join(os.MkdirAll(content, info.Mode().Perm()), os.MkdirAll(identity, 0o700))
		}
		if err := os.Link(source, identity); err != nil {
			return err
		}
		return copyFile(source, content, info)
	})
}

// Restore replaces the subdirectory of home ("." for all of it) with its saved content. With
// keepIdentity, the files are the very inodes that were saved, as after a block-device rollback.
func (s Snapshot) Restore(home, subdirectory string, keepIdentity bool) error {
	if err := EmptyDirectory(filepath.Join(home, subdirectory)); err != nil {
		return err
	}
	return walkTree(s.getContentPath(subdirectory), func(name string, info fs.FileInfo) error {
		name = filepath.Join(subdirectory, name)
		target := filepath.Join(home, name)
		if info.IsDir() {
			return os.MkdirAll(target, info.Mode().Perm())
		}
		if keepIdentity && info.Name() != sharedFileName {
			if err := os.Link(s.getIdentityPath(name), target); err != nil {
				return err
			}
		}
		return copyFile(s.getContentPath(name), target, info)
	})
}

// walkTree visits root's directories and regular files, by their paths relative to root.
func walkTree(root string, visit func(name string, info fs.FileInfo) error) error {
	err := fs.WalkDir(os.DirFS(root), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || (!entry.IsDir() && !entry.Type().IsRegular()) {
			return err
		}
		info, err := entry.Info()
		if err != nil {
			return err
		}
		return visit(name, info)
	})
	if err != nil {
		return fmt.Errorf("copy %s: %w", root, err)
	}
	return nil
}

// copyFile keeps the inode of target if it exists.
func copyFile(source, target string, info fs.FileInfo) error {
	if info.Name() == sharedFileName {
		return os.Link(source, target)
	}
	input, err := os.Open(source)
	if err != nil {
		return err
	}
	defer input.Close()
	// With O_TRUNC, ext4 would write the file back when it is closed.
	output, err := os.OpenFile(target, os.O_WRONLY|os.O_CREATE|syscall.O_NOFOLLOW, info.Mode().Perm())
	if err != nil {
		return err
	}
	size, err := io.Copy(output, input)
	return errors.Join(err, output.Truncate(size), output.Close())
}

// EmptyDirectory removes the content of directory, and creates it if it is missing.
func EmptyDirectory(directory string) error {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		err = errors.Join(err, os.RemoveAll(filepath.Join(directory, entry.Name())))
	}
	return err
}
