package votestore

import (
	"fmt"

	"github.com/haltsafe/haltsafe/internal/chain"
)

// maxVotesPerSlot is enough to prove an equivocation. A further vote of that validator is stored
// only with more than a third of the power for the same message, since a commit may depend on it.
const maxVotesPerSlot = 2

// provesRound reports whether groups hold votes of more than a third of the power in round.
func (s *Store) provesRound(groups []*chain.VoteGroup, round int32) bool {
	var signers chain.Bitmap
	for _, group := range groups {
		if group.Round == round {
			signers.Merge(group.Signers)
		}
	}
	return s.Validators.ExceedsOneThird(s.Validators.SumPower(signers))
}

// ListSuspectVotes returns the votes among groups that, if forged, could take memory or keep a valid vote out.
func (s *Store) ListSuspectVotes(groups []*chain.VoteGroup) (suspects []*chain.VoteGroup, err error) {
	for _, group := range groups {
		if group.Signers.CountBelow(s.Validators.Len()) != group.Len() {
			return nil, fmt.Errorf("votes %v name a validator outside the set of %d", group.Position, s.Validators.Len())
		}
	}
	for _, group := range groups {
		tally := s.findTally(group.Message)
		switch {
		case !s.AdmitsRound(group.Round):
			if s.provesRound(groups, group.Round) {
				suspects = append(suspects, group)
			}
		case s.isContested(group, tally) && tally == nil:
			suspects = append(suspects, group)
		case s.isContested(group, tally):
			suspects = append(suspects, group.Select(group.Signers.Without(tally.verified)))
		case tally == nil: // Only validators can create tallies.
			for index := range group.Signers.All() {
				suspects = append(suspects, group.Select(newSingleBit(index)))
				break
			}
		}
	}
	return suspects, nil
}

// isContested reports whether a vote of group competes with stored ones for its slot. tally may be nil.
func (s *Store) isContested(group *chain.VoteGroup, tally *tally) bool {
	round := s.rounds[group.Round]
	if round == nil {
		return false
	}
	for index, signature := range group.All() {
		if tally == nil || !tally.hasVote(index) {
			if len(round.listRivals(group.Message, index)) >= maxVotesPerSlot {
				return true
			}
		} else if tally.pending.Has(index) && tally.votes[index].signature != signature {
			return true
		}
	}
	return false
}

// AddPendingVotes stores the unverified votes that are not suspect. groups must have passed ListSuspectVotes.
func (s *Store) AddPendingVotes(source Source, groups []*chain.VoteGroup) {
	for _, group := range groups {
		round, tally := s.rounds[group.Round], s.findTally(group.Message)
		if tally == nil {
			continue
		}
		for index, signature := range group.All() {
			if tally.hasVote(index) {
				continue
			}
			rivals := round.listRivals(group.Message, index)
			if len(rivals) >= maxVotesPerSlot {
				continue
			}
			tally.votes[index] = storedVote{signature, &source}
			tally.pending.Set(index)
			round.addCandidate(s.Validators, group.Message, index)
			if len(rivals) > 0 {
				tally.required.Set(index)
			}
		}
	}
}

// AddVerifiedVotes stores a peer's votes whose signatures are valid.
func (s *Store) AddVerifiedVotes(groups []*chain.VoteGroup) {
	for _, group := range groups {
		if !s.AdmitsRound(group.Round) {
			if !s.provesRound(groups, group.Round) {
				continue
			}
			s.advanceWindow(group.Round)
		}
		if added := s.storeVerifiedVotes(group); added.Count() > 0 {
			s.updates.Votes = append(s.updates.Votes, group.Select(added))
		}
	}
}

// AddOwnVotes stores votes that this node is about to publish, and reports whether any has not been published before.
func (s *Store) AddOwnVotes(group *chain.VoteGroup) bool {
	s.advanceWindow(group.Round)
	isCertificate := !group.Block.IsNil() && s.Validators.HasQuorum(s.Validators.SumPower(group.Signers))
	if !s.AdmitsRound(group.Round) && !isCertificate {
		return false
	}
	s.storeVerifiedVotes(group)
	tally := s.findTally(group.Message)
	if tally == nil || group.Signers.Without(tally.published).Count() == 0 {
		return false
	}
	tally.published.Merge(group.Signers)
	return true
}

// AdoptCommit makes commit, which the node has verified, the decision.
func (s *Store) AdoptCommit(commit *chain.VoteGroup) {
	s.advanceWindow(commit.Round)
	s.storeVerifiedVotes(commit)
	s.commit = s.findTally(commit.Message)
}

// storeVerifiedVotes returns the signers whose votes were not verified before.
func (s *Store) storeVerifiedVotes(group *chain.VoteGroup) (added chain.Bitmap) {
	round := s.getOrCreateRound(group.Round)
	tally, supporters := round.findTally(group.Message), group.Signers.Clone()
	if tally != nil {
		supporters.Merge(tally.verified)
	}
	hasWideSupport := s.Validators.ExceedsOneThird(s.Validators.SumPower(supporters))
	for index, signature := range group.All() {
		if tally != nil && tally.verified.Has(index) {
			continue
		}
		if !hasWideSupport && len(round.listVerifiedRivals(group.Message, index)) >= maxVotesPerSlot {
			s.checkRivals(round, index, chain.SignedMessage{Message: group.Message, Signature: signature})
			continue
		}
		if tally == nil {
			tally = round.addTally(s.chainID, group.Message, group.Len())
		}
		tally.votes[index] = storedVote{signature: signature}
		round.addCandidate(s.Validators, group.Message, index)
		s.markVerified(round, tally, index)
		added.Set(index)
	}
	if tally != nil {
		tally.pending = tally.pending.Without(added)
		s.evaluateThresholds(round)
	}
	return added
}

func (s *Store) markVerified(round *roundState, tally *tally, index int) {
	tally.verified.Set(index)
	s.checkRivals(round, index, tally.getVote(index))
}

// checkRivals reports a conflict of vote with a verified rival, and has a pending one verified. Votes that differ only
// in their time are no evidence, and must not use up the slot's one report.
func (s *Store) checkRivals(round *roundState, index int, vote chain.SignedMessage) {
	for _, rival := range round.listRivals(vote.Message, index) {
		rival.required.Set(index)
		if rival.verified.Has(index) && !round.conflicts[vote.Step].Has(index) &&
			!rival.Block.ToComet().Equals(vote.Block.ToComet()) {
			round.conflicts[vote.Step].Set(index)
			s.updates.Conflicts = append(s.updates.Conflicts, Conflict{index, rival.getVote(index), vote})
		}
	}
}

func newSingleBit(index int) (bitmap chain.Bitmap) {
	bitmap.Set(index)
	return bitmap
}
