package admin

import (
	"fmt"

	"github.com/haltsafe/haltsafe/internal/signer/proof"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
)

// adoptTrustRoot gives target the root with which key arrives. A key never moves between two genesis hashes.
func (c *change) adoptTrustRoot(target *registry.Registry, key registry.Key, root proof.TrustRoot) error {
	pinned, isPinned := c.TrustRoots[key.ChainID]
	if !isPinned {
		pinned, isPinned = target.TrustRoots[key.ChainID]
	}
	switch {
	case root.GenesisHash.IsZero():
	case isPinned && pinned.GenesisHash != root.GenesisHash:
		return fmt.Errorf("the target has pinned genesis hash %v for chain %q, and key %q may have signed for %v, "+
			"so nothing was changed: if the target's pin is wrong, correct it with `haltsafe signer pin` or use another "+
			"cluster; if the chain ID was reused, generate a new key",
			pinned.GenesisHash, key.ChainID, key.Name, root.GenesisHash)
	default:
		// With the target's revision, a later root of the same genesis replaces its own.
		pinned.TrustRoot = root
		c.TrustRoots[key.ChainID] = pinned
	}
	return nil
}

// copyPins adds the trust roots and marks that source has for keys.
func (c *change) copyPins(source, target *registry.Registry, keys []registry.Key, isSourceRunning bool) error {
	for _, key := range keys {
		if formerHash := source.GetFormerGenesisHash(key); !isSourceRunning && !formerHash.IsZero() {
			return fmt.Errorf("release 0.3.0 changed the genesis of key %q, which may have signed for genesis hash %v "+
				"after this home was copied, so nothing was changed: if the cluster can run with its latest homes, repeat "+
				"`haltsafe signer pin` there; otherwise rotate the validator to a new key", key.Name, formerHash)
		}
		if err := c.adoptTrustRoot(target, key, source.TrustRoots[key.ChainID].TrustRoot); err != nil {
			return err
		}
		if mark, found := source.Marks[key.ID()]; found {
			mark.LastReset = registry.Reset{} // Its revision is that of the source's pin.
			c.Marks[key.ID()] = mark
		}
	}
	return nil
}
