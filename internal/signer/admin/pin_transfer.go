package admin

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/signer/cometbft/chainwatch"
	"github.com/haltsafe/haltsafe/internal/signer/proof"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
)

// stockBlockTimeout lets the nodes of a target reach a block that those of the source have just shown.
const stockBlockTimeout = 3 * time.Second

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

// copyPins adds the trust roots and marks that source has for the private keys of keys, under every chain ID. An entry
// that does not move arrives as removed, so that its pin binds a later `key reuse`, and follows each further move.
func (c *change) copyPins(source, target *registry.Registry, keys []registry.Key) error {
	isMovedKey, isMovedEntry := map[chain.PublicKey]bool{}, map[protocol.KeyID]bool{}
	for _, key := range keys {
		isMovedKey[key.PublicKey], isMovedEntry[key.ID()] = true, true
	}
	sourcePins, targetPins := source.FindUnconfirmedPins(), target.FindUnconfirmedPins()
	for _, id := range slices.Sorted(maps.Keys(source.Keys)) {
		key := source.Keys[id]
		if !isMovedKey[key.PublicKey] {
			continue
		}
		if _, found := target.Keys[id]; !found && !isMovedEntry[id] {
			c.Keys[id] = registry.Key{
				Name: key.Name, PublicKey: key.PublicKey, ChainID: key.ChainID, Stock: key.Stock, Removed: true,
			}
		}
		if key.Stock {
			// planStockRoots treats the root of an entry that moves.
			if root := source.StockRoots[key.ChainID]; !isMovedEntry[id] && target.StockRoots[key.ChainID].Height == 0 {
				c.setStockRoot(target, key.ChainID, root)
			}
			continue
		}
		if err := sourcePins.CheckChain(key.ChainID); err != nil {
			return fmt.Errorf("cluster %q: %w", source.Cluster.Name, err)
		}
		if err := targetPins.CheckChain(key.ChainID); err != nil {
			return fmt.Errorf("cluster %q: %w", target.Cluster.Name, err)
		}
		if err := c.adoptTrustRoot(target, key, source.TrustRoots[key.ChainID].TrustRoot); err != nil {
			return err
		}
		if mark, found := source.Marks[id]; found {
			mark.LastReset = registry.Reset{} // Its revision is that of the source's pin.
			c.Marks[id] = mark
		}
	}
	return nil
}

// planStockRoots adds the roots with which stock keys arrive, by chain ID. A root that keys rely on stays, and if
// those are other keys, their RPCs must have the arriving block.
func (a *Admin) planStockRoots(
	ctx context.Context, next *change, arrivals []stockArrival, roots map[string]chainwatch.TrustRoot,
) error {
	current, isArriving := a.GetRegistry(), map[protocol.KeyID]bool{}
	for _, arrival := range arrivals {
		isArriving[arrival.key.ID()] = true
	}
	isWatched, hasOtherKey := map[string]bool{}, map[string]bool{}
	for id := range current.FindWatchedKeys() {
		chainID := current.Keys[id].ChainID
		isWatched[chainID], hasOtherKey[chainID] = true, hasOtherKey[chainID] || !isArriving[id]
	}
	for _, chainID := range slices.Sorted(maps.Keys(roots)) {
		switch root := roots[chainID]; {
		case current.StockRoots[chainID].Height == 0 || !isWatched[chainID]:
			next.setStockRoot(current, chainID, root)
		case root.Height > 0 && hasOtherKey[chainID]:
			if err := a.waitForStockBlock(ctx, chainID, root); err != nil {
				return err
			}
		}
	}
	return nil
}

// waitForStockBlock fails if the cluster has RPCs of chainID, and none shows root within stockBlockTimeout.
func (a *Admin) waitForStockBlock(ctx context.Context, chainID string, root chainwatch.TrustRoot) error {
	hasBlock := func(report chainwatch.Report) bool { return report.Error == "" }
	for started := time.Now(); ; {
		reports, all := a.inspectChain(ctx, chainID, &root)
		if slices.ContainsFunc(reports, hasBlock) || len(reports) == 0 && all.joinErrors() == nil {
			return nil
		}
		if time.Since(started) > stockBlockTimeout || !platform.Sleep(ctx, pollInterval) {
			err := all.joinErrors()
			for _, report := range reports {
				err = errors.Join(err, fmt.Errorf("RPC %s: %s", report.Address, report.Error))
			}
			return fmt.Errorf("no RPC of the target shows that it follows the chain %q for which the key has signed: %w",
				chainID, err)
		}
	}
}

// setStockRoot replaces the root that target has for a stock chain, unless root is empty.
func (c *change) setStockRoot(target *registry.Registry, chainID string, root chainwatch.TrustRoot) {
	if root.Height > 0 {
		root.Revision = target.StockRoots[chainID].Revision + 1
		c.StockRoots[chainID] = root
	}
}
