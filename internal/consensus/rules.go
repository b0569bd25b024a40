package consensus

import "github.com/haltsafe/haltsafe/internal/chain"

// applyRules fires rules until none applies. The last pass leaves the earliest deadline at which
// one will in nextDeadline.
func (m *Machine) applyRules() {
	for {
		m.nextDeadline = instant{}
		m.precommitDecidedBlock()
		if m.height.decision != nil {
			return
		}
		m.publishOwnProposal()
		m.observeRound()
		if m.applyVotingRules() {
			continue
		}
		if !m.isRoundOver() {
			return
		}
		m.advanceRound()
	}
}

// observeRound starts the timeouts of lines 34 and 47, and gives each key the step of a vote that its
// other node, or this node before a restart, has cast.
func (m *Machine) observeRound() {
	round := &m.round
	if round.votes.hasQuorumOfAnyVotes() {
		round.anyQuorumAt.setOnce(m.now)
	}
	if round.votes.hasClosingQuorum() {
		round.closingQuorumAt.setOnce(m.now)
	}
	for _, key := range m.keys {
		if step := round.votes.getHighestStep(key.index); step > key.round.step {
			m.setStep(key, step)
		}
	}
}

// applyVotingRules casts at most one vote per key, and reports whether it cast any.
func (m *Machine) applyVotingRules() (hasVoted bool) {
	if len(m.keys) == 0 {
		return false
	}
	proposer, voterOutlook := m.findProposerKey(), m.assessRound(false)
	for _, key := range m.keys {
		keyOutlook := voterOutlook
		if key == proposer {
			keyOutlook = m.assessRound(true)
		}
		if m.canVote(key) && m.applyVotingRule(key, keyOutlook) {
			hasVoted = true
		}
	}
	return hasVoted
}

// applyVotingRule casts at most one vote of key, and reports whether it did.
//
//	step       condition                                             vote
//	any        the round is burned, or hopeless after a halt         skip
//	proposal   valid proposal that the lock allows (lines 22-33)     prevote the block
//	proposal   no polka is possible, absent proposer, timeout (57)   prevote nil
//	prevote    polka, and the block is durable (36)                  lock, precommit the block
//	prevote    no polka is possible (44), timeout (61)               precommit nil
//	any        the last vote was not signed, and no progress         skip
func (m *Machine) applyVotingRule(key *ownKey, outlook outlook) bool {
	step := key.round.step
	if step < chain.StepSkip && m.isRoundBurned(key) ||
		step < chain.StepPrecommit && outlook.isHopeless && m.getHedge(key) == 0 {
		m.requestSkip(key)
		return true
	}
	switch step {
	case chain.StepProposal:
		if outlook.isProposer {
			m.propose(key)
		}
		block, isReady := m.choosePrevote(key, outlook)
		if isReady {
			m.requestPrevote(key, block)
		}
		return isReady
	case chain.StepPrevote:
		if block, isReady := m.choosePrecommit(key); isReady {
			m.requestPrecommit(key, block)
			return true
		}
	}
	if m.isStalledByOwnVote(key) {
		m.requestSkip(key)
		return true
	}
	return false
}

// choosePrevote returns the value to prevote, or false if it is too early to choose.
func (m *Machine) choosePrevote(key *ownKey, outlook outlook) (chain.BlockID, bool) {
	round := &m.round
	if id, hasPolka := round.votes.getPolkaBlock(); hasPolka && m.height.blocks.get(id).isValid {
		// The polka is complete without this vote, which only opens the precommit step.
		return m.filterByLock(key, id), true
	}
	deadline := max(m.getExpectedProposalTime()+m.getSilenceTimeout(), m.getInheritedProposalDeadline())
	if proposal := round.proposal; proposal != nil {
		deadline = m.getDueTime() + m.getProposeTimeout()
		block := m.height.blocks.get(proposal.Block)
		awaitsPolka := proposal.POLRound > block.getPolkaRound()
		switch {
		case !block.isComplete && !block.isUnavailable:
			// The bound keeps a proposer that sends slowly from holding the round open.
			progressAt := min(round.progressAt, block.proposedAt.at+m.config.Timeouts.Propose)
			deadline = max(deadline, max(block.proposedAt.at, progressAt)+m.getProposeTimeout())
			if !m.usesShortTimeouts() {
				deadline += m.getProposeTimeout()
			}
			deadline = max(deadline, block.proposedAt.at+m.getInheritedBlockTimeout())
		case !block.isValid:
			return chain.BlockID{}, true
		case (block.isTimely || block.polka != nil) && m.isAllowedByLock(key, block):
			// Only a polka overrules this node's clock: block time can never go back, so a wrong one would stay.
			return block.id, true
		case !awaitsPolka:
			// The key's other node may have a better clock, or the polka that lifts the lock.
			return chain.BlockID{}, m.hasReached(block.proposedAt.at + m.getHedge(key))
		}
	}
	if !round.votes.canReachPolka() {
		return chain.BlockID{}, true
	}
	if outlook.isProposerAbsent {
		return chain.BlockID{}, m.hasReached(round.startedAt + m.getHedge(key))
	}
	return chain.BlockID{}, m.expireTimeout(deadline + m.getHedge(key))
}

