package home

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/haltsafe/haltsafe/internal/configfile"
	"github.com/haltsafe/haltsafe/internal/platform/durable"
	"github.com/haltsafe/haltsafe/internal/signer/keystore"
	"github.com/haltsafe/haltsafe/internal/signer/pki"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
)

// incompleteMarker exists while a home is being written. Such a home cannot be opened, so it holds nothing that
// exists only there, and a repeated command may replace it.
const incompleteMarker = ".haltsafe-incomplete"

// ErrNotEmpty reports a directory that cannot receive a new home.
var ErrNotEmpty = errors.New("exists and is not empty")

// Create writes the files that every home has, and a key store if it holds keys. The caller must call Complete.
func Create(
	homePath string, credential *pki.Credential, contents *registry.Registry, readSecret SecretReader,
) (*Home, error) {
	if err := beginHome(homePath); err != nil {
		return nil, err
	}
	home := &Home{Path: homePath, readSecret: readSecret}
	home.credential.Store(credential)
	home.registry.Store(contents)
	if home.HoldsKeys() {
		secret, err := readSecret()
		if err != nil {
			return nil, err
		}
		store, err := keystore.Create(home.Join(KeyDirectory), secret)
		if err != nil {
			return nil, err
		}
		home.openKeyStore = func() (*keystore.Store, error) { return store, nil }
	}
	// WriteJSON keeps the owner of an existing file.
	if err := configfile.WriteServiceFile(home.Join(RegistryFile), nil, 0o600); err != nil {
		return nil, err
	}
	if err := configfile.WriteJSON(home.Join(RegistryFile), contents, 0o600); err != nil {
		return nil, err
	}
	return home, home.SetCredential(credential)
}

// Complete lets Open accept a home that Create has begun.
func (h *Home) Complete() error { return removeDurably(h.Join(incompleteMarker)) }

func removeDurably(filePath string) error {
	if err := os.Remove(filePath); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return durable.SyncDirectory(vfs.Default, filepath.Dir(filePath))
}

func isIncomplete(homePath string) bool {
	_, err := os.Stat(filepath.Join(homePath, incompleteMarker))
	return err == nil
}

// CheckEmpty fails unless homePath is missing, an empty directory or volume, or an incomplete home.
func CheckEmpty(homePath string) error {
	entries, err := os.ReadDir(homePath)
	if errors.Is(err, fs.ErrNotExist) || isIncomplete(homePath) {
		return nil
	}
	for _, entry := range entries {
		if entry.Name() != "lost+found" {
			return fmt.Errorf("%s %w", homePath, ErrNotEmpty)
		}
	}
	return err
}

func beginHome(homePath string) error {
	if err := CheckEmpty(homePath); err != nil {
		return err
	}
	if err := configfile.CreateServiceDirectory(filepath.Join(homePath, incompleteMarker)); err != nil {
		return err
	}
	for _, name := range []string{path.Dir(RegistryFile), KeyDirectory, DataDirectory} {
		if err := os.RemoveAll(filepath.Join(homePath, name)); err != nil {
			return err
		}
	}
	return nil
}
