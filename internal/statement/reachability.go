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
			return heights[validator]
		}
	}
	return state.Height
}

// ObserveCommit records that the signers of commit, who are members of validators, could vote at seenAt.
func (r *Reachability) ObserveCommit(validators *chain.ValidatorSet, commit *chain.VoteGroup, seenAt time.Duration) {
	for index := range commit.Signers.All() {
		r.observeValidator(validators.At(index).Address, seenAt)
	}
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
	timeout := 2*state.Params.BlockInterval() + reachabilityMargin + 4*p.options.GetOverloadDelay()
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
