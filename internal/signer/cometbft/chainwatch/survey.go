package chainwatch

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/safety/lease"
)

// VoteSurvey collects each key's votes over successive inspections of a halted chain. The key's nodes and the reference
// RPCs are covered once two inspections in a row find all of them in the same state: a node that still replays its
// consensus log, or receives its peers' votes, may yet show one of the key.
type VoteSurvey map[chain.PublicKey]keySurvey

type keySurvey struct {
	// shown is the highest vote in any inspection, and lock the highest precommit for a block.
	shown chain.Position
	lock  lease.Polka
	// states are those of the last inspection, or nil if a node did not show its votes.
	states []nodeState
}

type nodeState struct{ address, progress string }

// AddReports returns what the inspections show of key after block height. An error names a node that is not covered.
func (s VoteSurvey) AddReports(reports []Report, key chain.PublicKey, height int64) (lease.Halt, error) {
	earlier := s[key]
	shown := Positions{}
	// A vote of another height is either in a block, or from before a reset of the chain.
	addEarlierVote := func(position chain.Position) {
		if position.Height == height+1 {
			shown.raise(key, position)
		}
	}
	var lock lease.Polka
	addEarlierLock := func(earlierLock lease.Polka) {
		if earlierLock.Position.Height == height+1 {
			lock = lock.Merge(earlierLock)
		}
	}
	addEarlierVote(earlier.shown)
	addEarlierLock(earlier.lock)
	for _, report := range reports {
		shown.raise(key, report.Shown[key])
		addEarlierVote(report.EarlierShown[key])
		lock = lock.Merge(report.Locks[key])
		addEarlierLock(report.EarlierLocks[key])
	}
	states, err := listNodeStates(reports, key, height)
	s[key] = keySurvey{shown[key], lock, states}
	for _, state := range states {
		if !slices.Contains(earlier.states, state) {
			err = fmt.Errorf("the node of RPC %s has only just reached step %s: repeat the command once it stays there",
				state.address, state.progress)
		}
	}
	return lease.Halt{Height: height, Shown: shown[key], ShownLock: lock, CoversEveryNode: err == nil}, err
}

// listNodeStates fails unless every node of key and every reference RPC shows its votes after block height. A node that
// is behind may have been rolled back, and still hold such a vote in its consensus log.
func listNodeStates(reports []Report, key chain.PublicKey, height int64) (states []nodeState, err error) {
	for _, report := range reports {
		switch {
		case report.Error == "" && report.HasVotes && report.RoundHeight > height:
			states = append(states, nodeState{report.Address, report.Progress})
		case report.IsReference:
			return nil, fmt.Errorf("reference RPC %s must show its votes; repair it, or attach with another --reference-rpc: %s",
				report.Address, report.describeMissingVotes())
		case slices.Contains(report.AttachedKeys, key):
			return nil, fmt.Errorf("start the node of RPC %s and let it catch up or, if its disk is lost, detach it: %s",
				report.Address, report.describeMissingVotes())
		}
	}
	if len(states) == 0 {
		return nil, fmt.Errorf("no node has begun a round after block %d", height)
	}
	return states, nil
}

func (r Report) describeMissingVotes() string {
	return cmp.Or(r.Error, r.VotesError, fmt.Sprintf("it is at block %d, in step %s", r.Height, r.Progress))
}
