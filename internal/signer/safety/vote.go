package safety

import (
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// CheckRequest decides on a node's request for a position that has no entry.
func (k *KeyState) CheckRequest(request *protocol.AcceptRequest) Decision {
	if decision := k.CheckForwarded(request); !decision.isAllowed {
		return decision
	}
	return k.policy.checkJustification(request)
}

// CheckForwarded is CheckRequest for a request whose justification a peer has verified.
func (k *KeyState) CheckForwarded(request *protocol.AcceptRequest) Decision {
	if !k.GetGroupAt(request.Height).canAccept(request) {
		return refuse(protocol.OutcomeFenced)
	}
	return k.policy.checkRecord(request)
}

// AcceptRequest records a request that CheckRequest allows. The caller writes the entry to the log.
func (k *KeyState) AcceptRequest(request *protocol.AcceptRequest) (*Entry, Effects) {
	assertInvariant(k.CheckRequest(request).isAllowed, "only an allowed request is accepted")
	return k.accept(request)
}

// AcceptForwarded is AcceptRequest for a request that CheckForwarded allows.
func (k *KeyState) AcceptForwarded(request *protocol.AcceptRequest) (*Entry, Effects) {
	assertInvariant(k.CheckForwarded(request).isAllowed, "only an allowed request is accepted")
	entry, effects := k.accept(request)
	k.markReplicated(entry)
	return entry, effects
}

func (k *KeyState) accept(request *protocol.AcceptRequest) (*Entry, Effects) {
	entry := k.record.Add(request)
	entry.group = k.GetGroupAt(request.Height)
	k.policy.noteAccepted(entry)
	isComplete := k.provenance == protocol.ProvenanceComplete && !k.isMissingSignature()
	if isComplete || entry.group.membership != MembershipContinuous {
		return entry, Effects{}
	}
	// The high-water mark has reached heights of which the record is complete.
	k.provenance = protocol.ProvenanceComplete
	k.missing = chain.Position{}
	return entry, Effects{MustSave: true, IsStatusChanged: true}
}

// NoteDurable records that entry is on this replica's disk. It returns false if the entry has been dropped since: an
// acknowledgement would then name an incarnation that never accepted it.
func (k *KeyState) NoteDurable(entry *Entry) bool {
	entry.isHeld[k.process.Index] = k.record.Find(entry.Position) == entry
	return entry.isHeld[k.process.Index]
}

// Sender is the process that a peer's message comes from.
type Sender struct {
	Index       int
	Incarnation chain.Incarnation
	IsKeyHolder bool
}

// IsWithinGroup reports whether vote passes between two incarnations of a group that this process is a member of. That
// shuts out a clone, and whatever a dead process still has in flight.
func (k *KeyState) IsWithinGroup(sender Sender, vote *protocol.PeerVote) bool {
	group := k.GetGroupAt(vote.Height)
	return group.canAccept(&vote.AcceptRequest) &&
		group.incarnations[sender.Index] == sender.Incarnation && group.incarnations[k.process.Index] == vote.To
}

// NoteAcknowledged records that sender holds the vote of entry durably.
func (k *KeyState) NoteAcknowledged(sender Sender, vote *protocol.PeerVote, entry *Entry) {
	assertInvariant(k.IsWithinGroup(sender, vote) && vote.Durable && entry.SignPayload == vote.SignPayload,
		"only an acknowledgement of the same vote, within the group, counts")
	entry.isHeld[sender.Index] = true
}

// TryIssue reports whether the signature of entry may leave the process: a majority must hold its vote durably, and
// beyond the first window have a grant.
func (k *KeyState) TryIssue(entry *Entry) bool {
	heldCount := 0
	for _, isHeld := range entry.isHeld {
		if isHeld {
			heldCount++
		}
	}
	if entry.isHeld[k.process.Index] && protocol.IsMajority(heldCount, k.process.Count) &&
		k.isGranted(entry.Position, entry.isHeld) {
		entry.isIssued = true
	}
	return entry.isIssued
}

// slotQuery collects what the peers hold in one slot that is closed here.
type slotQuery struct {
	position chain.Position
	held     [protocol.MaxReplicas]protocol.SignPayload
}

// BeginQuery starts to collect the peers' acknowledgements for a closed slot, in place of any other.
func (k *KeyState) BeginQuery(position chain.Position) { k.query = slotQuery{position: position} }

// NoteQueryAnswer counts an acknowledgement for a position that has no entry. It returns an issued entry once both
// peers hold one vote in the queried slot, and otherwise nil. The word of a key holder that a majority did also
// suffices: it could sign the vote itself. For a stock key, whose own vote may have lost the slot, the result is that
// of acceptWinner, which the caller writes to the log.
func (k *KeyState) NoteQueryAnswer(sender Sender, vote *protocol.PeerVote) *Entry {
	assertInvariant(k.IsWithinGroup(sender, vote) && vote.Durable, "only an acknowledgement within the group counts")
	if k.query.position != vote.Position {
		return nil
	}
	k.query.held[sender.Index] = vote.SignPayload
	isIssued := vote.Issued && sender.IsKeyHolder
	isPeer := [protocol.MaxReplicas]bool{true, true, true}
	isPeer[k.process.Index] = false
	isHeldByBoth := k.query.held[k.getThirdIndex(sender.Index)] == vote.SignPayload
	if !isIssued && (!isHeldByBoth || !k.isGranted(vote.Position, isPeer)) {
		return nil
	}
	// A stock key may still have its own vote, which has lost the slot.
	k.record.removeEntries(func(entry *Entry) bool { return entry.Position == vote.Position && !entry.isIssued })
	if k.key.Stock {
		return k.acceptWinner(vote.SignPayload)
	}
	return k.record.addIssued(vote.SignPayload)
}

// getThirdIndex returns the index that is neither this replica's nor peerIndex. The three add up to 3.
func (k *KeyState) getThirdIndex(peerIndex int) int {
	return protocol.MaxReplicas - k.process.Index - peerIndex
}
