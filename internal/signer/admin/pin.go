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

// PinOptions are the operator's statements about a pin of another genesis.
type PinOptions struct {
	MayStopSigning bool
	// FormerHeight, if set, is that of the last block of the former genesis. Zero says that no key has signed for it.
	FormerHeight *int64
	// UnusedKeys names the keys that never signed for the former genesis, to which FormerHeight does not apply.
	// Nil is no statement, and an empty list says that it applies to all.
	UnusedKeys []string
}

// PinTrustRoot makes the replicas verify chainID from root. Marks stay, because a vote does not name its genesis: after
// a reset under the same chain ID, a key is silent up to its mark. That is refused unless MayStopSigning is set: here
// for the running replicas, and by a stopped replica when it starts.
func (a *Admin) PinTrustRoot(ctx context.Context, chainID string, root proof.TrustRoot, options PinOptions) error {
	if err := options.validate(); err != nil {
		return err
	}
	mayStopSigning := options.MayStopSigning
	err := a.applyChange(ctx, func(current *registry.Registry, next *change) error {
		existing, found := current.TrustRoots[chainID]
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
		if !found {
			if options.getUnusedHeight() > 0 {
				return newUnknownFormerGenesisError(fmt.Sprintf("chain %q", chainID))
			}
			return nil
		}
		keys := listNativeKeys(current, chainID)
		statuses, err := a.readMarks(ctx, keys, next.stopped)
		if err == nil && !allowsReset && next.stopped == nil {
			err = checkSignedGenesis(keys, statuses, root.GenesisHash)
		}
		if err != nil {
			return err
		}
		return next.closeFormerSlots(current, chainID, statuses, pinned, options, a.home.HasRecordedRecovery())
	})
	if err != nil || !mayStopSigning {
		return err
	}
	return a.saveMarksAboveChain(ctx, chainID)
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
func checkSignedGenesis(
	keys []registry.Key, statuses map[protocol.KeyID][]*protocol.KeyStatus, genesisHash chain.Hash,
) error {
	for _, key := range keys {
		for _, status := range statuses[key.ID()] {
			if status.HighWaterMark.Height > 1 && !status.GenesisHash.IsZero() && status.GenesisHash != genesisHash {
				// An imported mark, or one from before the first pin, may belong to either genesis.
				return fmt.Errorf("the file has genesis hash %v, but the replicas have %v for chain %q, "+
					"and key %q has signed up to height %d and can never sign those heights again\n"+
					"compare the file with the nodes' first: --stop-signing stops the keys on their current chain\n"+
					"if the earlier pin was wrong, repeat with --stop-signing: the key continues above that height\n"+
					"if the chain was reset, relaunch under a new chain ID with `haltsafe key reuse`, "+
					"or generate new keys and repeat with --stop-signing",
					genesisHash, status.GenesisHash, key.ChainID, key.Name, status.HighWaterMark.Height)
			}
		}
	}
	return nil
}
