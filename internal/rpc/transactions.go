package rpc

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/cometbft/cometbft/crypto/merkle"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	cmttypes "github.com/cometbft/cometbft/types"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/rpc/jsonrpc"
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
)

func (server *Server) findTransaction(hash chain.Hash) (view *blockView, index int, err error) {
	height, index, err := server.backend.Store.FindTransaction(hash)
	// The store has a block before the application's queries reflect it.
	if errors.Is(err, store.ErrNotFound) || height > server.getLatestHeight() {
		err = cmp.Or(server.checkCaughtUp(), store.ErrNotFound)
	}
	if err != nil {
		return nil, 0, err
	}
	view, err = server.blocks.loadBlock(height)
	return view, index, err
}

func (server *Server) getTransaction(_ *jsonrpc.Call, params transactionHashParams) (*coretypes.ResultTx, error) {
	var hash chain.Hash
	if err := chain.CopyExact("hash", hash[:], params.Hash); err != nil {
		return nil, err
	}
	view, index, err := server.findTransaction(hash)
	if errors.Is(err, store.ErrNotFound) {
		return nil, fmt.Errorf("tx (%v) not found", hash)
	}
	if err != nil {
		return nil, err
	}
	return view.describeTransactions([]int{index}, params.Prove)[0], nil
}

// searchTransactions has no event index, so the query must select one transaction or one block.
func (server *Server) searchTransactions(_ *jsonrpc.Call, params searchParams) (*coretypes.ResultTxSearch, error) {
	filter, err := parseFilter(params.Query)
	if err != nil {
		return nil, err
	}
	if !slices.Contains([]string{"", "asc", "desc"}, params.OrderBy) {
		return nil, errors.New("expected order_by to be either `asc` or `desc` or empty")
	}
	var indexes []int
	view, err := server.loadSearchedBlock(filter)
	if err == nil {
		indexes = filter.selectTransactions(view)
	} else if !errors.Is(err, store.ErrNotFound) {
		return nil, err
	}
	if params.OrderBy == "desc" {
		slices.Reverse(indexes)
	}
	page, err := selectPage(indexes, params.Page, params.PerPage)
	return &coretypes.ResultTxSearch{Txs: view.describeTransactions(page, params.Prove), TotalCount: len(indexes)}, err
}

func (server *Server) loadSearchedBlock(filter *eventFilter) (*blockView, error) {
	switch {
	case filter.transactionHeight != nil && *filter.transactionHeight > server.getLatestHeight():
		return nil, cmp.Or(server.checkCaughtUp(), store.ErrNotFound)
	case filter.transactionHeight != nil:
		return server.loadRequestedBlock((*jsonrpc.Integer)(filter.transactionHeight))
	case filter.transactionHash != nil:
		view, _, err := server.findTransaction(*filter.transactionHash)
		return view, err
	}
	return nil, errors.New("tx_search needs the condition tx.hash = 'HASH' or tx.height = HEIGHT: events are not indexed")
}

func (view *blockView) describeTransactions(indexes []int, prove bool) []*coretypes.ResultTx {
	getProofs := sync.OnceValue(func() []*merkle.Proof {
		hashes := view.getHashes()
		leaves := make([][]byte, len(hashes))
		for index := range hashes {
			leaves[index] = hashes[index][:]
		}
		_, proofs := merkle.ProofsFromByteSlices(leaves)
		return proofs
	})
	results := make([]*coretypes.ResultTx, len(indexes))
	for position, index := range indexes {
		transaction := cmttypes.Tx(view.Transactions[index])
		results[position] = &coretypes.ResultTx{
			Hash: transaction.Hash(), Height: view.Header.Height, Index: uint32(index), TxResult: *view.results.TxResults[index], Tx: transaction,
		}
		if prove {
			results[position].Proof = cmttypes.TxProof{RootHash: view.Header.DataHash, Data: transaction, Proof: *getProofs()[index]}
		}
	}
	return results
}
