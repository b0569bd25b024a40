package admin

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"io"
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
)

// KeySpec names a key and its chain.
type KeySpec struct {
	Name    string
	ChainID string
	// Stock marks a key of a chain that runs unmodified CometBFT.
	Stock bool
}

func (s KeySpec) newKey(publicKey chain.PublicKey) registry.Key {
	return registry.Key{Name: s.Name, ChainID: s.ChainID, Stock: s.Stock, PublicKey: publicKey}
}

// GenerateKeys creates keys that are known never to have signed. The cluster may be running, or
// stopped beside the admin home. A repetition returns the keys that the cluster already has under those names.
func (a *Admin) GenerateKeys(ctx context.Context, specs []KeySpec) ([]registry.Key, error) {
	var keys []registry.Key
	err := a.applyChange(ctx, func(current *registry.Registry, next *change) error {
		keysByName := map[string]registry.Key{}
		for _, key := range current.ListKeys() {
			keysByName[key.Name] = key
		}
		for _, spec := range specs {
			key, exists := keysByName[spec.Name]
			if exists && (spec != KeySpec{key.Name, key.ChainID, key.Stock} || key.Export != nil) {
				return fmt.Errorf("cluster %q already has a key %q, which is for another chain or kind of chain, has left, "+
					"or is named twice", current.Cluster.Name, spec.Name)
			}
			if exists && key.Generating {
				next.resumedKeys = append(next.resumedKeys, key.ToProtocol())
			} else if !exists {
				seed := make([]byte, ed25519.SeedSize)
				if _, err := io.ReadFull(a.entropy, seed); err != nil {
					return fmt.Errorf("draw key %q: %w", spec.Name, err)
				}
				key = spec.newKey(chain.PublicKey(ed25519.NewKeyFromSeed(seed)[ed25519.SeedSize:]))
				if err := checkStockKeyAllowed(current.Cluster, key); err != nil {
					return err
				}
				key.Activated = true
				key.Generating = true
				next.setKey(current, key)
				next.seeds = append(next.seeds, seed)
				next.generatedKeys = append(next.generatedKeys, key.ToProtocol())
			}
			keysByName[spec.Name] = registry.Key{}
			keys = append(keys, key)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	if !slices.ContainsFunc(keys, func(key registry.Key) bool { return key.Generating }) {
		return keys, nil
	}
	// Until the third replica has its peer proof, a failure of either other one would end a stock key's first lease.
	stockKeys := slices.DeleteFunc(slices.Clone(keys), func(key registry.Key) bool {
		return !key.Stock || !key.Generating
	})
	a.waitForKeys(ctx, stockKeys, func(statuses []*protocol.KeyStatus) bool {
		return !slices.ContainsFunc(statuses, func(status *protocol.KeyStatus) bool {
			return status.LiveMembers < len(statuses) || !status.Lease.IsEpochDurable
		})
	})
	return keys, a.applyChange(ctx, func(current *registry.Registry, next *change) error {
		for index := range keys {
			if keys[index].Generating {
				keys[index].Generating = false
				next.setKey(current, keys[index])
			}
		}
		return nil
	})
}

// ReuseKeys adds the private key called sources[index] as specs[index], with a separate record.
func (a *Admin) ReuseKeys(ctx context.Context, specs []KeySpec, sources []string) ([]registry.Key, error) {
	keys, err := a.findKeys(sources)
	if err != nil {
		return nil, err
	}
	imports, err := a.readKeys(keys)
	if err != nil {
		return nil, err
	}
	for index := range imports {
		imports[index].KeySpec = specs[index]
	}
	return a.ImportKeys(ctx, imports)
}
