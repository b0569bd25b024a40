package server

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/haltsafe/haltsafe/internal/chain"
)

// instanceIDFiles hold identifiers that a platform assigns to a machine, and that a disk image
// therefore does not carry to another. Each is used if it is readable.
var instanceIDFiles = []string{
	"/sys/class/dmi/id/product_uuid",
	"/sys/class/dmi/id/board_asset_tag",
	"/var/lib/cloud/data/instance-id",
}

// computeIdentity returns a value that a restart keeps and that a moved or cloned replica loses.
func computeIdentity(dataDirectory, listen string, logger *slog.Logger) (chain.Hash, error) {
	absolute, err := filepath.Abs(dataDirectory)
	if err == nil {
		absolute, err = filepath.EvalSymlinks(absolute)
	}
	if err != nil {
		return chain.Hash{}, fmt.Errorf("resolve data directory: %w", err)
	}
	machine := readIdentifier("/etc/machine-id", logger)
	if machine == "" {
		if machine, err = os.Hostname(); err != nil {
			return chain.Hash{}, fmt.Errorf("identify this machine: %w", err)
		}
	}
	parts := []string{machine, absolute, listen}
	for _, path := range instanceIDFiles {
		parts = append(parts, readIdentifier(path, logger))
	}
	return sha256.Sum256(fmt.Appendf(nil, "haltsafe/identity/1 %q", parts)), nil
}

// readIdentifier returns "" for a missing or unreadable file.
func readIdentifier(path string, logger *slog.Logger) string {
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrPermission) {
		logger.Warn(
			"a machine identifier is unreadable, so a clone of this disk image may have this replica's identity",
			"path",
			path,
		)
	}
	return string(bytes.TrimSpace(content))
}
