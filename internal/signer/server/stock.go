package server

import (
	"maps"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/lease"
	"github.com/haltsafe/haltsafe/internal/signer/privval"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
)

// stockBackend lets the privval front end use the replica as a node would.
type stockBackend struct{ server *server }

func (b stockBackend) Connect(
	deliver func(*protocol.ReplicaFrame),
) (send func(*protocol.NodeFrame), disconnect func()) {
	node := b.server.openNodeLink(deliver)
	return func(frame *protocol.NodeFrame) { b.server.handleNodeFrames(node, frame) },
		func() { b.server.closeNodeLink(node) }
}

func (b stockBackend) GetKeyStatus(key protocol.KeyID) (status *protocol.KeyStatus) {
	b.server.applyChange(func(now time.Duration) { status = b.server.replica.GetKeyStatus(now, key) })
	return status
}

func (b stockBackend) ObserveChain(chainID string, observation *lease.Observation) (awaitsHalt bool) {
	b.server.applyChange(func(now time.Duration) { awaitsHalt = b.server.replica.ObserveChain(now, chainID, observation) })
	return awaitsHalt
}

func (b stockBackend) ObserveHalt(chainID string, height int64, shown map[chain.PublicKey]chain.Position) {
	b.server.applyChange(func(now time.Duration) { b.server.replica.ObserveHalt(now, chainID, height, shown) })
}

// applyAttachments makes the replica and the front end follow the registry's stock nodes.
func (s *server) applyAttachments(contents *registry.Registry) {
	var attachments []privval.Attachment
	var watchedKeys []protocol.Key
	isWatched := map[protocol.KeyID]bool{}
	for _, id := range slices.Sorted(maps.Keys(contents.Attachments)) {
		entry := contents.Attachments[id]
		key, found := contents.Keys[entry.Key]
		if !found || key.Removed || entry.Removed {
			continue
		}
		if !isWatched[entry.Key] && (entry.RPCAddress != "" || entry.ReferenceRPCAddress != "") {
			isWatched[entry.Key] = true
			watchedKeys = append(watchedKeys, key.ToProtocol())
		}
		if entry.Replica == contents.Cluster.Members[s.index].Name {
			attachments = append(attachments, privval.Attachment{
				Key: key.ToProtocol(), Address: entry.Address,
				RPCAddress: entry.RPCAddress, ReferenceRPCAddress: entry.ReferenceRPCAddress,
			})
		}
	}
	s.applyChange(func(time.Duration) { s.replica.SetWatchedKeys(isWatched) })
	s.privval.SetAttachments(attachments, watchedKeys)
}
