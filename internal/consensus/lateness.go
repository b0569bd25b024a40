package consensus

import "time"

// maxTimeoutExtension bounds what late proposals add to the propose timeout.
const maxTimeoutExtension = time.Minute

// lateness extends the propose timeout of one height beyond maxTimeoutSteps. Only a proposer that is at work shows
// that more time may help, so rounds with absent proposers add nothing.
type lateness struct {
	extension time.Duration
	// firstRound is the first whose proposal may still add to extension.
	firstRound int32
}

// updateReachability forgets the extension when a halt begins or ends, since the halt may be what delayed a proposal.
func (m *Machine) updateReachability(event Reachability) {
	presence := &m.height.presence
	hadQuorum := presence.reachable != nil
	presence.setReachable(m.height.validators, event.Reachable)
	if !hadQuorum || presence.reachable == nil {
		m.height.lateness = lateness{firstRound: m.round.number + 1}
	}
}

// observeArrival takes a proposal of round, or its valid block, that has just arrived or been built. buildDuration is
// zero for that of another node.
func (m *Machine) observeArrival(round int32, buildDuration time.Duration) {
	height, late := &m.height, &m.height.lateness
	isLate := round < m.round.number || round == m.round.number && m.round.hasExpiredTimeout
	if isLate && round >= late.firstRound && height.timeoutSteps >= shortTimeoutSteps && height.presence.reachable != nil {
		late.extension = min(maxTimeoutExtension, max(late.extension+m.config.Timeouts.Propose, buildDuration))
		late.firstRound = round + 1
	}
}

// observeSilentProposer takes a round that has timed out without a proposal. A proposer that keeps voting may still
// be building its block, which it can then no longer sign, so no other node would ever see that proposal arrive.
func (m *Machine) observeSilentProposer() {
	votes, proposer := m.round.votes, m.height.validators.ProposerAt(m.round.number)
	if m.height.timeoutSteps == maxTimeoutSteps && m.hasVotedRecently(proposer) && !votes.skips.voters.Has(proposer) {
		m.observeArrival(m.round.number, 0)
	}
}
