package node

import (
	"context"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/execution"
)

var suppliedKey = chain.PublicKey{7}

// supplyingApplication replaces the validators in InitChain.
type supplyingApplication struct {
	abci.BaseApplication
	height atomic.Int64
}

func (a *supplyingApplication) Info(context.Context, *abci.RequestInfo) (*abci.ResponseInfo, error) {
	return &abci.ResponseInfo{LastBlockHeight: a.height.Load()}, nil
}

func (a *supplyingApplication) InitChain(context.Context, *abci.RequestInitChain) (*abci.ResponseInitChain, error) {
	return &abci.ResponseInitChain{Validators: []abci.ValidatorUpdate{abci.Ed25519ValidatorUpdate(suppliedKey[:], 5)}}, nil
}

func TestTrustValidatorsOfInitChainAfterLossOfData(t *testing.T) {
	n, _ := newStoppedNode(t, 0)
	application := &supplyingApplication{}
	openExternalApplication(t, n, application)
	require.ErrorIs(t, n.executor.RepeatHandshake(t.Context()), execution.ErrGenesisReplaced)
	requireSuppliedPower := func(expected int64) {
		anchor, err := n.obtainInitialState()
		require.NoError(t, err)
		for _, state := range []*chain.State{anchor, n.executor.State()} {
			require.Equal(t, expected, state.Validators.GetPower(suppliedKey.Address()))
		}
	}
	reopenState := func() {
		_ = n.tasks.Wait() // It reports the closed connections.
		n.tasks, n.ctx = errgroup.WithContext(t.Context())
		require.NoError(t, n.openState(execution.Config{}))
	}
	restartWithoutData := func() {
		require.NoError(t, n.closeState())
		require.NoError(t, os.RemoveAll(filepath.Join(n.home, "data")))
		reopenState()
	}
	requireSuppliedPower(5)
	application.height.Store(9)
	restartWithoutData()
	requireSuppliedPower(5)

	flipBit := func(content []byte) { content[len(content)/2] ^= 1 }
	editFile(t, getInitialStatePath(n.home), flipBit)
	restartWithoutData()
	requireSuppliedPower(0)

	editFile(t, getInitialStatePath(n.home), flipBit)
	require.NoError(t, n.closeState())
	reopenState()
	requireSuppliedPower(5)
}

func TestReportInitialStateThatCannotBeKept(t *testing.T) {
	n, _ := newStoppedNode(t, 0)
	openExternalApplication(t, n, &supplyingApplication{})
	require.ErrorIs(t, n.executor.RepeatHandshake(t.Context()), execution.ErrGenesisReplaced)
	require.NoError(t, os.Mkdir(getInitialStatePath(n.home), 0o700))
	_, err := n.obtainInitialState()
	require.NoError(t, err)
	require.Contains(t, n.initialStateProblem, getInitialStatePath(n.home))
}
