package execution

import (
	"bytes"
	"fmt"
	"slices"
	"sync"

	"github.com/haltsafe/haltsafe/internal/chain"
)

// maxInspections bounds the blocks whose hashes are cached. The oldest is evicted.
const maxInspections = 8

// inspection hashes a block's transactions once for preparation, validation and execution.
type inspection struct {
	block *chain.Block
	// getTransactionHashes fails if the transactions do not match the header.
	getTransactionHashes func() ([]chain.Hash, error)
}

// inspectionCache is keyed by pointer: a header hash does not identify transactions that are still unchecked.
type inspectionCache struct {
	mutex   sync.Mutex
	entries []inspection
}

func (cache *inspectionCache) getTransactionHashes(block *chain.Block) ([]chain.Hash, error) {
	cache.mutex.Lock()
	index := slices.IndexFunc(cache.entries, func(entry inspection) bool { return entry.block == block })
	if index < 0 {
		if len(cache.entries) == maxInspections {
			cache.entries = slices.Delete(cache.entries, 0, 1)
		}
		index = len(cache.entries)
		cache.entries = append(cache.entries, inspection{block, sync.OnceValues(func() ([]chain.Hash, error) { return hashBlockTransactions(block) })})
	}
	entry := cache.entries[index]
	cache.mutex.Unlock()
	return entry.getTransactionHashes()
}

func (cache *inspectionCache) dropThrough(height int64) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	cache.entries = slices.DeleteFunc(cache.entries, func(entry inspection) bool { return entry.block.Header.Height <= height })
}

// hashBlockTransactions returns the hash of each transaction, and fails if they do not match the header.
func hashBlockTransactions(block *chain.Block) ([]chain.Hash, error) {
	hashes, dataHash := chain.HashTransactions(block.Transactions)
	if !bytes.Equal(block.Header.DataHash, dataHash[:]) {
		return nil, fmt.Errorf("%w: header has data hash %v, expected %v", ErrInvalidBlock, block.Header.DataHash, dataHash)
	}
	return hashes, nil
}
