package executiontest

import (
	"context"
	"errors"
	"strconv"
	"testing"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/app"
	"github.com/haltsafe/haltsafe/internal/execution"
)

// CounterApplication stands for an external process that executes consecutive one-byte sequence numbers. Like a Cosmos
// SDK application, it executes a block on top of an uncommitted one.
type CounterApplication struct {
	abci.BaseApplication
	Height  int64
	Version string
	// BlockReward is added to the state by each execution.
	BlockReward                                              byte
	DiscardsUncommitted, IgnoresCommit, HasRefusedConnection bool
	// HasLaggingHash makes a block's hash that of the state before it. Only each result's data then shows the new state.
	HasLaggingHash bool
	// AfterFinalize, if set, gives the error of FinalizeBlock.
	AfterFinalize func(context.Context) error

	// A state is the next sequence number and the sum of the rewards.
	committed, working, previous [2]byte
	restartCount                 int
}

var _ execution.Process = (*CounterApplication)(nil)

// Replace is a value for Options.WrapApplication.
func (a *CounterApplication) Replace(*app.Application) abci.Application { return a }

// Restart discards the uncommitted state, and changes the listener.
func (a *CounterApplication) Restart() {
	a.RestartBehindProxy()
	a.RestartProxy()
}

// RestartBehindProxy only discards the uncommitted state.
func (a *CounterApplication) RestartBehindProxy() { a.working = a.committed }

// RestartProxy only changes the listener.
func (a *CounterApplication) RestartProxy() { a.restartCount++ }

// InterruptBlock closes node after the application has executed decision, and before the node has the response.
func (a *CounterApplication) InterruptBlock(t testing.TB, node *Node, decision execution.Decision) {
	errCrash := errors.New("the node has crashed")
	a.AfterFinalize = func(context.Context) error { return errCrash }
	require.ErrorIs(t, node.ApplyBlock(t.Context(), decision), errCrash)
	require.NoError(t, node.Close())
	a.AfterFinalize = nil
}

// GetListenerID implements execution.Process.
func (a *CounterApplication) GetListenerID() string { return strconv.Itoa(a.restartCount) }

// HasStartedAfterNode implements execution.Process.
func (a *CounterApplication) HasStartedAfterNode() bool { return a.HasRefusedConnection }

// HasExited implements execution.Process.
func (*CounterApplication) HasExited(context.Context) bool { return false }

// Info reports the committed state.
func (a *CounterApplication) Info(context.Context, *abci.RequestInfo) (*abci.ResponseInfo, error) {
	state := a.committed
	if a.HasLaggingHash {
		state = a.previous
	}
	return &abci.ResponseInfo{Version: a.Version, LastBlockHeight: a.Height, LastBlockAppHash: state[:]}, nil
}

// FinalizeBlock gives code 1 to a transaction that is not the next sequence number.
func (a *CounterApplication) FinalizeBlock(
	ctx context.Context, request *abci.RequestFinalizeBlock,
) (response *abci.ResponseFinalizeBlock, err error) {
	if a.DiscardsUncommitted {
		a.working = a.committed
	}
	response = &abci.ResponseFinalizeBlock{Events: []abci.Event{{Type: "start" + strconv.Itoa(a.restartCount)}}}
	for _, transaction := range request.Txs {
		result := &abci.ExecTxResult{Code: 1}
		if transaction[0] == a.working[0] {
			a.working[0], result.Code = a.working[0]+1, abci.CodeTypeOK
		}
		response.TxResults = append(response.TxResults, result)
	}
	a.working[1] += a.BlockReward
	if response.AppHash = new(a.working)[:]; a.HasLaggingHash {
		for _, result := range response.TxResults {
			result.Code, result.Data = abci.CodeTypeOK, response.AppHash
		}
		response.AppHash = new(a.committed)[:]
	}
	if a.AfterFinalize != nil {
		err = a.AfterFinalize(ctx)
	}
	return response, err
}

// Commit does nothing with IgnoresCommit, as if the node had crashed just before.
func (a *CounterApplication) Commit(context.Context, *abci.RequestCommit) (*abci.ResponseCommit, error) {
	if !a.IgnoresCommit {
		a.Height, a.previous, a.committed = a.Height+1, a.committed, a.working
	}
	return &abci.ResponseCommit{}, nil
}
