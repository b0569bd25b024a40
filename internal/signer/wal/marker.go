package wal

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A marker is a file outside the log's directory, which names the last durable batch. It stays when that directory is
// replaced, by any means. It is rarely synced, so it can only lag. One lies beside the directory. The external one also
// outlasts a replacement of the parent, and is written together with the position files.
const (
	markerSuffix = ".position"
	markerFormat = "%020d %020d\n"
)

// generationStride exceeds the number of compactions that commands make while a replica is stopped.
const generationStride = 1 << 24

// SkipGenerations must precede a replica's first Compact. A command that cannot find the external marker may compact an
// earlier copy of the log, which must stay behind that marker.
func (l *Log) SkipGenerations() { l.lastBatch.generation += generationStride }

// SuspendMarkers keeps later writes from advancing the markers, so that the log which this one has replaced can return
// as intact. The first write after a suspension syncs them.
func (l *Log) SuspendMarkers(isSuspended bool) {
	l.areMarkersSuspended, l.mustSyncMarkers = isSuspended, l.mustSyncMarkers || l.areMarkersSuspended
}

// readMarker returns the later marker, or zero if there is none.
func (l *Log) readMarker() batchID {
	id := l.readMarkerFile(filepath.Clean(l.directory) + markerSuffix)
	if l.externalMarkerPath != "" {
		if external := l.readMarkerFile(l.externalMarkerPath); external.isAfter(id) {
			return external
		}
	}
	return id
}

func (l *Log) readMarkerFile(path string) (id batchID) {
	file, err := l.fileSystem.Open(path)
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
		l.writeMarkerFile(l.marker)
	}
	if l.mustSyncMarkers && !l.areMarkersSuspended {
		l.writeExternalMarker()
		l.mustSyncMarkers = false
	}
}

func (l *Log) writeExternalMarker() {
	if file, err := os.OpenFile(l.externalMarkerPath, os.O_WRONLY|os.O_CREATE, 0o600); err == nil {
		l.writeMarkerFile(file)
		_ = file.Close()
	}
}

func (l *Log) writeMarkerFile(file *os.File) {
	if l.areMarkersSuspended {
		return
	}
	_, _ = file.WriteAt(fmt.Appendf(nil, markerFormat, l.lastBatch.generation, l.lastBatch.sequence), 0)
	if l.mustSyncMarkers {
		_ = file.Sync()
	}
}
