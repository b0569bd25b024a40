package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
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
	case height == nil && o.UnusedKeys != nil:
		return errors.New("--unused-keys needs --former-height")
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
			status := cmp.Or(logged[key.ID()], &protocol.KeyStatus{})
			if replica.mayBeEarlierCopy {
				status.HasFinalMark, status.FormerGenesisHashes = false, nil
			}
			statuses[key.ID()] = append(statuses[key.ID()], status)
		}
	}
	return statuses, nil
}

// getUnusedHeight returns the first height that FormerHeight leaves open, or zero if it closes none.
func (o PinOptions) getUnusedHeight() int64 {
	if o.FormerHeight == nil || *o.FormerHeight == 0 {
		return 0
	}
	return *o.FormerHeight + firstUnusedHeightOffset
}

// A height without its genesis would also silence the keys on the chain that it belongs to.
func newUnknownFormerGenesisError(subject string) error {
	return fmt.Errorf("%s: this cluster knows no former genesis for --former-height, so nothing was changed\n"+
		"pin the former genesis file with --stop-signing, and then repeat this command", subject)
}

// listReplacedHashes returns the genesis hashes other than pinnedHash that the logs hold, with registryHash as default.
func listReplacedHashes(statuses []*protocol.KeyStatus, registryHash, pinnedHash chain.Hash) (hashes []chain.Hash) {
	for _, status := range statuses {
		if loggedHash := cmp.Or(status.GenesisHash, registryHash); loggedHash != pinnedHash {
			hashes = append(hashes, loggedHash)
		}
	}
	return hashes
}

func (c *change) matchesMajority(statuses []*protocol.KeyStatus, matches func(*protocol.KeyStatus) bool) bool {
	matchCount := 0
	for _, status := range statuses {
		if matches(status) {
			matchCount++
		}
	}
	return protocol.IsMajority(matchCount, len(c.Cluster.Members))
}

// closeFormerSlots adds the marks of the keys that pinned takes to another genesis. A repeated pin applies its
// FormerHeight to the last such change.
func (c *change) closeFormerSlots(
	current *registry.Registry, chainID string, statuses map[protocol.KeyID][]*protocol.KeyStatus,
	pinned registry.TrustRoot, options PinOptions, hasRecordedRecovery bool,
) error {
	existing, genesisHash, unusedHeight := current.TrustRoots[chainID], pinned.GenesisHash, options.getUnusedHeight()
	isRepeated, isStated := existing.GenesisHash == genesisHash, options.FormerHeight != nil
	if unusedHeight > 0 && !isRepeated && *options.FormerHeight < existing.Height-1 {
		return fmt.Errorf("--former-height is %d, but the replicas have verified block %d",
			*options.FormerHeight, existing.Height-1)
	}
	var unknownNames, unrecordedNames []string
	keys := listNativeKeys(current, chainID)
	for _, key := range keys {
		var mark registry.Mark
		if isRepeated {
			mark.LastReset = current.GetLastReset(key)
		} else {
			mark.LastReset.FormerGenesisHash = existing.GenesisHash
		}
		keyStatuses := statuses[key.ID()]
		wasRecovered := hasRecordedRecovery || slices.ContainsFunc(keyStatuses, func(status *protocol.KeyStatus) bool {
			return status.HasUnknownForeignHeight
		})
		hasFinalMark := func(status *protocol.KeyStatus) bool { return status.HasFinalMark && !wasRecovered }
		replacedHashes := listReplacedHashes(keyStatuses, existing.GenesisHash, genesisHash)
		if len(replacedHashes) > 0 {
			if !slices.Contains(replacedHashes, mark.LastReset.FormerGenesisHash) {
				mark.LastReset = registry.Reset{FormerGenesisHash: replacedHashes[0]}
			}
			for _, status := range keyStatuses {
				mark.ProtectionState = mark.Merge(status.WithoutLock())
			}
			if !isStated && !c.matchesMajority(keyStatuses, func(status *protocol.KeyStatus) bool {
				loggedHash := cmp.Or(status.GenesisHash, existing.GenesisHash)
				// A genesis that has a statement was left before. It has run on since, so leaving it again is no undo.
				_, wasStated := current.Marks[key.ID()].UnusedHeights[loggedHash]
				isUndo := !wasStated && !wasRecovered && slices.Contains(status.FormerGenesisHashes, genesisHash)
				return loggedHash == genesisHash || hasFinalMark(status) || isUndo
			}) {
				unknownNames = append(unknownNames, key.Name)
			}
		}
		if mark.LastReset.FormerGenesisHash.IsZero() {
			if unusedHeight > 0 && !c.matchesMajority(keyStatuses, hasFinalMark) {
				return newUnknownFormerGenesisError(fmt.Sprintf("key %q", key.Name))
			}
			continue
		}
		mark.LastReset.Revision = pinned.Revision
		if mark.HighWaterMark.Height <= 1 && !hasRecordedUse(current.Marks[key.ID()], mark.LastReset.FormerGenesisHash) {
			unrecordedNames = append(unrecordedNames, key.Name)
		}
		if isStated {
			keyHeight := unusedHeight
			if slices.Contains(options.UnusedKeys, key.Name) {
				keyHeight = 0
			}
			mark.LastReset.IsHeightStated, mark.UnusedHeights = true, map[chain.Hash]int64{}
			for _, hash := range append(replacedHashes, mark.LastReset.FormerGenesisHash) {
				mark.UnusedHeights[hash] = keyHeight
			}
		}
		c.Marks[key.ID()] = mark
	}
	if len(unknownNames) == 0 {
		return options.checkUnusedKeys(unrecordedNames, len(keys))
	}
	return fmt.Errorf("%s: no majority of the replicas has a complete record of what was signed before genesis hash %v, "+
		"and a vote names only the chain ID, so nothing was changed\n"+
		"repeat with --stop-signing and --former-height HEIGHT, the last block of the former chain (at least %d), "+
		"or with --former-height 0 if these keys never signed for it",
		describeNames("key", unknownNames), genesisHash, max(existing.Height-1, 0))
}

