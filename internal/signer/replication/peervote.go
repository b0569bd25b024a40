package replication

import (
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/safety"
)

// forwardEntry asks a peer to accept and acknowledge entry, unless it has.
func (r *Replica) forwardEntry(peer *peer, key *keyState, entry *safety.Entry) {
	if entry.IsIssued() || entry.IsHeldBy(peer.index) {
		return
	}
	// The peer's log says nothing about a slot that its mark has skipped, and a stock chain may need that vote again.
	if entry.GetBallot() != 0 {
		for earlier := range key.ListEntries() {
			if earlier.Height == entry.Height && earlier.Compare(entry.Position) < 0 && !earlier.IsHeldBy(peer.index) {
				r.sendVote(peer, key, protocol.PeerVote{AcceptRequest: earlier.AcceptRequest})
			}
		}
	}
	r.sendVote(peer, key, protocol.PeerVote{AcceptRequest: entry.AcceptRequest})
}

// forwardOpenVotes repeats, after a link or a membership has changed, the votes that requests wait for.
func (r *Replica) forwardOpenVotes(peer *peer, key *keyState) {
	for entry := range key.ListEntries() {
		if len(getSlot(entry).waiters) > 0 {
			r.forwardEntry(peer, key, entry)
		}
	}
}

// acknowledgeVote tells a key-holding peer that this replica holds the vote of request durably. It refuses a
// withheld precommit instead.
func (r *Replica) acknowledgeVote(peer *peer, key *keyState, entry *safety.Entry, request *protocol.AcceptRequest) {
	if r.config.Witnesses[peer.index] {
		return
	}
	vote := protocol.PeerVote{AcceptRequest: *request, Durable: true}
	switch {
	case key.isLockablePrevote(entry.Position):
		vote.AcceptRequest, vote.Issued = entry.AcceptRequest, entry.IsIssued()
		vote.Lock = key.getHighestLock(entry.Position)
	case isWithheldPrecommit(entry):
		vote.Durable, vote.Refusal = false, protocol.OutcomeClosed
	case key.Stock && entry.Step == chain.StepPrecommit:
		vote.Issued = entry.IsIssued()
	}
	r.sendVote(peer, key, vote)
}

// handleVoteDurable runs when the batch that holds entry is on disk.
func (r *Replica) handleVoteDurable(key *keyState, entry *safety.Entry) {
	if !key.NoteDurable(entry) {
		return
	}
	for _, peer := range r.peers {
		r.acknowledgeVote(peer, key, entry, &entry.AcceptRequest)
	}
	r.releaseSignature(key, entry)
}

func (r *Replica) handlePeerVote(peer *peer, process uint64, vote *protocol.PeerVote) {
	key := r.findKey(vote.Key)
	if key == nil {
		return
	}
	sender := safety.Sender{Index: peer.index, Incarnation: chain.Incarnation{Counter: vote.Counter, Random: process}}
	sender.IsKeyHolder = !r.config.Witnesses[peer.index]
	if !key.IsWithinGroup(sender, vote) {
		if group := key.GetGroupAt(vote.Height); group.GetIncarnations()[peer.index].Compare(sender.Incarnation) > 0 {
			r.sendJoin(peer, key.NewJoinReply(group, sender.Incarnation))
		}
		return
	}
	key.peerLocks.NoteShown(vote.Lock, key.GetHighWaterMark())
	key.notePeerVote(peer, vote)
	entry := key.FindEntry(vote.Position)
	mayHaveLost := entry != nil && !entry.IsIssued() && entry.SignPayload != vote.SignPayload && key.Stock
	switch {
	case vote.Query:
		r.answerQuery(peer, key, entry, vote)
	case (entry == nil || mayHaveLost) && key.closedSlot.position == vote.Position && (vote.Durable || vote.Refusal != 0):
		r.handleQueryAnswer(key, sender, vote)
	case vote.Refusal != 0:
		if entry != nil && entry.SignPayload == vote.SignPayload {
			r.handleRefusal(key, entry, sender, vote.Refusal, vote.Lock)
		}
	case entry == nil:
		r.acceptForwarded(key, sender, vote)
	case entry.SignPayload != vote.SignPayload:
		key.policy.noteSplit(key, &entry.AcceptRequest, &vote.AcceptRequest)
		r.handleRefusal(key, entry, sender, protocol.OutcomeClosed, protocol.Lock{})
		r.refuseVote(key, sender, vote, protocol.OutcomeClosed)
	case vote.Durable:
		key.noteAcknowledgement(sender, vote, entry)
		r.releaseSignature(key, entry)
	case entry.IsIssued() || entry.IsHeldBy(r.config.Index):
		r.acknowledgeVote(peer, key, entry, &vote.AcceptRequest)
	}
}

