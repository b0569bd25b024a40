package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/home"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
)

// migrateStockKeys carries the record, because a stock chain has no claims.
func migrateStockKeys(ctx context.Context, source, target *Admin, keys []registry.Key, options MigrateOptions) error {
	if err := deliverStockKeys(ctx, source, target, keys); err != nil {
		return err
	}
	if err := target.waitForStockKeys(ctx, keys, options); err != nil {
		return err
	}
	// Until the third replica has its peer proof, the next migration could not pass the lease on.
	target.waitForKeys(ctx, keys, func(statuses []*protocol.KeyStatus) bool {
		isPartial := func(status *protocol.KeyStatus) bool { return status.LiveMembers < len(statuses) }
		return !slices.ContainsFunc(statuses, isPartial)
	})
	return nil
}

func deliverStockKeys(ctx context.Context, source, target *Admin, keys []registry.Key) error {
	ctx, unlock, err := lockClusters(ctx, source, target)
	if err != nil {
		return err
	}
	defer unlock()
	destination := target.GetRegistry().Cluster.ID
	keys = slices.DeleteFunc(slices.Clone(keys), func(key registry.Key) bool {
		export := source.GetRegistry().Keys[key.ID()].Export
		return export != nil && export.Destination == destination && export.Delivered
	})
	if len(keys) == 0 {
		return nil
	}
	if _, err := planAttachments(target.GetRegistry(), source.GetRegistry(), keys); err != nil {
		return err
	}
	source.waitForKeys(ctx, keys, func(statuses []*protocol.KeyStatus) bool { return !wouldLoseLease(statuses) })
	exports, err := source.exportKeys(ctx, keys, target.GetRegistry(), 0)
	if err != nil {
		return err
	}
	if _, err := target.ImportKeys(ctx, exports); errors.As(err, new(unsentError)) {
		return errors.Join(err, source.withdrawExports(ctx, keys, exports))
	} else if err != nil {
		return err
	}
	if err := target.copyAttachments(ctx, source.GetRegistry(), keys); err != nil {
		return err
	}
	return source.publishChange(ctx, planDelivery(source.GetRegistry(), keys, destination))
}

// wouldLoseLease reports whether the key has a lease that lease.CombineLeaseReleases would not
// pass on. A replica that hears no member counts too, because its peers may evict it before the retirement.
func wouldLoseLease(statuses []*protocol.KeyStatus) bool {
	hasLease := func(status *protocol.KeyStatus) bool { return status.Lease.IsCurrent }
	if !slices.ContainsFunc(statuses, hasLease) || slices.ContainsFunc(statuses, isRetired) {
		return false
	}
	return slices.ContainsFunc(statuses, func(status *protocol.KeyStatus) bool {
		return !protocol.IsMajority(status.LiveMembers, status.Replica.Count) ||
			status.Lease.Epoch != statuses[0].Lease.Epoch ||
			status.GetGroup(0).Incarnations != statuses[0].GetGroup(0).Incarnations
	})
}

// withdrawExports deletes the exports that no other cluster has received, and returns an error with the remedies. The
// keys stay retired, but their logs still count as complete. exports has an element for each of keys.
func (a *Admin) withdrawExports(ctx context.Context, keys []registry.Key, exports []KeyImport) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), majorityTimeout)
	defer cancel()
	isWithdrawn := map[uint64]bool{}
	for _, exported := range exports {
		if exported.isNewExport {
			isWithdrawn[exported.export.ID] = true
		}
	}
	err := a.editKeys(ctx, keys, func(key *registry.Key) {
		if isWithdrawn[key.GetExportID()] {
			activateKey(key)
		}
	})
	return errors.Join(err, fmt.Errorf("the keys are retired on the source: repeat the command or, for each key, %s",
		describeRetirementRemedy(keys[0])))
}

// recordRecovery marks the stock keys that the target has activated as gone in the lost cluster's home. No chain tells
// that cluster's replicas, so if they return, the next command with that home retires the keys there.
func recordRecovery(lost *Admin, target *registry.Registry, keys []registry.Key) error {
	keys = slices.DeleteFunc(slices.Clone(keys), func(key registry.Key) bool { return !target.Keys[key.ID()].Activated })
	destination := target.Cluster.ID
	next := planDelivery(lost.GetRegistry(), keys, destination)
	if next.Cluster.ID == destination {
		return nil
	}
	floors := home.RecoveryFloors{}
	for _, key := range keys {
		export := cmp.Or(next.Keys[key.ID()].Export, lost.GetRegistry().Keys[key.ID()].Export)
		// Every replica has stored the export of a migration, which has a history.
		if export != nil && export.Destination == destination && export.History == (protocol.ProtectionState{}) {
			floors[export.ID] = target.ClaimFloors[key.ID()]
		}
	}
	if delete(floors, 0); len(floors) > 0 { // Exports of 0.2.0 have no ID.
		if err := lost.home.AddRecoveryFloors(floors); err != nil {
			return err
		}
	}
	if len(next.Keys) == 0 {
		return nil
	}
	// A second recovery needs the attachments.
	clear(next.Attachments)
	return lost.mergeChange(next)
}

