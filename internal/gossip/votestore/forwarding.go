package votestore

import (
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
)

// isMinority reports whether another message of the same step has more support than that of minority.
func (s *roundState) isMinority(minority *tally) bool {
	return slices.ContainsFunc(s.tallies, func(other *tally) bool {
		return other.Step == minority.Step && other != minority &&
			(other.quorum.isMet || other.quorum.candidatePower > minority.quorum.candidatePower)
	})
}

func (s *Store) needsForwarding(round *roundState, tally *tally) bool {
	return len(tally.unforwarded) > 0 && (tally == s.commit || round.isMinority(tally))
}

// HasUnforwardedVotes reports whether this node has collected votes that no bundle is sure to carry: precommits of
// the decided block, and minority votes.
func (s *Store) HasUnforwardedVotes() bool {
	for round, tally := range s.iterateTallies {
		if s.needsForwarding(round, tally) {
			return true
		}
	}
	return false
}

// RequireUnforwardedVotes is RequireAllVotes for the votes of HasUnforwardedVotes.
func (s *Store) RequireUnforwardedVotes() {
	for round, tally := range s.iterateTallies {
		if s.needsForwarding(round, tally) {
			tally.required.Merge(tally.unforwarded)
		}
	}
}

// TakeUnforwardedVotes returns, once, those votes of HasUnforwardedVotes that are verified.
func (s *Store) TakeUnforwardedVotes() (groups []*chain.VoteGroup) {
	for round, tally := range s.iterateTallies {
		if s.needsForwarding(round, tally) {
			groups = append(groups, tally.selectVerified(tally.unforwarded))
			tally.unforwarded = intersectBitmaps(tally.unforwarded, tally.pending)
		}
	}
	return groups
}
