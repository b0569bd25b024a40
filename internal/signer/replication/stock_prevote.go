package replication

import (
	"fmt"
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/safety"
)

// A resume or a peer proof accepts a recorded prevote without a lock check, and with StockNode zero. The prevote keeps
// its slot, because it may have been released. If it conflicts with a lock, it is issued only with a justification.

// isLockablePrevote reports whether position is a stock key's prevote slot that a lock can precede.
func (k *keyState) isLockablePrevote(position chain.Position) bool {
	return k.Stock && safety.IsLockablePrevote(position)
}

// getHighestLock returns the lock that goes with an acknowledgement of position, so that a replica that counts a
// majority for a prevote knows that majority's locks.
func (k *keyState) getHighestLock(position chain.Position) protocol.Lock {
	if !k.isLockablePrevote(position) {
		return protocol.Lock{}
	}
	return k.getLockRule().GetHighestLock(position.Height)
}

// lacksJustification reports whether vote needs a justification that none of waiters gives.
func (k *keyState) lacksJustification(vote *protocol.AcceptRequest, waiters []*request) bool {
	rule := k.getLockRule()
	return k.Stock && rule.LacksJustification(vote) &&
		!slices.ContainsFunc(waiters, func(waiter *request) bool { return rule.IsJustifiedBy(vote, &waiter.AcceptRequest) })
}

// noteAcknowledgement counts vote for entry. Two replicas that have each checked their lock are a majority, so no
// precommit that they have both missed was signed.
func (k *keyState) noteAcknowledgement(sender safety.Sender, vote *protocol.PeerVote, entry *safety.Entry) {
	k.NoteAcknowledged(sender, vote, entry)
	if entry.IsLatePrecommit() && vote.Issued {
		getSlot(entry).isJustified = true
	}
	if !k.isLockablePrevote(entry.Position) {
		return
	}
	if vote.Issued || vote.StockNode != 0 && (entry.StockNode != 0 || !k.lacksJustification(&vote.AcceptRequest, nil)) {
		getSlot(entry).isJustified = true
	}
}

// isWithheldPrecommit reports whether this replica must not count toward the majority of entry. The majority of a
// precommit then shares with that of any later prevote a replica that had the lock first.
func isWithheldPrecommit(entry *safety.Entry) bool {
	return entry.IsLatePrecommit() && !getSlot(entry).isJustified
}

func (k *keyState) mustWithhold(entry *safety.Entry) bool {
	if entry.IsIssued() || !k.isLockablePrevote(entry.Position) {
		return isWithheldPrecommit(entry)
	}
	slot := getSlot(entry)
	return !slot.isJustified && k.lacksJustification(&entry.AcceptRequest, slot.waiters)
}

// refuseWithheld answers the waiters of entry once no live peer can still justify it. A stock node blocks until then.
func (r *Replica) refuseWithheld(key *keyState, entry *safety.Entry) {
	slot := getSlot(entry)
	for _, peer := range r.peers {
		hasAnswered := entry.IsHeldBy(peer.index) || slot.refusedBy[peer.index].Random != 0
		if !hasAnswered && r.canSignWith(key.GetGroupAt(entry.Height), peer) {
			return
		}
	}
	for _, waiter := range slot.waiters {
		slot.isRefusedForLock = true
		reason := fmt.Sprintf("the recorded %v conflicts with the key's lock", entry.Message)
		if entry.IsLatePrecommit() {
			reason = fmt.Sprintf("the recorded %v is unsigned, and the key may have prevoted without its lock", entry.Message)
		}
		r.refuseRequest(waiter, protocol.VoteReply{Outcome: protocol.OutcomeClosed, Reason: reason})
	}
	slot.waiters = nil
}

// describeWithheldPrevote returns nil unless the key's last vote is withheld, and above committedHeight.
func (k *keyState) describeWithheldPrevote(committedHeight int64) *protocol.Fence {
	entry := k.FindEntry(k.GetHighWaterMark())
	if entry == nil || entry.Height <= committedHeight || !k.mustWithhold(entry) || !getSlot(entry).isRefusedForLock {
		return nil
	}
	return &protocol.Fence{
		Missing: fmt.Sprintf("a polka that justifies the recorded %v against the key's lock of round %d",
			entry.Message, k.getHighestLock(entry.Position).Round),
		Remedy: "The key skips that prevote. If the chain stays halted, confirm that no node has committed the locked " +
			"block, and move the key to a key file with `haltsafe key export --abandon-lock " + fmt.Sprint(entry.Height) + "`",
	}
}
