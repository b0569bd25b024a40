// Package votestore holds the votes of one height, and decides which signatures are worth verifying.
// It has no clock, lock or I/O and verifies nothing itself, so its caller can verify outside its own lock:
//
//  1. ListSuspectVotes names the received votes that must be valid before they are stored, for AddVerifiedVotes.
//  2. AddPendingVotes stores the others.
//  3. SelectBatch returns pending votes once consensus can act on them, and ApplyBatch takes the verdicts.
//  4. TakeUpdates returns what has followed.
package votestore

import (
	"cmp"
	"maps"
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
)

const (
	// Rounds within roundWindow of the current one accept single votes. Any other round needs more
	// than a third of the power in one message, which proves that an honest validator was in it.
	roundWindow = 3
	// maxRetainedPolkas bounds the older rounds that are kept as a possible proof of lock.
	maxRetainedPolkas = 8
)

// Source identifies the peer that sent a vote.
type Source = [32]byte

// Store is not safe for concurrent use. Its exported fields never change.
type Store struct {
	Height     int64
	Validators *chain.ValidatorSet

	chainID string
	// highestRound has been entered by consensus or justified by votes. Consensus is in enteredRound.
	highestRound, enteredRound int32
	rounds                     map[int32]*roundState
	// commit is nil until a quorum of precommits for one block is verified.
	commit  *tally
	updates Updates
}

// Updates lists the consequences of newly verified votes.
type Updates struct {
	// Votes came from peers, and have not been listed before.
	Votes []*chain.VoteGroup
	// Quorums holds each new polka or commit as a whole. Consensus may have discarded the earlier votes of its round.
	Quorums   []*chain.VoteGroup
	Conflicts []Conflict
	Forgeries []Forgery
	// HasMetThreshold is set if consensus can act on the new votes.
	HasMetThreshold bool
}

// Conflict is two verified votes of one validator in one slot.
type Conflict struct {
	ValidatorIndex int
	First, Second  chain.SignedMessage
}

// Forgery is an invalid signature, and the peer that sent it.
type Forgery struct {
	Source Source
	Err    error
}

// New returns an empty store.
func New(chainID string, height int64, validators *chain.ValidatorSet) *Store {
	return &Store{Height: height, Validators: validators, chainID: chainID, rounds: map[int32]*roundState{}}
}

// TakeUpdates returns the updates since the last call.
func (s *Store) TakeUpdates() Updates {
	updates := s.updates
	s.updates = Updates{}
	return updates
}

// GetRound returns the round that consensus is in.
func (s *Store) GetRound() int32 { return s.enteredRound }

// EnterRound records that consensus has entered a later round.
func (s *Store) EnterRound(round int32) {
	s.enteredRound = round
	s.advanceWindow(round)
}

// AdmitsRound reports whether single votes of round are stored.
func (s *Store) AdmitsRound(round int32) bool {
	distance := int64(round) - int64(s.highestRound)
	return s.rounds[round] != nil || -roundWindow <= distance && distance <= roundWindow ||
		s.enteredRound <= round && round <= s.enteredRound+1
}

func (s *Store) getOrCreateRound(number int32) *roundState {
	if s.rounds[number] == nil {
		s.rounds[number] = newRoundState(number)
	}
	return s.rounds[number]
}

// listRounds returns the stored rounds in ascending order.
func (s *Store) listRounds() []*roundState {
	return slices.SortedFunc(maps.Values(s.rounds), func(first, second *roundState) int {
		return cmp.Compare(first.number, second.number)
	})
}

// iterateTallies visits the tallies in no particular order.
func (s *Store) iterateTallies(yield func(*roundState, *tally) bool) {
	for _, round := range s.rounds {
		for _, tally := range round.tallies {
			if !yield(round, tally) {
				return
			}
		}
	}
}

func (s *Store) findTally(message chain.Message) *tally {
	if round := s.rounds[message.Round]; round != nil {
		return round.findTally(message)
	}
	return nil
}

// advanceWindow moves the window up to round and discards the rounds that fall out of it, so memory
// does not grow during a halt.
func (s *Store) advanceWindow(round int32) {
	if round <= s.highestRound {
		return
	}
	s.highestRound = round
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

// IsDecided reports whether a commit is verified.
func (s *Store) IsDecided() bool { return s.commit != nil }

// GetCommit returns the verified precommits of the decision, or nil.
func (s *Store) GetCommit() *chain.VoteGroup {
	if s.commit == nil {
		return nil
	}
	return s.commit.listVerified()
}

// ListVotes returns the verified votes, in ascending rounds.
func (s *Store) ListVotes() (groups []*chain.VoteGroup) {
	for _, round := range s.listRounds() {
		for _, tally := range round.tallies {
			groups = append(groups, tally.listVerified())
		}
	}
	return groups
}
