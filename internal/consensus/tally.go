package consensus

import "github.com/haltsafe/haltsafe/internal/chain"

// voterSet is a set of validators with their total power.
type voterSet struct {
	members chain.Bitmap
	power   int64
}

// add inserts signers, and reports whether any was new.
func (s *voterSet) add(validators *chain.ValidatorSet, signers chain.Bitmap) bool {
	before := s.power
	for index := range signers.All() {
		if index < validators.Len() && !s.members.Has(index) {
			s.members.Set(index)
			s.power += validators.At(index).Power
		}
	}
	return s.power > before
}

// tally counts the votes for one message.
type tally struct {
	voterSet
	// groups are merged only when a certificate is needed. Each adds at least one voter.
	groups []*chain.VoteGroup
}

func (t *tally) getMessage() chain.Message { return t.groups[0].Message }

// mergeGroups returns all votes as one group.
func (t *tally) mergeGroups() *chain.VoteGroup {
	if len(t.groups) > 1 {
		merged := &chain.VoteGroup{
			Message: t.getMessage(), Signers: t.members.Clone(), Signatures: make([]chain.Signature, t.members.Count()),
		}
		for _, group := range t.groups {
			for index, signature := range group.All() {
				if merged.Signers.Has(index) {
					merged.Signatures[merged.Signers.CountBelow(index)] = signature
				}
			}
		}
		t.groups = []*chain.VoteGroup{merged}
	}
	return t.groups[0]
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
func (v *stepVotes) add(validators *chain.ValidatorSet, group *chain.VoteGroup) *tally {
	target := v.findTally(group.Block)
	isNewValue := target == nil
	if isNewValue {
		// A validator introduces at most two values, which bounds the tallies at twice the validators.
		if len(v.equivocators) > 0 && group.Signers.Without(v.equivocators).Count() == 0 {
			return nil
		}
		target = &tally{}
	}
	for index := range group.Signers.All() {
		if v.voters.Has(index) && !target.members.Has(index) {
			v.equivocators.Set(index)
		}
	}
	if !target.add(validators, group.Signers) {
		return nil
	}
	if isNewValue {
		v.tallies = append(v.tallies, target)
	}
	target.groups = append(target.groups, group)
	v.voters.Merge(group.Signers)
	if group.Block.IsNil() {
		v.nilPower = max(v.nilPower, target.power)
	} else if target.power > v.getLeaderPower() {
		v.leader = target
	}
	return target
}

func (v *stepVotes) findTally(block chain.BlockID) *tally {
	for _, candidate := range v.tallies {
		if candidate.getMessage().Block == block {
			return candidate
		}
	}
	return nil
}

func (v *stepVotes) getLeaderPower() int64 {
	if v.leader == nil {
		return 0
	}
	return v.leader.power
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
func (v *roundVotes) add(group *chain.VoteGroup) *tally {
	changed := v.getStep(group.Step).add(v.validators, group)
	if changed == nil {
		return nil
	}
	v.anyVote.add(v.validators, group.Signers)
	if group.Step != chain.StepPrecommit {
		v.prevoteOrSkip.add(v.validators, group.Signers)
	}
	if group.Step != chain.StepPrevote {
		v.precommitOrSkip.add(v.validators, group.Signers)
	}
	return changed
}

func (v *roundVotes) getStep(step chain.Step) *stepVotes {
	switch step {
	case chain.StepPrevote:
		return &v.prevotes
	case chain.StepPrecommit:
		return &v.precommits
	default:
		return &v.skips
	}
}

// getHighestStep returns the last step in which validator index has voted, or StepNone.
func (v *roundVotes) getHighestStep(index int) chain.Step {
	for step := chain.StepSkip; step >= chain.StepPrevote; step-- {
		if v.getStep(step).voters.Has(index) {
			return step
		}
	}
	return chain.StepNone
}

// getPolkaBlock returns the block that more than 2/3 have prevoted, if there is one.
func (v *roundVotes) getPolkaBlock() (chain.BlockID, bool) {
	if !v.validators.HasQuorum(v.prevotes.getLeaderPower()) {
		return chain.BlockID{}, false
	}
	return v.prevotes.leader.getMessage().Block, true
}

func (v *roundVotes) hasNilPolka() bool {
	return v.validators.HasQuorum(v.prevotes.nilPower)
}

func (v *roundVotes) hasQuorumOfAnyVotes() bool {
	return v.validators.HasQuorum(v.anyVote.power)
}

// hasClosingQuorum reports whether more than 2/3 have precommitted or skipped, which allows the next round.
func (v *roundVotes) hasClosingQuorum() bool {
	return v.validators.HasQuorum(v.precommitOrSkip.power)
}

// canReachPolka reports whether a block would have a polka if all who have not voted prevoted it.
func (v *roundVotes) canReachPolka() bool {
	return v.validators.HasQuorum(v.prevotes.getLeaderPower() + v.validators.TotalPower() - v.prevoteOrSkip.power)
}

// canReachCommit is canReachPolka for precommits.
func (v *roundVotes) canReachCommit() bool {
	return v.validators.HasQuorum(v.precommits.getLeaderPower() + v.validators.TotalPower() - v.precommitOrSkip.power)
}

// buildCertificate returns every vote from firstStep on.
func (v *roundVotes) buildCertificate(firstStep chain.Step) chain.Certificate {
	var certificate chain.Certificate
	for step := firstStep; step <= chain.StepSkip; step++ {
		for _, tally := range v.getStep(step).tallies {
			certificate = append(certificate, tally.mergeGroups())
		}
	}
	return certificate
}
