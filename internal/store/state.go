package store

import (
	"fmt"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/store/storepb"
)

// LoadState returns the engine state after height, from Base-1 to Height.
func (store *Store) LoadState(height int64) (*chain.State, error) {
	if head := store.Head().State; head != nil && head.Height == height {
		return head, nil
	}
	item, err := store.findSegment(height + 1)
	if err != nil {
		return nil, err
	}
	startHeight := max(height-height%stateInterval, item.firstHeight-1)
	state := store.stateCache.Load()
	if state == nil || state.Height < startHeight || state.Height > height {
		if state, err = store.readStoredState(item, startHeight); err != nil {
			return nil, err
		}
	}
	for state.Height < height {
		commit, err := store.readCommitRecordFrom(item, state.Height+1)
		if err != nil {
			return nil, err
		}
		if state, err = advanceState(state, commit); err != nil {
			return nil, err
		}
	}
	store.stateCache.Store(state)
	return state, nil
}

// LoadValidators returns the set that signs height, from Base-1 to Height+2.
func (store *Store) LoadValidators(height int64) (*chain.ValidatorSet, error) {
	if height < 1 {
		return nil, fmt.Errorf("validators of height %d: %w", height, ErrNotFound)
	}
	if head := store.Head().State; head != nil {
		switch height - head.Height {
		case 1:
			return head.Validators, nil
		case 2:
			return head.NextValidators, nil
		}
	}
	state, err := store.LoadState(height)
	if err != nil {
		return nil, err
	}
	return state.LastValidators, nil
}

func (store *Store) readStoredState(item *segment, height int64) (*chain.State, error) {
	if height < item.firstHeight {
		first, err := readRecordFromFile(store.directory.fs, store.directory.getSegmentPath(item), 0)
		if err != nil {
			return nil, convertReadError(err)
		}
		return chain.StateFromProto(first.GetCheckpoint().GetState())
	}
	commit, err := store.readCommitRecordFrom(item, height)
	if err != nil {
		return nil, err
	}
	return chain.StateFromProto(commit.GetState())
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
