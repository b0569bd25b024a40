package admin

import (
	"context"
	"errors"
	"fmt"

	"github.com/haltsafe/haltsafe/internal/signer/home"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
)

// RemoveKeys deletes private keys from the admin home and from every replica. Their protection records stay. A key
// that may still be needed must be in the backup at backupPath. It returns the key holders that did not answer,
// which delete the keys when they reconnect. It can be repeated.
func (a *Admin) RemoveKeys(ctx context.Context, names []string, backupPath string) (absent []string, err error) {
	var backup home.Backup
	if backupPath != "" {
		backup, err = home.ReadBackup(backupPath, a.options.ReadSecret)
		if err != nil {
			return nil, err
		}
	}
	err = a.applyChange(ctx, func(current *registry.Registry, next *change) error {
		for _, name := range names {
			key, err := current.FindKey(name)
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
		var errs []error
		for _, key := range a.GetStatus(ctx).Keys {
			if next.Keys[key.ID()].Removed {
				hasCopy := isRetained[key.PublicKey] || backup.HasKey(key.PublicKey)
				errs = append(errs, key.checkRemovable(hasCopy, hasEverHadNode(current, key.Key)))
			}
		}
		return errors.Join(errs...)
	})
	if err != nil {
		return nil, err
	}
	for index, reply := range a.synchronize(ctx, noKeys) {
		if reply.err != nil && reply.status != nil {
			return nil, fmt.Errorf("a copy of the keys may remain, so repair this and repeat the command: %w", reply.err)
		}
		if member := a.GetRegistry().Cluster.Members[index]; reply.err != nil && !member.Witness {
			absent = append(absent, member.Name)
		}
	}
	return absent, nil
}

// hasEverHadNode counts revoked and detached nodes too. An empty record proves nothing, since it may be restored.
func hasEverHadNode(contents *registry.Registry, key registry.Key) bool {
	for _, credential := range contents.Credentials {
		if credential.MayUseKey(key.ChainID, key.PublicKey) {
			return true
		}
	}
	for _, attachment := range contents.Attachments {
		if attachment.Key == key.ID() {
			return true
		}
	}
	return false
}

// checkRemovable fails if a removal would stop the key or, without hasCopy, might destroy a validator's last copy.
func (r KeyReport) checkRemovable(hasCopy, hasHadNode bool) error {
	isInAnotherCluster := r.Moved && (r.Export == nil || r.Export.Delivered)
	switch {
	case r.Leaving:
		return fmt.Errorf("key %q is migrating: repeat `haltsafe key migrate` or `export` until it succeeds", r.Name)
	case !r.Moved && r.NodeCount > 0:
		return fmt.Errorf("key %q is in use by %d nodes of this cluster: migrate it, or stop them first",
			r.Name, r.NodeCount)
	case hasCopy || isInAnotherCluster || r.isUnused() && !hasHadNode:
		return nil
	}
	return fmt.Errorf("this cluster may have the last copy of key %q: run `haltsafe signer backup`, and repeat "+
		"with --backup FILE", r.Name)
}
