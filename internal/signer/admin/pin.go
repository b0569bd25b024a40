package admin

import (
	"context"
	"fmt"
	"reflect"
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/proof"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
)

// PinTrustRoot makes the replicas verify chainID from root. Marks stay, because a vote does not name its genesis: after
// a reset under the same chain ID, a key is silent up to its mark. That is refused unless mayStopSigning is set: here
// for the running replicas, and by a stopped replica when it starts.
func (a *Admin) PinTrustRoot(ctx context.Context, chainID string, root proof.TrustRoot, mayStopSigning bool) error {
	isReset := false
	err := a.applyChange(ctx, func(current *registry.Registry, next *change) error {
		existing, found := current.TrustRoots[chainID]
		isReset = found && mayStopSigning && existing.GenesisHash != root.GenesisHash
		// A replica that has missed a reset must still follow it after a later pin of a header.
		allowsReset := mayStopSigning || existing.AllowsReset && existing.GenesisHash == root.GenesisHash
		pinned := registry.TrustRoot{Revision: existing.Revision, AllowsReset: allowsReset, TrustRoot: root}
		if existing.Revision == 0 || !reflect.DeepEqual(existing, pinned) {
			pinned.Revision++
			next.TrustRoots[chainID] = pinned
		}
		if found && !mayStopSigning && existing.IsReplacedBy(root) {
			if err := a.checkOtherChainsAreIdle(ctx, current, chainID); err != nil {
				return err
			}
		}
		if !found || allowsReset {
			return nil
		}
		keys := slices.DeleteFunc(current.ListKeys(), func(key registry.Key) bool { return key.ChainID != chainID })
		return a.checkSignedGenesis(ctx, keys, root.GenesisHash)
	})
	if err != nil || !isReset {
		return err
	}
	// The replicas do this too, but a backup may follow at once.
	return a.applyChange(ctx, func(current *registry.Registry, next *change) error {
		ctx, cancel := context.WithTimeout(ctx, statusTimeout)
		defer cancel()
		for id, statuses := range a.readStatuses(ctx, current.ListKeys()...) {
			key := current.Keys[id]
			mark := newKeyReport(key, current.Cluster, statuses).GetMarkAbove(root.Height)
			if key.ChainID == chainID && !key.Stock && mark.Height > 0 {
				next.Marks[id] = mark
			}
		}
		return nil
	})
}

// checkOtherChainsAreIdle returns an error if the restart of all replicas would stop a key of another chain.
func (a *Admin) checkOtherChainsAreIdle(ctx context.Context, current *registry.Registry, chainID string) error {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	keys := slices.DeleteFunc(current.ListKeys(), func(key registry.Key) bool { return key.ChainID == chainID })
	statuses := a.readStatuses(ctx, keys...)
	for _, key := range keys {
		if slices.ContainsFunc(statuses[key.ID()], func(status *protocol.KeyStatus) bool { return status.NodeCount > 0 }) {
			return fmt.Errorf("this pin restarts every replica, so key %q would stop signing for chain %q as after a "+
				"power loss: migrate it first, or add --stop-signing", key.Name, key.ChainID)
		}
	}
	return nil
}

// checkSignedGenesis returns an error if a running replica would refuse a pin of genesisHash. The registry cannot
// decide that, because it may hold a refused pin.
func (a *Admin) checkSignedGenesis(ctx context.Context, keys []registry.Key, genesisHash chain.Hash) error {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	statuses := a.readStatuses(ctx, keys...)
	for _, key := range keys {
		for _, status := range statuses[key.ID()] {
			if status.HighWaterMark.Height > 1 && !status.GenesisHash.IsZero() && status.GenesisHash != genesisHash {
				// An imported mark, or one from before the first pin, may belong to either genesis.
				return fmt.Errorf("the file has genesis hash %v, but the replicas have %v for chain %q, "+
					"and key %q has signed up to height %d and can never sign those heights again\n"+
					"compare the file with the nodes' first: --stop-signing discards the keys' locks and claims\n"+
					"if the earlier pin was wrong, repeat with --stop-signing: the key continues above that height\n"+
					"if the chain was reset, relaunch under a new chain ID with `haltsafe key reuse`, "+
					"or generate new keys and repeat with --stop-signing",
					genesisHash, status.GenesisHash, key.ChainID, key.Name, status.HighWaterMark.Height)
			}
		}
	}
	return nil
}
