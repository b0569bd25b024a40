package admin

import (
	"cmp"
	"context"
	"fmt"
	"reflect"
	"slices"

	"github.com/haltsafe/haltsafe/internal/signer/proof"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
)

// PinOptions are the operator's statements about a pin of another genesis.
type PinOptions struct {
	// MayStopSigning allows the restart of replicas that sign for another chain.
	MayStopSigning bool
	// WasNeverLaunched states that the genesis which the pin replaces has never had a block.
	WasNeverLaunched bool
}

// PinTrustRoot makes the replicas verify chainID from root. The genesis hash of an earlier pin changes only as
// checkCorrection allows, and the slots that the keys have used stay closed.
func (a *Admin) PinTrustRoot(ctx context.Context, chainID string, root proof.TrustRoot, options PinOptions) error {
	return a.applyChange(ctx, func(current *registry.Registry, next *change) error {
		records, err := a.readChainRecords(ctx, current, chainID, next.stopped == nil)
		if err != nil {
			return err
		}
		if err := next.planPin(records, root, options); err != nil {
			return err
		}
		if existing, found := current.TrustRoots[chainID]; found && existing.IsReplacedBy(root) && !options.MayStopSigning {
			return a.checkOtherChainsAreIdle(ctx, current, chainID)
		}
		return nil
	})
}

func (a *Admin) readChainRecords(
	ctx context.Context, current *registry.Registry, chainID string, areReplicasRunning bool,
) (chainRecords, error) {
	records := chainRecords{contents: current, chainID: chainID, hasRecordedRecovery: a.home.HasRecordedRecovery()}
	records.keys = slices.DeleteFunc(current.ListKeys(), func(key registry.Key) bool {
		return key.ChainID != chainID || key.Stock
	})
	if !areReplicasRunning {
		return records, nil
	}
	all := a.sendCommands(ctx, nil, selectKeys(records.keys...))
	records.statuses = all.groupByKey()
	return records, all.checkMajority()
}

// planPin adds root to the change, unless records forbid it.
func (c *change) planPin(records chainRecords, root proof.TrustRoot, options PinOptions) error {
	existing, found := records.contents.TrustRoots[records.chainID]
	pinned := registry.TrustRoot{Revision: existing.Revision, TrustRoot: root}
	var err error
	switch {
	case !found || existing.GenesisHash == root.GenesisHash:
		// A replica that has missed a reset of release 0.3.0 must still follow it.
		if pinned.AllowsReset = existing.AllowsReset; !pinned.AllowsReset {
			err = records.checkReplicasAccept(root.GenesisHash)
		}
		err = cmp.Or(err, records.checkResetIsComplete(root.GenesisHash))
	case records.isRetainedGenesis(root.GenesisHash):
	default:
		err = records.checkCorrection(root.GenesisHash, options)
		// No proof from the corrected chain would close these slots for a replica that loses its log.
		for _, key := range records.keys {
			for _, status := range records.statuses[key.ID()] {
				c.Marks[key.ID()] = registry.Mark{ProtectionState: c.Marks[key.ID()].Merge(status.WithoutLock())}
			}
		}
	}
	hasReset := func(key registry.Key) bool { return !records.contents.GetFormerGenesisHash(key).IsZero() }
	if existing.Revision == 0 || !reflect.DeepEqual(existing, pinned) || slices.ContainsFunc(records.keys, hasReset) {
		pinned.Revision++
		c.TrustRoots[records.chainID] = pinned
	}
	return err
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
