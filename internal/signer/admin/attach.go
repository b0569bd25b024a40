package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/haltsafe/haltsafe/internal/signer/cometbft/chainwatch"
	"github.com/haltsafe/haltsafe/internal/signer/cometbft/privval"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
)

// AttachmentSpec says which replica serves which key to which stock CometBFT node.
type AttachmentSpec struct {
	Key, Replica string
	// Address is the node's priv_validator_laddr, and RPCAddress its JSON-RPC URL.
	Address, RPCAddress string
	// ReferenceRPCAddress is the JSON-RPC URL of a node outside the operator's backups.
	ReferenceRPCAddress string
	// StopSigning allows Detach to remove the last connected node of a key that signs.
	StopSigning bool
}

// normalizeAddresses gives each address of an attachment the one form that replicas use.
func (s *AttachmentSpec) normalizeAddresses() (err error) {
	for _, address := range []*string{&s.RPCAddress, &s.ReferenceRPCAddress} {
		if *address == "" {
			continue
		}
		parsed, err := chainwatch.ParseAddress(*address)
		if err != nil {
			return err
		}
		*address = parsed.String()
	}
	if s.RPCAddress != "" && s.RPCAddress == s.ReferenceRPCAddress {
		return errors.New("the reference RPC is the node's own, expected one that is not restored or isolated with it")
	}
	s.Address, err = privval.NormalizeAddress(s.Address)
	return err
}

// Attach makes a replica dial a stock node. Repeating it replaces the RPC addresses that it gives.
func (a *Admin) Attach(ctx context.Context, spec AttachmentSpec) error {
	if err := spec.normalizeAddresses(); err != nil {
		return err
	}
	return a.applyChange(ctx, func(current *registry.Registry, next *change) error {
		key, err := current.FindKey(spec.Key)
		if err != nil {
			return err
		}
		index, err := current.Cluster.FindMember(spec.Replica)
		attachment := registry.Attachment{Key: key.ID(), Replica: spec.Replica, Address: spec.Address}
		existing, found := current.Attachments[attachment.GetID()]
		switch {
		case err != nil:
			return err
		case current.Cluster.Members[index].Witness:
			return fmt.Errorf("replica %q is a witness, which holds no key", spec.Replica)
		case !key.Stock:
			return fmt.Errorf("key %q is for a Haltsafe chain; a stock node needs one generated or imported with --stock",
				key.Name)
		case found && !existing.Removed && existing.Key != key.ID():
			return fmt.Errorf("replica %q already serves key %q at %s; detach that first", spec.Replica,
				current.Keys[existing.Key].Name, spec.Address)
		}
		attachment.Revision = existing.Revision + 1
		if existing.Removed {
			existing = registry.Attachment{}
		}
		// Without an RPC the key's lease would expire.
		attachment.RPCAddress = cmp.Or(spec.RPCAddress, existing.RPCAddress)
		attachment.ReferenceRPCAddress = cmp.Or(spec.ReferenceRPCAddress, existing.ReferenceRPCAddress)
		next.Attachments[attachment.GetID()] = attachment
		return nil
	})
}

// Detach ends the attachments of spec.Key. Replica and Address, if set, narrow the choice.
func (a *Admin) Detach(ctx context.Context, spec AttachmentSpec) error {
	// An earlier release stored addresses as they were typed, so one that is now invalid can still be detached.
	normalized, _ := privval.NormalizeAddress(spec.Address)
	return a.applyCheckedChange(ctx, func(current *registry.Registry, status Status, next *change) error {
		key, err := current.FindKey(spec.Key)
		if err != nil {
			return err
		}
		matches := func(attachment registry.Attachment) bool {
			return attachment.Key == key.ID() && (spec.Replica == "" || spec.Replica == attachment.Replica) &&
				(spec.Address == "" || spec.Address == attachment.Address || normalized == attachment.Address)
		}
		// One that is already removed counts, so that a repetition can finish the delivery.
		if !slices.ContainsFunc(slices.Collect(maps.Values(current.Attachments)), matches) {
			return fmt.Errorf("key %q has no attachment with replica %q and address %q", key.Name, spec.Replica, spec.Address)
		}
		if next.removeAttachments(current, matches); spec.StopSigning || len(next.Attachments) == 0 {
			return nil
		}
		if err := status.checkComplete(); err != nil {
			return fmt.Errorf("key %q may lose its last node, so repair this or add --stop-signing: %w", key.Name, err)
		}
		return checkDetachment(key, current, status.replies, next.Attachments)
	})
}

// checkDetachment fails if a validator's key that signs would lose its last connected node, or its last RPC.
func checkDetachment(
	key registry.Key, current *registry.Registry, all replies, removed map[string]registry.Attachment,
) error {
	var losesNode, keepsNode, keepsRPC bool
	for index, reply := range all {
		name := current.Cluster.Members[index].Name
		if reply.status == nil {
			// Its node signs again when the replica returns.
			for _, attachment := range removed {
				losesNode = losesNode || attachment.Replica == name
			}
			continue
		}
		for _, node := range reply.status.Attachments {
			id := registry.Attachment{Replica: name, Address: node.Address}.GetID()
			if _, isRemoved := removed[id]; isRemoved {
				losesNode = losesNode || node.Connected
			} else if node.Key.ID() == key.ID() {
				// A spare connection has no problem, and takes over.
				keepsNode = keepsNode || node.Connected || node.Problem == ""
				keepsRPC = keepsRPC || node.RPCAddress != ""
			}
		}
	}
	isSigning := slices.ContainsFunc(all.groupByKey()[key.ID()], func(status *protocol.KeyStatus) bool {
		return status.Lease.IsCurrent && (status.Lease.View.IsValidator || !status.Lease.View.IsKnown)
	})
	if isSigning && (losesNode && !keepsNode || keepsNode && !keepsRPC) {
		return fmt.Errorf("key %q would lose its last connected node or RPC, and miss every block: "+
			"attach another first, or add --stop-signing", key.Name)
	}
	return nil
}

func (c *change) removeAttachments(current *registry.Registry, matches func(registry.Attachment) bool) {
	for id, attachment := range current.Attachments {
		if !attachment.Removed && matches(attachment) {
			attachment.Revision, attachment.Removed = attachment.Revision+1, true
			c.Attachments[id] = attachment
		}
	}
}
