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
func (log *Log) repairFiles(snapshot [][]byte) error {
	marker, err := log.fileSystem.Create(log.getPath(repairMarkerName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return fmt.Errorf("create repair marker: %w", err)
	}
	if err := errors.Join(marker.Sync(), marker.Close()); err != nil {
		return fmt.Errorf("sync repair marker: %w", err)
	}
	// Open may have created the directory itself.
	if err := durable.SyncDirectory(log.fileSystem, log.fileSystem.PathDir(log.directory)); err != nil {
		return err
	}
	if err := durable.SyncDirectory(log.fileSystem, log.directory); err != nil {
		return err
	}
	for index := range log.files {
		if log.files[index] == nil {
			if err := log.openFile(index); err != nil {
				return err
			}
		}
	}
	if err := log.clearInactiveFile(); err != nil {
		return err
	}
	if err := durable.SyncDirectory(log.fileSystem, log.directory); err != nil {
		return err
	}
	if err := log.writeSnapshot(snapshot); err != nil {
		return err
	}
	if err := log.clearInactiveFile(); err != nil {
		return err
	}
	if err := log.fileSystem.Remove(log.getPath(repairMarkerName)); err != nil {
		return fmt.Errorf("remove repair marker: %w", err)
	}
	log.needsRepair = false
	return durable.SyncDirectory(log.fileSystem, log.directory)
}

func (log *Log) clearInactiveFile() error {
	index := 1 - log.activeIndex
	wholeSectors := (log.sizes[index] + sectorSize - 1) / sectorSize * sectorSize
	return log.fillWithZeros(index, 0, max(wholeSectors, minFileSize))
}

func (log *Log) openFile(index int) error {
	file, err := log.fileSystem.OpenReadWrite(log.getPath(fileNames[index]), vfs.WriteCategoryUnspecified)
	if err != nil {
		return fmt.Errorf("open %s: %w", fileNames[index], err)
	}
	log.files[index] = file
	return nil
}
