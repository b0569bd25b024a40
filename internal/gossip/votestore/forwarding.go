package votestore

import "github.com/haltsafe/haltsafe/internal/chain"

// Forwarding holds votes that this node has collected from their voters.
type Forwarding struct {
	*chain.VoteGroup
	// IsLate is set if they all arrived after the quorum for their message, so that only the next block needs them.
	IsLate bool
}

// HasUnforwardedVotes reports whether TakeUnforwardedVotes has work, and whether a quorum may depend on it.
func (s *Store) HasUnforwardedVotes() (hasAny, hasEarly bool) {
	for _, tally := range s.iterateTallies {
		hasAny = hasAny || len(tally.unforwarded) > 0
		hasEarly = hasEarly || len(tally.unforwarded) > 0 && tally.hasEarlyVotes
	}
	return hasAny, hasEarly
}

// RequireUnforwardedVotes is RequireAllVotes for the collected votes.
func (s *Store) RequireUnforwardedVotes() {
	for _, tally := range s.iterateTallies {
		tally.required.Merge(tally.unforwarded)
	}
}

// TakeUnforwardedVotes returns, once, the collected votes that are verified.
func (s *Store) TakeUnforwardedVotes() (forwardings []Forwarding) {
	for _, tally := range s.iterateTallies {
		if len(tally.unforwarded) > 0 {
			forwardings = append(forwardings, Forwarding{tally.selectVerified(tally.unforwarded), !tally.hasEarlyVotes})
			tally.unforwarded = intersectBitmaps(tally.unforwarded, tally.pending)
			tally.hasEarlyVotes = tally.hasEarlyVotes && len(tally.unforwarded) > 0
		}
	}
	return forwardings
}
