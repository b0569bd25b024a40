package consensus

import "github.com/haltsafe/haltsafe/internal/chain"

// presence is the evidence of which validators take part. A wrong guess costs a round: it leads to
// a nil prevote, which leaves the precommit slot open.
type presence struct {
	// voters have voted at this height, and lastVoters at the previous one.
	voters, lastVoters chain.Bitmap
	// recorded lists the signers of the commit in the previous block.
	recorded    chain.Bitmap
	hasRecorded bool
	// reachable is the network layer's hint, or nil.
	reachable chain.Bitmap
}

// setReachable ignores a hint without a quorum: this node may be the one that is cut off.
func (p *presence) setReachable(validators *chain.ValidatorSet, reachable chain.Bitmap) {
	p.reachable = nil
	if validators.HasQuorum(validators.SumPower(reachable)) {
		p.reachable = reachable
	}
}

// inheritPresence returns the evidence for the height after the current one. Indexes carry over
// only between equal validator sets.
func (m *Machine) inheritPresence(event StartHeight) presence {
	finished := &m.height
	if finished.validators.Hash() != event.Validators.Hash() {
		return presence{}
	}
	inherited := presence{lastVoters: finished.presence.voters, reachable: finished.presence.reachable}
	if event.RecordedCommit != nil && m.previous != nil && m.previous.validators.Hash() == event.Validators.Hash() {
		inherited.recorded, inherited.hasRecorded = event.RecordedCommit.Signers, true
	}
	return inherited
}

// isProposerAbsent reports whether the round's proposal is not worth waiting for. The nodes then
// vote past it at once, usually in the idle time before the block is due.
func (m *Machine) isProposerAbsent() bool {
	height, presence := &m.height, &m.height.presence
	proposer := height.validators.ProposerAt(m.round.number)
	switch {
	case m.round.votes.skips.voters.Has(proposer):
		// A skip closes the proposal's slot.
		return true
	case proposer == height.ownIndex || m.hasVotedRecently(proposer):
		return false
	case presence.reachable != nil && !presence.reachable.Has(proposer):
		return true
	default:
		return presence.hasRecorded && !presence.recorded.Has(proposer) && !presence.lastVoters.Has(proposer) &&
			!presence.voters.Has(proposer) && !m.previous.finished.members.Has(proposer)
	}
}

func (m *Machine) hasVotedRecently(index int) bool {
	previous := m.height.votes[m.round.number-1]
	return m.round.votes.anyVote.members.Has(index) || (previous != nil && previous.anyVote.members.Has(index))
}
