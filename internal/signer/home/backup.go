package home

import (
	"archive/zip"
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"

	"github.com/haltsafe/haltsafe/internal/configfile"
)

const (
	// backupComment is the zip archive's comment, and carries the format version.
	backupComment = "haltsafe-signer-backup/1"
	// maxBackupSize limits the extracted content. A home with 10,000 keys has under 30 MiB.
	maxBackupSize = 256 << 20
)

// backupDirectories leave out the log. An old log proves nothing, and a home without one always starts fenced.
var backupDirectories = []string{path.Dir(RegistryFile), KeyDirectory}

// WriteBackup saves the home's configuration and encrypted keys as a zip archive. The replica may be running.
func (h *Home) WriteBackup(archivePath string) error {
	unlock, err := h.lockConfiguration()
	if err != nil {
		return err
	}
	defer unlock()
	var content bytes.Buffer
	archive := zip.NewWriter(&content)
	for _, directory := range backupDirectories {
		entries, err := os.ReadDir(h.Join(directory))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		for _, entry := range entries {
			if entry.IsDir() || entry.Name()[0] == '.' {
				continue
			}
			name := path.Join(directory, entry.Name())
			if err := addFile(archive, name, h.Join(name)); err != nil {
				return err
			}
		}
	}
	if err := errors.Join(archive.SetComment(backupComment), archive.Close()); err != nil {
		return err
	}
	return configfile.WriteFile(archivePath, content.Bytes(), 0o600)
}

func addFile(archive *zip.Writer, name, sourcePath string) error {
	content, err := os.ReadFile(sourcePath)
	if err != nil {
		return err
	}
	header := &zip.FileHeader{Name: name, Method: zip.Deflate}
	header.SetMode(0o600)
	writer, err := archive.CreateHeader(header)
	if err == nil {
		_, err = writer.Write(content)
	}
	return err
}

// RestoreBackup creates a home from the output of WriteBackup. homePath must be missing or empty.
func RestoreBackup(archivePath, homePath string) error {
	if err := checkEmpty(homePath); err != nil {
		return err
	}
	content, err := os.ReadFile(archivePath)
	if err != nil {
		return err
	}
	files, err := decodeBackup(content)
	if err != nil {
		return fmt.Errorf("read backup %s: %w", archivePath, err)
	}
	for name, content := range files {
		if err := configfile.WriteFile(filepath.Join(homePath, name), content, 0o600); err != nil {
			return err
		}
	}
	return nil
}

func decodeBackup(content []byte) (map[string][]byte, error) {
	archive, err := zip.NewReader(bytes.NewReader(content), int64(len(content)))
	if err != nil {
		return nil, err
	}
	if archive.Comment != backupComment {
		return nil, fmt.Errorf("archive has comment %.40q, expected %q", archive.Comment, backupComment)
	}
	files, remainingSize := map[string][]byte{}, uint64(maxBackupSize)
	for _, file := range archive.File {
		if !fs.ValidPath(file.Name) || !slices.Contains(backupDirectories, path.Dir(file.Name)) {
			return nil, fmt.Errorf("archive has file %q, expected only files in %q", file.Name, backupDirectories)
		}
		if file.UncompressedSize64 > remainingSize {
			return nil, fmt.Errorf("archive expands to more than %d bytes", maxBackupSize)
		}
		remainingSize -= file.UncompressedSize64
		reader, err := file.Open()
		if err == nil {
			files[file.Name], err = io.ReadAll(reader)
		}
		if err != nil {
			return nil, fmt.Errorf("extract %s: %w", file.Name, err)
		}
	}
	return files, nil
}
