package rpc

import (
	"crypto/sha256"
	"errors"
	"fmt"

	abci "github.com/cometbft/cometbft/abci/types"

	"github.com/haltsafe/haltsafe/internal/app/fastpath"
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/pool"
	"github.com/haltsafe/haltsafe/internal/rpc/jsonrpc"
	"github.com/haltsafe/haltsafe/internal/rpc/rpcclient"
	"github.com/haltsafe/haltsafe/internal/store"
)

type outcomeParams struct {
	Hash        jsonrpc.Hex     `json:"hash"`
	Transaction []byte          `json:"tx"`
	SinceHeight jsonrpc.Integer `json:"since_height"`
}

// searchResult locates a transaction's final result. If view is nil, the heights from firstHeight to lastHeight,
// which were all searched, have none.
type searchResult struct {
	view                    *blockView
	index                   int
	firstHeight, lastHeight int64
	// damageErr is set if retained blocks below firstHeight could not be searched.
	damageErr error
}

func (r searchResult) formatHeights() string {
	return fmt.Sprintf("heights %d to %d", r.firstHeight, r.lastHeight)
}

func (r searchResult) isFailure() bool {
	return r.view != nil && r.view.results.TxResults[r.index].IsErr()
}

// searchStore prefers a success to a failure, since a block may repeat a transaction.
func (s *Server) searchStore(call *jsonrpc.Call, hash chain.Hash) (found searchResult, err error) {
	found.lastHeight = s.getLatestHeight()
	err = s.visitOccurrences(call, hash, &found, func(view *blockView, index int) bool {
		if view.isFinal(index) {
			found.view, found.index = view, index
		}
		return view.results.TxResults[index].IsOK()
	})
	return found, err
}

// visitOccurrences visits the published occurrences of hash from searched.firstHeight on, oldest first, until visit
// returns true. It then raises searched.firstHeight above the heights that are pruned or could not be read.
func (s *Server) visitOccurrences(
	call *jsonrpc.Call, hash chain.Hash, searched *searchResult, visit func(view *blockView, index int) bool,
) error {
	budget, visitCount := s.newSearchBudget(call), 0
	defer budget.release()
	err := s.backend.Store.VisitTransactions(hash, searched.firstHeight, func(location store.Location) (bool, error) {
		if location.Height < searched.firstHeight || location.Height > s.getLatestHeight() {
			return false, nil
		}
		if visitCount++; visitCount > 1 { // A usual lookup never waits, and is no long search.
			if err := budget.checkLimits(); err != nil {
				return true, err
			}
		}
		view, err := s.blocks.loadBlock(location.Height)
		return err == nil && visit(view, location.Index), err
	})
	searched.firstHeight = max(searched.firstHeight, s.backend.Store.Base())
	if damage, isDamage := errors.AsType[store.Damage](err); isDamage {
		searched.firstHeight, searched.damageErr = max(searched.firstHeight, damage.LastHeight+1), err
		return nil
	}
	return err
}

// searchAppliedBlocks covers every block that an earlier CheckTx has reflected.
func (s *Server) searchAppliedBlocks(call *jsonrpc.Call, hash chain.Hash) (searchResult, error) {
	if err := s.waitForAppliedBlocks(call); err != nil {
		return searchResult{}, err
	}
	// A catch-up may end during the search.
	staleErr := s.checkCaughtUp()
	found, err := s.searchStore(call, hash)
	if err == nil && found.isFailure() && s.blocks.interpreter != nil {
		found, err = s.confirmFailure(call, hash, found)
	}
	if err != nil || found.view != nil {
		return found, err
	}
	return found, staleErr
}

// confirmFailure keeps a failure only if the transaction's nonce is used, and no block up to that use holds a success
// of its operation. Under rules version 1, a sender without an account fails and leaves its nonce unused.
func (s *Server) confirmFailure(call *jsonrpc.Call, hash chain.Hash, found searchResult) (searchResult, error) {
	check, err := s.checkTransaction(call, transactionParams{found.view.Transactions[found.index]})
	switch {
	case err != nil:
		return found, err
	case s.blocks.classifyCode(check.Code) != fastpath.ClassNonceUsed:
		found.view = nil
	case s.getLatestHeight() > found.lastHeight:
		found, err = s.searchStore(call, hash)
	}
	if err != nil || !found.isFailure() {
		return found, err
	}
	if before, err := s.backend.Store.LoadState(found.view.Header.Height - 1); err == nil && before.Rules > chain.RulesV1 {
		return found, nil
	}
	status, _, err := s.describeReplaced(call, found.view.Transactions[found.index], found)
	if status != rpcclient.StatusFailed {
		found.view = nil
	}
	return found, err
}

