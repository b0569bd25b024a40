package rpc

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	cmttypes "github.com/cometbft/cometbft/types"

	"github.com/haltsafe/haltsafe/internal/app/fastpath"
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/pool"
	"github.com/haltsafe/haltsafe/internal/rpc/jsonrpc"
	"github.com/haltsafe/haltsafe/internal/rpc/rpcclient"
)

const (
	// defaultSubmitTimeout is the time from a submission's arrival to its answer, unless it waits for the commit.
	defaultSubmitTimeout = 2500 * time.Millisecond
	// laneCheckInterval is how often a submission looks for a lane that the node expects.
	laneCheckInterval = 100 * time.Millisecond
	// haltCheckInterval is how often a client that waits for a commit checks for a halt.
	haltCheckInterval = 250 * time.Millisecond
)

var errDuplicateTransaction = errors.New(rpcclient.DuplicateText)

type (
	transactionParams struct {
		Transaction cmttypes.Tx `json:"tx"`
	}
	batchParams struct {
		Transactions transactionBatch `json:"txs"`
	}
	limitParams struct {
		Limit jsonrpc.Integer `json:"limit"`
	}
)

// transactionBatch checks the count before decoding, since a request of empty strings would take
// eight times its size in memory. Base64 has no commas.
type transactionBatch [][]byte

func (b *transactionBatch) UnmarshalJSON(data []byte) error {
	if count := bytes.Count(data, []byte(",")) + 1; count > rpcclient.MaxBatchTransactions {
		return fmt.Errorf("txs has %d transactions, limit is %d", count, rpcclient.MaxBatchTransactions)
	}
	return json.Unmarshal(data, (*[][]byte)(b))
}

// admitBatch waits without a worker while the node expects a lane. The pool has had one since startTime, if at all.
func (s *Server) admitBatch(
	call *jsonrpc.Call, startTime, deadline time.Time, transactions [][]byte,
) ([]pool.Result, error) {
	var results []pool.Result
	err := s.runCheck(call, deadline, func(ctx context.Context) {
		results = s.backend.Mempool.SubmitBatch(pool.WithArrivalTime(ctx, startTime), transactions)
	})
	if err != nil {
		return nil, err
	}
	if len(results) == 0 || !errors.Is(results[0].Err, pool.ErrLanePending) ||
		time.Until(deadline) < checkGracePeriod+2*laneCheckInterval {
		return results, nil
	}
	if err := call.WaitInOrder(func() error {
		platform.Sleep(call, laneCheckInterval)
		return call.Err()
	}); err != nil {
		return nil, err
	}
	return s.admitBatch(call, time.Now(), deadline, transactions)
}

// submitBatch returns once the admitted transactions would survive the failure of this node, or at the call's deadline.
func (s *Server) submitBatch(call *jsonrpc.Call, transactions [][]byte) ([]pool.Result, error) {
	if s.readProgress().IsAtHaltHeight {
		return nil, jsonrpc.NewServerError("%v, and accepts no transactions", s.checkLiveness())
	}
	if err := s.checkFollowsChain(); err != nil {
		return nil, err
	}
	deadline := cmp.Or(call.AnswerDeadline, time.Now().Add(s.getCheckTimeout()))
	results, err := s.admitBatch(call, call.ReceivedAt, deadline, transactions)
	if err != nil {
		return nil, err
	}
	var pending [][]byte
	for index, result := range results {
		if result.IsPending() {
			pending = append(pending, transactions[index])
		}
	}
	if len(pending) == 0 {
		return results, nil
	}
	ctx, cancel := context.WithDeadline(call, deadline)
	defer cancel()
	if err := call.Wait(func() error { return s.backend.Mempool.Replicate(ctx, pending) }); err != nil {
		for index, result := range results {
			if result.IsPending() {
				results[index] = pool.Result{Err: fmt.Errorf("%w; the transaction may still commit", err)}
			}
		}
	}
	return results, nil
}

