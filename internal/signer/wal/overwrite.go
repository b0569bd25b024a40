package wal

import (
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A copy over existing files keeps their inodes. But it does not remove an empty file whose name is a recent durable
// batch, because no earlier backup has that name. File times are no evidence: chown and chmod change them too.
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

// detectOverwrite compares the files called names with the last batch that the log holds.
func detectOverwrite(names []string, last batchID) (RestoreEvidence, string) {
	for _, name := range names {
		if id, isPosition := parsePositionName(name); isPosition && id.isAfter(last) {
			return SignCopied, fmt.Sprintf("the log ends at batch %d of generation %d, but had reached %s",
				last.sequence, last.generation, name)
		}
	}
	return SignNone, ""
}

// recordPosition adds a position file for lastBatch, which must be durable. It does nothing on an in-memory file
// system, where a simulation must not depend on the clock.
func (l *Log) recordPosition() error {
	if l.files[l.activeIndex].Fd() == vfs.InvalidFd {
		return nil
	}
	l.positionTime = time.Now()
	current := fmt.Sprintf(positionNameFormat, l.lastBatch.generation, l.lastBatch.sequence)
	if err := os.WriteFile(l.getPath(current), nil, 0o600); err != nil {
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
