package wal

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// The marker is a file beside the log's directory, which names the last durable batch. It stays when that directory is
// replaced, by any means. It is never synced, so it can only lag.
const (
	markerSuffix = ".position"
	markerFormat = "%020d %020d\n"
)

// readMarker returns zero if there is none.
func (l *Log) readMarker() (id batchID) {
	file, err := l.fileSystem.Open(filepath.Clean(l.directory) + markerSuffix)
	if err != nil {
		return batchID{}
	}
	defer file.Close()
	if _, err := fmt.Fscanf(file, "%d %d\n", &id.generation, &id.sequence); err != nil {
		return batchID{}
	}
	return id
}

// writeMarker records lastBatch, which must be durable. It ignores errors, because the marker is only evidence.
func (l *Log) writeMarker() {
	if l.marker == nil && l.files[l.activeIndex].Fd() != vfs.InvalidFd && l.lastBatch.sequence == 0 {
		l.marker, _ = os.OpenFile(filepath.Clean(l.directory)+markerSuffix, os.O_WRONLY|os.O_CREATE, 0o600)
	}
	if l.marker != nil {
		_, _ = l.marker.WriteAt(fmt.Appendf(nil, markerFormat, l.lastBatch.generation, l.lastBatch.sequence), 0)
	}
}