// submitTransaction also searches the blocks, if the transaction may have been submitted before.
func (s *Server) submitTransaction(
	call *jsonrpc.Call, transaction cmttypes.Tx,
) (result pool.Result, found searchResult, err error) {
	results, err := s.submitBatch(call, [][]byte{transaction})
	if err != nil {
		return result, found, err
	}
	result = results[0]
	isNonceUsed := result.Err == nil && s.blocks.classifyCode(result.Response.Code) == fastpath.ClassNonceUsed
	isRefused := result.Err == nil && !result.Response.IsOK()
	// An external application may refuse a replay with any code.
	mayBeReplay := isRefused && s.blocks.interpreter == nil
	isKnown := errors.Is(result.Err, pool.ErrDuplicate) || errors.Is(result.Err, pool.ErrCommitted)
	if isUnavailable(result.Err) {
		return result, found, describeUnavailability(result.Err)
	}
	if isRefused && s.blocks.interpreter != nil && s.blocks.classifyCode(result.Response.Code) != fastpath.ClassInvalid {
		if err := s.verifyTransaction(transaction); err != nil {
			return result, found, err
		}
	}
	if !isNonceUsed && !mayBeReplay && !isKnown {
		return result, found, result.Err
	}
	found, err = s.searchAppliedBlocks(call, chain.Hash(transaction.Hash()))
	switch {
	case errors.Is(result.Err, pool.ErrDuplicate) && found.view == nil && s.readProgress().MayLackBlock:
		err = nil // As for its first submission, only the pool matters.
	case err != nil || found.view != nil:
	case isNonceUsed && found.firstHeight > 1:
		err = fmt.Errorf("the outcome of transaction %X is unknown: %s", transaction.Hash(), describePrunedNonce(found))
	case isNonceUsed:
		err = s.checkReplacedIsFailed(call, transaction, found)
	case errors.Is(result.Err, pool.ErrCommitted):
		err = fmt.Errorf("%w: %w", errDuplicateTransaction, result.Err)
	}
	return result, found, err
}

// isUnavailable reports whether a refusal depends only on this node's load or links.
func isUnavailable(err error) bool {
	causes := []error{
		pool.ErrFull, pool.ErrCongested, pool.ErrBusy, pool.ErrNoPeers, pool.ErrNoBackup,
		pool.ErrNotSaved, pool.ErrMissingBlocks, context.DeadlineExceeded,
	}
	return slices.ContainsFunc(causes, func(cause error) bool { return errors.Is(err, cause) })
}

// describeUnavailability keeps the text of a timeout after the admission, since that transaction may still commit.
func describeUnavailability(err error) error {
	if errors.Is(err, context.DeadlineExceeded) && !errors.Is(err, pool.ErrNotSaved) && !errors.Is(err, pool.ErrNoBackup) {
		return errCheckTimeout
	}
	return jsonrpc.NewServerError("%v", err)
}

// broadcastTransaction serves broadcast_tx_async too: answering earlier would lose refusals.
func (s *Server) broadcastTransaction(
	call *jsonrpc.Call, params transactionParams,
) (*coretypes.ResultBroadcastTx, error) {
	result, found, err := s.submitTransaction(call, params.Transaction)
	switch {
	case err != nil:
		return nil, err
	case found.view != nil:
		return nil, fmt.Errorf("%w: %s", errDuplicateTransaction, describeEarlierCommit(found))
	case result.Err != nil:
		return nil, errDuplicateTransaction
	}
	response := result.Response
	return &coretypes.ResultBroadcastTx{
		Code: response.Code, Data: response.Data, Log: response.Log, Codespace: response.Codespace,
		Hash: params.Transaction.Hash(),
	}, nil
}

func describeEarlierCommit(found searchResult) string {
	return fmt.Sprintf("%s %d with code %d",
		rpcclient.AlreadyCommittedText, found.view.Header.Height, found.view.results.TxResults[found.index].Code)
}

func (s *Server) broadcastBatch(call *jsonrpc.Call, params batchParams) (json.RawMessage, error) {
	results, err := s.submitBatch(call, params.Transactions)
	if err != nil {
		return nil, err
	}
	codes := make([]uint32, len(results))
	for index, result := range results {
		switch {
		case result.Err == nil:
			codes[index] = result.Response.Code
		case errors.Is(result.Err, pool.ErrTooLarge):
			codes[index] = rpcclient.CodeTooLarge
		case isUnavailable(result.Err):
			codes[index] = rpcclient.CodeUnavailable
		case !result.IsPending() && !errors.Is(result.Err, pool.ErrCommitted):
			codes[index] = rpcclient.CodeRetry
		}
	}
	return json.Marshal(rpcclient.BatchResult{Codes: codes, Height: s.getLatestHeight()})
}

