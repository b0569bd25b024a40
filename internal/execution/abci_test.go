package execution_test

import (
	"context"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	abci "github.com/cometbft/cometbft/abci/types"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/app"
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/execution"
	"github.com/haltsafe/haltsafe/internal/execution/executiontest"
)

// newUpdatingOptions returns update with every block, as a Cosmos SDK application does.
func newUpdatingOptions(update cmtproto.ConsensusParams) executiontest.Options {
	application := &scriptedApplication{}
	application.editResults = func(_ *abci.RequestFinalizeBlock, response *abci.ResponseFinalizeBlock) error {
		response.ConsensusParamUpdates = &update
		return nil
	}
	return executiontest.Options{FS: vfs.NewMem(), WrapApplication: application.wrap}
}

func TestApplyParameterUpdateAndKeepItAcrossRestart(t *testing.T) {
	for maxBytes, expectedLimit := range map[int64]int64{
		3 << 20: 3 << 20, 21 << 20: chain.MaxBlockBytesLimit, -1: chain.MaxBlockBytesLimit,
	} {
		network := executiontest.NewNetwork(t, 0, 10)
		options := newUpdatingOptions(cmtproto.ConsensusParams{Block: &cmtproto.BlockParams{MaxBytes: maxBytes,
			MaxGas: 7}})
		node := network.StartNode(t, options)
		large := make([]byte, 5<<19)
		require.Empty(t, node.CommitBlock(t, large).Block.Transactions)
		require.Len(t, node.CommitBlock(t, large).Block.Transactions, 1)
		require.NoError(t, node.Close())
		params := network.StartNode(t, options).State().Params
		require.Equal(t, expectedLimit, params.MaxBlockBytes)
		require.Equal(t, cmttypes.BlockParams{MaxBytes: maxBytes, MaxGas: 7}, params.ToComet().Block)
	}
}

func TestSmallBlockLimitBoundsTransactions(t *testing.T) {
	const maxBytes = 3000
	network := executiontest.NewNetwork(t, 0, 10)
	options := newUpdatingOptions(cmtproto.ConsensusParams{
		Block:     &cmtproto.BlockParams{MaxBytes: maxBytes, MaxGas: -1},
		Evidence:  &cmtproto.EvidenceParams{MaxAgeNumBlocks: 10, MaxAgeDuration: time.Hour, MaxBytes: maxBytes},
		Validator: &cmtproto.ValidatorParams{PubKeyTypes: []string{"secp256k1"}},
	})
	node := network.StartNode(t, options)
	node.CommitBlock(t)
	require.NoError(t, node.Close())
	node = network.StartNode(t, options)
	require.EqualValues(t, maxBytes, node.State().Params.ToComet().Block.MaxBytes)
	first, second := make([]byte, maxBytes-1), []byte{1, 2}
	block := node.ProposeBlock(t, first, second)
	require.Equal(t, [][]byte{first}, block.Transactions)

	oversized := *block
	oversized.Transactions = [][]byte{first, second}
	_, dataHash := chain.HashTransactions(oversized.Transactions)
	oversized.Header.DataHash = dataHash[:]
	decision := node.DecideBlock(t, &oversized)
	err := node.ValidateBlock(t.Context(), &oversized, decision.ID, len(decision.Encoded), nil)
	require.ErrorContains(t, err, "block.max_bytes allows the first 1")
	require.Len(t, node.CommitBlock(t, first, second[:1]).Block.Transactions, 2)
}

func TestStopOnUnsupportedParameterUpdate(t *testing.T) {
	for expectedError, update := range map[string]cmtproto.ConsensusParams{
		"a past or current height":        {Abci: &cmtproto.ABCIParams{VoteExtensionsEnableHeight: 1}},
		"block.max_bytes is 1000":         {Block: &cmtproto.BlockParams{MaxBytes: 1000}},
		"MaxAgeNumBlocks must be greater": {Evidence: &cmtproto.EvidenceParams{}},
	} {
		node := executiontest.NewNetwork(t, 0, 10).StartNode(t, newUpdatingOptions(update))
		err := node.ApplyBlock(t.Context(), node.DecideBlock(t, node.ProposeBlock(t)))
		require.ErrorContains(t, err, expectedError)
		require.NotErrorIs(t, err, execution.ErrInvalidBlock)
		require.Zero(t, node.Store.Height())
	}
}

// observedApplication reports each Commit, and answers every chunk with chunkResult.
type observedApplication struct {
	*app.Application
	onCommit    func()
	chunkResult abci.ResponseApplySnapshotChunk_Result
}

func (a observedApplication) wrap(builtIn *app.Application) abci.Application {
	a.Application = builtIn
	return a
}

func (a observedApplication) Commit(ctx context.Context, request *abci.RequestCommit) (*abci.ResponseCommit, error) {
	a.onCommit()
	return a.Application.Commit(ctx, request)
}

func (a observedApplication) ApplySnapshotChunk(
	context.Context, *abci.RequestApplySnapshotChunk,
) (*abci.ResponseApplySnapshotChunk, error) {
	return &abci.ResponseApplySnapshotChunk{Result: a.chunkResult}, nil
}

func TestLockMempoolAcrossCommitAndUpdate(t *testing.T) {
	var steps []string
	addStep := func(name string) func() { return func() { steps = append(steps, name) } }
	executiontest.NewNetwork(t, 0, 10).StartNode(t, executiontest.Options{
		WrapApplication: observedApplication{onCommit: addStep("Commit")}.wrap,
		OnCommit:        func(*execution.Committed) { addStep("update")() },
		LockMempool:     func() func() { addStep("lock")(); return addStep("unlock") },
	}).CommitBlock(t)
	require.Equal(t, []string{"lock", "Commit", "update", "unlock"}, steps)
}

func TestStopOnlyWhenApplicationAbortsRestore(t *testing.T) {
	network := executiontest.NewNetwork(t, 0, 10)
	source := network.StartNode(t, executiontest.Options{CheckpointInterval: 2})
	source.CommitTransferBlocks(t, 3, 0)
	for result := range abci.ResponseApplySnapshotChunk_REJECT_SNAPSHOT + 1 {
		node := network.StartNode(t,
			executiontest.Options{WrapApplication: observedApplication{chunkResult: result}.wrap})
		err := node.RestoreSnapshot(t.Context(), loadNewestSnapshot(t, source))
		if result == abci.ResponseApplySnapshotChunk_ABORT {
			require.ErrorContains(t, err, "returned ABORT")
			require.NotErrorIs(t, err, execution.ErrSnapshotRejected)
		} else {
			require.ErrorIs(t, err, execution.ErrSnapshotRejected, "result %v", result)
		}
	}
}
