package votestore

import "github.com/haltsafe/haltsafe/internal/chain"

// Forwarding holds votes that this node has collected from their voters.
type Forwarding struct {
	*chain.VoteGroup
	// IsLate is set if they all arrived after the quorum for their message, so that only the next block needs them.
	IsLate bool
}

// maxUnforwardedVotes keeps a batch for all relays from occupying the uplink for long.
const maxUnforwardedVotes = 64

// Urgency says how soon collected votes must be passed on.
type Urgency uint8

// A quorum will need early votes, and may be waiting for decisive ones. Only the next block needs late ones.
const (
	UrgencyNone Urgency = iota
	UrgencyEarly
	UrgencyLate
	UrgencyDecisive
)

// GetUrgency describes the work of TakeUnforwardedVotes. The other aggregators are taken to hold othersFactor times
// as much power as this one.
func (s *Store) GetUrgency(othersFactor int64) (urgency Urgency) {
	for _, tally := range s.iterateTallies {
		if len(tally.unforwarded) == 0 {
			continue
		}
		unseenPower := othersFactor * min(s.Validators.SumPower(tally.unforwarded), s.Validators.TotalPower()/othersFactor)
		switch {
		case !tally.hasEarlyVotes:
			urgency = max(urgency, UrgencyLate)
		case s.Validators.HasQuorum(tally.quorum.candidatePower+unseenPower) || tally.Block.IsNil() ||
			tally.unforwarded.Count() >= maxUnforwardedVotes:
			return UrgencyDecisive
		default:
			urgency = max(urgency, UrgencyEarly)
		}
	}
	return urgency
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
			tally.unforwarded = tally.unforwarded.Intersect(tally.pending)
			tally.hasEarlyVotes = tally.hasEarlyVotes && len(tally.unforwarded) > 0
		}
	}
	return forwardings
}
