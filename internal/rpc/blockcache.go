package rpc

import (
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	abci "github.com/cometbft/cometbft/abci/types"
	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/haltsafe/haltsafe/internal/app/fastpath"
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
	resultReader
}

// resultReader holds the optional interfaces of the application. Both are nil for an external one.
type resultReader struct {
	interpreter fastpath.ResultInterpreter
	deriver     fastpath.EventDeriver
}

func (r resultReader) classifyCode(code uint32) fastpath.CodeClass {
	if r.interpreter == nil {
		return fastpath.ClassExecuted
	}
	return r.interpreter.ClassifyCode(code)
}

// blockView is a committed block with its results. Each function computes its value once.
type blockView struct {
	*chain.Block
	id chain.BlockID
	// results lacks the derived events. See getResult.
	results *abci.ResponseFinalizeBlock
	// eventsErr says which events results lacks beyond those, and is nil if it lacks none.
	eventsErr error
	resultReader

	getHashes      func() []chain.Hash
	encodeBlock    func() (json.RawMessage, error)
	encodeResponse func() (json.RawMessage, error)
	encodeResults  func() (json.RawMessage, error)
	getBlockEvents func() []*event

	transactionEvents []atomic.Pointer[event]
}

// isFinal reports whether the result at index is the outcome of its transaction.
func (v *blockView) isFinal(index int) bool {
	return v.classifyCode(v.results.TxResults[index].Code).IsFinal()
}

var errIncompleteEvents = errors.New("this node lacks the reward and unbonding events of the block, which release " +
	"0.1.0 did not store; sync a new archive from block 1 to rebuild them")

func (v *blockView) hasUnconfirmedEvents() bool {
	return errors.Is(v.eventsErr, store.ErrUnconfirmedEvents)
}

// getResult returns the result at index with all of its events, or with an Info that names the missing ones.
func (v *blockView) getResult(index int) abci.ExecTxResult {
	result := *v.results.TxResults[index]
	if v.deriver != nil {
		result.Events = append(v.deriver.DeriveEvents(v.Transactions[index], result.Code), result.Events...)
	}
	if v.eventsErr != nil {
		result.Info = v.eventsErr.Error()
	}
	return result
}

func newBlockCache(blockStore *store.Store, application Application) *blockCache {
	// New fails only for a size below 1.
	blocks, _ := lru.New[int64, func() (*blockView, error)](cachedBlockCount)
	metas, _ := lru.New[int64, *store.BlockMeta](cachedMetaCount)
	cache := &blockCache{store: blockStore, blocks: blocks, metas: metas}
	cache.interpreter, _ = application.(fastpath.ResultInterpreter)
	cache.deriver, _ = application.(fastpath.EventDeriver)
	return cache
}

func (c *blockCache) loadMeta(height int64) (*store.BlockMeta, error) {
	if meta, found := c.metas.Get(height); found {
		return meta, nil
	}
	meta, err := c.store.LoadBlockMeta(height)
	if err == nil {
		c.metas.Add(height, meta)
	}
	return meta, err
}

func (c *blockCache) loadBlock(height int64) (*blockView, error) {
	load := sync.OnceValues(func() (*blockView, error) { return c.readBlock(height) })
	if existing, found, _ := c.blocks.PeekOrAdd(height, load); found {
		load = existing
	}
	view, err := load()
	if err != nil || view.hasUnconfirmedEvents() {
		c.blocks.Remove(height)
	}
	return view, err
}

func (c *blockCache) readBlock(height int64) (*blockView, error) {
	block, id, err := c.store.LoadBlock(height)
	if err != nil {
		return nil, err
	}
	view := &blockView{
		Block: block, id: id, resultReader: c.resultReader,
		transactionEvents: make([]atomic.Pointer[event], len(block.Transactions)),
	}
	var lacksEvents bool
	if view.results, lacksEvents, err = c.store.LoadConfirmedResults(height); err != nil {
		return nil, err
	}
	if count := len(view.results.TxResults); count != len(block.Transactions) {
		return nil, fmt.Errorf("block %d has %d transactions and %d results", height, len(block.Transactions), count)
	}
	if lacksEvents {
		view.eventsErr = store.ErrUnconfirmedEvents
	} else if c.deriver != nil && !c.deriver.HasAllEvents(&block.Header, view.results) {
		isComplete, err := c.store.IsExecutedAfterFirstRelease(height)
		if err != nil {
			return nil, err
		}
		if !isComplete {
			view.eventsErr = errIncompleteEvents
		}
	}
	view.getHashes = sync.OnceValue(func() []chain.Hash { return chain.HashEachTransaction(block.Transactions) })
	view.encodeBlock = sync.OnceValues(func() (json.RawMessage, error) {
		// The previous state exists for the lowest retained block too; its validators do not.
		previous, err := c.store.LoadState(height - 1)
		if err != nil {
			c.blocks.Remove(height) // A repair may end the error.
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
	view.encodeResults = sync.OnceValues(view.encodeTransactionResults)
	view.getBlockEvents = sync.OnceValue(view.listBlockEvents)
	return view, nil
}
