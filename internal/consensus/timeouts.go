package consensus

import (
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
)

const (
	// maxTimeoutSteps bounds the growth of timeouts: each step adds half of the base value.
	maxTimeoutSteps = 4
	// shortTimeoutSteps rounds of a height may expire on the short propose timeout.
	shortTimeoutSteps = 3
	// The first rounds that end without any proposal point to their proposers more than to a slow network.
	freeSilentRounds = 2
)

// Timeouts are the machine's delays. None of them affects safety.
type Timeouts struct {
	// Propose is the wait for a proposal after the block is due, and again for its block. In the first rounds of a
	// height it shrinks, down to MinPropose, to what recent rounds have needed.
	Propose, MinPropose time.Duration
	// Vote is the wait, after a quorum of mixed votes, for those that could still complete a polka or a commit.
	Vote time.Duration
	// FailedRound is the wait in a round that cannot commit, for a polka that another node may have locked on.
	FailedRound time.Duration
	// Hedge is the standby's extra delay before a proposal or a nil vote.
	Hedge time.Duration
	// ClosedSlot is the wait for progress, after the signer has refused a vote, before a skip.
	ClosedSlot time.Duration
	// Unanswered is the same wait for a request that has no answer.
	Unanswered time.Duration
	// LatePrecommit is how long after a decision the next proposer waits for missing precommits.
	LatePrecommit time.Duration
	// ExpectedPrecommit replaces LatePrecommit while a validator that signed the block before is missing.
	ExpectedPrecommit time.Duration
}

// DefaultTimeouts suit a worldwide network. They can be generous, because a round whose outcome
// is known, or whose proposer is absent, waits for none of them.
func DefaultTimeouts() Timeouts {
	return Timeouts{
		Propose:           2 * time.Second,
		MinPropose:        800 * time.Millisecond,
		Vote:              time.Second,
		FailedRound:       200 * time.Millisecond,
		Hedge:             250 * time.Millisecond,
		ClosedSlot:        time.Second,
		Unanswered:        5 * time.Second,
		LatePrecommit:     300 * time.Millisecond,
		ExpectedPrecommit: 1500 * time.Millisecond,
	}
}

// instant is a monotonic time that may be unset.
type instant struct {
	at    time.Duration
	isSet bool
}

func (i *instant) setOnce(now time.Duration) {
	if !i.isSet {
		*i = instant{at: now, isSet: true}
	}
}

// hasReached reports whether deadline has passed. If not, it arranges a Timer event for it.
func (m *Machine) hasReached(deadline time.Duration) bool {
	if m.now >= deadline {
		return true
	}
	if !m.nextDeadline.isSet || deadline < m.nextDeadline.at {
		m.nextDeadline = instant{at: deadline, isSet: true}
	}
	return false
}

// expireTimeout is hasReached, and also makes the following rounds of this height wait longer.
func (m *Machine) expireTimeout(deadline time.Duration) bool {
	expired := m.hasReached(deadline)
	m.round.hasExpiredTimeout = m.round.hasExpiredTimeout || expired
	return expired
}

// SetOverloadDelay lengthens the timeouts while messages wait in queues. A round that fails for that reason costs as
// much as one that commits.
func (m *Machine) SetOverloadDelay(delay time.Duration) { m.overloadDelay = delay }

// scaleTimeout lengthens base for each earlier round of this height in which a timeout expired. A
// halted chain completes no round, so its timeouts do not grow.
func (m *Machine) scaleTimeout(base time.Duration) time.Duration {
	return base + base*time.Duration(m.height.timeoutSteps)/2 + m.overloadDelay/4
}

// usesShortTimeouts is false while under 3/4 of the power is reachable, since a few early nil votes then fail a round.
// It is also false after a SlowBuild, which reaches every node, whereas only the first third to time out gains a step.
func (m *Machine) usesShortTimeouts() bool {
	return m.height.timeoutSteps < shortTimeoutSteps && m.height.lateness.extension == 0 && !m.hasBareQuorum()
}

// hasBareQuorum reports whether over 2/3 and under 3/4 of the power is reachable.
func (m *Machine) hasBareQuorum() bool {
	reachable := m.height.presence.reachablePower
	return reachable != 0 && 4*reachable < 3*m.height.validators.TotalPower()
}

// recordClosingDelay runs when the current round ends.
func (m *Machine) recordClosingDelay() {
	m.closingDelay = 0
	for _, key := range m.keys {
		if key.round.step >= chain.StepPrecommit {
			m.closingDelay = max(m.closingDelay, min(m.now-key.round.stepStartedAt, m.config.Timeouts.Propose))
		}
	}
}

// getProposeTimeout is short while a height has had few timeouts, so that a proposer that is slow or withholds its
// block costs little. A network that has become slower needs the full timeout once, and then raises roundTime.
func (m *Machine) getProposeTimeout() time.Duration {
	timeouts := m.config.Timeouts
	if m.usesShortTimeouts() {
		return min(timeouts.Propose, max(timeouts.MinPropose, m.roundTime*5/4)) + m.overloadDelay
	}
	timeout := m.scaleTimeout(timeouts.Propose) + m.overloadDelay/2 + m.height.lateness.extension
	if m.hasBareQuorum() {
		// Its rounds end with the vote of its slowest member, which needs as long to sign and send a proposal.
		timeout += m.closingDelay
	}
	return timeout
}

// getSilenceTimeout is the wait for the proposal alone, which is a single packet.
func (m *Machine) getSilenceTimeout() time.Duration {
	timeouts := m.config.Timeouts
	learned := timeouts.Hedge + max(timeouts.Hedge, 2*m.proposalTime)
	// A second silent proposer in a row suggests that proposers are slow, as under a backlog of transactions.
	learned += time.Duration(max(0, m.height.silentRoundCount-1)) * timeouts.Propose / 2
	learned = min(learned, max(timeouts.Propose, m.proposalTime*5/4)) + m.overloadDelay
	if !m.usesShortTimeouts() {
		return max(learned, m.getProposeTimeout())
	}
	return learned
}

func (m *Machine) recordRoundTime() {
	if !m.round.proposedAt.isSet {
		return
	}
	limit, proposedAt := 2*m.config.Timeouts.Propose, m.round.proposedAt.at
	updateAverage(&m.roundTime, min(m.now-proposedAt, limit))
	updateAverage(&m.proposalTime, min(m.round.proposalDelay, m.getSilenceTimeout(), limit))
}

// updateAverage follows an increase faster than a decrease.
func updateAverage(average *time.Duration, sample time.Duration) {
	if sample > *average {
		*average += (sample - *average) / 2
	} else {
		*average += (sample - *average) / 4
	}
}

// getHedge returns the delay that lets the primary's proposal or vote reach the signer first.
func (m *Machine) getHedge(key *ownKey) time.Duration {
	if m.config.Role != RoleStandby || key.isPrimarySilent {
		return 0
	}
	return m.config.Timeouts.Hedge + m.overloadDelay/2
}