// searchBlocks fails if the transaction may be in a block that is retained but unreadable.
func (s *Server) searchBlocks(call *jsonrpc.Call, hash chain.Hash) (searchResult, error) {
	isPending := s.backend.Mempool.GetStatus(hash).Transaction != nil
	found, err := s.searchAppliedBlocks(call, hash)
	if err == nil && found.view == nil && !isPending {
		err = found.damageErr
	}
	return found, err
}

// verifyTransaction needs the interpreter. It must precede any conclusion from the state, which CheckTx reads
// first: a damaged copy of a committed transaction has another hash, and a used nonce or a sender without funds.
func (s *Server) verifyTransaction(transaction []byte) error {
	err := s.blocks.interpreter.VerifyTransaction(transaction)
	if err == nil || errors.Is(err, fastpath.ErrWrongChain) {
		return err
	}
	return fmt.Errorf("%w: %w", rpcclient.ErrInvalidTransaction, err)
}

// getOutcome serves tx_status. It reads the mempool and the nonce before the blocks, so that a
// transaction that commits meanwhile is found.
func (s *Server) getOutcome(call *jsonrpc.Call, params outcomeParams) (*rpcclient.Outcome, error) {
	hash, check := chain.Hash(sha256.Sum256(params.Transaction)), &abci.ResponseCheckTx{}
	var err, verifyErr error
	switch {
	case (len(params.Transaction) == 0) == (len(params.Hash) == 0):
		err = errors.New("tx_status needs either tx or hash")
	case len(params.Hash) > 0:
		err = chain.CopyExact("hash", hash[:], params.Hash)
	case s.blocks.interpreter != nil:
		verifyErr = s.verifyTransaction(params.Transaction)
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
	// A since_height that this chain has not reached, such as one of an earlier chain, proves nothing.
	sinceHeight := int64(params.SinceHeight)
	isSearchComplete := found.firstHeight == 1 || found.firstHeight-1 <= sinceHeight && sinceHeight <= found.lastHeight
	switch isNonceUsed := s.blocks.classifyCode(check.Code) == fastpath.ClassNonceUsed; {
	case found.view != nil:
		result := found.view.results.TxResults[found.index]
		outcome.Status, outcome.Code, outcome.Log = rpcclient.StatusFailed, result.Code, result.Log
		if result.IsOK() {
			outcome.Status = rpcclient.StatusCommitted
		}
		outcome.Height = found.view.Header.Height
		outcome.FirstHeight, outcome.LastHeight = outcome.Height, max(outcome.Height, found.lastHeight)
	case errors.Is(verifyErr, fastpath.ErrWrongChain):
		outcome.Status, outcome.Code, outcome.Log = rpcclient.StatusUnknown, check.Code, verifyErr.Error()
	case verifyErr != nil:
		return nil, verifyErr
	case isNonceUsed && isSearchComplete:
		outcome.Code = check.Code
		outcome.Status, outcome.Log, err = s.describeReplaced(call, params.Transaction, found)
	case found.damageErr != nil && !isSearchComplete && (isNonceUsed || pending.Transaction == nil && pending.Drop == nil):
		return nil, found.damageErr
	case isNonceUsed:
		outcome.Status, outcome.Code, outcome.Log = rpcclient.StatusUnknown, check.Code, describePrunedNonce(found)
	default:
		outcome.Status, outcome.Log = describePending(pending)
	}
	return outcome, err
}

func describePrunedNonce(found searchResult) string {
	return fmt.Sprintf("its nonce is used and it is not in %s; it may have committed earlier, so ask a node "+
		"that retains more blocks, or give a height from before it was signed", found.formatHeights())
}

func describePending(status pool.Status) (rpcclient.OutcomeStatus, string) {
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
