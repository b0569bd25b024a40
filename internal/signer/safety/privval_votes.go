package safety

import (
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/safety/lease"
)

// A stock chain has no skip, so a closed slot without a vote halts a chain that needs the key. A peer proof and a
// resume therefore carry the recent votes along with the high-water mark, and choose among rivals by lease.Ballot.

// epochSlots is the part of a Group that only a stock key uses.
type epochSlots struct {
	epochNumber uint64
	// epochMark is the highest slot that this process or a predecessor may have used under the epoch's lease, or that a
	// resume or an import has closed.
	epochMark chain.Position
	// isResumed means that no earlier epoch can have released a rival of a vote that a key holder now accepts.
	hasLease, isResumed bool
}

func (s *epochSlots) raiseEpochMark(position chain.Position) {
	if position.Compare(s.epochMark) > 0 {
		s.epochMark = position
	}
}

// GetBallot returns zero unless the entry is a stock key's.
func (e *Entry) GetBallot() lease.Ballot { return e.ballot }

// IsLatePrecommit reports whether the entry is an unissued precommit for a block that this replica has accepted after
// the key may have prevoted in a later round. That prevote was not checked against the entry's lock.
func (e *Entry) IsLatePrecommit() bool { return e.isLate && !e.isIssued }

// GetEpochNumber returns the highest number of an epoch that this log has been in.
func (k *KeyState) GetEpochNumber() uint64 { return k.highestEpochNumber }

func (k *KeyState) enterEpoch(epoch lease.Epoch, number uint64) {
	k.latest.epoch = epoch
	k.latest.epochSlots = epochSlots{epochNumber: number}
	k.highestEpochNumber = max(k.highestEpochNumber, number)
}

// checkRecord has no lock rule, because a stock node sends no proof of lock.
func (k privvalPolicy) checkRecord(request *protocol.AcceptRequest) Decision {
	message := request.Message
	if decision := k.checkImportedBurn(message); !decision.isAllowed {
		return decision
	}
	if k.latest.isResumed && message.Height == k.GetHighWaterMark().Height && message.Compare(k.latest.epochMark) > 0 {
		return allowed
	}
	return k.record.checkSlot(message)
}

// checkImportedBurn applies FencedRounds, which a stock key gets only by an import. No resume opens those slots.
func (k *KeyState) checkImportedBurn(message chain.Message) Decision {
	switch burn := k.record.state.FencedRounds; {
	case burn.Covers(message.Height, message.Round):
		return refuse(protocol.OutcomeFencedRound)
	case burn.LockUnknown && burn.Height == message.Height && message.Step == chain.StepPrevote && !message.Block.IsNil():
		return refuse(protocol.OutcomeNilOnly)
	}
	return allowed
}

func (k privvalPolicy) noteAccepted(entry *Entry) {
	if k.latest.hasLease {
		k.latest.raiseEpochMark(entry.Position)
	}
	k.assignBallot(entry)
}

func (k *KeyState) assignBallot(entry *Entry) {
	// A claim follows no read of a majority's logs, so it must not outrank a vote of an earlier epoch.
	if k.latest.hasLease {
		entry.ballot = lease.NewBallot(k.latest.epochNumber)
	}
	entry.isLate = lease.LocksPrevoteUpTo(entry.Message, k.GetHighWaterMark())
	k.droppedVotes = slices.DeleteFunc(k.droppedVotes, isAtPosition(entry.Position))
}

// markReplicated notes that a peer has accepted the vote of entry too.
func (k *KeyState) markReplicated(entry *Entry) {
	entry.ballot = lease.NewBallot(k.latest.epochNumber).ToReplicated()
}

func isAtPosition(position chain.Position) func(lease.Vote) bool {
	return func(vote lease.Vote) bool { return vote.Position == position }
}

// acceptClosedSlot accepts message regardless of the high-water mark. It returns nil for a used or burned slot.
func (k *KeyState) acceptClosedSlot(message chain.Message) *Entry {
	if message.Validate() != nil || k.record.Find(message.Position) != nil || !k.checkImportedBurn(message).isAllowed {
		return nil
	}
	entry := k.record.Add(&protocol.AcceptRequest{SignPayload: protocol.SignPayload{Message: message}})
	entry.group = k.latest
	k.assignBallot(entry)
	k.effects.Accepted = append(k.effects.Accepted, entry)
	return entry
}

