// Package replaytest has a block store for tests.
package replaytest

import (
	"slices"
	"sync"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/store"
)

// Blocks holds the blocks from height 1 on. A nil block is damaged.
type Blocks struct {
	mutex  sync.Mutex
	blocks []*chain.Block
}

// AddBlock returns the transactions of the block.
func (b *Blocks) AddBlock(height int, texts ...string) [][]byte {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.blocks = append(b.blocks, make([]*chain.Block, max(0, height-len(b.blocks)))...)
	var transactions [][]byte
	for _, text := range texts {
		transactions = append(transactions, []byte(text))
	}
	b.blocks[height-1] = &chain.Block{Transactions: transactions}
	return slices.Clone(transactions)
}

// DamageBlock makes a block unreadable.
func (b *Blocks) DamageBlock(height int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.blocks[height-1] = nil
}

func (*Blocks) Base() int64 { return 1 }

func (b *Blocks) GetHeight() int64 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return int64(len(b.blocks))
}

func (b *Blocks) LoadBlock(height int64) (*chain.Block, chain.BlockID, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if height > int64(len(b.blocks)) || b.blocks[height-1] == nil {
		return nil, chain.BlockID{}, store.Damage{FirstHeight: height, LastHeight: height}
	}
	return b.blocks[height-1], chain.BlockID{}, nil
}

func (b *Blocks) FindTransactionsFrom(hash chain.Hash, firstHeight int64) (locations []store.Location, err error) {
	for height := max(1, firstHeight); height <= b.GetHeight(); height++ {
		if block, _, loadErr := b.LoadBlock(height); loadErr != nil {
			err = loadErr
		} else if slices.Contains(chain.HashEachTransaction(block.Transactions), hash) {
			locations = append(locations, store.Location{Height: height})
		}
	}
	return locations, err
}
