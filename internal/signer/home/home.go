// Package home reads and writes the home directory of a signer replica or of an administrator:
//
//	config/signer.toml     local settings (replicas)
//	config/credential.pem  TLS certificate and key
//	config/replica.key     key that signs custody claims (replicas)
//	config/replica.pub     its public key, by which a backup detects damage
//	config/authority.age   certificate authority, encrypted (administrator)
//	config/registry.json   this home's copy of the cluster's registry
//	config/relayed.json    the registry as an administrator or a key holder last signed it (witness)
//	config/deployed        exists once a replica has run from elsewhere than beside this home (administrator)
//	keys/                  encrypted consensus keys (not on a witness)
//	data/                  protection log (replicas)
//	marker.json            path of the log's external marker (replicas)
//	journal/               signatures, missed blocks and commands (replicas)
//	journal-copies/        the journals of the other replicas (replicas)
package home

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/configfile"
	"github.com/haltsafe/haltsafe/internal/signer/keystore"
	"github.com/haltsafe/haltsafe/internal/signer/pki"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
)

// Paths inside a home directory.
const (
	ConfigFile           = "config/signer.toml"
	CredentialFile       = "config/credential.pem"
	ReplicaKeyFile       = "config/replica.key"
	RegistryFile         = "config/registry.json"
	KeyDirectory         = "keys"
	DataDirectory        = "data"
	JournalDirectory     = "journal"
	JournalCopyDirectory = "journal-copies"
	AuditDirectory       = "audit"
	AuditCopyDirectory   = "audit-copies"

	replicaPublicKeyFile = "config/replica.pub"
	authorityFile        = "config/authority.age"
	signedRegistryFile   = "config/relayed.json"
)

// SecretReader supplies the secret that unlocks a key store. It is called at most once per Home,
// and only when a private key is needed.
type SecretReader func() (keystore.Secret, error)

// Home is an open home directory. It is safe for concurrent use.
type Home struct {
	// deltaBases has a *registry.Registry for each replica name.
	deltaBases sync.Map

	Path string

	credential   atomic.Pointer[pki.Credential]
	registry     atomic.Pointer[registry.Registry]
	readSecret   SecretReader
	openKeyStore func() (*keystore.Store, error)
	// privateKeys holds each keystore.PrivateKey that this process has read or written, by public key.
	privateKeys sync.Map
	// unreadableKeys holds the public keys that another process has stored under a later passphrase.
	unreadableKeys sync.Map
	// revokedSerials holds the revocations that this process enforces even if it cannot store them.
	revokedSerials sync.Map
}

// Open reads the home directory at path.
func Open(path string, readSecret SecretReader) (*Home, error) {
	if isIncomplete(path) {
		return nil, fmt.Errorf("%s is incomplete: repeat the command that was writing it", path)
	}
	home := &Home{Path: path, readSecret: sync.OnceValues(readSecret)}
	home.openKeyStore = sync.OnceValues(func() (*keystore.Store, error) {
		secret, err := home.readSecret()
		if err != nil {
			return nil, err
		}
		return keystore.Open(home.Join(KeyDirectory), secret)
	})
	if err := home.readCredential(); err != nil {
		return nil, err
	}
	return home, home.readRegistry()
}

// Reload reads the credential and the registry again, for use after another process has changed them.
func (h *Home) Reload() error { return errors.Join(h.readCredential(), h.ReloadRegistry()) }

func (h *Home) readCredential() error {
	text, err := h.ReadPrivateFile(CredentialFile)
	if errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("%s is not a signer home, which `haltsafe signer init` creates: %w", h.Path, err)
	}
	if err != nil {
		return err
	}
	credential, err := pki.ParseCredential(text)
	if err != nil {
		return fmt.Errorf("%s: %w", h.Join(CredentialFile), err)
	}
	h.credential.Store(credential)
	return nil
}

// Join returns the path of name inside the home.
func (h *Home) Join(name string) string { return filepath.Join(h.Path, filepath.FromSlash(name)) }

// ReadPrivateFile reads a text file of the home, and refuses one that other users can access.
func (h *Home) ReadPrivateFile(name string) ([]byte, error) {
	if err := keystore.CheckPrivateMode(h.Join(name)); err != nil {
		return nil, err
	}
	return configfile.ReadText(h.Join(name))
}