// acceptWinner accepts the result of a query like a forwarded vote. It is issued only after its write, since
// lease.Logs.ChooseVote could choose a rival while the log has that.
func (k *KeyState) acceptWinner(winner protocol.SignPayload) *Entry {
	entry := k.record.Add(&protocol.AcceptRequest{SignPayload: winner})
	entry.group = k.latest
	k.assignBallot(entry)
	k.markReplicated(entry)
	for index, held := range k.query.held {
		entry.isHeld[index] = held == winner
	}
	return entry
}

// dropUnissued removes the open votes of group, which is nil for those of the log.
func (k *KeyState) dropUnissued(group *Group) {
	k.record.removeEntries(func(entry *Entry) bool {
		isDropped := entry.group == group && !entry.isIssued
		if isDropped {
			k.droppedVotes = insertRecentVote(k.droppedVotes, lease.Vote{Message: entry.Message, Ballot: entry.ballot})
		}
		return isDropped
	})
}

// insertRecentVote replaces any vote of the same slot, and keeps the latest slots in ascending order.
func insertRecentVote(votes []lease.Vote, vote lease.Vote) []lease.Vote {
	votes = append(slices.DeleteFunc(votes, isAtPosition(vote.Position)), vote)
	slices.SortFunc(votes, func(first, second lease.Vote) int { return first.Compare(second.Position) })
	return votes[max(0, len(votes)-lease.RecentVoteCount):]
}

// ListRecentVotes returns the latest votes that this or an earlier incarnation has accepted.
func (k *KeyState) ListRecentVotes() (recent lease.RecentVotes) {
	votes := slices.Clone(k.droppedVotes)
	for _, entry := range k.record.entries {
		vote := lease.Vote{Message: entry.Message, Ballot: entry.ballot}
		if entry.isIssued {
			vote.Ballot = lease.BallotIssued
		}
		votes = insertRecentVote(votes, vote)
	}
	copy(recent[:], votes)
	return recent
}

// Resumed closes the slots of a resume, and accepts the votes that it leaves open.
type Resumed struct {
	Boundary lease.Boundary
	// PeerLocks are logged, because the next resume may take this log as intact, and do without those peers.
	PeerLocks []protocol.Lock
}

func (e Resumed) apply(k *KeyState) error {
	assertInvariant(k.key.Stock, "only a stock key resumes at a boundary")
	k.latest.isResumed = true
	// A witness accepts only what a key holder forwards, so that its vote decides a split slot.
	if k.process.IsWitness {
		return nil
	}
	// The mark comes first, because IsLatePrecommit depends on it.
	k.record.merge(protocol.ProtectionState{HighWaterMark: e.Boundary.HighWaterMark})
	for _, message := range e.Boundary.Votes {
		// Replicas that see different logs plan different boundaries, and a predecessor may have applied another one.
		if message.Compare(k.latest.epochMark) > 0 {
			k.acceptClosedSlot(message)
		}
	}
	for _, lock := range e.PeerLocks {
		precommit := chain.Position{Height: lock.Height, Round: lock.Round, Step: chain.StepPrecommit}
		if precommit.Compare(k.GetHighWaterMark()) <= 0 {
			k.record.merge(protocol.ProtectionState{Lock: lock})
		}
	}
	k.record.merge(protocol.ProtectionState{Lock: protocol.NewPartialLock(e.Boundary.ShownLock)})
	k.latest.raiseEpochMark(e.Boundary.HighWaterMark)
	k.save()
	return nil
}

func (k privvalPolicy) fillJoinReply(reply *protocol.Join) {
	reply.EpochNumber = k.latest.epochNumber
	reply.EpochMark = k.latest.epochMark
	reply.Votes = k.ListRecentVotes()
}

