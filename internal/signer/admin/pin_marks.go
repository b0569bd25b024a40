package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
	"github.com/haltsafe/haltsafe/internal/signer/replication"
)

// A registry that pins another genesis must also close the slots that its keys have used for the former one: a claim on
// the new chain admits replicas with empty logs.

// A key can have signed the height after the last block, and no later one.
const firstUnusedHeightOffset = 2

func (o PinOptions) validate() error {
	const maxHeight = math.MaxInt64 - firstUnusedHeightOffset
	switch height := o.FormerHeight; {
	case height == nil || *height == 0:
	case *height < 0 || *height > maxHeight:
		return fmt.Errorf("--former-height is %d, expected 0 to %d", *height, int64(maxHeight))
	case !o.MayStopSigning:
		return errors.New("a --former-height above 0 needs --stop-signing")
	}
	return nil
}

func listNativeKeys(current *registry.Registry, chainID string) []registry.Key {
	return slices.DeleteFunc(current.ListKeys(), func(key registry.Key) bool {
		return key.ChainID != chainID || key.Stock
	})
}

// readMarks returns the fields of replication.ReadMarks from stopped, or if that is nil from the running replicas.
func (a *Admin) readMarks(
	ctx context.Context, keys []registry.Key, stopped stoppedReplicas,
) (map[protocol.KeyID][]*protocol.KeyStatus, error) {
	if stopped == nil {
		all := a.sendCommands(ctx, nil, selectKeys(keys...))
		return all.groupByKey(), all.checkMajority()
	}
	statuses := map[protocol.KeyID][]*protocol.KeyStatus{}
	for _, replica := range stopped {
		logged, err := replication.ReadMarks(a.GetRegistry().Cluster.ID, replica.records)
		if err != nil {
			return nil, fmt.Errorf("read the log of %s: %w", replica.home.Path, err)
		}
		for _, key := range keys {
			statuses[key.ID()] = append(statuses[key.ID()], cmp.Or(logged[key.ID()], &protocol.KeyStatus{}))
		}
	}
	return statuses, nil
}

// closeFormerSlots adds the marks of the keys that a pin of genesisHash takes to another genesis.
func (c *change) closeFormerSlots(
	keys []registry.Key, statuses map[protocol.KeyID][]*protocol.KeyStatus,
	existing registry.TrustRoot, genesisHash chain.Hash, formerHeight *int64,
) error {
	var unusedHeight int64
	if formerHeight != nil && *formerHeight > 0 {
		if existing.GenesisHash != genesisHash && *formerHeight < existing.Height-1 {
			return fmt.Errorf("--former-height is %d, but the replicas have verified block %d", *formerHeight, existing.Height-1)
		}
		unusedHeight = *formerHeight + firstUnusedHeightOffset
	}
	var unknownNames []string
	for _, key := range keys {
		mark, knownCount := registry.Mark{UnusedHeights: map[chain.Hash]int64{}}, 0
		for _, status := range statuses[key.ID()] {
			mark.ProtectionState = mark.Merge(status.WithoutLock())
			loggedHash := cmp.Or(status.GenesisHash, existing.GenesisHash)
			if loggedHash != genesisHash {
				mark.UnusedHeights[loggedHash] = unusedHeight
			}
			if loggedHash == genesisHash || status.HasFinalMark || slices.Contains(status.FormerGenesisHashes, genesisHash) {
				knownCount++
			}
		}
		if len(mark.UnusedHeights) == 0 {
			continue
		}
		if formerHeight == nil {
			mark.UnusedHeights = nil
			if !protocol.IsMajority(knownCount, len(c.Cluster.Members)) {
				unknownNames = append(unknownNames, key.Name)
			}
		}
		c.Marks[key.ID()] = mark
	}
	if len(unknownNames) == 0 {
		return nil
	}
	return fmt.Errorf("%s: no majority of the replicas has a complete record of what was signed before genesis hash %v, "+
		"and a vote names only the chain ID, so nothing was changed\n"+
		"repeat with --stop-signing and --former-height HEIGHT, the last block of the former chain (at least %d), "+
		"or with --former-height 0 if these keys never signed for it",
		describeNames("key", unknownNames), genesisHash, max(existing.Height-1, 0))
}

// saveMarksAboveChain covers what the keys have signed while a pin was on its way. The replicas do this too, but a
// backup may follow at once.
func (a *Admin) saveMarksAboveChain(ctx context.Context, chainID string) error {
	return a.applyChange(ctx, func(current *registry.Registry, next *change) error {
		statuses, err := a.readMarks(ctx, listNativeKeys(current, chainID), next.stopped)
		for id := range statuses {
			for _, status := range statuses[id] {
				if status.GetMarkAbove(max(current.TrustRoots[chainID].Height, status.ProvenHeight)).Height > 0 {
					next.Marks[id] = registry.Mark{ProtectionState: next.Marks[id].Merge(status.WithoutLock())}
				}
			}
		}
		return err
	})
}
