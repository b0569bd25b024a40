package rpc

import (
	"encoding/json"
	"fmt"
	"slices"

	"github.com/cometbft/cometbft/crypto/merkle"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	cmttypes "github.com/cometbft/cometbft/types"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/rpc/jsonrpc"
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
	return found.view.describeTransactions([]int{found.index}, params.Prove)[0], nil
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
	found, err := s.searchByFilter(call, filter)
	if err != nil {
		return nil, err
	}
	var indexes []int
	if found.view != nil {
		if filter.remaining != nil && found.view.hasUnconfirmedEvents() {
			return nil, fmt.Errorf("block %d: %w", found.view.Header.Height, found.view.eventsErr)
		}
		indexes = filter.selectTransactions(found.view)
	}
	if isDescending {
		slices.Reverse(indexes)
	}
	page, err := selectPage(indexes, params.Page, params.PerPage)
	if err != nil {
		return nil, err
	}
	return encodeObject(
		member{"txs", found.view.describeTransactions(page, params.Prove)}, member{"total_count", len(indexes)},
		member{"first_height", found.firstHeight}, member{"last_height", found.lastHeight})
}

func (s *Server) searchByFilter(call *jsonrpc.Call, filter *eventFilter) (found searchResult, err error) {
	switch height := filter.transactionHeight; {
	case height != nil:
		found.firstHeight, found.lastHeight = *height, min(*height, s.getLatestHeight())
		if found.lastHeight < *height {
			return found, s.checkCaughtUp()
		}
		found.view, err = s.loadRequestedBlock((*jsonrpc.Integer)(height))
		return found, err
	case filter.transactionHash != nil:
		return s.searchBlocks(call, *filter.transactionHash)
	}
	return found, fmt.Errorf("tx_search needs the condition tx.hash = 'HASH' or tx.height = HEIGHT: %w", errNoEventIndex)
}

func (v *blockView) describeTransactions(indexes []int, prove bool) []*coretypes.ResultTx {
	prover := transactionProver{view: v}
	results := make([]*coretypes.ResultTx, len(indexes))
	for position, index := range indexes {
		transaction := cmttypes.Tx(v.Transactions[index])
		results[position] = &coretypes.ResultTx{
			Hash:     transaction.Hash(),
			Height:   v.Header.Height,
			Index:    uint32(index),
			TxResult: v.getResult(index),
			Tx:       transaction,
		}
		if prove {
			results[position].Proof = prover.proveTransaction(index)
		}
	}
	return results
}

// transactionProver builds the Merkle tree of its block once.
type transactionProver struct {
	view   *blockView
	proofs []*merkle.Proof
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
