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

// PinOptions describe a pin, and hold the operator's statements about one of another genesis.
type PinOptions struct {
	// MayStopSigning allows the restart of replicas that sign for another chain.
	MayStopSigning bool
	// WasNeverLaunched states that the genesis which the pin replaces has never had a block.
	WasNeverLaunched bool
	// HasLatestHomes is the statement of registry.UnconfirmedPinRemedy.
	HasLatestHomes bool
	// InitialHeight is that of the genesis file, or zero for 1.
	InitialHeight int64
}

// PinTrustRoot makes the replicas verify chainID from root. The genesis hash of an earlier pin changes only as
// checkCorrection allows, and the slots that the keys have used stay closed.
func (a *Admin) PinTrustRoot(ctx context.Context, chainID string, root proof.TrustRoot, options PinOptions) error {
	return a.applyChange(ctx, func(current *registry.Registry, next *change) error {
		records, err := a.readChainRecords(ctx, current, chainID, next.stopped == nil)
		if err != nil {
			return err
		}
		if options.InitialHeight > 1 && current.TrustRoots[chainID].GenesisHash != root.GenesisHash {
			err = records.checkFirstPin(root.Height)
		}
		if err := cmp.Or(next.planPin(records, root, options), err); err != nil {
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
	unconfirmedErr := records.contents.FindUnconfirmedPins().CheckChain(records.chainID)
	isGenesis := root.Height <= max(1, options.InitialHeight)
	var err error
	switch {
	case !found || existing.GenesisHash == root.GenesisHash:
		// A replica that has missed a reset of release 0.3.0 must still follow it.
		if pinned.AllowsReset = existing.AllowsReset; !pinned.AllowsReset {
			err = records.checkReplicasAccept(root.GenesisHash)
		}
		if unconfirmedErr != nil {
			err = cmp.Or(err, records.checkResetIsComplete(root.GenesisHash))
		} else if isGenesis && root.Height < existing.Height && !options.WasNeverLaunched {
			// A repeated pin of the genesis file must not take a later root out of the homes and their backups.
			pinned.TrustRoot = existing.TrustRoot
		}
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
	if unconfirmedErr != nil {
		if !options.HasLatestHomes {
			return cmp.Or(err, unconfirmedErr)
		}
		pinned.Revision = max(pinned.Revision, registry.FirstConfirmedRevision)
		c.addMarksAboveChain(records)
	}
	if existing.Revision == 0 || !reflect.DeepEqual(existing, pinned) || unconfirmedErr != nil {
		pinned.Revision++
		c.TrustRoots[records.chainID] = pinned
	}
	return err
}

// addMarksAboveChain puts into the change what release 0.2.0 left only in the logs. Claims cover the lower marks.
func (c *change) addMarksAboveChain(records chainRecords) {
	for id, statuses := range records.statuses {
		for _, status := range statuses {
			if status.GetMarkAbove(status.ProvenHeight).Height > 0 {
				c.Marks[id] = registry.Mark{ProtectionState: c.Marks[id].Merge(status.WithoutLock())}
			}
		}
	}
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
