package rpc

import (
	"fmt"

	abci "github.com/cometbft/cometbft/abci/types"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	cmtversion "github.com/cometbft/cometbft/version"

	"github.com/haltsafe/haltsafe/internal/mempool"
	"github.com/haltsafe/haltsafe/internal/rpc/jsonrpc"
)

type queryParams struct {
	Path   string          `json:"path"`
	Data   jsonrpc.Hex     `json:"data"`
	Height jsonrpc.Integer `json:"height"`
	Prove  bool            `json:"prove"`
}

func (s *Server) getApplicationInfo(call *jsonrpc.Call, _ noParams) (*coretypes.ResultABCIInfo, error) {
	response, err := s.backend.Application.Info(call, &abci.RequestInfo{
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

func (s *Server) queryApplication(call *jsonrpc.Call, params queryParams) (*coretypes.ResultABCIQuery, error) {
	if params.Height == 0 || int64(params.Height) > s.getLatestHeight() {
		if err := s.checkCaughtUp(); err != nil {
			return nil, err
		}
	}
	response, err := s.backend.Application.Query(call, &abci.RequestQuery{
		Path: params.Path, Data: params.Data, Height: int64(params.Height), Prove: params.Prove,
	})
	if err != nil {
		return nil, err
	}
	if params.Prove && response.IsOK() && len(response.GetProofOps().GetOps()) == 0 {
		return nil, fmt.Errorf(
			"the application has no proof for path %.80q; repeat the query without prove",
			params.Path,
		)
	}
	// An external application need not state the height of its answer.
	if response.Height == 0 || response.Height > s.getLatestHeight() {
		err = s.waitForAppliedBlocks(call)
	}
	return &coretypes.ResultABCIQuery{Response: *response}, err
}

func (s *Server) checkTransaction(call *jsonrpc.Call, params transactionParams) (*coretypes.ResultCheckTx, error) {
	var result mempool.Result
	s.runCheck(call, func() { result = s.backend.Mempool.CheckTransaction(call, params.Transaction) })
	if result.Err != nil {
		return nil, result.Err
	}
	return &coretypes.ResultCheckTx{ResponseCheckTx: *result.Response}, s.waitForAppliedBlocks(call)
}

// runCheck holds no worker for an external application, whose check waits for the recheck of the whole pool.
func (s *Server) runCheck(call *jsonrpc.Call, check func()) {
	if s.blocks.interpreter != nil {
		check()
		return
	}
	// It fails only once the client is gone.
	_ = call.WaitInOrder(func() error {
		check()
		return nil
	})
}
