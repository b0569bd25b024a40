package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
	"github.com/haltsafe/haltsafe/internal/signer/safety/lease"
	"github.com/haltsafe/haltsafe/internal/signer/transport"
)

// PrepareRecovery copies the keys of a cluster that has lost its majority to the target, from the
// lost cluster's admin home. If both are the same cluster, whose replicas have all moved, it copies nothing.
func PrepareRecovery(ctx context.Context, lost, target *Admin, options MigrateOptions) ([]registry.Key, error) {
	cluster := lost.GetRegistry().Cluster
	if cluster.ID == target.GetRegistry().Cluster.ID {
		return lost.findRetainedKeys(ctx, target, options)
	}
	areRemoved, err := lost.checkRemovedKeys(ctx, options)
	if err == nil && !areRemoved {
		err = lost.checkMajorityIsLost(ctx, options.HasNoOtherSigner)
	}
	if err != nil {
		return nil, err
	}
	keys, err := lost.findMovedKeys(options)
	if err != nil {
		return nil, err
	}
	if index := slices.IndexFunc(keys, func(key registry.Key) bool {
		// The cluster that it went to may be lost too. If not, the lease keeps the two apart.
		isNamedAgain := key.Export != nil && len(options.Keys) > 0 && !key.Export.Destination.IsZero()
		return key.Export != nil && key.Export.Destination != target.GetRegistry().Cluster.ID && !isNamedAgain
	}); index >= 0 && !options.HasNoOtherSigner {
		return nil, fmt.Errorf("key %q had already left cluster %q: name the keys to recover; %s",
			keys[index].Name, cluster.Name, exportedKeyRemedy)
	}
	if !options.WasNeverReset {
		if err := checkGenesisIsKnown(lost.GetRegistry(), keys); err != nil {
			return nil, err
		}
	}
	return copyKeys(ctx, lost, target, options, false)
}

// checkGenesisIsKnown refuses the native keys of a home that predates their first pin. They may have signed since, for
// another genesis than the one that the target pins.
func checkGenesisIsKnown(lost *registry.Registry, keys []registry.Key) error {
	var names []string
	for _, key := range keys {
		if !key.Stock && lost.TrustRoots[key.ChainID].GenesisHash.IsZero() {
			names = append(names, key.Name)
		}
	}
	if len(names) == 0 {
		return nil
	}
	return fmt.Errorf("this home names no genesis for %s, so nothing was changed: use a later backup or a key holder's "+
		"home, or add --never-reset to state %s; a false statement allows double signatures; to recover only the other "+
		"keys, add --except", describeNames("key", names), lease.NeverResetCondition)
}

func (a *Admin) checkMajorityIsLost(ctx context.Context, hasNoOtherSigner bool) error {
	all, name := a.synchronize(ctx, noKeys), a.GetRegistry().Cluster.Name
	if all.checkMajority() == nil {
		return fmt.Errorf("a majority of cluster %q is running: use `haltsafe key migrate`", name)
	}
	runningCount := all.countReachable()
	for _, reply := range all {
		if errors.Is(reply.err, transport.ErrIncompatibleRelease) {
			return fmt.Errorf("cluster %q is running another release: %w", name, reply.err)
		}
		if _, isRefused := errors.AsType[*transport.RefusalError](reply.err); isRefused {
			runningCount++
		}
	}
	if protocol.IsMajority(runningCount, len(all)) && !hasNoOtherSigner {
		return fmt.Errorf("a majority of cluster %q is running, but refuses this home: "+
			"use `haltsafe key migrate` with the current admin home, or a key holder's; "+
			"if that says that the keys were removed, name them here and add --no-other-signer", name)
	}
	return nil
}

// RecoverKeys makes the target take the keys over, and returns once it signs for all of them. It can be repeated.
func RecoverKeys(ctx context.Context, lost, target *Admin, options MigrateOptions) error {
	keys, err := PrepareRecovery(ctx, lost, target, options)
	if err != nil {
		return err
	}
	if err := target.copyAttachments(ctx, lost.GetRegistry(), keys); err != nil {
		return err
	}
	driver := &recoveryDriver{
		lost: lost.GetRegistry().Cluster, target: target, keys: keys, progress: map[protocol.KeyID]*recoveryProgress{},
		isFirstAttempt: map[protocol.KeyID]bool{},
	}
	for id, key := range lost.GetRegistry().Keys {
		driver.isFirstAttempt[id] = key.Export == nil && driver.lost.ID != target.GetRegistry().Cluster.ID
	}
	driver.takesFromAnyCluster = len(options.Keys) > 0 && driver.lost.ID == target.GetRegistry().Cluster.ID
	var markerErr error
	if driver.lost.ID != target.GetRegistry().Cluster.ID {
		// A damaged home must not prevent its recovery.
		markerErr = lost.home.RecordRecovery()
	}
	err = pollUsedKeys(ctx, options, &driver.keys, driver.pollKeys, target)
	return errors.Join(err, markerErr, recordRecovery(lost, target.GetRegistry(), keys))
}
