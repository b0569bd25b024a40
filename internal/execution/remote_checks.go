package execution

import (
	"context"

	abciclient "github.com/cometbft/cometbft/abci/client"
	abci "github.com/cometbft/cometbft/abci/types"
)

// CheckTxBatch sends requests on the mempool connection before it waits for any response, as CometBFT's recheck does.
func (a *RemoteApplication) CheckTxBatch(
	ctx context.Context, requests []*abci.RequestCheckTx,
) ([]*abci.ResponseCheckTx, error) {
	if a.waitUntilReady != nil {
		if err := a.waitUntilReady(); err != nil {
			return nil, err
		}
	}
	responses, err := callRemote(ctx, a.mempool, sendChecks, requests)
	if err != nil {
		return nil, err
	}
	return *responses, nil
}

// sendChecks returns no responses if the connection ends before the last one.
func sendChecks(
	client abciclient.Client, ctx context.Context, //nolint:revive // callRemote takes the receiver first.
	requests []*abci.RequestCheckTx,
) (_ *[]*abci.ResponseCheckTx, err error) {
	calls := make([]*abciclient.ReqRes, len(requests))
	for index, request := range requests {
		if calls[index], err = client.CheckTxAsync(ctx, request); err != nil {
			return nil, err
		}
	}
	if err := client.Flush(ctx); err != nil {
		return nil, err
	}
	responses := make([]*abci.ResponseCheckTx, len(calls))
	for index, call := range calls {
		if responses[index] = call.Response.GetCheckTx(); responses[index] == nil {
			return nil, client.Error()
		}
	}
	return &responses, nil
}
