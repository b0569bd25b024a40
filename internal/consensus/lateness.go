package consensus

import "time"

// maxTimeoutExtension bounds what late proposals add to the propose timeout.
const maxTimeoutExtension = time.Minute

// heightState.blockDuration lengthens the wait for a proposal to at most maxInheritedSilence, and that for its block to
// at most maxInheritedBlockTimeout. Those bound what consecutive proposers gain by sending slowly.
const (
	maxInheritedSilence      = 4 * time.Second
	maxInheritedBlockTimeout = 10 * time.Second
)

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
	m.resumption.observeQuorum(m.now, m.height.number, presence.reachable != nil)
	if !hadQuorum || presence.reachable == nil {
		m.height.lateness = lateness{firstRound: m.round.number + 1}
	}
}

// inheritBlockDuration returns heightState.blockDuration for the height after that of decided, which this node has just
// applied. A block that was proposed before a halt ended shows nothing about the network, but the nodes that have
// returned from one are slow.
func (m *Machine) inheritBlockDuration(decided *trackedBlock) time.Duration {
	duration := m.height.blockDuration / 2
	if m.isEndingHalt() {
		duration = max(duration, m.config.Timeouts.Propose)
	}
	if decided.proposedAt.isSet && decided.proposalRound >= m.height.lateness.firstRound {
		duration = max(duration, m.now-decided.proposedAt.at)
	}
	return min(duration, maxInheritedBlockTimeout)
}

// getInheritedProposalDeadline counts from the start of the height, since a proposer that lags has caught up by then.
// Several faulty proposers in a row therefore share it.
func (m *Machine) getInheritedProposalDeadline() time.Duration {
	return m.height.startedAt + min(m.height.blockDuration, maxInheritedSilence) + 2*m.config.Timeouts.Hedge
}

// getInheritedBlockTimeout applies only to the first proposal of a height.
func (m *Machine) getInheritedBlockTimeout() time.Duration {
	if m.height.failedProposalCount > 0 {
		return 0
	}
	return min(m.height.blockDuration*3/2, maxInheritedBlockTimeout)
}

// observeArrival takes a proposal of round, or its valid block, that has just arrived or been built. buildDuration is
// zero for that of another node.
func (m *Machine) observeArrival(round int32, buildDuration time.Duration) {
	if m.isLate(round) && m.height.timeoutSteps >= shortTimeoutSteps {
		m.extendTimeout(round, buildDuration)
	}
}

// observeSlowBuild counts as a late proposal, which a proposer that has voted can no longer sign. Silence does not,
// since the turns of hung applications would then grow ever longer.
func (m *Machine) observeSlowBuild(event SlowBuild) {
	// The notice precedes the signed proposal, which may still miss the timeout of the current round.
	isOverdue := event.Round == m.round.number && m.now >= m.getDueTime()+m.config.Timeouts.Propose
	isLate := m.isLate(event.Round) || isOverdue && m.canExtendTimeout(event.Round)
	if event.Height == m.height.number && isLate && m.getProposerAddress(event.Round) == event.Proposer {
		m.extendTimeout(event.Round, 0)
		// A skipped turn still starts a build, which delays that node's later builds and validations.
		m.reputation.recordSuccess(event.Proposer)
	}
}

// isLate reports whether a proposal of round would be late now, and may add to the extension.
func (m *Machine) isLate(round int32) bool {
	hasExpired := round < m.round.number || round == m.round.number && m.round.hasExpiredTimeout
	return hasExpired && m.canExtendTimeout(round)
}

func (m *Machine) canExtendTimeout(round int32) bool {
	return round >= m.height.lateness.firstRound && m.height.presence.reachable != nil
}

func (m *Machine) extendTimeout(round int32, minExtension time.Duration) {
	late := &m.height.lateness
	late.extension = min(maxTimeoutExtension, max(late.extension+m.config.Timeouts.Propose, minExtension))
	late.firstRound = round + 1
}
