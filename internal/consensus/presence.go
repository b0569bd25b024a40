package consensus

import (
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
)

const (
	// A height that has lasted haltDuration longer than a block interval has ended a halt.
	haltDuration = 5 * time.Second
	// A node may lack the votes of a healthy proposer, so from maxNonVoterRounds on, every proposer gets its timeout.
	maxNonVoterRounds = 64
)

// presence is the evidence of which validators take part. A wrong guess costs a round: it leads to
// a nil prevote, which leaves the precommit slot open.
type presence struct {
	// voters have voted at this height, and lastVoters at the previous one.
	voters, lastVoters chain.Bitmap
	// recorded lists the signers of the commit in the previous block.
	recorded    chain.Bitmap
	hasRecorded bool
	// attendance covers that commit and its predecessors. active lists those that are in that commit, precommitted in
	// time for it, or have voted since. Both are indexed like the validators of the previous height.
	attendance attendanceTable
	active     chain.Bitmap
	// reachable is the network layer's hint, or nil.
	reachable      chain.Bitmap
	reachablePower int64
	// followsHalt is set if the previous height has ended a halt. Keys that were restarted in it must skip round 0.
	followsHalt bool
}

// setReachable ignores a hint without a quorum: this node may be the one that is cut off.
func (p *presence) setReachable(validators *chain.ValidatorSet, reachable chain.Bitmap) {
	p.reachable = nil
	p.reachablePower = 0
	if power := validators.SumPower(reachable); validators.HasQuorum(power) {
		p.reachable = reachable
		p.reachablePower = power
	}
}

// inheritPresence returns the evidence for the height after the current one.
func (m *Machine) inheritPresence(event StartHeight) presence {
	finished, from, to := &m.height.presence, m.height.validators, event.Validators
	inherited := presence{lastVoters: reindexPresent(finished.voters, from, to), followsHalt: m.isEndingHalt()}
	if finished.reachable != nil {
		inherited.setReachable(to, reindexPresent(finished.reachable, from, to))
	}
	if event.RecordedCommit != nil && m.previous != nil {
		inherited.recorded = reindexPresent(event.RecordedCommit.Signers, m.previous.validators, to)
		inherited.hasRecorded = true
		inherited.active = reindexPresent(m.previous.listPunctualValidators(), m.previous.validators, from)
		inherited.active.Merge(reindexPresent(event.RecordedCommit.Signers, m.previous.validators, from))
		inherited.active.Merge(finished.voters)
		inherited.attendance = finished.attendance.addCommit(m.previous, event.RecordedCommit.Signers).
			reindex(m.previous.validators, from)
	}
	return inherited
}

// reindexPresent converts present from the indexes of one validator set to those of another. A new validator counts
// as present.
func reindexPresent(present chain.Bitmap, from, to *chain.ValidatorSet) (reindexed chain.Bitmap) {
	if from.Hash() == to.Hash() {
		return present
	}
	for index := range to.Len() {
		if oldIndex, isMember := from.IndexOf(to.At(index).Address); !isMember || present.Has(oldIndex) {
			reindexed.Set(index)
		}
	}
	return reindexed
}

// listFinishedValidators returns the current validators that have no precommit of the previous height outstanding.
func (m *Machine) listFinishedValidators() chain.Bitmap {
	return reindexPresent(m.previous.finished.members, m.previous.validators, m.height.validators)
}

// outlook is what the evidence of presence says about the current round. It costs time linear in the validators, and is
// the same for all keys but the proposer.
type outlook struct {
	isProposer, isProposerAbsent, isHopeless bool
}

// assessRound returns the outlook of the round's proposer, which waits for itself, or that of any other key.
func (m *Machine) assessRound(isProposer bool) outlook {
	// A skip closes the proposal's slot.
	hasSkipped := m.round.votes.skips.voters.Has(m.height.validators.ProposerAt(m.round.number))
	isAbsent := m.round.proposal == nil && (hasSkipped || !isProposer && m.isProposerAbsent())
	return outlook{isProposer: isProposer, isProposerAbsent: isAbsent, isHopeless: m.isRoundHopeless(isAbsent)}
}

