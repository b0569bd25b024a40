package rpc

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	cmtversion "github.com/cometbft/cometbft/version"

	"github.com/haltsafe/haltsafe/internal/pool"
	"github.com/haltsafe/haltsafe/internal/rpc/jsonrpc"
)

const (
	minCheckTimeout = 3 * time.Second
	// No check starts within checkGracePeriod of a request's deadline. That is for the last check, and for the backup of
	// what has passed.
	checkGracePeriod = 500 * time.Millisecond
	// maxSentQueries bounds the responses that are not charged yet: the ABCI client holds each until the application has
	// answered a Flush, which can follow every other sent query. The application answers them one at a time anyway.
	maxSentQueries = 4
)

var errCheckTimeout = jsonrpc.NewServerError("node is busy checking other transactions; retry or ask another node")

type queryParams struct {
	Path   string          `json:"path"`
	Data   jsonrpc.Hex     `json:"data"`
	Height jsonrpc.Integer `json:"height"`
	Prove  bool            `json:"prove"`
}

func (s *Server) getApplicationInfo(call *jsonrpc.Call, _ noParams) (*coretypes.ResultABCIInfo, error) {
	response, err := runQuery(s, call, s.backend.Application.Info, &abci.RequestInfo{
		Version:      compatibleVersion,
		BlockVersion: cmtversion.BlockProtocol,
		P2PVersion:   cmtversion.P2PProtocol,
		AbciVersion:  cmtversion.ABCIVersion,
	})
	if err != nil {
		return nil, err
	}
	return &coretypes.ResultABCIInfo{Response: *response}, s.waitForAppliedBlocks(call)
}

func (s *Server) queryApplication(call *jsonrpc.Call, params queryParams) (json.RawMessage, error) {
	if params.Height == 0 || int64(params.Height) > s.getLatestHeight() {
		if err := s.checkCaughtUp(); err != nil {
			return nil, err
		}
	}
	response, err := runQuery(s, call, s.backend.Application.Query, &abci.RequestQuery{
		Path: params.Path, Data: params.Data, Height: int64(params.Height), Prove: params.Prove,
	})
	if err != nil {
		return nil, err
	}
	// An external application need not state the height of its answer.
	if response.Height == 0 || response.Height > s.getLatestHeight() {
		if err := s.waitForAppliedBlocks(call); err != nil {
			return nil, err
		}
	}
	return encodeQueryResult(*response)
}

func (s *Server) checkTransaction(call *jsonrpc.Call, params transactionParams) (*coretypes.ResultCheckTx, error) {
	var result pool.Result
	err := s.runCheck(call, time.Now().Add(s.getCheckTimeout()), func(ctx context.Context) {
		result = s.backend.Mempool.CheckTransaction(ctx, params.Transaction)
	})
	switch {
	case err != nil:
		return nil, err
	case errors.Is(result.Err, context.DeadlineExceeded):
		return nil, errCheckTimeout
	case result.Err != nil:
		return nil, result.Err
	}
	return &coretypes.ResultCheckTx{ResponseCheckTx: *result.Response}, s.waitForAppliedBlocks(call)
}

func (s *Server) getCheckTimeout() time.Duration { return max(minCheckTimeout, s.getCommitTimeout()) }

// runCheck returns by deadline, although an external application's check waits for the recheck of the whole pool.
// A CheckTx cannot be canceled, so after an error check may still be running.
func (s *Server) runCheck(call *jsonrpc.Call, deadline time.Time, check func(context.Context)) error {
	ctx, cancel := context.WithDeadline(call, deadline.Add(-checkGracePeriod))
	defer cancel()
	if s.blocks.interpreter != nil {
		check(ctx)
		return nil
	}
	if err := acquireSlot(s.checkSlots); err != nil {
		return err
	}
	done := make(chan struct{})
	go func() {
		check(ctx)
		<-s.checkSlots
		close(done)
	}()
	return call.WaitInOrder(func() error {
		select {
		case <-done:
			return nil
		case <-time.After(time.Until(deadline)):
			return jsonrpc.NewServerError("the application has not answered in time; a submitted transaction may still commit")
		}
	})
}

// runQuery holds no worker while an external application answers. It reserves the memory of the response on arrival.
func runQuery[Request any, Response interface{ Size() int }](
	s *Server, call *jsonrpc.Call, send func(context.Context, Request) (Response, error), request Request,
) (reserved Response, err error) {
	query := func() error {
		response, err := send(call, request)
		if err == nil {
			err = call.Reserve(base64.StdEncoding.EncodedLen(response.Size()))
		}
		if err == nil {
			reserved = response
		}
		return err
	}
	if s.blocks.interpreter != nil {
		err = query()
	} else if err = acquireSlot(s.querySlots); err == nil {
		defer func() { <-s.querySlots }()
		err = call.WaitInOrder(func() error {
			if err := s.sentQueries.Acquire(call, 1); err != nil {
				return err
			}
			defer s.sentQueries.Release(1)
			return query()
		})
	}
	return reserved, err
}

func acquireSlot(slots chan<- struct{}) error {
	select {
	case slots <- struct{}{}:
		return nil
	default:
		return jsonrpc.NewServerError("server is overloaded: %d such requests wait for the application", cap(slots))
	}
}