// broadcastAndWait is idempotent: repeating it gives the same final result.
func (s *Server) broadcastAndWait(
	call *jsonrpc.Call, params transactionParams,
) (*coretypes.ResultBroadcastTxCommit, error) {
	firstHeight, startTime := s.getLatestHeight()+1, time.Now()
	submitted, found, err := s.submitTransaction(call, params.Transaction)
	if err == nil && found.view == nil && s.isRefusedByState(submitted) {
		found, err = s.searchBlocksUntil(call, params.Transaction, startTime)
	}
	if err != nil {
		return nil, fmt.Errorf("error on broadcastTxCommit: %w", err)
	}
	result := &coretypes.ResultBroadcastTxCommit{Hash: params.Transaction.Hash()}
	if found.view != nil {
		result.CheckTx.Log = describeEarlierCommit(found)
	} else {
		result.CheckTx = *cmp.Or(submitted.Response, &abci.ResponseCheckTx{})
		if !submitted.IsPending() {
			return result, nil
		}
		found, err = s.waitForFinalResult(call, params.Transaction, firstHeight, startTime)
		if err != nil {
			err = fmt.Errorf("%w; transaction %v was accepted and may still commit", err, result.Hash)
			if s.checkFollowsChain() != nil {
				err = jsonrpc.NewServerError("%v", err)
			}
			return nil, err
		}
	}
	result.Height, result.TxResult = found.view.Header.Height, found.view.getResult(found.index)
	return result, nil
}

func (s *Server) getCommitTimeout() time.Duration {
	return time.Duration(s.config.CommitTimeoutMs) * time.Millisecond
}

// isRefusedByState reports whether the application's refusal may be due to a block that this node lacks so far.
func (s *Server) isRefusedByState(result pool.Result) bool {
	return !result.IsPending() && s.blocks.classifyCode(result.Response.Code) == fastpath.ClassExecuted
}

// searchBlocksUntil covers every block that any node had committed at startTime. A node notices only after seconds that
// it is cut off, so this waits for a later block, or for the confirmation that the chain has halted.
func (s *Server) searchBlocksUntil(
	call *jsonrpc.Call, transaction cmttypes.Tx, startTime time.Time,
) (searchResult, error) {
	ctx, cancel := context.WithTimeout(call, s.getCommitTimeout())
	defer cancel()
	err := call.Wait(func() error {
		for {
			err := s.waitForHeightUnlessHalted(ctx, s.getLatestHeight()+1)
			if err != nil || !s.getLatestState().LastBlockID.Timestamp().Before(startTime) {
				return err
			}
		}
	})
	if err != nil && !s.readProgress().IsHalted {
		return searchResult{}, jsonrpc.NewServerError("the state at height %d refuses the transaction, but no block from "+
			"after the request has arrived, by this node's clock; retry later or ask another node", s.getLatestHeight())
	}
	return s.searchAppliedBlocks(call, chain.Hash(transaction.Hash()))
}

func (s *Server) waitForFinalResult(
	call *jsonrpc.Call, transaction cmttypes.Tx, height int64, startTime time.Time,
) (searchResult, error) {
	ctx, cancel := context.WithDeadline(call, startTime.Add(s.getCommitTimeout()))
	defer cancel()
	for hash := chain.Hash(transaction.Hash()); ; height++ {
		if err := call.Wait(func() error { return s.waitForHeightUnlessHalted(ctx, height) }); err != nil {
			return searchResult{}, err
		}
		view, err := s.blocks.loadBlock(height)
		if err != nil {
			return searchResult{}, err
		}
		for index, candidate := range view.Transactions {
			if bytes.Equal(candidate, transaction) && view.isFinal(index) {
				return searchResult{view: view, index: index}, nil
			}
		}
		if status := s.backend.Mempool.GetStatus(hash); status.Drop != nil && status.Drop.Height <= height {
			_, detail := describePending(status)
			return searchResult{}, errors.New(detail)
		}
	}
}

func (s *Server) waitForHeightUnlessHalted(ctx context.Context, height int64) error {
	for ctx.Err() == nil {
		intervalContext, cancel := context.WithTimeout(ctx, haltCheckInterval)
		err := s.waitForHeight(intervalContext, height)
		cancel()
		if err == nil {
			return nil
		}
		if err := s.checkLiveness(); err != nil {
			return err
		}
	}
	return fmt.Errorf("timed out waiting for tx to be included in a block, at height %d", height-1)
}

func (s *Server) countUnconfirmed(*jsonrpc.Call, noParams) (*coretypes.ResultUnconfirmedTxs, error) {
	count, size := s.backend.Mempool.Size()
	return &coretypes.ResultUnconfirmedTxs{Count: count, Total: count, TotalBytes: size}, nil
}

func (s *Server) listUnconfirmed(_ *jsonrpc.Call, params limitParams) (*coretypes.ResultUnconfirmedTxs, error) {
	transactions := cmttypes.ToTxs(s.backend.Mempool.List(resolvePageSize(params.Limit)))
	count, size := s.backend.Mempool.Size()
	return &coretypes.ResultUnconfirmedTxs{
		Count:      len(transactions),
		Total:      count,
		TotalBytes: size,
		Txs:        transactions,
	}, nil
}
