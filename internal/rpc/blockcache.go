package rpc

import (
	"encoding/json"
	"sync"
	"sync/atomic"

	abci "github.com/cometbft/cometbft/abci/types"
	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/store"
)

const (
	cachedBlockCount = 3
	cachedMetaCount  = 32
)

// blockCache lets the clients of one block share its loading and encoding. It is filled only by
// requests, so a node without clients does none of that work.
type blockCache struct {
	store  *store.Store
	blocks *lru.Cache[int64, func() (*blockView, error)]
	metas  *lru.Cache[int64, *store.BlockMeta]
}

// blockView is a committed block with its results. Each function computes its value once.
type blockView struct {
	*chain.Block
	id      chain.BlockID
	results *abci.ResponseFinalizeBlock

	getHashes      func() []chain.Hash
	encodeBlock    func() (json.RawMessage, error)
	encodeResponse func() (json.RawMessage, error)
	getBlockEvents func() []*event

	transactionEvents []atomic.Pointer[event]
	encodedResults    sync.Map // *abci.ExecTxResult to []byte
}

func newBlockCache(blockStore *store.Store) *blockCache {
	// New fails only for a size below 1.
	blocks, _ := lru.New[int64, func() (*blockView, error)](cachedBlockCount)
	metas, _ := lru.New[int64, *store.BlockMeta](cachedMetaCount)
	return &blockCache{blockStore, blocks, metas}
}

func (cache *blockCache) loadMeta(height int64) (*store.BlockMeta, error) {
	if meta, found := cache.metas.Get(height); found {
		return meta, nil
	}
	meta, err := cache.store.LoadBlockMeta(height)
	if err == nil {
		cache.metas.Add(height, meta)
	}
	return meta, err
}

func (cache *blockCache) loadBlock(height int64) (*blockView, error) {
	load := sync.OnceValues(func() (*blockView, error) { return cache.readBlock(height) })
	if existing, found, _ := cache.blocks.PeekOrAdd(height, load); found {
		load = existing
	}
	view, err := load()
	if err != nil {
		cache.blocks.Remove(height)
	}
	return view, err
}

func (cache *blockCache) readBlock(height int64) (*blockView, error) {
	block, id, err := cache.store.LoadBlock(height)
	if err != nil {
		return nil, err
	}
	view := &blockView{Block: block, id: id, transactionEvents: make([]atomic.Pointer[event], len(block.Transactions))}
	if view.results, err = cache.store.LoadResults(height); err != nil {
		return nil, err
	}
	view.getHashes = sync.OnceValue(func() []chain.Hash { return chain.HashEachTransaction(block.Transactions) })
	view.encodeBlock = sync.OnceValues(func() (json.RawMessage, error) {
		// The previous state exists for the lowest retained block too; its validators do not.
		previous, err := cache.store.LoadState(height - 1)
		if err != nil {
			return nil, err
		}
		return encodeObject(listBlockMembers(block.ToComet(previous.LastValidators))...)
	})
	view.encodeResponse = sync.OnceValues(func() (json.RawMessage, error) {
		encoded, err := view.encodeBlock()
		if err != nil {
			return nil, err
		}
		return encodeObject(member{"block_id", id.ToComet()}, member{"block", encoded})
	})
	view.getBlockEvents = sync.OnceValue(view.listBlockEvents)
	return view, nil
}
