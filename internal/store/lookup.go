package store

import (
	"errors"
	"fmt"
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
)

// FindBlock returns the height of the retained block with hash.
func (store *Store) FindBlock(hash chain.Hash) (int64, error) {
	var foundHeight int64
	err := store.visitCandidateHeights(hash, func(height int64) (bool, error) {
		commit, err := store.LoadCommit(height)
		if err == nil && commit.Block.Hash == hash {
			foundHeight = height
		}
		return foundHeight != 0, err
	})
	if err == nil && foundHeight == 0 {
		err = fmt.Errorf("block %v: %w", hash, ErrNotFound)
	}
	return foundHeight, err
}

// FindTransaction locates the transaction with hash in the retained blocks. If several blocks
// include it, the result is its successful execution, or else its latest one.
func (store *Store) FindTransaction(hash chain.Hash) (foundHeight int64, foundIndex int, err error) {
	err = store.visitCandidateHeights(hash, func(height int64) (bool, error) {
		block, _, blockErr := store.LoadBlock(height)
		results, resultsErr := store.LoadResults(height)
		if err := errors.Join(blockErr, resultsErr); err != nil {
			return false, err
		}
		if len(results.TxResults) != len(block.Transactions) {
			return false, fmt.Errorf("height %d has %d transactions and %d results", height, len(block.Transactions), len(results.TxResults))
		}
		for index, candidate := range chain.HashEachTransaction(block.Transactions) {
			if candidate != hash {
				continue
			}
			succeeded := results.TxResults[index].IsOK()
			if succeeded || foundHeight == 0 {
				foundHeight, foundIndex = height, index
			}
			if succeeded {
				return true, nil
			}
		}
		return false, nil
	})
	if err == nil && foundHeight == 0 {
		err = fmt.Errorf("transaction %v: %w", hash, ErrNotFound)
	}
	return foundHeight, foundIndex, err
}

// Location is one occurrence of a transaction.
type Location struct {
	Height int64
	Index  int
}

// FindTransactions returns every occurrence of the transaction with hash in the retained blocks, oldest first.
func (store *Store) FindTransactions(hash chain.Hash) ([]Location, error) {
	var locations []Location
	err := store.visitCandidateHeights(hash, func(height int64) (bool, error) {
		block, _, err := store.LoadBlock(height)
		if err != nil {
			return false, err
		}
		for index, candidate := range slices.Backward(chain.HashEachTransaction(block.Transactions)) {
			if candidate == hash {
				locations = append(locations, Location{height, index})
			}
		}
		return false, nil
	})
	slices.Reverse(locations)
	return locations, err
}

// visitCandidateHeights visits the retained heights that may hold hash, newest first, until visit returns true.
func (store *Store) visitCandidateHeights(hash chain.Hash, visit func(height int64) (bool, error)) error {
	store.mutex.RLock()
	segments := store.segments
	store.mutex.RUnlock()
	for _, item := range slices.Backward(segments) {
		heights, err := store.listCandidateHeights(item, hash)
		if err = convertReadError(err); err != nil && !errors.Is(err, ErrPruned) {
			return err
		}
		for _, height := range slices.Backward(heights) {
			if done, err := visit(height); done || (err != nil && !errors.Is(err, ErrNotFound)) {
				return err
			}
		}
	}
	return nil
}
