package store

import (
	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/haltsafe/haltsafe/internal/chain"
)

// cachedBlockCount blocks keep their transactionPositions, of about 80 bytes for each transaction. A resent backlog
// has many transactions of the same few blocks, and each lookup would otherwise read and hash its whole block.
const cachedBlockCount = 4

// transactionPositions locates the transactions of one block.
type transactionPositions struct {
	lastIndexes map[chain.Hash]int
	// previousIndexes has the index before each repetition of a transaction.
	previousIndexes map[int]int
}

func newPositionCache() *lru.Cache[int64, transactionPositions] {
	cache, _ := lru.New[int64, transactionPositions](cachedBlockCount) // It fails only for a size below 1.
	return cache
}

// listIndexes returns the highest index first.
func (p transactionPositions) listIndexes(hash chain.Hash) (indexes []int) {
	for index, found := p.lastIndexes[hash]; found; index, found = p.previousIndexes[index] {
		indexes = append(indexes, index)
	}
	return indexes
}

func (s *Store) loadPositions(height int64) (transactionPositions, error) {
	if cached, found := s.positionCache.Get(height); found {
		return cached, s.checkRetained(height)
	}
	block, _, err := s.LoadBlock(height)
	if err != nil {
		return transactionPositions{}, err
	}
	positions := transactionPositions{make(map[chain.Hash]int, len(block.Transactions)), map[int]int{}}
	for index, hash := range chain.HashEachTransaction(block.Transactions) {
		if previous, found := positions.lastIndexes[hash]; found {
			positions.previousIndexes[index] = previous
		}
		positions.lastIndexes[hash] = index
	}
	s.positionCache.Add(height, positions)
	return positions, nil
}
