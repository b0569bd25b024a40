package admin

import (
	"slices"

	"github.com/haltsafe/haltsafe/internal/signer/privval"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// applyStockNodes considers that a stock node reports no height, and reaches only the replicas that it is attached to.
func (r *KeyReport) applyStockNodes(replicas []ReplicaReport, statuses []*protocol.KeyStatus) {
	if !r.Stock || !r.hasKeyHolder {
		return
	}
	r.Signing = r.Signing && slices.ContainsFunc(statuses, func(status *protocol.KeyStatus) bool {
		return status.NodeCount > 0 && !status.Lease.IsIdle
	})
	if r.NodeCount > 0 {
		r.SpareReplicaCount = min(r.SpareReplicaCount, max(0, len(r.listAttachedIndexes(replicas))-1))
	}
}

// listAttachedIndexes returns the indexes of the replicas that can serve a node of a stock key.
func (r KeyReport) listAttachedIndexes(replicas []ReplicaReport) (indexes []int) {
	// A spare connection has no problem, and takes over.
	isUsable := func(node privval.AttachmentStatus) bool {
		return node.Key == r.ToProtocol() && (node.Connected || node.Problem == "")
	}
	for index, replica := range replicas {
		if replica.ReplicaStatus != nil && slices.ContainsFunc(replica.Attachments, isUsable) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// needsReplica reports whether the replica at index has the only connections to the nodes of a stock key.
func (r KeyReport) needsReplica(replicas []ReplicaReport, index int) bool {
	return r.Stock && r.CanSign && r.NodeCount > 0 && slices.Equal(r.listAttachedIndexes(replicas), []int{index})
}
