package home

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/haltsafe/haltsafe/internal/signer/keystore"
)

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
