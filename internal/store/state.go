package store

import (
	"fmt"
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/store/storepb"
)

// LoadState returns the engine state after height, from Base-1 to Height.
func (s *Store) LoadState(height int64) (*chain.State, error) {
	if head := s.Head().State; head != nil && head.Height == height {
		return head, nil
	}
	base := s.Base()
	if err := s.checkRetained(height + 1); err != nil {
		return nil, err
	}
	var state *chain.State
	var laterCommits []*storepb.Commit
	for state == nil {
		stored, commit, err := s.readStateOrCommit(height-int64(len(laterCommits)), base)
		if err != nil {
			return nil, err
		}
		state = stored
		if state == nil {
			laterCommits = append(laterCommits, commit)
		}
	}
	for _, commit := range slices.Backward(laterCommits) {
		next, err := advanceState(state, commit)
		if err != nil {
			return nil, err
		}
		state = next
	}
	s.stateCache.Store(state)
	return state, nil
}

// LoadValidators returns the set that signs height, from Base-1 to Height+2.
func (s *Store) LoadValidators(height int64) (*chain.ValidatorSet, error) {
	if height < 1 {
		return nil, fmt.Errorf("validators of height %d: %w", height, ErrNotFound)
	}
	if head := s.Head().State; head != nil {
		switch height - head.Height {
		case 1:
			return head.Validators, nil
		case 2:
			return head.NextValidators, nil
		}
	}
	state, err := s.LoadState(height)
	if err != nil {
		return nil, err
	}
	if state.IsGenesis() {
		return nil, fmt.Errorf("validators of height %d: %w", height, ErrNotFound)
	}
	return state.LastValidators, nil
}

// readStateOrCommit returns the state of height if it is cached or stored, and else the commit that leads to it.
// The height may be below base. Damage there counts at base, whose repair stores a state.
func (s *Store) readStateOrCommit(height, base int64) (*chain.State, *storepb.Commit, error) {
	if cached := s.stateCache.Load(); cached != nil && cached.Height == height {
		return cached, nil, nil
	}
	if next := s.findSegment(height + 1); next != nil && next.firstHeight == height+1 {
		first, err := s.readSegmentRecord(next, 0)
		if err != nil {
			return nil, nil, s.handleReadError(next, max(base, height+1), err)
		}
		state, err := chain.StateFromProto(first.GetCheckpoint().GetState())
		return state, nil, err
	}
	source := s.findSegment(height)
	commit, err := s.readCommitFrom(source, height)
	if err != nil || commit.GetState() == nil {
		return nil, commit.Commit, s.handleReadError(source, max(base, height), err)
	}
	state, err := chain.StateFromProto(commit.GetState())
	return state, nil, err
}

// advanceState repeats the engine's part of executing the block of commit.
func advanceState(state *chain.State, commit *storepb.Commit) (*chain.State, error) {
	summary, id, err := decodeSummary(commit)
	if err != nil {
		return nil, err
	}
	if summary.Header.Height != state.Height+1 {
		return nil, fmt.Errorf("commit record has height %d, expected %d", summary.Header.Height, state.Height+1)
	}
	response, err := resultsFromProto(commit.GetResults())
	if err != nil {
		return nil, err
	}
	var resultsHash chain.Hash
	if err := chain.CopyExact("results hash", resultsHash[:], commit.GetResultsHash()); err != nil {
		return nil, err
	}
	return state.Advance(summary, id, response, resultsHash)
}
