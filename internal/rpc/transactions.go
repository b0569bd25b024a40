package rpc

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/cometbft/cometbft/crypto/merkle"
	cmtjson "github.com/cometbft/cometbft/libs/json"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	cmttypes "github.com/cometbft/cometbft/types"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/rpc/jsonrpc"
	"github.com/haltsafe/haltsafe/internal/search"
	"github.com/haltsafe/haltsafe/internal/store"
)

type (
	transactionHashParams struct {
		Hash  []byte `json:"hash"`
		Prove bool   `json:"prove"`
	}
	searchParams struct {
		Query   string           `json:"query"`
		Prove   bool             `json:"prove"`
		Page    *jsonrpc.Integer `json:"page"`
		PerPage jsonrpc.Integer  `json:"per_page"`
		OrderBy string           `json:"order_by"`
	}
	blockSearchParams struct {
		Query   string           `json:"query"`
		Page    *jsonrpc.Integer `json:"page"`
		PerPage jsonrpc.Integer  `json:"per_page"`
		OrderBy string           `json:"order_by"`
	}
)

func (s *Server) getTransaction(call *jsonrpc.Call, params transactionHashParams) (*coretypes.ResultTx, error) {
	var hash chain.Hash
	if err := chain.CopyExact("hash", hash[:], params.Hash); err != nil {
		return nil, err
	}
	found, err := s.searchBlocks(call, hash)
	if err != nil {
		return nil, err
	}
	if found.view == nil {
		_, detail := describePending(s.backend.Mempool.GetStatus(hash))
		return nil, fmt.Errorf("tx (%v) not found in %s: %s", hash, found.formatHeights(), detail)
	}
	return (&transactionProver{view: found.view}).describeTransaction(found.index, params.Prove), nil
}

// searchTransactions needs no index for a query that selects one transaction or one block.
func (s *Server) searchTransactions(call *jsonrpc.Call, params searchParams) (json.RawMessage, error) {
	filter, err := s.parseFilter(params.Query)
	if err != nil {
		return nil, err
	}
	isDescending, err := parseOrder(params.OrderBy, false)
	if err != nil {
		return nil, err
	}
	if s.indexer != nil && filter.transactionHash == nil && (filter.transactionHeight == nil || filter.remaining != nil) {
		return s.searchTransactionEvents(call, params, isDescending)
	}
	locations, heights, err := s.searchByFilter(call, filter)
	if err != nil {
		return nil, err
	}
	if isDescending {
		slices.Reverse(locations)
	}
	page, err := selectPage(locations, params.Page, params.PerPage)
	if err != nil {
		return nil, err
	}
	if filter.heights.First < heights.First && isLaterAscendingPage(params.Page, isDescending) {
		return nil, errShiftedPages
	}
	budget, prover := s.newSearchBudget(call), &transactionProver{}
	defer budget.release()
	return budget.encodePage("txs", len(page), len(locations), heights, func(position int) (json.RawMessage, error) {
		if err := prover.selectBlock(s.blocks, page[position].Height); err != nil {
			return nil, err
		}
		return cmtjson.Marshal(prover.describeTransaction(page[position].Index, params.Prove))
	})
}

// searchByFilter returns the matches of filter in ascending order, and the heights of which it has all.
func (s *Server) searchByFilter(call *jsonrpc.Call, filter *eventFilter) ([]store.Location, search.Range, error) {
	switch height := filter.transactionHeight; {
	case height != nil:
		heights := search.Range{First: *height, Last: min(*height, s.getLatestHeight())}
		if heights.IsEmpty() {
			return nil, heights, s.checkCaughtUp()
		}
		view, err := s.loadRequestedBlock((*jsonrpc.Integer)(height))
		if err != nil {
			return nil, heights, err
		}
		locations, err := filter.listMatches(view)
		return locations, heights, err
	case filter.transactionHash != nil:
		return s.searchByHash(call, filter)
	}
	return nil, search.Range{}, fmt.Errorf("tx_search needs the condition tx.hash = 'HASH' or tx.height = HEIGHT: %w",
		errNoEventIndex)
}

// searchByHash answers a match despite unreadable blocks, since clients look up a transaction in this way. The
// returned heights then exclude those blocks.
func (s *Server) searchByHash(
	call *jsonrpc.Call, filter *eventFilter,
) (locations []store.Location, heights search.Range, err error) {
	if err := checkRetained(filter.heights, s.backend.Store.Base()); err != nil {
		return nil, heights, err
	}
	staleErr := s.checkCaughtUp()
	found, err := s.searchBlocks(call, *filter.transactionHash)
	switch {
	case err != nil || found.view == nil:
	case s.blocks.interpreter != nil: // The built-in application gives a transaction one final result.
		locations, err = filter.listMatches(found.view)
	default:
		var matchErr error
		var visitedHeight int64
		found = searchResult{firstHeight: filter.heights.First, lastHeight: s.getLatestHeight()}
		err = s.visitOccurrences(call, *filter.transactionHash, &found, func(view *blockView, _ int) bool {
			if height := view.Header.Height; visitedHeight < height && height <= min(found.lastHeight, filter.heights.Last) {
				var matches []store.Location
				matches, matchErr = filter.listMatches(view)
				locations, visitedHeight = append(locations, matches...), height
			}
			return matchErr != nil
		})
		if err = cmp.Or(err, matchErr); err == nil && len(locations) == 0 {
			if err = found.damageErr; err == nil && filter.heights.Last > found.lastHeight {
				err = staleErr
			}
		}
	}
	// Blocks may have been pruned during the search.
	base := s.backend.Store.Base()
	locations = slices.DeleteFunc(locations, func(location store.Location) bool { return location.Height < base })
	heights = filter.heights.Intersect(search.Range{First: max(found.firstHeight, base), Last: found.lastHeight})
	return locations, heights, cmp.Or(err, checkRetained(filter.heights, base))
}

func (f *eventFilter) listMatches(view *blockView) (locations []store.Location, err error) {
	if f.remaining != nil && view.hasUnconfirmedEvents() {
		return nil, fmt.Errorf("block %d: %w", view.Header.Height, view.eventsErr)
	}
	for _, index := range f.selectTransactions(view) {
		locations = append(locations, store.Location{Height: view.Header.Height, Index: index})
	}
	return locations, nil
}

// transactionProver builds the Merkle tree of its block once.
type transactionProver struct {
	view   *blockView
	proofs []*merkle.Proof
}

func (p *transactionProver) selectBlock(blocks *blockCache, height int64) (err error) {
	if p.view == nil || p.view.Header.Height != height {
		p.proofs = nil
		p.view, err = blocks.loadBlock(height)
	}
	return err
}

func (p *transactionProver) describeTransaction(index int, prove bool) *coretypes.ResultTx {
	transaction := cmttypes.Tx(p.view.Transactions[index])
	result := &coretypes.ResultTx{
		Hash: transaction.Hash(), Height: p.view.Header.Height, Index: uint32(index), TxResult: p.view.getResult(index),
		Tx: transaction,
	}
	if prove {
		result.Proof = p.proveTransaction(index)
	}
	return result
}

func (p *transactionProver) proveTransaction(index int) cmttypes.TxProof {
	if p.proofs == nil {
		hashes := p.view.getHashes()
		leaves := make([][]byte, len(hashes))
		for index := range hashes {
			leaves[index] = hashes[index][:]
		}
		_, p.proofs = merkle.ProofsFromByteSlices(leaves)
	}
	return cmttypes.TxProof{RootHash: p.view.Header.DataHash, Data: p.view.Transactions[index], Proof: *p.proofs[index]}
}