// isAllowedByLock is the condition of lines 23 and 29. It accepts any known polka for the block,
// not only the one that the proposal names.
func (m *Machine) isAllowedByLock(key *ownKey, block *trackedBlock) bool {
	lock := key.lock
	return lock.round == noRound || lock.block == block.id || m.getProofOfLockRound(block) >= lock.round
}

// getProofOfLockRound returns the round of the block's polka if that is below the current round.
func (m *Machine) getProofOfLockRound(block *trackedBlock) int32 {
	if block.getPolkaRound() >= m.round.number {
		return noRound
	}
	return block.getPolkaRound()
}

// filterByLock returns id if the lock allows a prevote for it, and nil otherwise.
func (m *Machine) filterByLock(key *ownKey, id chain.BlockID) chain.BlockID {
	if m.isAllowedByLock(key, m.height.blocks.get(id)) {
		return id
	}
	return chain.BlockID{}
}

// choosePrecommit returns the value to precommit, or false if it is too early to choose. A nil
// precommit spends the key's only slot in this round, so it is immediate only when no block can win.
func (m *Machine) choosePrecommit(key *ownKey) (chain.BlockID, bool) {
	round, timeouts := &m.round, m.config.Timeouts
	timeout := timeouts.Vote
	if id, hasPolka := round.votes.getPolkaBlock(); hasPolka {
		// A lock must not outlive its block.
		if m.height.blocks.get(id).isStored {
			return id, true
		}
		timeout += timeouts.Propose
	} else if !round.votes.canReachPolka() {
		return chain.BlockID{}, true
	}
	if !round.anyQuorumAt.isSet {
		return chain.BlockID{}, false
	}
	return chain.BlockID{}, m.expireTimeout(max(round.anyQuorumAt.at,
		key.round.stepStartedAt) + m.scaleTimeout(timeout) + m.getHedge(key))
}

// isStalledByOwnVote reports whether the key's last vote has no signature, and the quorum that it
// would count toward has been missing for too long.
func (m *Machine) isStalledByOwnVote(key *ownKey) bool {
	round := &m.round
	hasProgress := round.closingQuorumAt.isSet || (key.round.step == chain.StepPrevote && round.anyQuorumAt.isSet)
	if hasProgress || round.votes.getHighestStep(key.index) >= key.round.step {
		return false
	}
	if key.round.refusedAt.isSet {
		return m.hasReached(key.round.refusedAt.at + m.config.Timeouts.ClosedSlot + m.overloadDelay/2)
	}
	return m.hasReached(key.round.stepStartedAt + m.config.Timeouts.Unanswered + m.overloadDelay)
}

// isRoundOver is the timeout of lines 47 and 65.
func (m *Machine) isRoundOver() bool {
	round, timeouts := &m.round, m.config.Timeouts
	switch {
	case !round.closingQuorumAt.isSet:
		return false
	case round.votes.hasNilPolka() || m.isMarkInLaterRound():
		// Nobody can have locked in this round, or a key has left it already.
		return true
	case round.votes.validators.ExceedsOneThird(round.votes.skips.nilPower) && !round.votes.canReachCommit():
		// The round is burned for a third. Byzantine validators cannot force this, so later rounds still wait for a polka.
		return true
	case !round.votes.canReachCommit():
		return m.hasReached(round.closingQuorumAt.at + m.scaleTimeout(timeouts.FailedRound))
	default:
		return m.expireTimeout(round.closingQuorumAt.at + m.scaleTimeout(timeouts.Vote))
	}
}
