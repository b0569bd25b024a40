package admin

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"io"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
)

// KeySpec names a key and its chain.
type KeySpec struct {
	Name    string
	ChainID string
	// Stock marks a key of a chain that runs unmodified CometBFT.
	Stock bool
}

func (s KeySpec) newKey(seed []byte) registry.Key {
	publicKey := chain.PublicKey(ed25519.NewKeyFromSeed(seed)[ed25519.SeedSize:])
	return registry.Key{Name: s.Name, ChainID: s.ChainID, Stock: s.Stock, PublicKey: publicKey}
}

// GenerateKeys creates keys that are known never to have signed. The cluster may be running, or
// stopped beside the admin home.
func (a *Admin) GenerateKeys(ctx context.Context, specs []KeySpec) ([]registry.Key, error) {
	var keys []registry.Key
	err := a.applyChange(ctx, func(current *registry.Registry, next *change) error {
		names := map[string]bool{}
		for _, key := range current.ListKeys() {
			names[key.Name] = true
		}
		for _, spec := range specs {
			if names[spec.Name] {
				return fmt.Errorf("cluster %q already has a key %q", current.Cluster.Name, spec.Name)
			}
			names[spec.Name] = true
			seed := make([]byte, ed25519.SeedSize)
			if _, err := io.ReadFull(a.entropy, seed); err != nil {
				return fmt.Errorf("draw key %q: %w", spec.Name, err)
			}
			key := spec.newKey(seed)
			key.Activated = true
			next.setKey(current, key)
			next.seeds, next.generatedKeys = append(next.seeds, seed), append(next.generatedKeys, key.ToProtocol())
			keys = append(keys, key)
		}
		return nil
	})
	return keys, err
}

// RemoveKey deletes a private key from the admin home and from every replica. Its protection record stays.
func (a *Admin) RemoveKey(ctx context.Context, name string) error {
	return a.applyChange(ctx, func(current *registry.Registry, next *change) error {
		key, err := current.FindKey(name)
		if err != nil {
			return err
		}
		key.Removed = true
		next.setKey(current, key)
		next.removeAttachments(current, func(attachment registry.Attachment) bool { return attachment.Key == key.ID() })
		return nil
	})
}
