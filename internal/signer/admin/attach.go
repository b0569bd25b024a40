package admin

import (
	"context"
	"fmt"
	"slices"

	"github.com/haltsafe/haltsafe/internal/signer/privval"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
)

// AttachmentSpec says which replica serves which key to which stock CometBFT node.
type AttachmentSpec struct {
	Key, Replica string
	// Address is the node's priv_validator_laddr, and RPCAddress its optional JSON-RPC URL.
	Address, RPCAddress string
}

// Attach makes a replica dial a stock node. Repeating it replaces the RPC address.
func (a *Admin) Attach(ctx context.Context, spec AttachmentSpec) error {
	if err := privval.ValidateAddress(spec.Address); err != nil {
		return err
	}
	return a.applyChange(ctx, func(current *registry.Registry, next *change) error {
		key, err := current.FindKey(spec.Key)
		if err != nil {
			return err
		}
		index, err := current.Cluster.FindMember(spec.Replica)
		attachment := registry.Attachment{
			Key:        key.ID(),
			Replica:    spec.Replica,
			Address:    spec.Address,
			RPCAddress: spec.RPCAddress,
		}
		existing, found := current.Attachments[attachment.GetID()]
		switch {
		case err != nil:
			return err
		case current.Cluster.Members[index].Witness:
			return fmt.Errorf("replica %q is a witness, which holds no key", spec.Replica)
		case !key.Stock:
			return fmt.Errorf(
				"key %q is for a Haltsafe chain; a stock node needs one generated or imported with --stock",
				key.Name,
			)
		case found && !existing.Removed && existing.Key != key.ID():
			return fmt.Errorf(
				"replica %q already serves key %q at %s; detach that first",
				spec.Replica,
				current.Keys[existing.Key].Name,
				spec.Address,
			)
		}
		attachment.Revision = existing.Revision + 1
		next.Attachments[attachment.GetID()] = attachment
		return nil
	})
}

// Detach ends the attachments of spec.Key. Replica and Address, if set, narrow the choice.
func (a *Admin) Detach(ctx context.Context, spec AttachmentSpec) error {
	return a.applyChange(ctx, func(current *registry.Registry, next *change) error {
		key, err := current.FindKey(spec.Key)
		if err != nil {
			return err
		}
		next.removeAttachments(current, func(attachment registry.Attachment) bool {
			return attachment.Key == key.ID() &&
				(spec.Replica == "" || spec.Replica == attachment.Replica) && (spec.Address == "" || spec.Address == attachment.Address)
		})
		if len(next.Attachments) == 0 {
			return fmt.Errorf("key %q has no attachment with replica %q and address %q", key.Name, spec.Replica, spec.Address)
		}
		return nil
	})
}

func (c *change) removeAttachments(current *registry.Registry, matches func(registry.Attachment) bool) {
	for id, attachment := range current.Attachments {
		if !attachment.Removed && matches(attachment) {
			attachment.Revision, attachment.Removed = attachment.Revision+1, true
			c.Attachments[id] = attachment
		}
	}
}

// copyAttachments attaches the nodes that another cluster has for keys: each through the replica of
// the same name if that holds keys, and otherwise through the first that does.
func (a *Admin) copyAttachments(ctx context.Context, other *registry.Registry, keys []registry.Key) error {
	current, isSelected := a.GetRegistry(), map[protocol.KeyID]bool{}
	for _, key := range keys {
		isSelected[key.ID()] = true
	}
	members, next := current.Cluster.Members, &change{Registry: current.NewChange()}
	for _, attachment := range other.Attachments {
		if index, err := current.Cluster.FindMember(attachment.Replica); err != nil || members[index].Witness {
			attachment.Replica = members[slices.IndexFunc(members, func(member registry.Member) bool { return !member.Witness })].Name
		}
		if existing, found := current.Attachments[attachment.GetID()]; isSelected[attachment.Key] && !attachment.Removed &&
			(!found || existing.Removed) {
			attachment.Revision = existing.Revision + 1
			next.Attachments[attachment.GetID()] = attachment
		}
	}
	return a.publishChange(ctx, next)
}
