// Package keystore keeps consensus keys encrypted at rest.
//
// A store is a directory of age files. identity.age holds the store's age
// identities, one for each Secret that it has had, encrypted with the current
// Secret; each NAME.key.age holds one key, encrypted to the identity that was
// then the newest. Opening a store therefore stretches the passphrase once,
// however many keys it has.
package keystore

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"crypto/subtle"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"filippo.io/age"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/haltsafe/haltsafe/internal/configfile"
	"github.com/haltsafe/haltsafe/internal/platform/durable"
)

const (
	identityFileName = "identity.age"
	// KeyFileSuffix follows the name of a key.
	KeyFileSuffix = ".key.age"
	// keyHeaderFormat precedes the secret. It carries the format version, the kind of secret, and the
	// key's name so that a renamed file cannot stand in for another key.
	keyHeaderFormat = "haltsafe-key/v1 %s %s\n"
	// maxConcurrentWrites lets the syncs of many key files share a journal commit.
	maxConcurrentWrites = 32
)

var (
	// ErrExists reports an attempt to overwrite a store, a key or a secret file.
	ErrExists = errors.New("already exists")
	// ErrNotFound reports a missing store or key.
	ErrNotFound = fs.ErrNotExist
	// ErrWrongSecret reports that the data was encrypted with another secret.
	ErrWrongSecret = errors.New("wrong passphrase or identity")
	// ErrSecretChanged reports that ChangeSecret has added an identity since the store was opened.
	ErrSecretChanged = errors.New("the passphrase has changed since this process read it")

	namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,127}$`)
)

// Store is an unlocked key directory. It is safe for concurrent use.
type Store struct {
	directory  string
	identities identityList
	// identityDigest is the hash of the identity file at the time of opening.
	identityDigest string
	readFile       func(path string) ([]byte, error)
}

// Create makes an empty store in directory.
func Create(directory string, secret Secret) (*Store, error) {
	identity, err := age.GenerateHybridIdentity()
	if err != nil {
		return nil, fmt.Errorf("generate key store identity: %w", err)
	}
	ciphertext, err := secret.Encrypt(identityList{identity}.encode())
	if err != nil {
		return nil, err
	}
	if err := configfile.CreateServiceDirectory(directory); err != nil {
		return nil, fmt.Errorf("create key store: %w", err)
	}
	if err := os.Chmod(directory, 0o700); err != nil {
		return nil, fmt.Errorf("create key store: %w", err)
	}
	if err := createPrivateFile(filepath.Join(directory, identityFileName), ciphertext); err != nil {
		return nil, fmt.Errorf("create key store: %w", err)
	}
	return &Store{directory, identityList{identity}, computeDigest(ciphertext), readPrivateFile}, nil
}

// Open unlocks the store in directory.
func Open(directory string, secret Secret) (*Store, error) {
	if err := CheckPrivateMode(directory); err != nil {
		return nil, fmt.Errorf("open key store: %w", err)
	}
	// A process that was killed in PutKeys leaves files that count as stored from now on.
	if err := durable.SyncDirectory(vfs.Default, directory); err != nil {
		return nil, fmt.Errorf("open key store: %w", err)
	}
	return OpenArchived(directory, secret, readPrivateFile)
}

// OpenArchived unlocks a store whose files come from readFile, such as the one in a backup.
func OpenArchived(directory string, secret Secret, readFile func(path string) ([]byte, error)) (*Store, error) {
	path := filepath.Join(directory, identityFileName)
	ciphertext, err := readFile(path)
	if err != nil {
		return nil, fmt.Errorf("open key store: %w", err)
	}
	plaintext, err := secret.Decrypt(ciphertext)
	if err != nil {
		return nil, fmt.Errorf("unlock %s: %w", path, err)
	}
	identities := parseIdentities(plaintext)
	if identities == nil {
		return nil, fmt.Errorf("unlock %s: content is not an age identity", path)
	}
	return &Store{directory, identities, computeDigest(ciphertext), readFile}, nil
}

// PutKeys durably stores each key under its name. Storing the same key again succeeds;
// a different key under an existing name is ErrExists.
func (s *Store) PutKeys(keys map[string]PrivateKey) error {
	recipient, err := s.readRecipient()
	if err != nil {
		return err
	}
	var writers errgroup.Group
	writers.SetLimit(maxConcurrentWrites)
	for name, key := range keys {
		writers.Go(func() error { return s.writeKey(name, key, recipient) })
	}
	return errors.Join(writers.Wait(), durable.SyncDirectory(vfs.Default, s.directory))
}

func (s *Store) writeKey(name string, key PrivateKey, recipient age.Recipient) error {
	path, err := s.getKeyPath(name)
	if err != nil {
		return err
	}
	if derived, err := NewPrivateKey(key[:max(0, len(key)-ed25519.PublicKeySize)]); err != nil ||
		subtle.ConstantTimeCompare(key, derived) != 1 {
		return fmt.Errorf("key %q is not an ed25519 seed or expanded key followed by its public key", name)
	}
	plaintext := append(formatKeyHeader(name, key.HasSeed()), key.GetSecret()...)
	defer clear(plaintext)
	ciphertext, err := Secret{recipient: recipient}.Encrypt(plaintext)
	if err != nil {
		return err
	}
	err = linkPrivateFile(path, ciphertext)
	if errors.Is(err, ErrExists) {
		if existing, readErr := s.GetKey(name); readErr == nil && subtle.ConstantTimeCompare(existing, key) == 1 {
			return nil
		}
	}
	return err
}

// GetKey decrypts the key called name.
func (s *Store) GetKey(name string) (PrivateKey, error) {
	path, err := s.getKeyPath(name)
	if err != nil {
		return nil, err
	}
	ciphertext, err := s.readFile(path)
	if err != nil {
		return nil, err
	}
	plaintext, err := s.GetSecret().Decrypt(ciphertext)
	if errors.Is(err, ErrWrongSecret) {
		err = cmp.Or(s.checkSecretIsCurrent(), err)
	}
	if err != nil {
		return nil, fmt.Errorf("decrypt %s: %w", path, err)
	}
	defer clear(plaintext)
	for _, hasSeed := range []bool{true, false} {
		if secret, hasHeader := bytes.CutPrefix(plaintext, formatKeyHeader(name, hasSeed)); hasHeader {
			return NewPrivateKey(secret)
		}
	}
	return nil, fmt.Errorf("%s does not hold a version 1 key named %q", path, name)
}

func formatKeyHeader(name string, hasSeed bool) []byte {
	if hasSeed {
		return fmt.Appendf(nil, keyHeaderFormat, "ed25519", name)
	}
	return fmt.Appendf(nil, keyHeaderFormat, "ed25519-expanded", name)
}

// GetSecret returns the secret with which the store encrypts its keys.
func (s *Store) GetSecret() Secret { return Secret{s.identities, s.identities[0].Recipient()} }

// DeleteKey durably removes the key called name from the store in directory, if it exists.
func DeleteKey(directory, name string) error {
	path, err := (&Store{directory: directory}).getKeyPath(name)
	if err != nil {
		return err
	}
	// On a read-only file system, removing a file fails even if it is missing.
	if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err := os.Remove(path); err != nil {
		return fmt.Errorf("delete key %q: %w", name, err)
	}
	return durable.SyncDirectory(vfs.Default, directory)
}

func (s *Store) getKeyPath(name string) (string, error) {
	if !namePattern.MatchString(name) {
		return "", fmt.Errorf(
			"key name %q is invalid: expected 1 to 128 letters, digits, '.', '_' or '-', starting with a letter or digit",
			name,
		)
	}
	return filepath.Join(s.directory, name+KeyFileSuffix), nil
}

// ListKeyNames is HasKey for all keys. An unreadable directory has none.
func ListKeyNames(directory string) map[string]bool {
	entries, _ := os.ReadDir(directory)
	names := make(map[string]bool, len(entries))
	for _, entry := range entries {
		name, isKey := strings.CutSuffix(entry.Name(), KeyFileSuffix)
		if isKey && (entry.Type().IsRegular() || HasKey(directory, name)) {
			names[name] = true
		}
	}
	return names
}

// HasKey reports whether the store in directory has a key called name, without unlocking it.
func HasKey(directory, name string) bool {
	path, err := (&Store{directory: directory}).getKeyPath(name)
	if err == nil {
		_, err = os.Stat(path)
	}
	return err == nil
}
