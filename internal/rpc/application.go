package rpc

import (
	abci "github.com/cometbft/cometbft/abci/types"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	cmtversion "github.com/cometbft/cometbft/version"

	"github.com/haltsafe/haltsafe/internal/rpc/jsonrpc"
)

type queryParams struct {
	Path   string          `json:"path"`
	Data   jsonrpc.Hex     `json:"data"`
	Height jsonrpc.Integer `json:"height"`
	Prove  bool            `json:"prove"`
}

func (server *Server) getApplicationInfo(call *jsonrpc.Call, _ noParams) (*coretypes.ResultABCIInfo, error) {
	response, err := server.backend.Application.Info(call, &abci.RequestInfo{
		Version: compatibleVersion, BlockVersion: cmtversion.BlockProtocol, P2PVersion: cmtversion.P2PProtocol, AbciVersion: cmtversion.ABCIVersion,
	})
	if err != nil {
		return nil, err
	}
	return &coretypes.ResultABCIInfo{Response: *response}, nil
}

func (server *Server) queryApplication(call *jsonrpc.Call, params queryParams) (*coretypes.ResultABCIQuery, error) {
	response, err := server.backend.Application.Query(call, &abci.RequestQuery{Path: params.Path, Data: params.Data, Height: int64(params.Height), Prove: params.Prove})
	if err != nil {
		return nil, err
	}
	return &coretypes.ResultABCIQuery{Response: *response}, nil
}

func (server *Server) checkTransaction(call *jsonrpc.Call, params transactionParams) (*coretypes.ResultCheckTx, error) {
	response, err := server.backend.Application.CheckTx(call, &abci.RequestCheckTx{Tx: params.Transaction})
	if err != nil {
		return nil, err
	}
	return &coretypes.ResultCheckTx{ResponseCheckTx: *response}, nil
}
