package server

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/haltsafe/haltsafe/internal/chain"
)

// PlatformUUIDVariable names the environment variable that stands in for a platform UUID that a replica cannot read.
const PlatformUUIDVariable = "HALTSAFE_PLATFORM_UUID"

// platformUUIDFile and instanceIDFiles hold identifiers that a platform assigns to a machine, and that a disk image
// therefore does not carry to another.
const platformUUIDFile = "/sys/class/dmi/id/product_uuid"

var instanceIDFiles = []string{"/sys/class/dmi/id/board_asset_tag", "/var/lib/cloud/data/instance-id"}

// readPlatformUUID returns the content of platformUUIDFile, or else explicitUUID. Both may be absent, but a UUID that
// exists must be known: a clone of the disk would otherwise have this replica's identity.
func readPlatformUUID(readFile func(string) ([]byte, error), explicitUUID string) (string, error) {
	content, err := readFile(platformUUIDFile)
	if errors.Is(err, fs.ErrPermission) && explicitUUID == "" {
		return "", fmt.Errorf("%w: without that UUID, a clone of this disk could sign beside this replica; "+
			"run `sudo chmod a+r %s` after each boot, as the systemd unit does, or set %s=$(sudo cat %[2]s) at each start",
			err, platformUUIDFile, PlatformUUIDVariable)
	}
	return strings.TrimSpace(cmp.Or(string(content), explicitUUID)), nil
}

// computeIdentity returns a value that a restart keeps and that a moved or cloned replica loses.
func computeIdentity(dataDirectory, listen, platformUUID string) (chain.Hash, error) {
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
	parts := []string{machine, absolute, listen, platformUUID}
	for _, path := range instanceIDFiles {
		parts = append(parts, readIdentifier(path))
	}
	return sha256.Sum256(fmt.Appendf(nil, "haltsafe/identity/1 %q", parts)), nil
}

// readIdentifier returns "" for a missing or unreadable file.
func readIdentifier(path string) string {
	content, _ := os.ReadFile(path)
	return string(bytes.TrimSpace(content))
}
