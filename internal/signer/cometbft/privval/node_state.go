package privval

import (
	"slices"

	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// GetBestNodeState returns the best state among the nodes that the replica can serve, and false if there is none.
func GetBestNodeState(nodes []AttachmentStatus) (protocol.NodeState, bool) {
	for _, state := range []protocol.NodeState{protocol.NodeCurrent, protocol.NodeUnknown, protocol.NodeBehind} {
		if slices.ContainsFunc(nodes, func(node AttachmentStatus) bool {
			// A spare connection has no problem, and takes over.
			return node.NodeState == state && (node.Connected || node.Problem == "")
		}) {
			return state, true
		}
	}
	return protocol.NodeUnknown, false
}
