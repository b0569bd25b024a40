package rpc

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	cmttypes "github.com/cometbft/cometbft/types"

	"github.com/haltsafe/haltsafe/internal/mempool"
	"github.com/haltsafe/haltsafe/internal/rpc/jsonrpc"
	"github.com/haltsafe/haltsafe/internal/rpc/rpcclient"
)

// haltCheckInterval is how often a client that waits for a commit checks for a halt.
const haltCheckInterval = 250 * time.Millisecond

// errDuplicateTransaction has CometBFT's text, which wallets match.
var errDuplicateTransaction = errors.New("tx already exists in cache")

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

func (batch *transactionBatch) UnmarshalJSON(data []byte) error {
	if count := bytes.Count(data, []byte(",")) + 1; count > rpcclient.MaxBatchTransactions {
		return fmt.Errorf("txs has %d transactions, limit is %d", count, rpcclient.MaxBatchTransactions)
	}
	return json.Unmarshal(data, (*[][]byte)(batch))
}

func (server *Server) submitTransaction(ctx context.Context, transaction []byte) (*abci.ResponseCheckTx, error) {
	result := server.backend.Mempool.SubmitBatch(ctx, [][]byte{transaction})[0]
	if errors.Is(result.Err, mempool.ErrDuplicate) {
		return nil, errDuplicateTransaction
	}
	return result.Response, result.Err
}

// broadcastTransaction serves broadcast_tx_async too: the check takes microseconds, and skipping
// it would need an unbounded queue or lose refusals.
func (server *Server) broadcastTransaction(call *jsonrpc.Call, params transactionParams) (*coretypes.ResultBroadcastTx, error) {
	response, err := server.submitTransaction(call, params.Transaction)
	if err != nil {
		return nil, err
	}
	return &coretypes.ResultBroadcastTx{
		Code: response.Code, Data: response.Data, Log: response.Log, Codespace: response.Codespace, Hash: params.Transaction.Hash(),
	}, nil
}

func (server *Server) broadcastBatch(call *jsonrpc.Call, params batchParams) (json.RawMessage, error) {
	codes := make([]uint32, len(params.Transactions))
	for index, result := range server.backend.Mempool.SubmitBatch(call, params.Transactions) {
		switch {
		case result.Err == nil:
			codes[index] = result.Response.Code
		case errors.Is(result.Err, mempool.ErrTooLarge):
			codes[index] = rpcclient.CodeTooLarge
		case !errors.Is(result.Err, mempool.ErrDuplicate):
			codes[index] = rpcclient.CodeRetry
		}
	}
	return json.Marshal(rpcclient.BatchResult{Codes: codes})
}

func (server *Server) broadcastAndWait(call *jsonrpc.Call, params transactionParams) (*coretypes.ResultBroadcastTxCommit, error) {
	height := server.getLatestHeight() + 1
	response, err := server.submitTransaction(call, params.Transaction)
	if err != nil {
		return nil, fmt.Errorf("error on broadcastTxCommit: %w", err)
	}
	result := &coretypes.ResultBroadcastTxCommit{CheckTx: *response, Hash: params.Transaction.Hash()}
	if !response.IsOK() {
		return result, nil
	}
	ctx, cancel := context.WithTimeout(call, time.Duration(server.config.CommitTimeoutMs)*time.Millisecond)
	defer cancel()
	for ; ; height++ {
		var waitErr error
		if err := call.Wait(func() { waitErr = server.waitForHeightUnlessHalted(ctx, height) }); err != nil {
			return nil, err
		}
		var view *blockView
		if waitErr == nil {
			view, waitErr = server.blocks.loadBlock(height)
		}
		if waitErr != nil {
			return nil, fmt.Errorf("%w; transaction %v was accepted and may still commit", waitErr, result.Hash)
		}
		if index := slices.IndexFunc(view.Transactions, func(candidate []byte) bool { return bytes.Equal(candidate, params.Transaction) }); index >= 0 {
			result.Height, result.TxResult = height, *view.results.TxResults[index]
			return result, nil
		}
	}
}

func (server *Server) waitForHeightUnlessHalted(ctx context.Context, height int64) error {
	for ctx.Err() == nil {
		intervalContext, cancel := context.WithTimeout(ctx, haltCheckInterval)
		err := server.waitForHeight(intervalContext, height)
		cancel()
		if err == nil {
			return nil
		}
		if err := server.checkLiveness(); err != nil {
			return err
		}
	}
	return errors.New("timed out waiting for tx to be included in a block")
}

func (server *Server) countUnconfirmed(*jsonrpc.Call, noParams) (*coretypes.ResultUnconfirmedTxs, error) {
	count, size := server.backend.Mempool.Size()
	return &coretypes.ResultUnconfirmedTxs{Count: count, Total: count, TotalBytes: size}, nil
}

func (server *Server) listUnconfirmed(_ *jsonrpc.Call, params limitParams) (*coretypes.ResultUnconfirmedTxs, error) {
	transactions := cmttypes.ToTxs(server.backend.Mempool.List(resolvePageSize(params.Limit)))
	count, size := server.backend.Mempool.Size()
	return &coretypes.ResultUnconfirmedTxs{Count: len(transactions), Total: count, TotalBytes: size, Txs: transactions}, nil
}
