package home

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/haltsafe/haltsafe/internal/configfile"
)

const deployedMarker = "config/deployed"

// GetLocation names the machine and the path of the home. It is empty if either is unknown.
func (h *Home) GetLocation() string {
	hostName, hostErr := os.Hostname()
	path, pathErr := filepath.Abs(h.Path)
	directory, linkErr := filepath.EvalSymlinks(filepath.Dir(path))
	if errors.Join(hostErr, pathErr, linkErr) != nil {
		return ""
	}
	return hostName + ":" + filepath.Join(directory, filepath.Base(path))
}

// IsDeployed reports whether a replica has run from another home than the one beside this. That one is then a leftover.
func (h *Home) IsDeployed() bool { return h.hasMarker(deployedMarker) }

func (h *Home) hasMarker(name string) bool {
	_, err := os.Stat(h.Join(name))
	return !errors.Is(err, fs.ErrNotExist)
}

// RecordLocation notes the result of GetLocation on the running replica called name.
func (h *Home) RecordLocation(name, location string) error {
	if h.IsDeployed() || location == filepath.Join(filepath.Dir(h.GetLocation()), name) {
		return nil
	}
	return configfile.WriteFile(h.Join(deployedMarker), nil, 0o644)
}

func (h *Home) getMetricsPath(replica string) string { return h.Join("config/.metrics-" + replica) }

// ReadMetricsAddress returns the last argument of RecordMetricsAddress for replica, or "".
func (h *Home) ReadMetricsAddress(replica string) string {
	address, _ := os.ReadFile(h.getMetricsPath(replica))
	return string(address)
}

// RecordMetricsAddress keeps the address that a running replica has reported, for its successor.
func (h *Home) RecordMetricsAddress(replica, address string) error {
	if address == h.ReadMetricsAddress(replica) {
		return nil
	}
	return configfile.WriteServiceFile(h.getMetricsPath(replica), []byte(address), 0o600)
}