// GetCredential returns the home's current TLS credential.
func (h *Home) GetCredential() *pki.Credential { return h.credential.Load() }

// SetCredential durably replaces the home's TLS credential.
func (h *Home) SetCredential(credential *pki.Credential) error {
	if err := configfile.WriteServiceFile(h.Join(CredentialFile), credential.EncodePEM(), 0o600); err != nil {
		return err
	}
	h.credential.Store(credential)
	return nil
}

// GetRegistry returns the current registry, which the caller must not modify.
func (h *Home) GetRegistry() *registry.Registry { return h.registry.Load() }

// ReloadRegistry reads the registry file again, for use after another process has changed it.
func (h *Home) ReloadRegistry() error {
	unlock, err := h.lockConfiguration()
	if err != nil {
		return err
	}
	defer unlock()
	return h.readRegistry()
}

func (h *Home) readRegistry() error {
	text, err := configfile.ReadText(h.Join(RegistryFile))
	if err != nil {
		return err
	}
	contents, err := decodeRegistry(text)
	if err != nil {
		return fmt.Errorf("%s: %w", h.Join(RegistryFile), err)
	}
	h.registry.Store(contents)
	return nil
}

// decodedRegistries is keyed by the hash of their text. Every exchange reads the same few texts again.
var decodedRegistries, _ = lru.New[[sha256.Size]byte, *registry.Registry](4) // It fails only for a size below 1.

func decodeRegistry(text []byte) (*registry.Registry, error) {
	digest := sha256.Sum256(text)
	if cached, found := decodedRegistries.Get(digest); found {
		return cached, nil
	}
	contents, err := registry.Decode(text)
	if err == nil {
		decodedRegistries.Add(digest, contents)
	}
	return contents, err
}

// HoldsKeys reports whether the home belongs to an administrator or to a key-holding replica.
func (h *Home) HoldsKeys() bool {
	return h.GetRegistry().MayHoldKeys(h.GetCredential().Subject)
}

// GetKeyStore unlocks the key store on first use.
func (h *Home) GetKeyStore() (*keystore.Store, error) {
	if !h.HoldsKeys() {
		return nil, fmt.Errorf("%s is the home of a witness, which holds no keys", h.Path)
	}
	return h.openKeyStore()
}

// GetPrivateKey returns one consensus key, which the caller must not modify. It decrypts each at most once.
func (h *Home) GetPrivateKey(publicKey chain.PublicKey) (keystore.PrivateKey, error) {
	if key, found := h.privateKeys.Load(publicKey); found {
		return key.(keystore.PrivateKey), nil
	}
	store, err := h.GetKeyStore()
	if err != nil {
		return nil, err
	}
	key, err := store.GetKey(getStoredName(publicKey))
	if err == nil {
		h.privateKeys.Store(publicKey, key)
	} else if errors.Is(err, keystore.ErrSecretChanged) {
		h.unreadableKeys.Store(publicKey, true)
		err = errors.Join(err, keystore.ErrNotFound)
	}
	return key, err
}

func (h *Home) hasKey(publicKey chain.PublicKey) bool {
	_, isUnreadable := h.unreadableKeys.Load(publicKey)
	return !isUnreadable && keystore.HasKey(h.Join(KeyDirectory), getStoredName(publicKey))
}

// PreloadPrivateKeys decrypts keys on all cores. GetPrivateKey reports any failure.
func (h *Home) PreloadPrivateKeys(keys []registry.Key) {
	var readers errgroup.Group
	readers.SetLimit(runtime.GOMAXPROCS(0))
	for _, key := range keys {
		readers.Go(func() error {
			_, err := h.GetPrivateKey(key.PublicKey)
			return err
		})
	}
	_ = readers.Wait()
}

// getStoredName names a key in the key store by its address, because a key's name can be reused.
func getStoredName(publicKey chain.PublicKey) string { return publicKey.Address().String() }

// ChangeSecret makes secret the one that unlocks the key store. It succeeds if that is already so.
func (h *Home) ChangeSecret(secret keystore.Secret) error {
	store, err := h.GetKeyStore()
	if errors.Is(err, keystore.ErrWrongSecret) {
		store, err = keystore.Open(h.Join(KeyDirectory), secret)
	}
	if err != nil {
		return err
	}
	unlock, err := h.lockConfiguration()
	if err != nil {
		return err
	}
	defer unlock()
	return store.ChangeSecret(secret)
}
