package votestore

import (
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
)

// A summary is a chain.VoteGroup without signatures. It says which votes a node has verified.

// isWorthSpreading reports whether a node in this store's state needs more votes for message. Prevotes stop at a
// quorum. After the decision, the next proposer waits for every vote that ends a validator's part in its round.
func (s *Store) isWorthSpreading(message chain.Message) bool {
	if s.commit != nil {
		return endsRound(message, s.commit.Round)
	}
	round := s.rounds[message.Round]
	return message.Step != chain.StepPrevote || round == nil || round.findQuorum(chain.StepPrevote) == nil
}

func endsRound(message chain.Message, round int32) bool {
	return message.Round == round && message.Step >= chain.StepPrecommit
}

// EndsCommitRound reports whether message is a precommit or a skip in the round of the decision.
func (s *Store) EndsCommitRound(message chain.Message) bool {
	return s.commit != nil && endsRound(message, s.commit.Round)
}

// RequireSpreadingVotes makes SelectBatch return the pending votes that are worth passing on.
func (s *Store) RequireSpreadingVotes() {
	for _, tally := range s.iterateTallies {
		if s.isWorthSpreading(tally.Message) {
			tally.required.Merge(tally.pending)
		}
	}
}

// SelectUnverified returns the signers of group whose votes are not verified here.
func (s *Store) SelectUnverified(group *chain.VoteGroup) chain.Bitmap {
	if tally := s.findTally(group.Message); tally != nil {
		return group.Signers.Without(tally.verified)
	}
	return group.Signers
}

// SelectVerified returns the verified votes of the signers of group.
func (s *Store) SelectVerified(group *chain.VoteGroup) *chain.VoteGroup {
	if tally := s.findTally(group.Message); tally != nil {
		return tally.selectVerified(group.Signers)
	}
	return group.Select(nil)
}

// NeedsVotes reports whether group has a vote that is not verified here, and is worth passing on.
func (s *Store) NeedsVotes(group *chain.VoteGroup) bool {
	return s.isWorthSpreading(group.Message) && s.SelectUnverified(group).Count() > 0
}

// findLastEndedRound returns -1 if no round has a quorum of precommits and skips.
func (s *Store) findLastEndedRound() int32 {
	lastEnded := int32(-1)
	for _, round := range s.rounds {
		if round.ended.isMet {
			lastEnded = max(lastEnded, round.number)
		}
	}
	return lastEnded
}

// ListSummaries returns the votes that this node or a peer behind it can use. The bitmaps alias the store.
func (s *Store) ListSummaries() (summaries []*chain.VoteGroup) {
	lastEnded := s.findLastEndedRound()
	for _, round := range s.listRounds() {
		for _, tally := range round.tallies {
			if s.EndsCommitRound(tally.Message) || s.commit == nil &&
				(endsRound(tally.Message, lastEnded) || isUseful(tally.Message, tally.quorum.isMet, s.enteredRound)) {
				summaries = append(summaries, &chain.VoteGroup{Message: tally.Message, Signers: tally.verified})
			}
		}
	}
	return summaries
}

func (s *Store) hasQuorum(group *chain.VoteGroup) bool {
	return s.Validators.HasQuorum(s.Validators.SumPower(group.Signers))
}

// LacksVotesOf reports whether summaries list a vote that this store needs, and would admit.
func (s *Store) LacksVotesOf(summaries []*chain.VoteGroup) bool {
	return slices.ContainsFunc(summaries, func(summary *chain.VoteGroup) bool {
		return s.NeedsVotes(summary) &&
			(s.commit != nil || isUseful(summary.Message, s.hasQuorum(summary), s.enteredRound)) &&
			(s.AdmitsRound(summary.Round) || s.provesRound(summaries, summary.Round))
	})
}

// ListRequestedVotes returns the verified votes that a peer with summaries lacks and can use in round.
func (s *Store) ListRequestedVotes(round int32, summaries []*chain.VoteGroup) (groups []*chain.VoteGroup) {
	held, commitRound := map[chain.Message]chain.Bitmap{}, int32(-1)
	if s.commit != nil {
		commitRound = s.commit.Round
	}
	hasQuorum := map[chain.Position]bool{}
	for _, summary := range summaries {
		held[summary.Message] = summary.Signers
		if s.hasQuorum(summary) {
			hasQuorum[summary.Position] = true
			if summary.Step == chain.StepPrecommit && !summary.Block.IsNil() {
				commitRound = summary.Round
			}
		}
	}
	if commitRound < 0 {
		return slices.DeleteFunc(s.listMissingVotes(round, held), func(group *chain.VoteGroup) bool {
			return group.Step == chain.StepPrevote && hasQuorum[group.Position]
		})
	}
	if s.rounds[commitRound] == nil {
		return nil
	}
	for _, tally := range s.rounds[commitRound].tallies {
		missing := tally.verified.Without(held[tally.Message])
		if endsRound(tally.Message, commitRound) && missing.Count() > 0 {
			groups = append(groups, tally.selectVerified(missing))
		}
	}
	return groups
}

// listMissingVotes returns the verified votes that a peer with the votes of held lacks, and can use in peerRound.
func (s *Store) listMissingVotes(peerRound int32, held map[chain.Message]chain.Bitmap) (groups []*chain.VoteGroup) {
	if s.commit != nil {
		if s.Validators.HasQuorum(s.Validators.SumPower(held[s.commit.Message])) {
			return nil
		}
		// The whole quorum, since a peer in a distant round discards fewer than a third of the votes.
		return []*chain.VoteGroup{s.Validators.TrimToQuorum(s.commit.listVerified())}
	}
	// The precommits and skips of the last ended round take the peer past every round before it.
	lastEnded := s.findLastEndedRound()
	for _, round := range s.listRounds() {
		for _, tally := range round.tallies {
			isNeeded := endsRound(tally.Message, lastEnded) && round.number >= peerRound ||
				isUseful(tally.Message, tally.quorum.isMet, max(peerRound, lastEnded+1))
			if missing := tally.verified.Without(held[tally.Message]); isNeeded && missing.Count() > 0 {
				groups = append(groups, tally.selectVerified(missing))
			}
		}
	}
	return groups
}

// isUseful reports whether votes for message can affect a node that has reached round.
func isUseful(message chain.Message, hasQuorum bool, round int32) bool {
	return message.Round >= round || !message.Block.IsNil() && (hasQuorum || message.Round == round-1)
}
