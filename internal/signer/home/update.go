package home

import (
	"errors"
	"os"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/configfile"
	"github.com/haltsafe/haltsafe/internal/signer/keystore"
	"github.com/haltsafe/haltsafe/internal/signer/pki"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
)

// Update carries registry entries, and private keys, from one home to another.
type Update struct {
	Registry *registry.Registry `json:"registry"`
	// Seeds are ed25519 private keys. They travel only inside TLS, between homes that hold keys.
	Seeds [][]byte `json:"seeds,omitempty"`
	// MissingKeys asks the receiver for private keys that the sender lacks.
	MissingKeys []chain.PublicKey `json:"missing_keys,omitempty"`
	// KeyAuthorization accompanies an administrator's MissingKeys.
	KeyAuthorization []byte `json:"key_authorization,omitempty"`
	// Signed is a registry that an administrator or a key holder has signed. It travels to and from the witness.
	Signed *pki.Document `json:"signed,omitempty"`
	// Digest is set only in a delta. It is that of the whole registry's JSON, which is also the content of Signed.
	Digest chain.Hash `json:"digest,omitzero"`
	// NeedsRegistry comes alone, and answers a delta that the receiver cannot expand.
	NeedsRegistry bool `json:"needs_registry,omitempty"`
}

// NewUpdate returns the home's registry, the list of keys that it lacks, and those of requestedKeys
// that it has. They must come from an update that RestrictUpdate has returned.
func (h *Home) NewUpdate(requestedKeys []chain.PublicKey) (Update, error) {
	update := Update{Registry: h.GetRegistry(), MissingKeys: h.ListMissingKeys()}
	if !h.HoldsKeys() {
		signed, err := h.readSignedRegistry()
		update.Signed = signed
		return update, err
	}
	if subject := h.GetCredential().Subject; subject.Role == pki.RoleAdmin && len(update.MissingKeys) > 0 {
		authority, err := h.OpenAuthority()
		if err != nil {
			return Update{}, err
		}
		update.KeyAuthorization = authority.AuthorizeKeyRequests(subject)
	}
	for _, publicKey := range requestedKeys {
		key, err := h.GetPrivateKey(publicKey)
		if errors.Is(err, keystore.ErrNotFound) {
			continue
		}
		if err != nil {
			return Update{}, err
		}
		update.Seeds = append(update.Seeds, key.GetSecret())
	}
	return update, nil
}

// ListMissingKeys returns the registered keys that the home should hold and does not.
func (h *Home) ListMissingKeys() []chain.PublicKey {
	if !h.HoldsKeys() {
		return nil
	}
	var missing []chain.PublicKey
	// Merge stores keys before their entries, so this order reports no key that has just arrived.
	registered, stored := h.GetRegistry().ListPublicKeys(), keystore.ListKeyNames(h.Join(KeyDirectory))
	for publicKey := range registered {
		if _, isUnreadable := h.unreadableKeys.Load(publicKey); isUnreadable || !stored[getStoredName(publicKey)] {
			missing = append(missing, publicKey)
		}
	}
	return missing
}

// Merge durably applies update, and reports whether the registry, its signed copy or the set of private keys changed.
// It also completes the deletions of an earlier call that failed.
func (h *Home) Merge(update Update) (bool, error) {
	if update.Registry == nil {
		return false, errors.New("update has no registry")
	}
	unlock, err := h.lockConfiguration()
	if err != nil {
		return false, err
	}
	defer unlock()
	// Another process may have changed the file since this one read it.
	previous := h.GetRegistry()
	if err := h.readRegistry(); err != nil {
		return false, err
	}
	current := h.GetRegistry()
	wasReloaded, merged, hasNewEntries := !previous.Contains(current), current, false
	// Most exchanges change nothing. The same pointer then keeps its cached encoding.
	if current.Version != registry.FormatVersion || !current.Contains(update.Registry) {
		merged, hasNewEntries = current.Merge(update.Registry)
		if err := h.keepRecoveries(current, merged); err != nil {
			return wasReloaded, err
		}
	}
	err = current.Cluster.CheckSameRoles(update.Registry.Cluster)
	for _, contents := range []*registry.Registry{update.Registry, merged} {
		if contents != current {
			err = errors.Join(err, contents.Validate())
		}
	}
	if err != nil {
		return wasReloaded, err
	}
	// Keys are stored before the entries that name them, and deleted after.
	hasNewKeys, err := h.storeSeeds(merged, update.Seeds)
	if err == nil && hasNewEntries {
		err = configfile.WriteJSON(h.Join(RegistryFile), merged, 0o600)
	}
	if err != nil {
		return wasReloaded || hasNewKeys, err
	}
	h.registry.Store(merged)
	hasNewDocument, err := h.storeSignedRegistry(update.Signed)
	return wasReloaded || hasNewKeys || hasNewEntries || hasNewDocument, errors.Join(err, h.deleteRemovedKeys(merged))
}

// RewriteRegistry stores the registry file's own content again, which shows whether the disk accepts writes.
func (h *Home) RewriteRegistry() error {
	unlock, err := h.lockConfiguration()
	if err != nil {
		return err
	}
	defer unlock()
	content, err := os.ReadFile(h.Join(RegistryFile))
	if err != nil {
		return err
	}
	return configfile.WriteFile(h.Join(RegistryFile), content, 0o600)
}

func (h *Home) storeSeeds(contents *registry.Registry, seeds [][]byte) (stored bool, err error) {
	missing, isRegistered := map[string]keystore.PrivateKey{}, contents.ListPublicKeys()
	for _, seed := range seeds {
		privateKey, err := keystore.NewPrivateKey(seed)
		if err != nil {
			return false, err
		}
		publicKey := privateKey.GetPublicKey()
		name := getStoredName(publicKey)
		if isRegistered[publicKey] && !keystore.HasKey(h.Join(KeyDirectory), name) {
			missing[name] = privateKey
		} else if isRegistered[publicKey] && !h.hasKey(publicKey) {
			h.cachePrivateKey(privateKey)
			stored = true
		}
	}
	if len(missing) == 0 {
		return stored, nil
	}
	store, err := h.GetKeyStore()
	if err != nil {
		return false, err
	}
	if err := store.PutKeys(missing); err != nil {
		return true, err // Some of the keys may have been stored.
	}
	for _, key := range missing {
		h.cachePrivateKey(key)
	}
	return true, nil
}

func (h *Home) cachePrivateKey(key keystore.PrivateKey) {
	h.privateKeys.Store(key.GetPublicKey(), key)
	h.unreadableKeys.Delete(key.GetPublicKey())
}

func (h *Home) deleteRemovedKeys(contents *registry.Registry) error {
	isRegistered := contents.ListPublicKeys()
	var errs []error
	for _, key := range contents.Keys {
		if !isRegistered[key.PublicKey] {
			h.privateKeys.Delete(key.PublicKey)
			errs = append(errs, keystore.DeleteKey(h.Join(KeyDirectory), getStoredName(key.PublicKey)))
		}
	}
	if len(errs) > 0 {
		errs = append(errs, keystore.DeleteTemporaryFiles(h.Join(KeyDirectory)))
	}
	return errors.Join(errs...)
}
