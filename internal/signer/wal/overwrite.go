package wal

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// A copy over existing files keeps their inodes, but not their times. If it preserves modification times, it leaves
// the log with a later change time, whereas a write sets both alike. Otherwise it updates the sentinel's.
const sentinelName = "SENTINEL"

var sentinelTime = time.Date(2000, time.January, 1, 0, 0, 0, 0, time.UTC)

// hasFileTimes is false on an in-memory file system.
func (l *Log) hasFileTimes() bool { return l.files[l.activeIndex].Fd() != vfs.InvalidFd }

func (l *Log) detectOverwrite() (sign RestoreSign, detail string, err error) {
	if !l.hasFileTimes() {
		return SignNone, "", nil
	}
	var status unix.Stat_t
	if err := unix.Fstat(int(l.files[l.activeIndex].Fd()), &status); err != nil {
		return SignNone, "", err
	}
	// Creating a hard link also sets the change time.
	if delay := time.Duration(status.Ctim.Nano() - status.Mtim.Nano()); delay > 0 && status.Nlink == 1 {
		return SignCopied, fmt.Sprintf("%s was overwritten, or its owner or mode changed, %v after its last write",
			fileNames[l.activeIndex], delay), nil
	}
	sentinel, err := os.Stat(l.getPath(sentinelName))
	if errors.Is(err, fs.ErrNotExist) {
		l.lacksSentinel = true
		return SignNone, "", nil
	}
	if err == nil && !sentinel.ModTime().Equal(sentinelTime) {
		return SignCopied, fmt.Sprintf("the data directory was overwritten at %v", sentinel.ModTime().UTC()), nil
	}
	return SignNone, "", err
}

// writeSentinel renames a complete file, so that a crash leaves no false evidence.
func (l *Log) writeSentinel() error {
	if !l.hasFileTimes() {
		return nil
	}
	file, err := os.OpenFile(l.getPath(sentinelName+".new"), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	if err := errors.Join(os.Chtimes(file.Name(), time.Time{}, sentinelTime), file.Sync(), file.Close()); err != nil {
		return err
	}
	l.lacksSentinel = false
	return os.Rename(file.Name(), l.getPath(sentinelName))
}
