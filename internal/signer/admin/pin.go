package admin

import (
	"context"
	"fmt"
	"reflect"

	"github.com/haltsafe/haltsafe/internal/signer/proof"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
)

// PinTrustRoot makes the replicas verify chainID from root. Marks stay, because a vote does not name its genesis: after
// a reset under the same chain ID, a key is silent up to its mark. That is refused unless mayStopSigning is set.
func (a *Admin) PinTrustRoot(ctx context.Context, chainID string, root proof.TrustRoot, mayStopSigning bool) error {
	return a.applyChange(ctx, func(current *registry.Registry, next *change) error {
		existing, found := current.TrustRoots[chainID]
		pinned := registry.TrustRoot{Revision: existing.Revision + 1, TrustRoot: root}
		if existing.Revision == 0 || !reflect.DeepEqual(existing.TrustRoot, root) {
			next.TrustRoots[chainID] = pinned
		}
		if !found || existing.GenesisHash == root.GenesisHash || mayStopSigning {
			return nil
		}
		for _, key := range a.GetStatus(ctx).Keys {
			if key.ChainID == chainID && !key.Moved && key.HighWaterMark.Height > 1 {
				// An imported mark, or one from before the first pin, may belong to either genesis.
				return fmt.Errorf("chain %q is pinned to genesis hash %v, and key %q has signed up to height %d "+
					"and can never sign those heights again\n"+
					"if the earlier pin was wrong, repeat with --stop-signing: the key continues above that height\n"+
					"if the chain was reset, relaunch under a new chain ID with `haltsafe key reuse`, "+
					"or generate new keys and repeat with --stop-signing",
					chainID, existing.GenesisHash, key.Name, key.HighWaterMark.Height)
			}
		}
		return nil
	})
}