// completePeerProof adopts the epoch and the votes in the replies of both peers. ownMark precedes the merge of theirs.
func (k privvalPolicy) completePeerProof(isLogComplete bool, ownMark chain.Position) {
	replies := slices.Delete(slices.Clone(k.latest.replies[:]), k.process.Index, k.process.Index+1)
	k.enterEpoch(replies[0].Epoch, replies[0].EpochNumber)
	logs := lease.Logs{
		ReplicaCount: k.process.Count, LacksKeyHolder: !k.process.IsWitness, HasWitness: k.process.IsWitness,
		HasOnlyKeyHolders: k.process.HasOnlyKeyHolders,
	}
	for _, reply := range replies {
		k.latest.raiseEpochMark(reply.EpochMark)
		log := lease.LogSummary{HighWaterMark: reply.ProtectionState.HighWaterMark, Votes: reply.Votes}
		log.IsIntact = reply.Provenance == protocol.ProvenanceComplete
		for index, vote := range log.Votes {
			if !log.IsIntact && k.isDropped(vote) {
				log.Votes[index].Ballot = min(vote.Ballot, lease.BallotRestored)
			}
		}
		logs.Summaries = append(logs.Summaries, log)
	}
	// A predecessor's vote that reached no peer is accepted again, since its ballot counts as one of this epoch.
	for _, own := range slices.Clone(k.droppedVotes) {
		if own.Ballot == lease.NewBallot(k.latest.epochNumber) && own.Compare(k.latest.epochMark) > 0 {
			k.latest.hasLease = true
			k.latest.raiseEpochMark(own.Position)
			k.acceptClosedSlot(own.Message)
		}
	}
	for _, slot := range logs.ListRecentSlots(k.GetHighWaterMark().Height) {
		vote, found := logs.ChooseVote(slot)
		wasClosed := slot.Compare(ownMark) <= 0 && !slices.ContainsFunc(k.droppedVotes, isAtPosition(slot))
		if found && vote.Validate() == nil && (!wasClosed || !logs.MayHideRival(vote)) {
			k.adoptVote(vote, isLogComplete)
		} else if !found {
			k.resolveUndecidedSlot(slot, vote.Ballot, isLogComplete)
		}
	}
}

// resolveUndecidedSlot handles a slot that the peers' logs, with ballots up to peerBallot, do not decide. A complete
// log may have decided it. A restored one must not keep an older vote, which would state that it has accepted no rival.
func (k *KeyState) resolveUndecidedSlot(slot chain.Position, peerBallot lease.Ballot, isLogComplete bool) {
	index := slices.IndexFunc(k.droppedVotes, isAtPosition(slot))
	if index < 0 {
		return
	}
	switch own := k.droppedVotes[index]; {
	case isLogComplete && own.Ballot.IsReplicated() && own.Ballot > peerBallot:
		k.adoptVote(own, true)
	case !isLogComplete && own.Ballot < peerBallot:
		k.droppedVotes = slices.Delete(k.droppedVotes, index, index+1)
	}
}

func (k *KeyState) isDropped(vote lease.Vote) bool {
	return vote.Ballot != lease.BallotIssued && vote.Ballot.GetEpochNumber() != k.latest.epochNumber
}

// adoptVote lets a complete log overrule the peers: one of them may have lost its own, and a witness must keep its
// decision on a split slot.
func (k *KeyState) adoptVote(vote lease.Vote, isLogComplete bool) {
	if index := slices.IndexFunc(k.droppedVotes, isAtPosition(vote.Position)); index >= 0 {
		own := k.droppedVotes[index]
		if !isLogComplete {
			own.Ballot = lease.BallotRestored
		}
		if k.isDropped(own) && own.Ballot >= vote.Ballot {
			return
		}
		if own.Ballot > vote.Ballot {
			vote = own
		}
	}
	if k.isDropped(vote) {
		vote.Ballot = vote.Ballot.ToReplicated()
		k.droppedVotes = insertRecentVote(k.droppedVotes, vote)
	} else if entry := k.acceptClosedSlot(vote.Message); entry != nil {
		k.markReplicated(entry)
		entry.isLate = entry.isLate && vote.Ballot != lease.BallotIssued
	}
}
