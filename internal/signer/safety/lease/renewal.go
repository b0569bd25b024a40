package lease

import "github.com/haltsafe/haltsafe/internal/chain"

// An epoch cannot go on if only one of its members is left, or if two members have split a slot while the third is
// down. Two processes that have both left it then renew its lease: they take the tag into their next epoch, which
// begins at a Boundary like that of a resume. No operator is needed, because the former epoch can never sign again.
// Two of its three indexes have left, and neither has a successor, since that needs a peer proof from the other.

// FormerEpoch is a process's last state in the epoch that it has left with a lease.
type FormerEpoch struct {
	Epoch Epoch `json:"epoch"`
	// Members has, by replica index, the process that was last confirmed as a member, or zero if another one has been
	// registered since.
	Members [maxReplicas]uint64 `json:"members"`
	// WasEvicted marks the members that needed a peer proof, because their memory may have been reverted.
	WasEvicted [maxReplicas]bool `json:"evicted"`
}

// renewal is reserved for one epoch, like an inheritance.
type renewal struct {
	FormerEpoch
	terms       Terms
	reservedFor Epoch
}

// trackMembers must see every registration of a peer's process in the present epoch.
func (h *Holder) trackMembers() {
	state := &h.membership
	state.Epoch = h.epochConfig.Epoch
	for index, process := range h.replica.Processes {
		switch {
		case index == h.replica.Index || h.replica.IsConfirmed[index]:
			state.Members[index], state.WasEvicted[index] = process, false
		case process == 0:
			state.WasEvicted[index] = true
		case process != state.Members[index]:
			state.Members[index] = 0
		}
	}
}

// storeRenewal runs before the holder changes to the epoch next.
func (h *Holder) storeRenewal(next Epoch) {
	if !h.terms.Held.isEmpty() {
		h.renewal = renewal{FormerEpoch: h.membership, terms: h.terms}
		h.renewal.terms.InheritedTag, h.renewal.terms.Boundary = h.getTagEpoch(), Boundary{}
	}
	// The lease of a retired key may pass to another cluster.
	if h.replica.IsRetired || next == h.renewal.Epoch {
		h.renewal = renewal{}
	}
	h.membership = FormerEpoch{}
}

// getFormerEpoch returns zero unless the renewal is reserved for the present epoch, and that has no lease yet.
func (h *Holder) getFormerEpoch() FormerEpoch {
	if h.renewal.reservedFor == 0 || h.renewal.reservedFor != h.epochConfig.Epoch || !h.terms.Held.isEmpty() {
		return FormerEpoch{}
	}
	return h.renewal.FormerEpoch
}

// RenewLease adopts the lease of the former epoch if that is due. The replica must apply the new Boundary before it
// accepts a vote.
func (h *Holder) RenewLease() {
	if h.renewal.reservedFor == 0 && h.replica.HasMajority && h.hasFormerPeer() {
		h.renewal.reservedFor = h.epochConfig.Epoch
	}
	if h.getFormerEpoch().Epoch == 0 || !h.isEpochDurable() {
		return
	}
	all, intact := h.collectLogs(chain.Position{})
	height := all.findHighestMark().Height
	boundary, hasGap := planBoundary(all, intact, height, chain.Position{})
	lacksLog := (hasGap || !intact.isMajority()) && len(all.Summaries) < h.replica.Count
	// Above the lease, this epoch may have claimed with its own tag.
	if height > h.renewal.terms.Held.Last || lacksLog || !h.hasCompleteLogs(chain.Position{}) {
		return
	}
	for index, message := range h.listReplicas {
		if h.canRenewWith(index, message) {
			h.terms = h.terms.Merge(h.renewal.terms).Merge(Terms{Stop: h.terms.Stop, Boundary: boundary})
			return
		}
	}
}

// hasFormerPeer reports whether another process of the former epoch is in the present one. Without it, a reservation
// would be of no use, and end with that epoch.
func (h *Holder) hasFormerPeer() bool {
	for index := range h.peers {
		if h.peers[index].EpochConfig.Epoch == h.epochConfig.Epoch && h.GetPeerProcess(index) == h.renewal.Members[index] {
			return true
		}
	}
	return false
}

// canRenewWith reports whether the peer at index has reserved the same lease for this epoch, and each of the two
// processes was the last at its index. If the memory of either may have been reverted, the third log must be complete.
func (h *Holder) canRenewWith(index int, message Message) bool {
	own, other, ownIndex := h.renewal.FormerEpoch, message.FormerEpoch, h.replica.Index
	isPair := index != ownIndex && other.Epoch == own.Epoch && message.EpochConfig.Epoch == h.epochConfig.Epoch &&
		own.Members[index] == other.Members[index] && other.Members[ownIndex] == own.Members[ownIndex]
	mayBeReverted := own.WasEvicted[index] || own.WasEvicted[ownIndex] ||
		other.WasEvicted[index] || other.WasEvicted[ownIndex]
	return isPair && (!mayBeReverted || len(h.selectLogs(LogSummary.isComplete).Summaries) == h.replica.Count)
}
