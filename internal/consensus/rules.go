package consensus

import "github.com/haltsafe/haltsafe/internal/chain"

// applyRules fires rules until none applies. The last pass leaves the earliest deadline at which
// one will in nextDeadline.
func (machine *Machine) applyRules() {
	for {
		machine.nextDeadline = instant{}
		machine.precommitDecidedBlock()
		if machine.height.decision != nil {
			return
		}
		machine.publishOwnProposal()
		machine.observeRound()
		if machine.canVote() && machine.applyVotingRule() {
			continue
		}
		if !machine.isRoundOver() {
			return
		}
		machine.advanceRound()
	}
}

// observeRound starts the timeouts of lines 34 and 47, and takes over the step of a vote that the
// key's other node, or this node before a restart, has cast.
func (machine *Machine) observeRound() {
	round := &machine.round
	if round.votes.hasQuorumOfAnyVotes() {
		round.anyQuorumAt.setOnce(machine.now)
	}
	if round.votes.hasClosingQuorum() {
		round.closingQuorumAt.setOnce(machine.now)
	}
	if step := round.votes.getHighestStep(machine.height.ownIndex); step > round.step {
		machine.setStep(step)
	}
}

// applyVotingRule casts at most one vote, and reports whether it did.
//
//	step       condition                                             vote
//	any        the round is burned                                   skip
//	proposal   valid proposal that the lock allows (lines 22-33)     prevote the block
//	proposal   no polka is possible, absent proposer, timeout (57)   prevote nil
//	prevote    polka, and the block is durable (36)                  lock, precommit the block
//	prevote    no polka is possible (44), timeout (61)               precommit nil
//	any        the last vote was not signed, and no progress         skip
func (machine *Machine) applyVotingRule() bool {
	round := &machine.round
	if round.step < chain.StepSkip && machine.isRoundBurned() {
		machine.requestSkip()
		return true
	}
	switch round.step {
	case chain.StepProposal:
		machine.propose()
		block, isReady := machine.choosePrevote()
		if isReady {
			machine.requestPrevote(block)
		}
		return isReady
	case chain.StepPrevote:
		if block, isReady := machine.choosePrecommit(); isReady {
			machine.requestPrecommit(block)
			return true
		}
	}
	if machine.isStalledByOwnVote() {
		machine.requestSkip()
		return true
	}
	return false
}

// choosePrevote returns the value to prevote, or false if it is too early to choose.
func (machine *Machine) choosePrevote() (chain.BlockID, bool) {
	round, timeouts := &machine.round, machine.config.Timeouts
	if id, hasPolka := round.votes.getPolkaBlock(); hasPolka && machine.height.blocks.get(id).isValid {
		// The polka is complete without this vote, which only opens the precommit step.
		return machine.filterByLock(id), true
	}
	deadline := max(round.startedAt, machine.height.schedule.dueAt) + machine.scaleTimeout(timeouts.Propose)
	if proposal := round.proposal; proposal != nil {
		block := machine.height.blocks.get(proposal.Block)
		awaitsPolka := proposal.POLRound > block.getPolkaRound()
		switch {
		case !block.isComplete:
			deadline += machine.scaleTimeout(timeouts.Propose)
		case !block.isValid:
			return chain.BlockID{}, true
		case machine.isTimely(block) && machine.isAllowedByLock(block):
			return block.id, true
		case round.number > 0 && machine.isAllowedByLock(block):
			// This node's clock may be the wrong one, and the quorum may need its vote, so it waits for the others'.
		case !awaitsPolka:
			// The key's other node may have a better clock, or the polka that lifts the lock.
			return chain.BlockID{}, machine.hasReached(block.proposedAt.at + machine.getHedge())
		}
	}
	if !round.votes.canReachPolka() {
		return chain.BlockID{}, true
	}
	if round.proposal == nil && machine.isProposerAbsent() {
		return chain.BlockID{}, machine.hasReached(round.startedAt + machine.getHedge())
	}
	return chain.BlockID{}, machine.hasExpired(deadline + machine.getHedge())
}

