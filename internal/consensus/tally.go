package consensus

import "github.com/haltsafe/haltsafe/internal/chain"

// voterSet is a set of validators with their total power.
type voterSet struct {
	members chain.Bitmap
	power   int64
}

// add inserts signers, and reports whether any was new.
func (set *voterSet) add(validators *chain.ValidatorSet, signers chain.Bitmap) bool {
	before := set.power
	for index := range signers.All() {
		if index < validators.Len() && !set.members.Has(index) {
			set.members.Set(index)
			set.power += validators.At(index).Power
		}
	}
	return set.power > before
}

// tally counts the votes for one message.
type tally struct {
	voterSet
	// groups are merged only when a certificate is needed. Each adds at least one voter.
	groups []*chain.VoteGroup
}

func (tally *tally) getMessage() chain.Message { return tally.groups[0].Message }

// mergeGroups returns all votes as one group.
func (tally *tally) mergeGroups() *chain.VoteGroup {
	if len(tally.groups) > 1 {
		merged := &chain.VoteGroup{
			Message: tally.getMessage(), Signers: tally.members.Clone(), Signatures: make([]chain.Signature, tally.members.Count()),
		}
		for _, group := range tally.groups {
			for index, signature := range group.All() {
				if merged.Signers.Has(index) {
					merged.Signatures[merged.Signers.CountBelow(index)] = signature
				}
			}
		}
		tally.groups = []*chain.VoteGroup{merged}
	}
	return tally.groups[0]
}

// stepVotes counts the votes of one step of one round. An equivocator counts for each value that it
// voted for: a commit is valid whatever else its signers have signed.
type stepVotes struct {
	tallies []*tally
	// voters have voted for at least one value, and equivocators for at least two.
	voters, equivocators chain.Bitmap
	nilPower             int64
	// leader is the tally of the block with the most power, or nil.
	leader *tally
}

// add counts group. It returns the tally of its message, or nil if nothing changed.
func (votes *stepVotes) add(validators *chain.ValidatorSet, group *chain.VoteGroup) *tally {
	target := votes.findTally(group.Block)
	isNewValue := target == nil
	if isNewValue {
		// A validator introduces at most two values, which bounds the tallies at twice the validators.
		if len(votes.equivocators) > 0 && group.Signers.Without(votes.equivocators).Count() == 0 {
			return nil
		}
		target = &tally{}
	}
	for index := range group.Signers.All() {
		if votes.voters.Has(index) && !target.members.Has(index) {
			votes.equivocators.Set(index)
		}
	}
	if !target.add(validators, group.Signers) {
		return nil
	}
	if isNewValue {
		votes.tallies = append(votes.tallies, target)
	}
	target.groups = append(target.groups, group)
	votes.voters.Merge(group.Signers)
	if group.Block.IsNil() {
		votes.nilPower = max(votes.nilPower, target.power)
	} else if target.power > votes.getLeaderPower() {
		votes.leader = target
	}
	return target
}

func (votes *stepVotes) findTally(block chain.BlockID) *tally {
	for _, candidate := range votes.tallies {
		if candidate.getMessage().Block == block {
			return candidate
		}
	}
	return nil
}

func (votes *stepVotes) getLeaderPower() int64 {
	if votes.leader == nil {
		return 0
	}
	return votes.leader.power
}

// roundVotes counts the votes of one round.
type roundVotes struct {
	validators                  *chain.ValidatorSet
	prevotes, precommits, skips stepVotes
	// anyVote has cast a vote of any step. A precommit counts like a prevote here, because its
	// author can no longer prevote.
	anyVote voterSet
	// prevoteOrSkip can add no prevote, and precommitOrSkip no precommit.
	prevoteOrSkip, precommitOrSkip voterSet
}

// add counts group. It returns the tally of its message, or nil if nothing changed.
func (votes *roundVotes) add(group *chain.VoteGroup) *tally {
	changed := votes.getStep(group.Step).add(votes.validators, group)
	if changed == nil {
		return nil
	}
	votes.anyVote.add(votes.validators, group.Signers)
	if group.Step != chain.StepPrecommit {
		votes.prevoteOrSkip.add(votes.validators, group.Signers)
	}
	if group.Step != chain.StepPrevote {
		votes.precommitOrSkip.add(votes.validators, group.Signers)
	}
	return changed
}

func (votes *roundVotes) getStep(step chain.Step) *stepVotes {
	switch step {
	case chain.StepPrevote:
		return &votes.prevotes
	case chain.StepPrecommit:
		return &votes.precommits
	default:
		return &votes.skips
	}
}

// getHighestStep returns the last step in which validator index has voted, or StepNone.
func (votes *roundVotes) getHighestStep(index int) chain.Step {
	for step := chain.StepSkip; step >= chain.StepPrevote; step-- {
		if votes.getStep(step).voters.Has(index) {
			return step
		}
	}
	return chain.StepNone
}

// getPolkaBlock returns the block that more than 2/3 have prevoted, if there is one.
func (votes *roundVotes) getPolkaBlock() (chain.BlockID, bool) {
	if !votes.validators.HasQuorum(votes.prevotes.getLeaderPower()) {
		return chain.BlockID{}, false
	}
	return votes.prevotes.leader.getMessage().Block, true
}

func (votes *roundVotes) hasNilPolka() bool {
	return votes.validators.HasQuorum(votes.prevotes.nilPower)
}

func (votes *roundVotes) hasQuorumOfAnyVotes() bool {
	return votes.validators.HasQuorum(votes.anyVote.power)
}

// hasClosingQuorum reports whether more than 2/3 have precommitted or skipped, which allows the next round.
func (votes *roundVotes) hasClosingQuorum() bool {
	return votes.validators.HasQuorum(votes.precommitOrSkip.power)
}

// canReachPolka reports whether a block would have a polka if all who have not voted prevoted it.
func (votes *roundVotes) canReachPolka() bool {
	return votes.validators.HasQuorum(votes.prevotes.getLeaderPower() + votes.validators.TotalPower() - votes.prevoteOrSkip.power)
}

// canReachCommit is canReachPolka for precommits.
func (votes *roundVotes) canReachCommit() bool {
	return votes.validators.HasQuorum(votes.precommits.getLeaderPower() + votes.validators.TotalPower() - votes.precommitOrSkip.power)
}

// buildCertificate returns every vote from firstStep on.
func (votes *roundVotes) buildCertificate(firstStep chain.Step) chain.Certificate {
	var certificate chain.Certificate
	for step := firstStep; step <= chain.StepSkip; step++ {
		for _, tally := range votes.getStep(step).tallies {
			certificate = append(certificate, tally.mergeGroups())
		}
	}
	return certificate
}
