package admin

import (
	"slices"

	"github.com/haltsafe/haltsafe/internal/signer/cometbft/privval"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/safety/lease"
)

// applyStockNodes considers that only commits show whether a stock key signs, and that its nodes reach only the
// replicas that they are attached to. isWatched means that one of them is attached with an RPC address.
func (r *KeyReport) applyStockNodes(replicas []ReplicaReport, statuses []*protocol.KeyStatus, isWatched bool) {
	if !r.hasKeyHolder {
		return
	}
	r.isVoting = r.isVoting && slices.ContainsFunc(statuses, func(status *protocol.KeyStatus) bool {
		view := status.Lease.View
		return status.NodeCount > 0 && !status.Lease.IsIdle && view.Height <= view.PresentHeight+maxMarkLag
	})
	r.lacksChainView = isWatched && !slices.ContainsFunc(statuses, func(status *protocol.KeyStatus) bool {
		view := status.Lease.View
		// Nodes that are behind cast no vote, wherever the chain is.
		return view.IsKnown && (!view.IsStale || view.AreNodesBehind)
	})
	for _, status := range statuses {
		// The other replicas may not have heard yet that this view is stale.
		if status.Lease.View.IsStale {
			r.lacksChainView = r.lacksChainView || isStaleEverywhere(statuses, status.Lease.View)
			r.withdrawResume(status.Lease.View)
		}
	}
	// The replicas report a halt after 10 s without a block, which is no longer than the interval of some chains.
	if r.blockInterval > slowBlockInterval && r.HighWaterMark.Round == 0 && r.signatureAge < 2*r.blockInterval {
		r.Halted = false
	}
	r.isInElection = !r.Halted && slices.ContainsFunc(statuses, func(status *protocol.KeyStatus) bool {
		view := status.Lease.View
		return status.Fence != nil && status.Fence.Command == view.FormatResumeCommand(r.ChainID) && !view.IsBlocked
	})
	for _, nodes := range r.listAttachments(replicas) {
		r.isVoteMissing = r.isVoteMissing || slices.ContainsFunc(nodes, isVoteMissing)
	}
	r.applyNodeStates(r.mapStockNodeStates(replicas))
}

// isStaleEverywhere reports whether no replica has a view above stale, which leaves the key's votes unknown.
func isStaleEverywhere(statuses []*protocol.KeyStatus, stale lease.View) bool {
	isHigher := func(status *protocol.KeyStatus) bool { return status.Lease.View.Height > stale.Height }
	return !stale.AreNodesBehind && !slices.ContainsFunc(statuses, isHigher)
}

// withdrawResume replaces the fences that advise a resume at the height of stale.
func (r *KeyReport) withdrawResume(stale lease.View) {
	for name, fence := range r.Fences {
		if fence.Command == stale.FormatResumeCommand(r.ChainID) {
			r.Fences[name] = protocol.Fence{Missing: lease.StaleViewFence.Missing, Remedy: lease.StaleViewFence.Remedy}
		}
	}
}

func isVoteMissing(node privval.AttachmentStatus) bool {
	return node.NeedsRestart || node.IsRedeliveryPending || node.IsVoteOverdue
}

// listAttachments returns those of a stock key, by replica index.
func (r KeyReport) listAttachments(replicas []ReplicaReport) [][]privval.AttachmentStatus {
	nodes := make([][]privval.AttachmentStatus, len(replicas))
	for index, replica := range replicas {
		if replica.ReplicaStatus == nil {
			continue
		}
		for _, node := range replica.Attachments {
			if node.Key == r.ToProtocol() {
				nodes[index] = append(nodes[index], node)
			}
		}
	}
	return nodes
}

// mapStockNodeStates returns, by index, the state of the best node of each replica that can serve one.
func (r KeyReport) mapStockNodeStates(replicas []ReplicaReport) map[int]protocol.NodeState {
	states := map[int]protocol.NodeState{}
	for index, nodes := range r.listAttachments(replicas) {
		if state, found := privval.GetBestNodeState(nodes); found {
			states[index] = state
		}
	}
	return states
}

// needsReplica reports whether the replica at index has the only nodes of a stock key, or the only ones that are not
// behind.
func (r KeyReport) needsReplica(replicas []ReplicaReport, index int) bool {
	states := r.mapStockNodeStates(replicas)
	own, isNeeded := states[index]
	for otherIndex, state := range states {
		isNeeded = isNeeded && (otherIndex == index || state == protocol.NodeBehind && own != protocol.NodeBehind)
	}
	return r.CanSign && r.NodeCount > 0 && isNeeded
}
