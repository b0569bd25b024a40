package admin

import (
	"fmt"
	"slices"

	"github.com/haltsafe/haltsafe/internal/signer/cometbft/privval"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
)

// FilterStatus limits every later Status to the named keys and the keys of chainIDs, unless both are empty. A guard
// needs all keys, so only a read-only Admin may call it, and before any other method.
func (a *Admin) FilterStatus(names, chainIDs []string) {
	if !a.options.IsReadOnly {
		panic("the status of an Admin that can change the cluster must cover every key")
	}
	a.statusNames, a.statusChainIDs = names, chainIDs
}

// applyFilter takes the registry after the exchange, because another home may have given a name to another key.
func (s *Status) applyFilter(contents *registry.Registry, names, chainIDs []string) error {
	if len(names)+len(chainIDs) == 0 {
		return nil
	}
	isSelected, err := findKeyIDs(contents, names)
	if err != nil {
		return err
	}
	keys := contents.ListKeys()
	for _, chainID := range chainIDs {
		if !slices.ContainsFunc(keys, func(key registry.Key) bool { return key.ChainID == chainID }) {
			return fmt.Errorf("cluster %q has no key of chain %q", contents.Cluster.Name, chainID)
		}
	}
	for _, key := range keys {
		if slices.Contains(chainIDs, key.ChainID) {
			isSelected[key.ID()] = true
		}
	}
	s.selectKeys(isSelected)
	return nil
}

// selectKeys makes the status that of a cluster with only the selected keys.
func (s *Status) selectKeys(isSelected map[protocol.KeyID]bool) {
	s.Keys = slices.DeleteFunc(s.Keys, func(key KeyReport) bool { return !isSelected[key.ID()] })
	isOther := func(attachment privval.AttachmentStatus) bool { return !isSelected[attachment.Key.ID()] }
	for _, replica := range s.Replicas {
		if replica.Reachable {
			replica.Attachments = slices.DeleteFunc(slices.Clone(replica.Attachments), isOther)
		}
	}
	s.unlistedKeyCount = 0
	s.summarize()
}
