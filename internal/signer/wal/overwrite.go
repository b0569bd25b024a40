package wal

import (
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A copy over existing files keeps their inodes. But it does not remove a file whose name is a recent durable batch,
// because no earlier backup has that name. If it deletes extra files, it still creates the backup's own such files
// anew, and each holds its first identity. Other file times are no evidence: chown and chmod change them too.
const (
	positionNameFormat = "POSITION-%d-%d"
	positionInterval   = time.Second
	// The files are deleted together and rarely, because a deletion can make a running cp fail.
	maxPositionFileCount = 64
)

func parsePositionName(name string) (id batchID, isPosition bool) {
	_, err := fmt.Sscanf(name, positionNameFormat, &id.generation, &id.sequence)
	return id, err == nil
}

// detectOverwrite compares the marker and the files called names with the last batch that the log holds.
func (l *Log) detectOverwrite(names []string, reached, last batchID) (RestoreEvidence, string) {
	for _, name := range names {
		id, isPosition := parsePositionName(name)
		if isPosition && l.isPositionFileCopied(name) {
			return SignCopied, name + " is a copy"
		}
		if isPosition && id.isAfter(reached) {
			reached = id
		}
	}
	if reached.isAfter(last) {
		return SignCopied, fmt.Sprintf("the log ends at batch %d of generation %d, but had reached batch %d of generation %d",
			last.sequence, last.generation, reached.sequence, reached.generation)
	}
	return SignNone, ""
}

// isPositionFileCopied reports whether the file holds another identity than its own. After a power loss or an
// earlier release it holds none, but a copy that keeps file times is then younger than its content.
func (l *Log) isPositionFileCopied(name string) bool {
	file, err := os.Open(l.getPath(name))
	if err != nil {
		return false
	}
	defer file.Close()
	var stored fileIdentity
	_, scanErr := fmt.Fscanln(file, &stored.inode, &stored.birthTime)
	actual, err := readFileIdentity(int(file.Fd()))
	info, statErr := file.Stat()
	switch {
	case err != nil || statErr != nil:
		return false
	case scanErr != nil:
		return actual.birthTime > info.ModTime().Add(positionInterval).UnixNano()
	}
	return actual != stored
}

func writePositionFile(path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	identity, err := readFileIdentity(int(file.Fd()))
	if err == nil {
		// On a full disk, the name alone is evidence.
		_, _ = fmt.Fprintln(file, identity.inode, identity.birthTime)
	}
	return errors.Join(err, file.Close())
}

// recordPosition adds a position file for lastBatch, which must be durable. It does nothing on an in-memory file
// system, where a simulation must not depend on the clock.
func (l *Log) recordPosition() error {
	if l.files[l.activeIndex].Fd() == vfs.InvalidFd {
		return nil
	}
	l.positionTime = time.Now()
	l.writeExternalMarker()
	current := fmt.Sprintf(positionNameFormat, l.lastBatch.generation, l.lastBatch.sequence)
	if err := writePositionFile(l.getPath(current)); err != nil {
		return err
	}
	l.positionCount++
	if l.positionCount%maxPositionFileCount != 1 && !l.needsRepair {
		return nil
	}
	names, err := l.fileSystem.List(l.directory)
	for _, name := range names {
		if _, isPosition := parsePositionName(name); isPosition && name != current {
			err = errors.Join(err, os.Remove(l.getPath(name)))
		}
	}
	return err
}
