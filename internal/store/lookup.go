package store

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
)

var errRepairedDuringSearch = errors.New("they were stored during the search; repeat it")

// FindBlock returns the height of the retained block with hash.
func (s *Store) FindBlock(hash chain.Hash) (int64, error) {
	var foundHeight int64
	err := s.visitCandidateHeights(hash, func(height int64) (bool, error) {
		commit, err := s.LoadCommit(height)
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

// Location is one occurrence of a transaction.
type Location struct {
	Height int64
	Index  int
}

// FindTransactions returns every occurrence of the transaction with hash in the retained blocks, oldest first.
// With a Damage error, it returns those in the blocks that could be read, which include all above that Damage.
func (s *Store) FindTransactions(hash chain.Hash) ([]Location, error) {
	var locations []Location
	err := s.visitCandidateHeights(hash, func(height int64) (bool, error) {
		block, _, err := s.LoadBlock(height)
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

// visitCandidateHeights visits the retained heights that may hold hash, newest first, until visit returns
// true. If it never does, and some heights could not be searched, the result is the highest such Damage.
func (s *Store) visitCandidateHeights(hash chain.Hash, visit func(height int64) (bool, error)) error {
	s.mutex.RLock()
	repairs := slices.Clone(s.repairs)
	segments, base := slices.Concat(s.segments, repairs), s.base
	s.mutex.RUnlock()
	var heights []int64
	for _, item := range segments {
		if item.lastHeight.Load() < max(base, item.firstHeight) {
			continue
		}
		candidates, err := s.listCandidateHeights(item, hash)
		if err != nil {
			return err
		}
		heights = append(heights, candidates...)
	}
	slices.Sort(heights)
	for _, height := range slices.Backward(slices.Compact(heights)) {
		done, err := visit(height)
		if done || err != nil && !errors.Is(err, ErrNotFound) && !errors.Is(err, ErrDamaged) {
			return err
		}
	}
	if unsearched := s.listUnsearched(repairs); len(unsearched) > 0 {
		return slices.MaxFunc(unsearched, func(a, b Damage) int { return cmp.Compare(a.LastHeight, b.LastHeight) })
	}
	return nil
}

// listUnsearched returns the heights that a search which began with searchedRepairs has missed: those that are
// damaged now, and those that were damaged until a later repair.
func (s *Store) listUnsearched(searchedRepairs []*segment) []Damage {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	unsearched := slices.Clone(s.damage)
	for _, item := range slices.Backward(s.repairs) {
		if slices.Contains(searchedRepairs, item) {
			break
		}
		unsearched = append(unsearched, Damage{item.firstHeight, item.lastHeight.Load(), errRepairedDuringSearch})
	}
	return subtractHeights(unsearched, 0, s.base-1)
}
