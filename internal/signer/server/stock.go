package server

import (
	"maps"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/cometbft/chainwatch"
	"github.com/haltsafe/haltsafe/internal/signer/cometbft/privval"
	"github.com/haltsafe/haltsafe/internal/signer/home"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
	"github.com/haltsafe/haltsafe/internal/signer/safety/lease"
)

// stockBackend lets the privval front end use the replica as a node would.
type stockBackend struct{ server *server }

func (b stockBackend) Connect(
	address string, deliver func(*protocol.ReplicaFrame),
) (send func(*protocol.NodeFrame), disconnect func()) {
	node := b.server.openNodeLink(address, false, func(frames ...*protocol.ReplicaFrame) {
		for _, frame := range frames {
			deliver(frame)
		}
	})
	return func(frame *protocol.NodeFrame) { b.server.handleNodeFrames(node, frame) },
		func() { b.server.closeNodeLink(node) }
}

func (b stockBackend) GetKeyStatus(key protocol.KeyID) (status *protocol.KeyStatus) {
	b.server.applyChange(func(now time.Duration) { status = b.server.replica.GetKeyStatus(now, key) })
	return status
}

func (b stockBackend) ObserveChain(chainID string, observation *lease.Observation) {
	b.server.applyChange(func(now time.Duration) { b.server.replica.ObserveChain(now, chainID, observation) })
}

func (b stockBackend) GetTrustRoot(chainID string) chainwatch.TrustRoot {
	return b.server.home.GetRegistry().StockRoots[chainID]
}

func (b stockBackend) ListRPCAddresses(key protocol.KeyID) (addresses []string) {
	for _, entry := range b.server.home.GetRegistry().Attachments {
		if entry.Key == key && !entry.Removed && entry.RPCAddress != "" && !slices.Contains(addresses, entry.RPCAddress) {
			addresses = append(addresses, entry.RPCAddress)
		}
	}
	return addresses
}

func (b stockBackend) SaveProgress(chainID string, root *chainwatch.TrustRoot) {
	contents := b.server.home.GetRegistry()
	change := contents.NewChange()
	if root != nil {
		if _, previousCount := b.server.countPeersByRelease(); previousCount > 0 {
			root.BlockHash = chain.Hash{} // That peer would refuse a signed registry with the field.
		}
		change.StockRoots[chainID] = *root
	}
	isWatched := contents.FindWatchedKeys()
	for id, floor := range contents.ClaimFloors {
		if !floor.IsPending || !isWatched[id] {
			continue
		}
		if status := b.GetKeyStatus(id); status != nil && status.Lease.FirstLeaseEnd > 0 {
			change.ClaimFloors[id] = lease.NewClaimFloor(status.Lease.FirstLeaseEnd)
		}
	}
	if len(change.StockRoots)+len(change.ClaimFloors) == 0 {
		return
	}
	if err := b.server.mergeUpdate(home.Update{Registry: change}); err != nil {
		b.server.Logger.Error("cannot store what the chain has shown", "chain", chainID, "error", err)
	}
}

func (b stockBackend) IsClusterUpgraded() bool {
	currentCount, _ := b.server.countPeersByRelease()
	return currentCount == len(b.server.configured.Cluster.Members)-1
}

// countPeersByRelease counts the connected peers of this release, and those of release 0.4.0.
func (s *server) countPeersByRelease() (currentCount, previousCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, links := range s.peers {
		switch {
		case len(links) == 0:
		case links[len(links)-1].connection.IsPreviousRelease():
			previousCount++
		default:
			currentCount++
		}
	}
	return currentCount, previousCount
}

// applyAttachments makes the replica and the front end follow the registry's stock nodes.
func (s *server) applyAttachments(contents *registry.Registry) {
	var attachments []privval.Attachment
	var watchedKeys []protocol.Key
	isWatched := contents.FindWatchedKeys()
	for id := range isWatched {
		watchedKeys = append(watchedKeys, contents.Keys[id].ToProtocol())
	}
	for _, id := range slices.Sorted(maps.Keys(contents.Attachments)) {
		entry := contents.Attachments[id]
		key, found := contents.Keys[entry.Key]
		if !found || key.Removed || entry.Removed || key.Export != nil && key.Export.Delivered {
			continue
		}
		if entry.Replica == contents.Cluster.Members[s.index].Name {
			attachments = append(attachments, privval.Attachment{
				Key: key.ToProtocol(), Address: entry.Address,
				RPCAddress: entry.RPCAddress, ReferenceRPCAddress: entry.ReferenceRPCAddress,
			})
		}
	}
	s.applyChange(func(now time.Duration) {
		isExported := contents.FindExportedKeys()
		for id := range isExported {
			isExported[id] = !s.hasStaleExport(contents.Keys[id], s.replica.GetKeyStatus(now, id))
		}
		s.replica.SetExportedKeys(isExported)
		s.replica.SetWatchedKeys(isWatched)
		s.replica.SetClaimFloors(contents.ClaimFloors)
		s.replica.SetStopHeights(contents.StopHeights)
		// A floor has a revision after a recovery or a reset. The key had logs then, even if this replica's do not show it.
		s.replica.SetActivatedKeys(func(id protocol.KeyID) bool {
			return contents.Keys[id].Activated || contents.ClaimFloors[id].Revision > 0
		})
	})
	s.privval.SetAttachments(attachments, watchedKeys)
}
