package consensus

import "time"

const (
	// The following blocks make up for a proposal that is up to maxLagIntervals late. A later one ends a halt, and
	// leaves them only remainingLagPercent of an interval, so that no burst of blocks follows.
	maxLagIntervals     = 6
	remainingLagPercent = 40
	// If several slow heights add up to more than that, retainedLagIntervals are still made up. That leaves the next
	// proposer its whole wait for regular signers.
	retainedLagIntervals = 4
	// maxSlowLagIntervals is how far slow signers may put the chain behind its schedule.
	maxSlowLagIntervals = 3
	// Rounds whose proposal is rejected wait for no timeout, and each stores a block. After freeProposalCount failed
	// proposals of a height, further ones are therefore smaller, and an interval of up to maxProposalSpacing apart.
	freeProposalCount  = 4
	maxProposalSpacing = time.Second
)

// schedule says when the block of a height is due, on this node's monotonic clock.
type schedule struct {
	interval time.Duration
	dueAt    time.Duration
	// lead is how much earlier dueAt may be than on another node, whose phase has been corrected differently.
	lead time.Duration
	// isInPhase is set if dueAt follows from an earlier proposal.
	isInPhase bool
}

// follow puts the block one interval after the previous one was due. Counting from the arrival of
// its proposal would add the network delay to every interval, so that time only corrects the phase.
// A node that did not see the proposal is behind, and does not wait.
func (s *schedule) follow(previous schedule, proposedAt instant) {
	if proposedAt.isSet {
		lastDueAt := min(previous.dueAt, proposedAt.at)
		switch lag, maxLag := proposedAt.at-lastDueAt, maxLagIntervals*s.interval; {
		case lag-previous.lead > maxLag:
			lastDueAt = proposedAt.at - s.interval*remainingLagPercent/100
		case lag > maxLag:
			lastDueAt = proposedAt.at - retainedLagIntervals*s.interval
		case !previous.isInPhase:
			lastDueAt = proposedAt.at
		}
		s.isInPhase = true
		s.dueAt = lastDueAt + s.interval
		s.lead = proposedAt.at + s.interval - s.dueAt
	}
}

func (m *Machine) getDueTime() time.Duration {
	height := &m.height
	dueAt := max(m.round.startedAt, height.schedule.dueAt)
	if height.failedProposalCount >= freeProposalCount {
		dueAt = max(dueAt, height.lastProposedAt+min(height.schedule.interval, maxProposalSpacing))
	}
	return dueAt
}

// getLatePrecommitDeadline returns the time until which a proposer waits for the rest of the previous commit. The
// long window applies only to regular signers, so one that is often late cannot slow the chain. With isOwnWait unset,
// the result is the latest of any node, whatever lapses and votes that node has seen.
func (m *Machine) getLatePrecommitDeadline(isOwnWait bool) time.Duration {
	previous, presence := m.previous, &m.height.presence
	switch {
	case previous == nil || previous.finished.power == previous.validators.TotalPower():
		return m.round.startedAt
	case !presence.hasRecorded:
		return m.getExpectedPrecommitDeadline()
	}
	schedule, missing := m.height.schedule, presence.active.Without(previous.finished.members)
	if isOwnWait && missing.Count() == 0 {
		return m.round.startedAt
	}
	deadline := previous.decidedAt + min(m.config.Timeouts.LatePrecommit, schedule.interval)
	for index := range missing.All() {
		switch record := presence.attendance[index]; {
		case !record.mayBeRegular(), isOwnWait && !record.isRegular():
		case record.isSlow():
			affordable := schedule.dueAt + maxSlowLagIntervals*max(schedule.interval, time.Second)
			deadline = max(deadline, min(m.getExpectedPrecommitDeadline(), affordable))
		default:
			return m.getExpectedPrecommitDeadline()
		}
	}
	return deadline
}

// getExpectedPrecommitDeadline is getLatePrecommitDeadline while a regular signer is missing. It requires m.previous.
func (m *Machine) getExpectedPrecommitDeadline() time.Duration {
	// This node may be the one that is cut off. A standby that has the whole commit must propose first.
	previous, timeouts, schedule := m.previous, m.config.Timeouts, m.height.schedule
	deadline := max(previous.decidedAt+timeouts.ExpectedPrecommit, schedule.dueAt+schedule.lead+2*timeouts.Hedge)
	// Beyond a lag that the following blocks can make up, signers that are always late would set the pace.
	affordable := schedule.dueAt + (maxLagIntervals-1)*max(schedule.interval, time.Second)
	deadline = min(deadline, max(affordable, previous.decidedAt+timeouts.ExpectedPrecommit*2/3))
	// The voters may not have expected this round's proposer, whose late precommits may still be in transit.
	return max(deadline, m.round.startedAt+timeouts.LatePrecommit)
}

// getExpectedProposalTime returns when the round's proposer stops waiting for precommits, if it has this node's. One
// whose own precommit is missing has probably failed, and the next round can start while its successor waits.
func (m *Machine) getExpectedProposalTime() time.Duration {
	if m.previous == nil || !m.listFinishedValidators().Has(m.height.validators.ProposerAt(m.round.number)) {
		return m.getDueTime()
	}
	expected := max(m.getDueTime(), m.getLatePrecommitDeadline(false),
		min(m.previous.extendedAt, m.getExpectedPrecommitDeadline()))
	if m.round.number == 0 && m.reputation[m.getProposerAddress(0)].count == 0 {
		// It has just voted, so it is more likely to lag behind this node than to have failed.
		expected += 2 * m.config.Timeouts.Hedge
	}
	return expected
}
