package recovery

import (
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
)

const (
	// minTerm and termPeriodCount give the time for which an order of candidates holds.
	minTerm         = 8 * time.Second
	termPeriodCount = 16
	candidateCount  = 32
	// In an overload only overloadCandidateCount candidates collect: the others would hear them too late to yield.
	overloadCandidateCount = 2
	// maxExtensionPeriods is the number of collection periods for which late answers can keep an attempt open.
	maxExtensionPeriods = 4
)

// election keeps a slow network from multiplying the collectors, each of which costs everyone two broadcasts. Nodes
// derive one order of candidates from the height and the wall clock. A requester walks down that order while it hears
// nothing, and a candidate that hears a better one passes its requests on.
type election struct {
	*roles
	termState
	// nextChallenge is the earliest time for another challenge, after the last of any preferred collector.
	nextChallenge time.Duration
}

type termState struct {
	term uint64
	// candidates are best first.
	candidates []chain.Address
	// activeRank is that of the best candidate whose challenge has been heard. It holds until activeDeadline.
	activeRank     int
	activeDeadline time.Duration
	// askedRank is the candidate that this node asks while none is active. It is replaced at askedDeadline.
	askedRank     int
	askedDeadline time.Duration
	// unansweredSince has, for each collector, the time of its first challenge since its last bundle.
	unansweredSince map[chain.Address]time.Duration
}

// updateTerm draws the candidates if a new term has begun.
func (e *election) updateTerm() {
	termLength := max(minTerm, termPeriodCount*GetCollectionPeriod(e.View.State))
	term := uint64(e.WallOrigin.Add(e.Now).UnixNano() / int64(termLength))
	if e.candidates != nil && e.term == term {
		return
	}
	e.termState = termState{term: term, askedRank: -1, unansweredSince: e.unansweredSince}
	e.candidates = e.listCandidates(term)
}

// getRank returns a validator's index among the candidates, or their number if it is none.
func (e *election) getRank(validator chain.Address) int {
	if rank := slices.Index(e.candidates, validator); rank >= 0 {
		return rank
	}
	return len(e.candidates)
}

// isWithholding reports whether collector has published no bundle for longer than an attempt can last. One that only
// sends challenges would otherwise hold up every proof until its term ends.
func (e *election) isWithholding(collector chain.Address) bool {
	since, found := e.unansweredSince[collector]
	return found && e.Now > since+2*maxExtensionPeriods*e.period
}

// isPreferred reports whether requesters would follow collector.
func (e *election) isPreferred(collector chain.Address) bool {
	rank := e.getRank(collector)
	return rank < len(e.candidates) && (rank <= e.activeRank || e.Now >= e.activeDeadline) &&
		!e.isWithholding(collector)
}

// noteCollector records that a challenge of collector has been heard.
func (e *election) noteCollector(collector chain.Address) {
	if e.unansweredSince == nil {
		e.unansweredSince = map[chain.Address]time.Duration{}
	}
	if _, found := e.unansweredSince[collector]; !found {
		e.unansweredSince[collector] = e.Now
	}
	if e.isPreferred(collector) {
		e.nextChallenge = e.Now + 3*e.OverloadDelay/2
		e.activeRank = e.getRank(collector)
		e.activeDeadline = e.Now + (maxExtensionPeriods+1)*e.period
	} else if e.getRank(collector) == e.activeRank {
		e.activeDeadline = 0
	}
}

// noteBundle records that collector has published a bundle.
func (e *election) noteBundle(collector chain.Address) {
	delete(e.unansweredSince, collector)
	e.nextChallenge = min(e.nextChallenge, e.Now+e.OverloadDelay/2)
}

// findBetterCollector returns an active collector that ranks above this node's validator.
func (e *election) findBetterCollector() (chain.Address, bool) {
	return e.candidates[e.activeRank], e.Now < e.activeDeadline && e.activeRank < e.getRank(e.Address)
}

// chooseCollector returns the active collector, or else the first candidate not known or found to be silent.
func (e *election) chooseCollector() chain.Address {
	if e.Now < e.activeDeadline {
		return e.candidates[e.activeRank]
	}
	if e.askedRank < 0 || e.Now >= max(e.askedDeadline, e.nextChallenge+e.OverloadDelay/2) {
		// A node that has heard of few validators has just started, or its polls are slow.
		validators, reachable := e.View.State.Validators, e.View.Reachable
		knowsAbsent := validators.ExceedsOneThird(validators.SumPower(reachable)) && !e.IsOverloaded()
		for range e.candidates {
			e.askedRank = (e.askedRank + 1) % len(e.candidates)
			index, _ := e.attesters.FindIndex(e.candidates[e.askedRank])
			if !knowsAbsent || reachable.Has(index) {
				break
			}
		}
		e.askedDeadline = e.Now + 2*e.period
	}
	return e.candidates[e.askedRank]
}
