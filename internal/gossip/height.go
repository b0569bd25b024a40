package gossip

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
)

const (
	// Rounds within roundWindow of the current one accept single votes. Any other round needs more
	// than a third of the power in one message, which proves that an honest validator was in it.
	roundWindow = 3
	// maxRetainedPolkas bounds the older rounds that are kept as a possible proof of lock.
	maxRetainedPolkas = 8
)

// heightState holds the proposals, blocks and votes of one height.
type heightState struct {
	height     int64
	validators *chain.ValidatorSet
	// round is the highest round that consensus has entered or that votes have justified.
	round int32
	// enteredRound is the round that consensus is in.
	enteredRound int32
	rounds       map[int32]*roundState
	// blocks is in order of arrival.
	blocks []*blockAssembly
	// commit is nil until a quorum of precommits for one block is verified.
	commit      *tally
	committedAt time.Duration
}

func newHeightState(height int64, validators *chain.ValidatorSet) *heightState {
	return &heightState{height: height, validators: validators, rounds: map[int32]*roundState{}}
}

// admitsRound reports whether single votes and proposals of round are stored.
func (s *heightState) admitsRound(round int32) bool {
	distance := int64(round) - int64(s.round)
	return s.rounds[round] != nil || -roundWindow <= distance && distance <= roundWindow ||
		s.enteredRound <= round && round <= s.enteredRound+1
}

func (s *heightState) getOrCreateRound(number int32) *roundState {
	if s.rounds[number] == nil {
		s.rounds[number] = newRoundState(number)
	}
	return s.rounds[number]
}

// listRounds returns the stored rounds in ascending order.
func (s *heightState) listRounds() []*roundState {
	return slices.SortedFunc(maps.Values(s.rounds), func(first, second *roundState) int { return cmp.Compare(first.number, second.number) })
}

func (s *heightState) findTally(message chain.Message) *tally {
	if round := s.rounds[message.Round]; round != nil {
		return round.findTally(message)
	}
	return nil
}

func (s *heightState) enterRound(round int32) {
	s.enteredRound = round
	s.advanceWindow(round)
}

// advanceWindow moves the window up to round and discards the rounds that fall out of it, so memory
// does not grow during a halt.
func (s *heightState) advanceWindow(round int32) {
	if round <= s.round {
		return
	}
	s.round = round
	polkaCount := 0
	for _, stored := range slices.Backward(s.listRounds()) {
		switch {
		case stored.number >= round-roundWindow, s.commit != nil && s.commit.Round == stored.number:
		case stored.findPolka() != nil && polkaCount < maxRetainedPolkas:
			polkaCount++
		default:
			delete(s.rounds, stored.number)
		}
	}
}
