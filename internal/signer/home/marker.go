package home

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/haltsafe/haltsafe/internal/configfile"
	"github.com/haltsafe/haltsafe/internal/signer/keystore"
)

const markerReferenceFile = "marker.json"

// markerReference leads a command to the replica's marker, whatever its environment and its --home.
type markerReference struct {
	// HomePath has no symbolic links. A copy of the home at another path has another marker.
	HomePath   string `json:"home_path"`
	MarkerPath string `json:"marker_path"`
}

func (h *Home) resolvePath() (string, error) {
	path, err := filepath.Abs(h.Path)
	if err != nil {
		return "", err
	}
	return filepath.EvalSymlinks(path)
}

// RecordExternalMarker stores the result of CreateExternalMarker with which the replica runs.
func (h *Home) RecordExternalMarker(markerPath string) error {
	if markerPath == "" {
		return os.RemoveAll(h.Join(markerReferenceFile))
	}
	homePath, homeErr := h.resolvePath()
	markerPath, markerErr := filepath.Abs(markerPath)
	content, err := json.Marshal(markerReference{homePath, markerPath})
	if err := errors.Join(homeErr, markerErr, err); err != nil {
		return err
	}
	if recorded, _ := h.FindExternalMarker(); recorded == markerPath {
		return nil
	}
	return configfile.WriteServiceFile(h.Join(markerReferenceFile), content, 0o600)
}

// FindExternalMarker returns the path that RecordExternalMarker has stored, if that marker is readable and not empty.
func (h *Home) FindExternalMarker() (markerPath string, found bool) {
	var reference markerReference
	homePath, pathErr := h.resolvePath()
	referenceErr := configfile.ReadJSON(h.Join(markerReferenceFile), &reference)
	content, markerErr := os.ReadFile(reference.MarkerPath)
	if errors.Join(pathErr, referenceErr, markerErr) != nil || reference.HomePath != homePath || len(content) == 0 {
		return "", false
	}
	return reference.MarkerPath, true
}

// CreateExternalMarker returns the path of a file that all copies of the replica's home at its path share, or "".
func (h *Home) CreateExternalMarker(stateDirectory string) (string, error) {
	if stateDirectory == "" {
		return "", nil
	}
	replicaKey, keyErr := h.ReadReplicaKey()
	homePath, pathErr := filepath.Abs(h.Path)
	if err := errors.Join(keyErr, pathErr, os.MkdirAll(stateDirectory, 0o700)); err != nil {
		return "", err
	}
	digest := sha256.Sum256(fmt.Append(nil, keystore.PrivateKey(replicaKey).GetPublicKey(), homePath))
	path := filepath.Join(stateDirectory, fmt.Sprintf("%x.position", digest))
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return path, err
	}
	return path, file.Close()
}
