package consensus

import (
	"maps"
	"math"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
)

// decision is the commit of one height, with what is needed to complete it afterwards.
type decision struct {
	commit     *chain.VoteGroup
	validators *chain.ValidatorSet
	decidedAt  time.Duration
	// finished lists the validators that can add no precommit to the commit.
	finished voterSet
	// extendedAt is when finished last grew.
	extendedAt time.Duration
	// late lists those that finished after lateAt, when waiting for them could lengthen the block interval.
	late   chain.Bitmap
	lateAt time.Duration
	// acceptsLatePrecommits is set if the node's keys should still sign the commit.
	acceptsLatePrecommits bool
	// lastCommit is that of the height below, which every sign request carries.
	lastCommit *chain.VoteGroup
}

func (m *Machine) newDecision(commit *chain.VoteGroup, validators *chain.ValidatorSet) *decision {
	decided := &decision{commit: commit, validators: validators, decidedAt: m.now, lateAt: math.MaxInt64}
	decided.addLateVotes(commit, m.now)
	return decided
}

func (d *decision) addLateVotes(group *chain.VoteGroup, now time.Duration) {
	if group.Round != d.commit.Round || group.Step < chain.StepPrecommit {
		return
	}
	if now > d.lateAt {
		d.late.Merge(group.Signers.Without(d.finished.members))
	}
	if d.finished.add(d.validators, group.Signers) {
		d.extendedAt = now
	}
}

// decide is line 49. A commit includes honest validators that have validated and stored the block,
// so the node does not wait for the block itself.
func (m *Machine) decide(commit *chain.VoteGroup) {
	m.fetchBlock(commit.Block)
	m.recordRoundTime()
	m.recordClosingDelay()
	m.reputation.recordSuccess(m.getProposerAddress(commit.Round))
	m.recordDecision(commit)
	m.emit(Decide{Commit: commit})
}

func (m *Machine) recordDecision(commit *chain.VoteGroup) {
	height := &m.height
	height.decision = m.newDecision(commit, height.validators)
	height.decision.acceptsLatePrecommits, height.decision.lastCommit = true, m.getLastCommit()
	if proposedAt := m.round.proposedAt; proposedAt.isSet {
		height.decision.lateAt = max(proposedAt.at+height.schedule.interval, m.now+m.config.Timeouts.LatePrecommit)
	}
	height.decision.finished.add(height.validators, m.getRoundVotes(commit.Round).precommitOrSkip.members)
}

func (m *Machine) getLastCommit() *chain.VoteGroup {
	if m.previous == nil {
		return nil
	}
	return m.previous.commit
}

// startHeight is lines 52-54.
func (m *Machine) startHeight(event StartHeight) {
	if event.Height <= m.height.number {
		return
	}
	next := heightState{
		startedAt: m.now, number: event.Height, validators: event.Validators, votes: map[int32]*roundVotes{},
		schedule: schedule{interval: event.BlockInterval, dueAt: m.now},
	}
	hasCaughtUp := m.height.number != 0 && event.LastCommit != nil &&
		(m.height.decision == nil || event.Height > m.height.number+1)
	m.resumption.observeQuorum(m.now, m.height.number+1, true)
	switch finished := &m.height; {
	case event.LastCommit == nil:
		m.previous = nil
	case finished.number == 0 || event.Height > finished.number+1:
		m.previous = m.newDecision(event.LastCommit, event.LastValidators)
		// After a short catch-up, the next proposer may still be waiting for this node's precommits.
		if finished.number != 0 && event.RecordedCommit != nil {
			m.previous.acceptsLatePrecommits = true
			m.previous.lastCommit = event.RecordedCommit
		}
	default:
		if finished.decision == nil {
			m.recordDecision(event.LastCommit)
		}
		decided := finished.blocks.get(event.LastCommit.Block)
		next.schedule.follow(finished.schedule, decided.proposedAt)
		next.blockDuration = m.inheritBlockDuration(decided)
		next.presence = m.inheritPresence(event)
		m.previous = finished.decision
		m.previous.addLateVotes(event.LastCommit, m.now)
	}
	m.height = next
	for _, key := range m.keys {
		m.indexKey(key)
		key.lock = lock{round: noRound}
		if hasCaughtUp {
			m.observeCatchUp(key)
		}
	}
	m.reputation.removeFormerValidators(event.Validators)
	m.enterRound(0, nil, nil)
	m.applyRecords(m.keys)
}

// advanceRound is line 67.
func (m *Machine) advanceRound() {
	if m.isTimelyProposalRefused() {
		m.height.refusedRoundCount++
	}
	if m.round.hasExpiredTimeout && m.round.votes.hasNilPolka() {
		m.reputation.recordFailure(m.getProposerAddress(m.round.number), m.getTurn())
	}
	if m.round.hasExpiredTimeout && !m.isProposalWithheld() {
		m.height.timedOutRoundCount++
		isSilent := m.round.proposal == nil
		if isSilent {
			m.height.silentRoundCount++
		}
		if !isSilent || m.height.silentRoundCount > freeSilentRounds {
			m.height.timeoutSteps = min(m.height.timeoutSteps+1, maxTimeoutSteps)
		}
	}
	m.recordClosingDelay()
	m.enterRound(m.round.number+1, m.round.votes.buildCertificate(chain.StepPrecommit), nil)
}

// skipToRound is line 56. The votes of trigger bring its round above 1/3.
func (m *Machine) skipToRound(trigger *chain.VoteGroup) {
	m.recordClosingDelay()
	m.enterRound(trigger.Round, nil, trigger)
}

// enterRound is line 11. It has the certificate that closed the previous round, or the votes that
// trigger a skip, or neither in round 0.
func (m *Machine) enterRound(number int32, certificate chain.Certificate, trigger *chain.VoteGroup) {
	height := &m.height
	maps.DeleteFunc(height.votes, func(round int32, _ *roundVotes) bool { return round < number-retainedRounds })
	if number > 0 && m.round.proposedAt.isSet {
		height.failedProposalCount, height.lastProposedAt = height.failedProposalCount+1, m.round.proposedAt.at
	}
	m.round = roundState{number: number, startedAt: m.now, certificate: certificate}
	for _, key := range m.keys {
		key.round = keyRound{step: chain.StepProposal}
	}
	round := &m.round
	round.votes = m.getRoundVotes(number)

	// The announcement precedes the effects of the retained messages, although it may need them as its certificate.
	announcement := len(m.effects)
	m.emit(nil)
	proposals, groups := height.future.takeThrough(number-retainedRounds, number)
	for _, proposal := range proposals {
		m.addProposal(proposal)
	}
	for _, group := range groups {
		m.countVotes(group)
	}
	if trigger != nil {
		m.countVotes(trigger)
		if closed := m.getRoundVotes(number - 1); closed.hasClosingQuorum() {
			round.certificate = closed.buildCertificate(chain.StepPrecommit)
		} else {
			round.certificate = round.votes.buildCertificate(chain.StepPrevote)
		}
	}
	m.effects[announcement] = EnterRound{
		Height: height.number, Round: number, IsProposer: m.findProposerKey() != nil, LastCommit: m.getLastCommit(),
		Certificate: round.certificate,
	}
}
