package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/haltsafe/haltsafe/internal/signer/home"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
)

const exportedKeyRemedy = "if no signer has that key any more, name it and add --no-other-signer"

// RemoveKeys deletes private keys from the admin home and from every replica. Their protection records stay. A key
// that may still be needed must be in the backup at backupPath. It returns the key holders that did not answer,
// which delete the keys when they reconnect. It can be repeated.
func (a *Admin) RemoveKeys(ctx context.Context, names []string, backupPath string) (absent []string, err error) {
	isInBackup, err := a.openBackup(backupPath)
	if err != nil {
		return nil, err
	}
	err = a.applyCheckedChange(ctx, func(current *registry.Registry, status Status, next *change) error {
		keyIndex := current.NewKeyIndex()
		for _, name := range names {
			key, err := keyIndex.FindKey(name)
			if errors.Is(err, registry.ErrRemoved) {
				continue
			}
			if err != nil {
				return err
			}
			key.Removed = true
			next.setKey(current, key)
		}
		next.removeAttachments(current, func(entry registry.Attachment) bool { return next.Keys[entry.Key].Removed })
		after, _ := current.Merge(next.Registry)
		isRetained := after.ListPublicKeys()
		if err := status.checkComplete(); err != nil && len(next.Keys) > 0 {
			return fmt.Errorf("the keys may be in use, so nothing was changed: %w", err)
		}
		for index, replica := range status.Replicas {
			if !replica.Witness && !status.isRunning(index) {
				absent = append(absent, replica.Name)
			}
		}
		var errs []error
		for _, key := range status.Keys {
			if next.Keys[key.ID()].Removed {
				hasCopy := isRetained[key.PublicKey] || isInBackup(key.Key)
				errs = append(errs, key.checkRemovable(hasCopy, mayHaveSigned(current, key.Key)))
			}
		}
		return errors.Join(errs...)
	})
	if errors.Is(err, errPartialDelivery) {
		return nil, fmt.Errorf("a copy of the keys may remain: %w", err)
	}
	if err != nil {
		return nil, err
	}
	return absent, nil
}

// openBackup returns a function that reports whether the backup at path, which may be "", can replace a key. It must
// decrypt the key, and name its genesis hash: a key that returns without one could sign for a second genesis.
func (a *Admin) openBackup(path string) (hasKey func(registry.Key) bool, err error) {
	if path == "" {
		return func(registry.Key) bool { return false }, nil
	}
	backup, err := home.ReadBackup(path, a.options.ReadSecret)
	if err != nil {
		return nil, err
	}
	canDecrypt, err := backup.OpenKeys(a.options.ReadSecret)
	if err != nil {
		return nil, err
	}
	archived, err := registry.Decode(backup[home.RegistryFile])
	if err != nil {
		return nil, fmt.Errorf("%s in the backup: %w", home.RegistryFile, err)
	}
	return func(key registry.Key) bool {
		pinned, isPinned := a.GetRegistry().TrustRoots[key.ChainID]
		return canDecrypt(key.PublicKey) && (!isPinned || archived.TrustRoots[key.ChainID].GenesisHash == pinned.GenesisHash)
	}, nil
}

// checkRemovedKeys reports whether the replicas have removed the named keys, which this home still holds because it
// was restored from the backup of `key remove`. It does not store their registry, which would delete the keys here.
func (a *Admin) checkRemovedKeys(ctx context.Context, options MigrateOptions) (areRemoved bool, err error) {
	names := options.Keys
	if len(names) == 0 && options.HasNoOtherSigner {
		return false, errors.New("--no-other-signer needs the name of each key that it covers")
	}
	if len(names) == 0 {
		return false, nil
	}
	reader, removedCount := a.newReader(), 0
	reader.refreshView(ctx)
	keyIndex := a.GetRegistry().NewKeyIndex()
	for _, name := range names {
		key, err := keyIndex.FindKey(name)
		current := reader.GetRegistry().Keys[key.ID()]
		if err != nil || !current.Removed {
			continue
		}
		if current.Export != nil && !options.HasNoOtherSigner {
			return false, fmt.Errorf("key %q had left the cluster before its removal: take it from its next signer; %s",
				key.Name, exportedKeyRemedy)
		}
		removedCount++
	}
	if removedCount > 0 && removedCount < len(names) {
		return false, fmt.Errorf("%d of these %d keys were removed from the cluster: recover those separately",
			removedCount, len(names))
	}
	return removedCount > 0, nil
}

// findRetainedKeys is findKeys for keys that current, another home of the cluster, must still have.
func (a *Admin) findRetainedKeys(ctx context.Context, current *Admin, options MigrateOptions) ([]registry.Key, error) {
	keys, err := a.findMovedKeys(options)
	reader := current.newReader()
	reader.refreshView(ctx)
	for _, key := range keys {
		if reader.GetRegistry().Keys[key.ID()].Removed {
			return nil, fmt.Errorf("cluster %q has removed key %q: name it and recover it to another cluster, "+
				"or name only the other keys", a.GetRegistry().Cluster.Name, key.Name)
		}
	}
	return keys, err
}

// mayHaveSigned counts revoked and detached nodes too, and the private key's entries for other chains, whose records
// are unknown once they are removed. An empty record proves nothing, since it may be restored.
func mayHaveSigned(contents *registry.Registry, key registry.Key) bool {
	for id, other := range contents.Keys {
		if other.PublicKey == key.PublicKey && id != key.ID() {
			return true
		}
	}
	for _, credential := range contents.Credentials {
		if slices.Contains(credential.Keys, key.PublicKey) {
			return true
		}
	}
	// A key that is not activated came without its history.
	return wasAttached(contents, key) || !key.Activated
}

func wasAttached(contents *registry.Registry, key registry.Key) bool {
	for _, attachment := range contents.Attachments {
		if attachment.Key == key.ID() {
			return true
		}
	}
	return false
}

// checkRemovable fails if a removal would stop the key or, without hasCopy, might destroy a validator's last copy.
// That a key has moved proves no copy: the other cluster may have removed it, and the claims here may be stale.
func (r KeyReport) checkRemovable(hasCopy, mayHaveSigned bool) error {
	switch {
	case r.Phase == PhaseLeaving || r.hasPendingClaim && !r.hasStaleClaims:
		return fmt.Errorf("key %q is migrating: repeat `haltsafe key migrate` or `export` until it succeeds", r.Name)
	case r.hasPendingClaim && hasCopy:
		return fmt.Errorf("whether key %q is migrating is unknown, because its claims are stale: connect a caught-up node",
			r.Name)
	case !r.Phase.hasLeft() && r.NodeCount > 0:
		return fmt.Errorf("key %q is in use by %d nodes of this cluster: migrate it, or stop them first",
			r.Name, r.NodeCount)
	case hasCopy || r.isUnused() && !mayHaveSigned:
		return nil
	}
	return fmt.Errorf("this cluster may have the last copy of key %q: run `haltsafe signer backup`, and repeat "+
		"with --backup FILE; a backup from before the pin of its genesis does not count", r.Name)
}
