package admin

import (
	"context"
	"errors"
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/home"
	"github.com/haltsafe/haltsafe/internal/signer/pki"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
	"github.com/haltsafe/haltsafe/internal/signer/safety/lease"
)

// change is a set of registry entries on its way to the replicas.
type change struct {
	*registry.Registry
	// seeds are the private keys of new entries.
	seeds [][]byte
	// generatedKeys have never signed. Only the command that drew a key can know that, so this
	// never travels with the registry.
	generatedKeys []protocol.Key
	// resumedKeys were drawn by a command that was interrupted, and so start like imported keys.
	resumedKeys []protocol.Key
	// stopped is nil unless the change goes to the homes of stopped replicas.
	stopped stoppedReplicas
}

// applyChange lets edit fill a change from the cluster's current registry, under lockCluster, and delivers it: to
// the running replicas or, if all of them are stopped beside the admin home, to their homes.
func (a *Admin) applyChange(ctx context.Context, edit func(current *registry.Registry, next *change) error) error {
	ctx, unlock, err := a.lockCluster(ctx)
	if err != nil {
		return err
	}
	defer unlock()
	var stopped stoppedReplicas
	if a.home.GetCredential().Subject.Role == pki.RoleAdmin && !a.home.IsDeployed() {
		if stopped, err = a.lockStoppedReplicas(ctx); err != nil {
			return err
		}
	}
	defer stopped.unlock()
	if stopped == nil {
		err = a.waitForMajority(ctx)
	} else {
		err = errors.Join(a.synchronizeStopped(stopped), a.home.CheckCertificate(a.home.GetCredential().Subject))
	}
	if err != nil {
		return err
	}
	next := a.newChange()
	next.stopped = stopped
	if err := edit(a.GetRegistry(), next); err != nil {
		return err
	}
	if stopped == nil {
		return a.publishChange(ctx, next)
	}
	// The logs come first: a record without a registry entry is harmless.
	if err := stopped.recordGeneratedKeys(next.generatedKeys); err != nil {
		return err
	}
	if err := a.mergeChange(next); err != nil {
		return err
	}
	if err := a.synchronizeStopped(stopped); err != nil {
		return err
	}
	if a.options.ReportOfflineChange != nil {
		a.options.ReportOfflineChange()
	}
	return nil
}

// applyCheckedChange is applyChange for an edit that depends on the state of the replicas, so it never uses stopped
// homes. Such an edit treats status as complete only after Status.checkComplete.
func (a *Admin) applyCheckedChange(
	ctx context.Context, edit func(current *registry.Registry, status Status, next *change) error,
) error {
	ctx, unlock, err := a.lockCluster(ctx)
	if err != nil {
		return err
	}
	defer unlock()
	if err := a.waitForMajority(ctx); err != nil {
		return err
	}
	status := a.waitForCompleteStatus(ctx)
	next := a.newChange()
	if err := edit(a.GetRegistry(), status, next); err != nil {
		return err
	}
	return a.publishChange(ctx, next)
}

func (a *Admin) newChange() *change { return &change{Registry: a.GetRegistry().NewChange()} }

func (a *Admin) mergeChange(next *change) error {
	next.markReusedKeys(a.GetRegistry())
	if err := a.storeInvocation(unrecordedCommand{IsOffline: next.stopped != nil}); err != nil {
		return err
	}
	_, err := a.home.Merge(home.Update{Registry: next.Registry, Seeds: next.seeds})
	return err
}

func (c *change) markReusedKeys(current *registry.Registry) {
	hasEntry, isReused := map[chain.PublicKey]bool{}, current.FindReusedKeys()
	for _, key := range current.Keys {
		hasEntry[key.PublicKey] = true
	}
	for id, key := range c.Keys {
		_, found := current.Keys[id]
		key.Reused = isReused[id] || !found && hasEntry[key.PublicKey]
		c.Keys[id] = key
	}
}

// publishChange succeeds once next is stored by a majority, and by every replica that this home or a peer hears: one
// key holder that lacks a change could still act against it. Stopped replicas learn it from their peers. The caller
// holds lockCluster from before it read the registry on which next is based.
func (a *Admin) publishChange(ctx context.Context, next *change) error {
	for _, key := range next.generatedKeys {
		if key.Stock {
			next.ClaimFloors[key.ID()] = lease.ClaimFloor{IsPending: true}
		}
	}
	if err := a.confirmLock(ctx, next); err != nil {
		return err
	}
	if err := a.mergeChange(next); err != nil {
		return err
	}
	_, deliveryErr := a.deliverRegistry(ctx, replies.checkMajority)
	newKeys := slices.Concat(next.generatedKeys, next.resumedKeys)
	if len(newKeys) == 0 || deliveryErr != nil && !errors.Is(deliveryErr, errPartialDelivery) {
		return deliveryErr
	}
	members := a.sendCommands(ctx, nil, noKeys).listMembers()
	var commands []protocol.Command
	for index, key := range newKeys {
		initialize := &protocol.Initialize{Generated: index < len(next.generatedKeys), Members: members}
		commands = append(commands, protocol.Command{Key: key.ID(), Initialize: initialize})
	}
	return errors.Join(deliveryErr, a.sendCommands(ctx, commands, noKeys).checkMajority())
}

// setKey records a new version of key.
func (c *change) setKey(current *registry.Registry, key registry.Key) {
	key.Revision = current.Keys[key.ID()].Revision + 1
	c.Keys[key.ID()] = key
}

// editKeys publishes the effect of edit on the current entries of keys, if it has any.
func (a *Admin) editKeys(ctx context.Context, keys []registry.Key, edit func(*registry.Key)) error {
	ctx, unlock, err := a.lockCluster(ctx)
	if err != nil {
		return err
	}
	defer unlock()
	current := a.GetRegistry()
	next := &change{Registry: current.NewChange()}
	for _, key := range keys {
		entry := current.Keys[key.ID()]
		if edit(&entry); entry != current.Keys[key.ID()] {
			next.setKey(current, entry)
		}
	}
	if len(next.Keys) == 0 {
		return nil
	}
	return a.publishChange(ctx, next)
}

func activateKey(key *registry.Key) { key.Activated, key.Export = true, nil }