// hasRecordedUse reports whether mark has a signature above height 1, or a stated height for formerHash.
func hasRecordedUse(mark registry.Mark, formerHash chain.Hash) bool {
	return mark.HighWaterMark.Height > 1 || mark.UnusedHeights[formerHash] > 0
}

// checkUnusedKeys requires a statement about the keys without a recorded use. A complete, empty record exempts no key:
// it may have been rolled back, or another cluster may have recovered the key.
func (o PinOptions) checkUnusedKeys(unrecordedNames []string, keyCount int) error {
	for _, name := range o.UnusedKeys {
		if !slices.Contains(unrecordedNames, name) {
			return fmt.Errorf("--unused-keys names %q, expected a key that existed at the change of genesis and has no "+
				"recorded signature or former height, so nothing was changed", name)
		}
	}
	if o.UnusedKeys != nil || o.getUnusedHeight() == 0 || len(unrecordedNames) == 0 || keyCount == 1 {
		return nil
	}
	return fmt.Errorf("%s: no signature above height 1 is recorded, and --former-height %d would irreversibly silence "+
		"a new key up to that height, so nothing was changed\n"+
		"repeat with --unused-keys NAME,... for the keys that never signed for the former chain on any cluster, "+
		"or with --unused-keys '' if all may have signed\n"+
		"a record can be lost, and naming a key that has signed allows double signatures",
		describeNames("key", unrecordedNames), *o.FormerHeight)
}

// checkUnusedKeyIsNamed keeps the former height of other keys from silencing one that was generated for the reset.
func checkUnusedKeyIsNamed(afterReset *registry.Registry, key registry.Key, options MigrateOptions) error {
	formerHash := afterReset.GetLastReset(key).FormerGenesisHash
	isUnused := !formerHash.IsZero() && !hasRecordedUse(afterReset.Marks[key.ID()], formerHash)
	if !isUnused || len(options.Keys) > 0 || options.FormerHeight == nil || *options.FormerHeight == 0 {
		return nil
	}
	return fmt.Errorf("key %q has no recorded signature above height 1 for genesis hash %v, and --former-height %d would "+
		"silence it up to that height, so nothing was changed: repeat with --prepare and the names of the keys that "+
		"signed for it, and then recover all keys with --former-height 0", key.Name, formerHash, *options.FormerHeight)
}

// closeRecoveredSlots applies the statement of a recovery from a home that has pinned former. A stored statement
// does not suffice: the reset may have been postponed since, while the lost cluster continued to sign.
func (c *change) closeRecoveredSlots(key registry.Key, former registry.TrustRoot, statement PinOptions) error {
	if height := statement.FormerHeight; height == nil || *height > 0 && *height < former.Height-1 {
		return fmt.Errorf("key %q may have signed for genesis hash %v since another was pinned, so nothing was "+
			"changed: repeat with --former-height HEIGHT, the last block of the former chain (at least %d), "+
			"or with --former-height 0 if these keys never signed for it",
			key.Name, former.GenesisHash, max(former.Height-1, 0))
	}
	mark, heights := c.Marks[key.ID()], map[chain.Hash]int64{}
	maps.Copy(heights, mark.UnusedHeights)
	heights[former.GenesisHash] = max(heights[former.GenesisHash], statement.getUnusedHeight())
	mark.UnusedHeights = heights
	c.Marks[key.ID()] = mark
	return nil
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
