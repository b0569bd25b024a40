package consensus

import "github.com/haltsafe/haltsafe/internal/chain"

// retainedRounds is the number of finished rounds whose votes are still counted. Of an older round
// only a complete commit or polka is accepted, which any node that has one spreads as a whole.
const retainedRounds = 2

func (m *Machine) addProposal(proposal chain.SignedMessage) {
	height, round := &m.height, &m.round
	if proposal.Height == height.number {
		m.observeArrival(proposal.Round, 0)
	}
	switch {
	case proposal.Height != height.number || proposal.Round < round.number || height.decision != nil:
	case proposal.Round > round.number:
		height.future.add(height.validators, height.validators.ProposerAt(proposal.Round), proposal)
	case round.proposal == nil:
		// A second proposal is ignored. If it wins a polka, its block is fetched by ID.
		round.proposal = &proposal
		block := height.blocks.get(proposal.Block)
		round.proposedAt.setOnce(m.now)
		round.proposalDelay = m.now - max(m.getDueTime(), min(m.getExpectedProposalTime(), m.now))
		// Proposers repeat a block once they use the earliest time. The node may have discarded it, or accept it now.
		isRepeated := block.proposedAt.isSet
		if isRepeated && block.isValid && !block.isTimely && block.polka == nil {
			block.forgetContent()
		}
		block.proposedAt = round.proposedAt
		block.proposalRound = round.number
		if proposal.POLRound != noRound || isRepeated {
			m.fetchBlock(proposal.Block)
		}
	}
}

func (m *Machine) addVotes(group *chain.VoteGroup) {
	height := &m.height
	switch {
	case group.Height == height.number-1 && m.previous != nil:
		m.previous.addLateVotes(group, m.now)
	case group.Height != height.number:
	case height.decision != nil:
		height.decision.addLateVotes(group, m.now)
	default:
		height.presence.voters.Merge(group.Signers)
		if group.Round > m.round.number {
			m.addFutureVotes(group)
		} else {
			m.countVotes(group)
		}
	}
}

// addFutureVotes implements round skipping (line 55). More than 1/3 in a later round include an
// honest validator, which entered it by the normal rules.
func (m *Machine) addFutureVotes(group *chain.VoteGroup) {
	height := &m.height
	if height.validators.ExceedsOneThird(height.validators.SumPower(group.Signers)) {
		m.skipToRound(group)
		return
	}
	for index, signature := range group.All() {
		height.future.add(height.validators, index, chain.SignedMessage{Message: group.Message, Signature: signature})
	}
	if height.validators.ExceedsOneThird(height.future.sumVotePower(height.validators, group.Round)) {
		m.skipToRound(group)
	}
}

// countVotes counts votes of the current round or an earlier one.
func (m *Machine) countVotes(group *chain.VoteGroup) {
	height := &m.height
	counted := m.getRoundVotes(group.Round).add(group)
	if counted == nil || group.Block.IsNil() || !height.validators.HasQuorum(counted.power) || height.decision != nil {
		return
	}
	if group.Step == chain.StepPrecommit {
		m.decide(counted.mergeGroups())
	} else if block := height.blocks.get(group.Block); group.Round > block.getPolkaRound() {
		m.addPolka(block, height.validators.TrimToQuorum(counted.mergeGroups()))
	}
}

// getRoundVotes returns the votes of round. Those of a round that is no longer retained are empty and temporary.
func (m *Machine) getRoundVotes(round int32) *roundVotes {
	votes := m.height.votes[round]
	if votes == nil {
		votes = &roundVotes{validators: m.height.validators}
		if round >= m.round.number-retainedRounds {
			m.height.votes[round] = votes
		}
	}
	return votes
}

// addPolka updates the valid value (lines 42-43). Unlike the paper it also takes a polka that arrives
// after its round, which can only help a later proposal to unlock others.
func (m *Machine) addPolka(block *trackedBlock, polka *chain.VoteGroup) {
	block.polka = polka
	if height := &m.height; height.validPolka == nil || polka.Round > height.validPolka.Round {
		height.validPolka = polka
		height.validPolkaAt = m.now
		m.emit(UpdatePolka{Polka: polka})
	}
	m.fetchBlock(block.id)
}
