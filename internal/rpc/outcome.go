package rpc

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"

	abci "github.com/cometbft/cometbft/abci/types"

	"github.com/haltsafe/haltsafe/internal/app/fastpath"
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/mempool"
	"github.com/haltsafe/haltsafe/internal/rpc/jsonrpc"
	"github.com/haltsafe/haltsafe/internal/rpc/rpcclient"
	"github.com/haltsafe/haltsafe/internal/store"
)

type outcomeParams struct {
	Hash        jsonrpc.Hex     `json:"hash"`
	Transaction []byte          `json:"tx"`
	SinceHeight jsonrpc.Integer `json:"since_height"`
}

// searchResult locates a transaction's final result. If view is nil, the searched heights have none.
type searchResult struct {
	view                    *blockView
	index                   int
	firstHeight, lastHeight int64
}

func (r searchResult) formatHeights() string {
	return fmt.Sprintf("heights %d to %d", r.firstHeight, r.lastHeight)
}

// searchBlocks prefers a success to a failure, since an external application may execute the same bytes twice.
func (s *Server) searchBlocks(hash chain.Hash) (found searchResult, err error) {
	found.lastHeight = s.getLatestHeight()
	locations, searchErr := s.backend.Store.FindTransactions(hash)
	for _, location := range locations {
		if location.Height > s.getLatestHeight() {
			break
		}
		view, err := s.blocks.loadBlock(location.Height)
		if errors.Is(err, store.ErrPruned) {
			continue
		}
		if err != nil {
			return found, err
		}
		if view.isFinal(location.Index) {
			found.view = view
			found.index = location.Index
		}
		if view.results.TxResults[location.Index].IsOK() {
			return found, nil
		}
	}
	// Pruning may have advanced during the search.
	found.firstHeight = cmp.Or(s.backend.Store.Base(), found.lastHeight+1)
	if found.view != nil {
		return found, nil
	}
	return found, cmp.Or(searchErr, s.checkCaughtUp())
}

// searchAppliedBlocks covers every block that an earlier CheckTx has reflected. The application
// executes a block before the store has it.
func (s *Server) searchAppliedBlocks(call *jsonrpc.Call, hash chain.Hash) (searchResult, error) {
	info, err := s.getApplicationInfo(call, noParams{})
	if err != nil {
		return searchResult{}, err
	}
	if height := info.Response.LastBlockHeight; height > s.getLatestHeight() {
		ctx, cancel := context.WithTimeout(call, longPollTimeout)
		defer cancel()
		if err := call.Wait(func() error { return s.waitForHeight(ctx, height) }); err != nil {
			return searchResult{}, jsonrpc.NewServerError("block %d is not stored yet: %v", height, err)
		}
	}
	return s.searchBlocks(hash)
}

// getOutcome serves tx_status. It reads the mempool and the nonce before the blocks, so that a
// transaction that commits meanwhile is found.
func (s *Server) getOutcome(call *jsonrpc.Call, params outcomeParams) (*rpcclient.Outcome, error) {
	hash, check := chain.Hash(sha256.Sum256(params.Transaction)), &abci.ResponseCheckTx{}
	var err error
	switch {
	case (len(params.Transaction) == 0) == (len(params.Hash) == 0):
		err = errors.New("tx_status needs either tx or hash")
	case len(params.Hash) > 0:
		err = chain.CopyExact("hash", hash[:], params.Hash)
	case s.blocks.interpreter != nil:
		check, err = s.backend.Application.CheckTx(call, &abci.RequestCheckTx{Tx: params.Transaction})
	}
	if err != nil {
		return nil, err
	}
	pending := s.backend.Mempool.GetStatus(hash)
	found, err := s.searchAppliedBlocks(call, hash)
	if err != nil {
		return nil, err
	}
	outcome := &rpcclient.Outcome{Hash: hash.String(), FirstHeight: found.firstHeight, LastHeight: found.lastHeight}
	isSearchComplete := found.firstHeight <= int64(params.SinceHeight)+1
	switch class := s.blocks.classifyCode(check.Code); {
	case found.view != nil:
		result := found.view.results.TxResults[found.index]
		outcome.Status, outcome.Code, outcome.Log = rpcclient.StatusFailed, result.Code, result.Log
		if result.IsOK() {
			outcome.Status = rpcclient.StatusCommitted
		}
		outcome.Height = found.view.Header.Height
		outcome.FirstHeight, outcome.LastHeight = outcome.Height, max(outcome.Height, found.lastHeight)
	case class == fastpath.ClassInvalid:
		outcome.Status, outcome.Code, outcome.Log = rpcclient.StatusFailed, check.Code, check.Log
	case class == fastpath.ClassNonceUsed && isSearchComplete:
		outcome.Status, outcome.Code, outcome.Log = rpcclient.StatusFailed, check.Code, "another transaction used its nonce"
	case class == fastpath.ClassNonceUsed:
		outcome.Status, outcome.Code, outcome.Log = rpcclient.StatusUnknown, check.Code, describePrunedNonce(found)
	default:
		outcome.Status, outcome.Log = describePending(pending)
	}
	return outcome, nil
}

func describePrunedNonce(found searchResult) string {
	return fmt.Sprintf("its nonce is used and it is not in %s; it may have committed earlier, so ask a node "+
		"that retains more blocks", found.formatHeights())
}

func describePending(status mempool.Status) (rpcclient.OutcomeStatus, string) {
	switch drop := status.Drop; {
	case status.MissingNonce != nil:
		return rpcclient.StatusPending, fmt.Sprintf(
			"it waits in this node's mempool for nonce %d",
			*status.MissingNonce,
		)
	case status.Transaction != nil:
		return rpcclient.StatusPending, "it is in this node's mempool"
	case drop != nil:
		return rpcclient.StatusDropped, fmt.Sprintf(
			"this node dropped it at height %d (%s: %s), but another may hold it",
			drop.Height,
			drop.Reason,
			drop.Detail,
		)
	}
	return rpcclient.StatusUnknown, "it may be at another height, or in another node's mempool"
}