func (r *Replica) acceptForwarded(key *keyState, sender safety.Sender, vote *protocol.PeerVote) {
	if decision := key.CheckForwarded(&vote.AcceptRequest); !decision.IsAllowed() {
		r.refuseVote(key, sender, vote, decision.Refusal)
		return
	}
	// The sender may have been restored from before the stop height. A refusal would close the slot beyond a lift.
	if key.stopHeight.Excludes(vote.Height) {
		return
	}
	if key.Stock && key.getLockRule().HasMissedLock(&vote.AcceptRequest) {
		r.refuseVote(key, sender, vote, protocol.OutcomeLocked)
		return
	}
	if !key.chain.hasCertificates(&vote.Needs) {
		r.refuseVote(key, sender, vote, protocol.OutcomeNeedsCertificates)
		return
	}
	entry, effects := key.AcceptForwarded(&vote.AcceptRequest)
	r.logVote(key, entry, effects)
	if vote.Durable {
		key.noteAcknowledgement(sender, vote, entry)
	}
	r.retryDeferred(key)
	r.adoptParked(key, entry)
}

func (r *Replica) refuseVote(key *keyState, sender safety.Sender, vote *protocol.PeerVote, refusal protocol.Outcome) {
	if !vote.Durable {
		reply := protocol.PeerVote{AcceptRequest: vote.AcceptRequest, Refusal: refusal, Lock: key.GetProtectionState().Lock}
		r.sendVote(r.findPeer(sender.Index), key, reply)
	}
}

// handleRefusal passes a peer's refusal of entry on to the waiting nodes.
func (r *Replica) handleRefusal(
	key *keyState, entry *safety.Entry, sender safety.Sender, cause protocol.Outcome, lock protocol.Lock,
) {
	// Also for an issued vote: a peer that never gets the certificates accepts nothing more at this height.
	if cause == protocol.OutcomeNeedsCertificates {
		peer := r.findPeer(sender.Index)
		peer.getKnown(key.chain).ranks = protocol.Ranks{}
		r.forwardEntry(peer, key, entry)
		return
	}
	slot := getSlot(entry)
	if entry.IsIssued() || slot.refusedBy[sender.Index] == sender.Incarnation {
		return
	}
	slot.refusedBy[sender.Index] = sender.Incarnation
	isLost := r.isLost(key, entry)
	for _, waiter := range slot.waiters {
		r.refuseRequest(waiter, protocol.VoteReply{Outcome: protocol.OutcomeContested, Cause: cause, Lock: lock})
		if isLost {
			r.refuseLost(entry, waiter)
		}
	}
	if isLost {
		slot.waiters = nil
	}
}

// sendVote addresses vote to the peer's incarnation in its group, once that has registered this one.
func (r *Replica) sendVote(peer *peer, key *keyState, vote protocol.PeerVote) {
	group := key.GetGroupAt(vote.Height)
	if !group.IsConfirmed(peer.index) {
		return
	}
	incarnations := group.GetIncarnations()
	vote.Key = key.id
	vote.Counter = incarnations[r.config.Index].Counter
	vote.To = incarnations[peer.index]
	frame := r.getFrame(peer)
	frame.Votes = append(frame.Votes, vote)
	if vote.Refusal == 0 && vote.Needs != (protocol.Ranks{}) {
		r.sendCertificates(peer, key.chain)
	}
}
