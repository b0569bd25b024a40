package home

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"maps"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/configfile"
	"github.com/haltsafe/haltsafe/internal/signer/keystore"
	"github.com/haltsafe/haltsafe/internal/signer/pki"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
)

// Update carries registry entries, and private keys, from one home to another.
type Update struct {
	Registry *registry.Registry `json:"registry"`
	// Seeds are ed25519 private keys. They travel only inside TLS, between homes that hold keys.
	Seeds [][]byte `json:"seeds,omitempty"`
	// MissingKeys asks the receiver for private keys that the sender lacks.
	MissingKeys []chain.PublicKey `json:"missing_keys,omitempty"`
}

// NewUpdate returns the home's registry, the list of keys that it lacks, and those of requestedKeys
// that it has. They must come from an administrator, or from an update that RestrictUpdate has returned.
func (h *Home) NewUpdate(requestedKeys []chain.PublicKey) (Update, error) {
	update := Update{Registry: h.GetRegistry(), MissingKeys: h.ListMissingKeys()}
	if !h.HoldsKeys() {
		return update, nil
	}
	for _, publicKey := range requestedKeys {
		key, err := h.GetPrivateKey(publicKey)
		if errors.Is(err, keystore.ErrNotFound) {
			continue
		}
		if err != nil {
			return Update{}, err
		}
		update.Seeds = append(update.Seeds, ed25519.PrivateKey(key).Seed())
	}
	return update, nil
}

// RestrictUpdate returns what may be believed of an update from sender. A witness runs at a less trusted site, so
// it can neither request a private key nor have one deleted. It still passes on new keys and revocations.
func (h *Home) RestrictUpdate(update Update, sender pki.Subject) Update {
	if mayHoldKeys(h.GetRegistry(), sender) {
		return update
	}
	if update.Registry == nil {
		return Update{}
	}
	restricted := *update.Registry
	restricted.Keys = maps.Clone(restricted.Keys)
	maps.DeleteFunc(restricted.Keys, func(_ protocol.KeyID, key registry.Key) bool { return key.Removed })
	return Update{Registry: &restricted}
}

// ListMissingKeys returns the registered keys that the home should hold and does not.
func (h *Home) ListMissingKeys() []chain.PublicKey {
	if !h.HoldsKeys() {
		return nil
	}
	var missing []chain.PublicKey
	for publicKey := range h.GetRegistry().ListPublicKeys() {
		if !keystore.HasKey(h.Join(KeyDirectory), getStoredName(publicKey)) {
			missing = append(missing, publicKey)
		}
	}
	return missing
}

// Merge durably applies update, and reports whether the registry or the set of private keys changed.
func (h *Home) Merge(update Update) (bool, error) {
	if update.Registry == nil {
		return false, errors.New("update has no registry")
	}
	unlock, err := h.lockConfiguration()
	if err != nil {
		return false, err
	}
	defer unlock()
	// Another command may have changed the file since this process read it.
	if err := h.ReloadRegistry(); err != nil {
		return false, err
	}
	merged, changed := h.GetRegistry().Merge(update.Registry)
	if err := errors.Join(
		h.GetRegistry().Cluster.CheckSameRoles(update.Registry.Cluster),
		update.Registry.Validate(),
		merged.Validate(),
	); err != nil {
		return false, err
	}
	// Keys are stored before the entries that name them, and deleted after.
	stored, err := h.storeSeeds(merged, update.Seeds)
	if err != nil || !changed {
		return stored, err
	}
	if err := configfile.WriteJSON(h.Join(RegistryFile), merged, 0o600); err != nil {
		return stored, err
	}
	h.registry.Store(merged)
	return true, h.deleteRemovedKeys(merged)
}

func (h *Home) storeSeeds(contents *registry.Registry, seeds [][]byte) (stored bool, err error) {
	missing, isRegistered := map[string]keystore.PrivateKey{}, contents.ListPublicKeys()
	for _, seed := range seeds {
		if len(seed) != ed25519.SeedSize {
			return false, fmt.Errorf("private key seed has %d bytes, expected %d", len(seed), ed25519.SeedSize)
		}
		privateKey := ed25519.NewKeyFromSeed(seed)
		publicKey := chain.PublicKey(privateKey[ed25519.SeedSize:])
		name := getStoredName(publicKey)
		if isRegistered[publicKey] && !keystore.HasKey(h.Join(KeyDirectory), name) {
			missing[name] = keystore.PrivateKey(privateKey)
		}
	}
	if len(missing) == 0 {
		return false, nil
	}
	store, err := h.GetKeyStore()
	if err != nil {
		return false, err
	}
	if err := store.PutKeys(missing); err != nil {
		return true, err // Some of the keys may have been stored.
	}
	for _, key := range missing {
		h.privateKeys.Store(chain.PublicKey(key[ed25519.SeedSize:]), key)
	}
	return true, nil
}

func (h *Home) deleteRemovedKeys(contents *registry.Registry) error {
	isRegistered := contents.ListPublicKeys()
	for _, key := range contents.Keys {
		publicKey := key.PublicKey
		if isRegistered[publicKey] {
			continue
		}
		h.privateKeys.Delete(publicKey)
		if name := getStoredName(publicKey); keystore.HasKey(h.Join(KeyDirectory), name) {
			store, err := h.GetKeyStore()
			if err != nil {
				return err
			}
			if err := store.DeleteKey(name); err != nil {
				return err
			}
		}
	}
	return nil
}