// isTimely reports whether this node or some honest validator accepts the block's time.
func (machine *Machine) isTimely(block *trackedBlock) bool {
	prevotes := machine.round.votes.prevotes.findTally(block.id)
	return block.isTimely || block.polka != nil || prevotes != nil && machine.height.validators.ExceedsOneThird(prevotes.power)
}

// isAllowedByLock is the condition of lines 23 and 29. It accepts any known polka for the block,
// not only the one that the proposal names.
func (machine *Machine) isAllowedByLock(block *trackedBlock) bool {
	lock := machine.height.lock
	return lock.round == noRound || lock.block == block.id || machine.getProofOfLockRound(block) >= lock.round
}

// getProofOfLockRound returns the round of the block's polka if that is below the current round.
func (machine *Machine) getProofOfLockRound(block *trackedBlock) int32 {
	if block.getPolkaRound() >= machine.round.number {
		return noRound
	}
	return block.getPolkaRound()
}

// filterByLock returns id if the lock allows a prevote for it, and nil otherwise.
func (machine *Machine) filterByLock(id chain.BlockID) chain.BlockID {
	if machine.isAllowedByLock(machine.height.blocks.get(id)) {
		return id
	}
	return chain.BlockID{}
}

// choosePrecommit returns the value to precommit, or false if it is too early to choose. A nil
// precommit spends the key's only slot in this round, so it is immediate only when no block can win.
func (machine *Machine) choosePrecommit() (chain.BlockID, bool) {
	round, timeouts := &machine.round, machine.config.Timeouts
	timeout := timeouts.Vote
	if id, hasPolka := round.votes.getPolkaBlock(); hasPolka {
		// A lock must not outlive its block.
		if machine.height.blocks.get(id).isStored {
			return id, true
		}
		timeout += timeouts.Propose
	} else if !round.votes.canReachPolka() {
		return chain.BlockID{}, true
	}
	if !round.anyQuorumAt.isSet {
		return chain.BlockID{}, false
	}
	return chain.BlockID{}, machine.hasExpired(max(round.anyQuorumAt.at, round.stepStartedAt) + machine.scaleTimeout(timeout) + machine.getHedge())
}

// isStalledByOwnVote reports whether the node's last vote has no signature, and the quorum that it
// would count toward has been missing for too long.
func (machine *Machine) isStalledByOwnVote() bool {
	round := &machine.round
	hasProgress := round.closingQuorumAt.isSet || (round.step == chain.StepPrevote && round.anyQuorumAt.isSet)
	if hasProgress || round.votes.getHighestStep(machine.height.ownIndex) >= round.step {
		return false
	}
	if round.refusedAt.isSet {
		return machine.hasReached(round.refusedAt.at + machine.config.Timeouts.ClosedSlot)
	}
	return machine.hasReached(round.stepStartedAt + machine.config.Timeouts.Unanswered)
}

// isRoundOver is the timeout of lines 47 and 65.
func (machine *Machine) isRoundOver() bool {
	round, timeouts := &machine.round, machine.config.Timeouts
	switch {
	case !round.closingQuorumAt.isSet:
		return false
	case round.votes.hasNilPolka() || machine.isMarkInLaterRound():
		// Nobody can have locked in this round, or this key has left it already.
		return true
	case round.votes.validators.ExceedsOneThird(round.votes.skips.nilPower) && !round.votes.canReachCommit():
		// The round is burned for a third. Byzantine validators cannot force this, so later rounds still wait for a polka.
		return true
	case !round.votes.canReachCommit():
		return machine.hasReached(round.closingQuorumAt.at + machine.scaleTimeout(timeouts.FailedRound))
	default:
		return machine.hasExpired(round.closingQuorumAt.at + machine.scaleTimeout(timeouts.Vote))
	}
}
