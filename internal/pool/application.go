// Package pool holds transactions until they commit.
package pool

import (
	"context"

	abcitypes "github.com/cometbft/cometbft/abci/types"
)

// Application is the ABCI mempool connection. It may also implement fastpath.BatchChecker.
type Application interface {
	CheckTx(context.Context, *abcitypes.RequestCheckTx) (*abcitypes.ResponseCheckTx, error)
}
