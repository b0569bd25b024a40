package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
)

var errRepairedDuringSearch = errors.New("they were stored during the search; repeat it")

// FindBlock returns the height of the retained block with hash.
func (s *Store) FindBlock(hash chain.Hash) (int64, error) {
	var foundHeight int64
	err := s.visitCandidateHeights(hash, 0, func(height int64) (bool, error) {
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

// FindTransactionsFrom returns the occurrences of the transaction with hash in the retained blocks, oldest first.
// It need not search the blocks below firstHeight. With a Damage error, it returns those in the blocks that could be
// read, which include all above that Damage.
func (s *Store) FindTransactionsFrom(hash chain.Hash, firstHeight int64) (locations []Location, err error) {
	err = s.VisitTransactions(hash, firstHeight, func(location Location) (bool, error) {
		locations = append(locations, location)
		return false, nil
	})
	return locations, err
}

// VisitTransactions is FindTransactionsFrom with a callback. It reads no further block once visit returns true or an
// error, and then returns only that error.
func (s *Store) VisitTransactions(hash chain.Hash, firstHeight int64, visit func(Location) (bool, error)) error {
	return s.visitCandidateHeights(hash, firstHeight, func(height int64) (bool, error) {
		positions, err := s.loadPositions(height)
		if err != nil {
			return false, err
		}
		for _, index := range slices.Backward(positions.listIndexes(hash)) {
			if done, err := visit(Location{height, index}); done || err != nil {
				return done, err
			}
		}
		return false, nil
	})
}

// FindLastNonceUse returns the highest retained height that has a transaction with the transaction.HashNonce nonceHash
// and satisfies isUsedAt, or zero. It fails with a Damage if a higher one could not be searched.
func (s *Store) FindLastNonceUse(
	ctx context.Context, nonceHash chain.Hash, isUsedAt func(height int64) (bool, error),
) (lastHeight int64, err error) {
	segments, repairs := s.listRetainedSegments(0)
	checkHeights := func(heights []int64) error {
		for index := len(heights) - 1; index >= 0 && heights[index] > lastHeight; index-- {
			if isUsed, err := isUsedAt(heights[index]); isUsed {
				lastHeight = heights[index]
			} else if isReadFailure(err) {
				return err
			}
		}
		return nil
	}
	mergedHeights, segments := s.searchHashIndex(segments, nonceHash, 0)
	// Newest first, so that only a nonce from before an upgrade rebuilds the indexes of an archive.
	slices.SortFunc(segments, func(a, b *segment) int { return cmp.Compare(b.firstHeight, a.firstHeight) })
	if err := checkHeights(mergedHeights); err != nil {
		return 0, err
	}
	for _, item := range segments {
		if item.lastHeight.Load() <= lastHeight {
			continue
		}
		heights, err := s.listNonceHeights(item, nonceHash)
		if err = cmp.Or(err, ctx.Err()); err == nil {
			err = checkHeights(heights)
		}
		if err != nil {
			return 0, err
		}
	}
	return lastHeight, s.checkSearchedAbove(lastHeight, repairs)
}

func (s *Store) listNonceHeights(item *segment, nonceHash chain.Hash) ([]int64, error) {
	if _, err := s.loadIndexWithNonces(item); err != nil {
		return nil, err
	}
	return s.listCandidateHeights(item, nonceHash)
}

func (s *Store) loadIndexWithNonces(item *segment) (*segmentIndex, error) {
	index, err := s.loadIndex(item, nil)
	if err == nil && index.lacksNonces {
		return s.loadIndex(item, index)
	}
	return index, err
}

// isReadFailure excludes pruned and damaged heights, which a search reports otherwise.
func isReadFailure(err error) bool {
	return err != nil && !errors.Is(err, ErrNotFound) && !errors.Is(err, ErrDamaged)
}

// listRetainedSegments returns the segments and repairs with a retained height from firstHeight on, and all repairs.
func (s *Store) listRetainedSegments(firstHeight int64) (retained, repairs []*segment) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	isPruned := func(item *segment) bool { return item.lastHeight.Load() < max(s.base, firstHeight, item.firstHeight) }
	return slices.DeleteFunc(slices.Concat(s.segments, s.repairs), isPruned), slices.Clone(s.repairs)
}

// visitCandidateHeights visits the retained heights that may hold hash, oldest first, until visit returns
// true. If it never does, and some heights could not be searched, the result is the highest such Damage.
func (s *Store) visitCandidateHeights(
	hash chain.Hash, firstHeight int64, visit func(height int64) (bool, error),
) error {
	segments, repairs := s.listRetainedSegments(firstHeight)
	heights, segments := s.searchHashIndex(segments, hash, firstHeight)
	for _, item := range segments {
		candidates, err := s.listCandidateHeights(item, hash)
		if err != nil {
			return err
		}
		heights = append(heights, candidates...)
	}
	slices.Sort(heights)
	for _, height := range slices.Compact(heights) {
		done, err := visit(height)
		if done || isReadFailure(err) {
			return err
		}
	}
	return s.checkSearchedAbove(firstHeight-1, repairs)
}

// checkSearchedAbove returns the highest Damage above height that a search which began with searchedRepairs has missed:
// heights that are damaged now, or were damaged until a later repair.
func (s *Store) checkSearchedAbove(height int64, searchedRepairs []*segment) error {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	unsearched := slices.Clone(s.damage)
	for _, item := range slices.Backward(s.repairs) {
		if slices.Contains(searchedRepairs, item) {
			break
		}
		unsearched = append(unsearched, Damage{item.firstHeight, item.lastHeight.Load(), errRepairedDuringSearch})
	}
	if unsearched = subtractHeights(unsearched, 0, max(height, s.base-1)); len(unsearched) == 0 {
		return nil
	}
	return slices.MaxFunc(unsearched, func(a, b Damage) int { return cmp.Compare(a.LastHeight, b.LastHeight) })
}
