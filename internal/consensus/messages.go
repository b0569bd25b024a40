package consensus

import "github.com/haltsafe/haltsafe/internal/chain"

// retainedRounds is the number of finished rounds whose votes are still counted. Of an older round
// only a complete commit or polka is accepted, which any node that has one spreads as a whole.
const retainedRounds = 2

func (machine *Machine) addProposal(proposal chain.SignedMessage) {
	height, round := &machine.height, &machine.round
	switch {
	case proposal.Height != height.number || proposal.Round < round.number || height.decision != nil:
	case proposal.Round > round.number:
		height.future.add(height.validators, height.validators.ProposerAt(proposal.Round), proposal)
	case round.proposal == nil:
		// A second proposal is ignored. If it wins a polka, its block is fetched by ID.
		round.proposal = &proposal
		block := height.blocks.get(proposal.Block)
		block.proposedAt = instant{at: machine.now, isSet: true}
		if proposal.POLRound != noRound {
			machine.fetchBlock(proposal.Block)
		}
	}
}

func (machine *Machine) addVotes(group *chain.VoteGroup) {
	height := &machine.height
	switch {
	case group.Height == height.number-1 && machine.previous != nil:
		machine.previous.addLateVotes(group)
	case group.Height != height.number:
	case height.decision != nil:
		height.decision.addLateVotes(group)
	default:
		height.presence.voters.Merge(group.Signers)
		if group.Round > machine.round.number {
			machine.addFutureVotes(group)
		} else {
			machine.countVotes(group)
		}
	}
}

// addFutureVotes implements round skipping (line 55). More than 1/3 in a later round include an
// honest validator, which entered it by the normal rules.
func (machine *Machine) addFutureVotes(group *chain.VoteGroup) {
	height := &machine.height
	if height.validators.ExceedsOneThird(height.validators.SumPower(group.Signers)) {
		machine.skipToRound(group)
		return
	}
	for index, signature := range group.All() {
		height.future.add(height.validators, index, chain.SignedMessage{Message: group.Message, Signature: signature})
	}
	if height.validators.ExceedsOneThird(height.future.sumVotePower(height.validators, group.Round)) {
		machine.skipToRound(group)
	}
}

// countVotes counts votes of the current round or an earlier one.
func (machine *Machine) countVotes(group *chain.VoteGroup) {
	height := &machine.height
	counted := machine.getRoundVotes(group.Round).add(group)
	if counted == nil || group.Block.IsNil() || !height.validators.HasQuorum(counted.power) || height.decision != nil {
		return
	}
	if group.Step == chain.StepPrecommit {
		machine.decide(counted.mergeGroups())
	} else if block := height.blocks.get(group.Block); group.Round > block.getPolkaRound() {
		machine.addPolka(block, height.validators.TrimToQuorum(counted.mergeGroups()))
	}
}

// getRoundVotes returns the votes of round. Those of a round that is no longer retained are empty and temporary.
func (machine *Machine) getRoundVotes(round int32) *roundVotes {
	votes := machine.height.votes[round]
	if votes == nil {
		votes = &roundVotes{validators: machine.height.validators}
		if round >= machine.round.number-retainedRounds {
			machine.height.votes[round] = votes
		}
	}
	return votes
}

// addPolka updates the valid value (lines 42-43). Unlike the paper it also takes a polka that arrives
// after its round, which can only help a later proposal to unlock others.
func (machine *Machine) addPolka(block *trackedBlock, polka *chain.VoteGroup) {
	block.polka = polka
	if height := &machine.height; height.validPolka == nil || polka.Round > height.validPolka.Round {
		height.validPolka = polka
		machine.emit(UpdatePolka{Polka: polka})
	}
	machine.fetchBlock(block.id)
}
