package statement

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/node/core"
)

// A recorded commit is two block intervals old when the next one replaces it. If that one is late, statements arrive
// within reachabilityMargin.
const reachabilityMargin = 1500 * time.Millisecond

// Reachability judges validators by their signatures. Its verdicts steer timeouts and reports, and no safety property
// depends on them. Its times are of Options.ReadClock.
type Reachability struct {
	// lastSeenTimes holds, per validator, the latest time at which it is known to have been able to vote.
	lastSeenTimes map[chain.Address]time.Duration
	// demandTimes holds, per validator, the mesh's time at which one of its nodes last stated that it is in demand.
	demandTimes map[chain.Address]time.Duration
	// statedHeights holds the highest height that each current validator has stated above the node's own.
	statedHeights map[chain.Address]int64
	// waveAge is the age of the last round's nonce on its arrival.
	waveAge time.Duration
}

func (r *Reachability) observeValidator(validator chain.Address, seenAt time.Duration) {
	r.lastSeenTimes[validator] = max(r.lastSeenTimes[validator], seenAt)
}

func (r *Reachability) observeStatement(statement core.Statement, isInDemand bool, arrivedAt time.Duration) {
	if statement.CanVote {
		r.observeValidator(statement.Validator, statement.SignedAfter)
	}
	r.statedHeights[statement.Validator] = max(r.statedHeights[statement.Validator], statement.Height)
	if isInDemand {
		r.demandTimes[statement.Validator] = arrivedAt
	}
}

// IsChainLive is false while a halt proof could complete. Its attesters are in demand for seconds before they attest,
// and the correct ones have over a third of the power. Half of that suffices here. This node's own view does not: it
// may be applying old blocks at the chain's former pace.
func (p *Protocol) IsChainLive() bool {
	validators, power := p.directory.State.Validators, int64(0)
	maps.DeleteFunc(p.Reachability.demandTimes, func(validator chain.Address, arrivedAt time.Duration) bool {
		power += validators.GetPower(validator)
		return p.mesh.Now()-arrivedAt > waveLifetime
	})
	return !p.isInDemand && !validators.ExceedsOneThird(2*power)
}

// FindProvenHeight returns the highest height that this node or over a third of the power has committed.
func (p *Protocol) FindProvenHeight() int64 {
	state, heights := p.directory.State, p.Reachability.statedHeights
	maps.DeleteFunc(heights, func(validator chain.Address, height int64) bool {
		return height <= state.Height || state.Validators.GetPower(validator) == 0
	})
	var power int64
	for _, validator := range slices.SortedFunc(maps.Keys(heights), func(first, second chain.Address) int {
		return cmp.Compare(heights[second], heights[first])
	}) {
		if power += state.Validators.GetPower(validator); state.Validators.ExceedsOneThird(power) {
			p.provenHeight = heights[validator]
			return p.provenHeight
		}
	}
	return state.Height
}

// ObserveSigners records that signers, who are members of validators, could vote at seenAt.
func (r *Reachability) ObserveSigners(validators *chain.ValidatorSet, signers chain.Bitmap, seenAt time.Duration) {
	for index := range signers.All() {
		r.observeValidator(validators.At(index).Address, seenAt)
	}
}

// SelectSeen returns those of signers, who are members of validators, that have not timed out.
func (r *Reachability) SelectSeen(validators *chain.ValidatorSet, signers chain.Bitmap) (seen chain.Bitmap) {
	for index := range signers.All() {
		if _, isSeen := r.lastSeenTimes[validators.At(index).Address]; isSeen {
			seen.Set(index)
		}
	}
	return seen
}

// findQuorumTime returns the latest time since which over two thirds of the power has been seen, or zero.
func (r *Reachability) findQuorumTime(validators *chain.ValidatorSet) time.Duration {
	powers := map[time.Duration]int64{}
	for validator, seenAt := range r.lastSeenTimes {
		powers[seenAt] += validators.GetPower(validator)
	}
	var power int64
	for _, seenAt := range slices.Backward(slices.Sorted(maps.Keys(powers))) {
		if power += powers[seenAt]; validators.HasQuorum(power) {
			return seenAt
		}
	}
	return 0
}

// ListReachable returns the current validators that have signed a recent commit or statement.
func (p *Protocol) ListReachable() chain.Bitmap {
	now, state, tracker := p.options.ReadClock(), p.directory.State, &p.Reachability
	for _, validator := range p.directory.Own.Validators {
		if (*p.own.Load())[validator].CanVote {
			tracker.observeValidator(validator, now)
		}
	}
	// Over slow links a statement is old on arrival, and must last until the next one.
	timeout := 2*state.Params.BlockInterval() + reachabilityMargin
	if delay := p.options.GetOverloadDelay(); delay > 0 {
		// A longer route also counts as an overload, but does not delay the statements of a quorum by as much.
		timeout += 4 * min(delay, now-tracker.findQuorumTime(state.Validators))
	}
	if p.isInDemand {
		timeout += 2 * min(tracker.waveAge, maxTurnTimeout)
	}
	maps.DeleteFunc(tracker.lastSeenTimes, func(_ chain.Address, seenAt time.Duration) bool {
		return seenAt < now-timeout
	})
	reachable := make(chain.Bitmap, (state.Validators.Len()+7)/8)
	for validator := range tracker.lastSeenTimes {
		if index, isMember := state.Validators.IndexOf(validator); isMember {
			reachable.Set(index)
		}
	}
	return reachable
}