func (m *Machine) isEndingHalt() bool {
	return m.now-m.height.startedAt >= m.height.schedule.interval+haltDuration
}

// isRoundHopeless reports whether, at the end of a halt, the reachable validators cannot commit in this round. A skip
// then ends it in one step and without timeouts. On a live chain a wrong guess would cost the key a block, so there
// the node prevotes nil instead. At the height after a halt, a bare quorum skips too, and any quorum does in a round 0
// that restarted keys have begun to skip.
func (m *Machine) isRoundHopeless(isProposerAbsent bool) bool {
	height, votes := &m.height, m.round.votes
	isBurnedForSome := m.round.number == 0 && votes.skips.nilPower > 0
	maySkip := m.isEndingHalt() || height.presence.followsHalt && (isBurnedForSome || m.hasBareQuorum())
	if height.presence.reachable == nil || !maySkip {
		return false
	}
	proposer := height.validators.ProposerAt(m.round.number)
	if isProposerAbsent && votes.prevotes.leader == nil && !height.presence.reachable.Has(proposer) {
		return true
	}
	present := height.presence.reachable.Clone()
	present.Merge(votes.anyVote.members)
	// Older votes may precede the halt, and then say nothing about who has returned.
	if previous := height.votes[m.round.number-1]; previous != nil {
		present.Merge(previous.precommitOrSkip.members)
	}
	undecidedPower := height.validators.SumPower(present.Without(votes.prevoteOrSkip.members))
	return !height.validators.HasQuorum(votes.prevotes.getLeaderPower() + undecidedPower)
}

// isProposerAbsent reports whether the round's proposal is not worth waiting for. The nodes then
// vote past it at once, usually in the idle time before the block is due.
func (m *Machine) isProposerAbsent() bool {
	height, presence := &m.height, &m.height.presence
	proposer := height.validators.ProposerAt(m.round.number)
	switch {
	case m.isProposerDistrusted(proposer):
		return true
	case m.hasVotedRecently(proposer):
		return false
	case presence.reachable != nil && !presence.reachable.Has(proposer):
		return true
	case m.hasProposerStoppedVoting(proposer), m.hasProposerMissedLastCommit(proposer):
		return true
	default:
		return presence.hasRecorded && !presence.recorded.Has(proposer) && !presence.lastVoters.Has(proposer) &&
			!presence.voters.Has(proposer) && !m.listFinishedValidators().Has(proposer)
	}
}

// hasProposerStoppedVoting reports whether a reachable proposer has cast no vote in the last two rounds, after
// several proposers were silent. The keys of one failed signer may have any number of consecutive turns.
func (m *Machine) hasProposerStoppedVoting(proposer int) bool {
	height := &m.height
	earlier := height.votes[m.round.number-2]
	return height.presence.reachable != nil && height.silentRoundCount > freeSilentRounds &&
		m.round.number < maxNonVoterRounds && earlier != nil && earlier.hasQuorumOfAnyVotes() &&
		!earlier.anyVote.members.Has(proposer) && !m.hasVotedRecently(proposer)
}

// hasProposerMissedLastCommit reports whether a proposer has sent neither its precommit of the previous height nor any
// vote since, although a round has timed out. Validators that fail together may have consecutive turns.
func (m *Machine) hasProposerMissedLastCommit(proposer int) bool {
	return m.previous != nil && m.height.timedOutRoundCount > 0 &&
		m.round.number < maxNonVoterRounds && !m.height.presence.voters.Has(proposer) &&
		!m.listFinishedValidators().Has(proposer)
}

func (m *Machine) hasVotedRecently(index int) bool {
	previous := m.height.votes[m.round.number-1]
	return m.round.votes.anyVote.members.Has(index) || (previous != nil && previous.anyVote.members.Has(index))
}
