package server

import (
	"maps"
	"slices"
	"time"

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
	return func(frame *protocol.NodeFrame) { b.server.handleNodeFrames(node, frame) }, func() { b.server.closeNodeLink(node) }
}

func (b stockBackend) GetKeyStatus(key protocol.KeyID) (status *protocol.KeyStatus) {
	b.server.applyChange(func(now time.Duration) { status = b.server.replica.GetKeyStatus(now, key) })
	return status
}

func (b stockBackend) HandleStockProof(key protocol.KeyID, proof protocol.StockProof) {
	b.server.applyChange(func(now time.Duration) { b.server.replica.HandleStockProof(now, key, proof) })
}

func (b stockBackend) HandleStockCommit(key protocol.KeyID, height int64) {
	b.server.applyChange(func(time.Duration) { b.server.replica.HandleStockCommit(key, height) })
}

func listAttachments(contents *registry.Registry, replica string) []privval.Attachment {
	var attachments []privval.Attachment
	for _, id := range slices.Sorted(maps.Keys(contents.Attachments)) {
		entry := contents.Attachments[id]
		if key, found := contents.Keys[entry.Key]; found && !key.Removed && !entry.Removed && entry.Replica == replica {
			attachments = append(
				attachments,
				privval.Attachment{Key: key.ToProtocol(), Address: entry.Address, RPCAddress: entry.RPCAddress},
			)
		}
	}
	return attachments
}