// planDelivery records that the stock keys among keys are in cluster destination. It also detaches their nodes, each of
// which accepts only one signer's connection.
func planDelivery(current *registry.Registry, keys []registry.Key, destination chain.Hash) *change {
	next := &change{Registry: current.NewChange()}
	for _, key := range keys {
		key = current.Keys[key.ID()]
		// A recovery has no record.
		export := *cmp.Or(key.Export, &registry.Export{ID: rand.Uint64(), Destination: destination})
		if key.Stock && export.Destination == destination && !export.Delivered {
			export.Delivered = true
			key.Activated, key.Export = false, &export
			next.setKey(current, key)
		}
	}
	next.removeAttachments(current, func(entry registry.Attachment) bool { return next.Keys[entry.Key].Export != nil })
	return next
}

// waitForStockKeys returns once the cluster holds keys on every replica, and signs for those that have a node.
func (a *Admin) waitForStockKeys(ctx context.Context, keys []registry.Key, options MigrateOptions) error {
	if len(keys) == 0 {
		return nil
	}
	isAttached := map[protocol.KeyID]bool{}
	for _, attachment := range a.GetRegistry().Attachments {
		isAttached[attachment.Key] = isAttached[attachment.Key] || !attachment.Removed
	}
	return pollUntilDone(ctx, options, func() (map[string]string, error) {
		waiting, statuses := map[string]string{}, a.readStatuses(ctx, keys...)
		for _, key := range keys {
			switch report := newKeyReport(key, a.GetRegistry().Cluster, statuses[key.ID()]); {
			case !isAttached[key.ID()] && report.hasKeyHolder:
			case slices.ContainsFunc(statuses[key.ID()], hasActiveStop):
				waiting[key.Name] = fmt.Sprintf("`haltsafe signer resume --chain-id %s --key %s` with the target's home, "+
					"once the other signer that has used this key is stopped for good", key.ChainID, key.Name)
			case !report.CanSign:
				waiting[key.Name] = report.describeFence()
			case report.NodeCount == 0:
				waiting[key.Name] = "a connection from the target to a stock node"
			}
		}
		return waiting, a.checkNotRetired(keys, statuses)
	})
}

// copyAttachments attaches the nodes that another cluster has for keys.
func (a *Admin) copyAttachments(ctx context.Context, other *registry.Registry, keys []registry.Key) error {
	current := a.GetRegistry()
	keys = slices.DeleteFunc(slices.Clone(keys), func(key registry.Key) bool {
		return current.Keys[key.ID()].Export != nil
	})
	next, err := planAttachments(current, other, keys)
	if err != nil {
		return err
	}
	return a.publishChange(ctx, next)
}

// planAttachments only adds the missing RPC addresses to an attachment that current already has.
func planAttachments(current, other *registry.Registry, keys []registry.Key) (*change, error) {
	next, isSelected := &change{Registry: current.NewChange()}, map[protocol.KeyID]bool{}
	for _, key := range keys {
		isSelected[key.ID()] = true
	}
	replicaNames := mapKeyHolders(other.Cluster, current.Cluster)
	for _, attachment := range other.Attachments {
		if !isSelected[attachment.Key] || attachment.Removed {
			continue
		}
		attachment.Replica = replicaNames[attachment.Replica]
		existing, found := current.Attachments[attachment.GetID()]
		if found && !existing.Removed {
			if existing.Key != attachment.Key {
				return nil, fmt.Errorf("replica %q of cluster %q already serves key %q at %s; detach that first",
					existing.Replica, current.Cluster.Name, current.Keys[existing.Key].Name, existing.Address)
			}
			attachment.RPCAddress = cmp.Or(existing.RPCAddress, attachment.RPCAddress)
			attachment.ReferenceRPCAddress = cmp.Or(existing.ReferenceRPCAddress, attachment.ReferenceRPCAddress)
		}
		if attachment.Revision = existing.Revision; attachment != existing {
			attachment.Revision++
			next.Attachments[attachment.GetID()] = attachment
		}
	}
	return next, nil
}

// mapKeyHolders gives each key holder of source the one of target with the same name, or else one of its own if there
// are enough, so that a key's nodes do not all depend on one replica.
func mapKeyHolders(source, target registry.Cluster) map[string]string {
	listNames := func(cluster registry.Cluster) (names []string) {
		for _, member := range cluster.Members {
			if !member.Witness {
				names = append(names, member.Name)
			}
		}
		return names
	}
	sourceNames, targetNames := listNames(source), listNames(target)
	unusedNames := slices.DeleteFunc(listNames(target), func(name string) bool {
		return slices.Contains(sourceNames, name)
	})
	mapped := map[string]string{}
	for _, name := range sourceNames {
		switch {
		case slices.Contains(targetNames, name):
			mapped[name] = name
		case len(unusedNames) > 0:
			mapped[name], unusedNames = unusedNames[0], unusedNames[1:]
		default:
			mapped[name] = targetNames[0]
		}
	}
	return mapped
}
