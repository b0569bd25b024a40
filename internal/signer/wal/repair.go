package wal

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/haltsafe/haltsafe/internal/platform/durable"
)

// repairFiles replaces a missing, damaged or copied log with snapshot. A crash
// at any point leaves either a restore sign or the complete snapshot, and the
// recovered records stay readable until the snapshot is durable.
func (l *Log) repairFiles(snapshot [][]byte) error {
	marker, err := l.fileSystem.Create(l.getPath(repairMarkerName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return fmt.Errorf("create repair marker: %w", err)
	}
	if err := errors.Join(marker.Sync(), marker.Close()); err != nil {
		return fmt.Errorf("sync repair marker: %w", err)
	}
	// Open may have created the directory itself.
	if err := durable.SyncDirectory(l.fileSystem, l.fileSystem.PathDir(l.directory)); err != nil {
		return err
	}
	if err := durable.SyncDirectory(l.fileSystem, l.directory); err != nil {
		return err
	}
	for index := range l.files {
		if l.files[index] == nil {
			if err := l.openFile(index); err != nil {
				return err
			}
		}
	}
	if err := l.clearInactiveFile(); err != nil {
		return err
	}
	if err := durable.SyncDirectory(l.fileSystem, l.directory); err != nil {
		return err
	}
	if err := l.writeSnapshot(snapshot); err != nil {
		return err
	}
	if err := l.clearInactiveFile(); err != nil {
		return err
	}
	if err := l.recordPosition(); err != nil {
		return err
	}
	if err := l.fileSystem.Remove(l.getPath(repairMarkerName)); err != nil {
		return fmt.Errorf("remove repair marker: %w", err)
	}
	l.needsRepair = false
	return durable.SyncDirectory(l.fileSystem, l.directory)
}

func (l *Log) clearInactiveFile() error {
	index := 1 - l.activeIndex
	wholeSectors := (l.sizes[index] + sectorSize - 1) / sectorSize * sectorSize
	return l.fillWithZeros(index, 0, max(wholeSectors, minFileSize))
}

func (l *Log) openFile(index int) error {
	file, err := l.fileSystem.OpenReadWrite(l.getPath(fileNames[index]), vfs.WriteCategoryUnspecified)
	if err != nil {
		return fmt.Errorf("open %s: %w", fileNames[index], err)
	}
	l.files[index] = file
	return nil
}
