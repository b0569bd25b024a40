package server

import (
	"bytes"
	"crypto/sha256"
	"fmt"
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
func computeIdentity(dataDirectory, listen string) (chain.Hash, error) {
	absolute, err := filepath.Abs(dataDirectory)
	if err == nil {
		absolute, err = filepath.EvalSymlinks(absolute)
	}
	if err != nil {
		return chain.Hash{}, fmt.Errorf("resolve data directory: %w", err)
	}
	machine := readIdentifier("/etc/machine-id")
	if machine == "" {
		if machine, err = os.Hostname(); err != nil {
			return chain.Hash{}, fmt.Errorf("identify this machine: %w", err)
		}
	}
	parts := []string{machine, absolute, listen}
	for _, path := range instanceIDFiles {
		parts = append(parts, readIdentifier(path))
	}
	return sha256.Sum256(fmt.Appendf(nil, "haltsafe/identity/1 %q", parts)), nil
}

func readIdentifier(path string) string {
	content, _ := os.ReadFile(path) // A missing or unreadable file is an empty identifier.
	return string(bytes.TrimSpace(content))
}
