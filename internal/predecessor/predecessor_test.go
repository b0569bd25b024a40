package predecessor_test

import (
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	abci "github.com/cometbft/cometbft/abci/types"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmtclient "github.com/cometbft/cometbft/rpc/client"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/predecessor"
	"github.com/haltsafe/haltsafe/internal/signer/proof/prooftest"
)

const lastHeight = 4

// stoppedNode answers as a CometBFT node does. Each block gives the first validator ten times its height as power.
type stoppedNode struct {
	cmtclient.Client
	chain     *prooftest.Chain
	appHeight int64
	params    cmttypes.ConsensusParams
}

func newStoppedNode() *stoppedNode {
	node := &stoppedNode{
		chain: prooftest.NewChain(chaintest.NewChain(5, 5, 5)), appHeight: lastHeight,
		params: *cmttypes.DefaultConsensusParams(),
	}
	for height := range int64(lastHeight) {
		node.chain.CommitBlock(nil, chain.Validator{PublicKey: node.getUpdatedKey(), Power: 10 * (height + 1)})
	}
	return node
}

func (n *stoppedNode) getUpdatedKey() chain.PublicKey { return n.chain.Genesis.Validators[0].PublicKey }

func (n *stoppedNode) ABCIInfo(context.Context) (*coretypes.ResultABCIInfo, error) {
	info := abci.ResponseInfo{LastBlockHeight: n.appHeight, LastBlockAppHash: []byte("application hash")}
	return &coretypes.ResultABCIInfo{Response: info}, nil
}

func (*stoppedNode) Status(context.Context) (*coretypes.ResultStatus, error) {
	return &coretypes.ResultStatus{SyncInfo: coretypes.SyncInfo{LatestBlockHeight: lastHeight}}, nil
}

func (n *stoppedNode) Commit(_ context.Context, height *int64) (*coretypes.ResultCommit, error) {
	view := n.chain.Views[*height]
	commit := view.State.LastValidators.ToCometCommit(view.LastCommit)
	return coretypes.NewResultCommit(&view.LastBlock.Header, commit, true), nil
}

func (n *stoppedNode) BlockchainInfo(_ context.Context, height, _ int64) (*coretypes.ResultBlockchainInfo, error) {
	view := n.chain.Views[height]
	meta := &cmttypes.BlockMeta{BlockID: view.State.LastBlockID.ToComet(), Header: view.LastBlock.Header}
	return &coretypes.ResultBlockchainInfo{BlockMetas: []*cmttypes.BlockMeta{meta}}, nil
}

func (n *stoppedNode) Validators(_ context.Context, height *int64, _, _ *int) (*coretypes.ResultValidators, error) {
	validators := n.chain.Views[*height].State.LastValidators.ToComet().Validators
	return &coretypes.ResultValidators{Validators: validators, Total: len(validators)}, nil
}

func (n *stoppedNode) ConsensusParams(context.Context, *int64) (*coretypes.ResultConsensusParams, error) {
	return &coretypes.ResultConsensusParams{ConsensusParams: n.params}, nil
}

func (n *stoppedNode) BlockResults(_ context.Context, height *int64) (*coretypes.ResultBlockResults, error) {
	key := n.getUpdatedKey()
	return &coretypes.ResultBlockResults{
		ValidatorUpdates:      []abci.ValidatorUpdate{abci.Ed25519ValidatorUpdate(key[:], 10**height)},
		ConsensusParamUpdates: &cmtproto.ConsensusParams{Block: &cmtproto.BlockParams{MaxBytes: -1, MaxGas: *height}},
	}, nil
}

func TestGenesisContinuesPendingUpdates(t *testing.T) {
	node := newStoppedNode()
	genesis, err := predecessor.FetchGenesis(t.Context(), node, lastHeight)
	require.NoError(t, err)
	state, err := genesis.NewState()
	require.NoError(t, err)
	state, err = chain.StateFromProto(state.ToProto())
	require.NoError(t, err)
	expected := node.chain.State
	require.True(t, state.IsGenesis())
	require.Equal(t, expected.Height, state.Height)
	require.Equal(t, expected.LastBlockID, state.LastBlockID)
	require.Equal(t, expected.Validators.Hash(), state.Validators.Hash())
	require.Equal(t, expected.NextValidators.Hash(), state.NextValidators.Hash())
	require.EqualValues(t, "application hash", state.AppHash)
	require.EqualValues(t, lastHeight, state.Params.ToComet().Block.MaxGas)
}

func TestRefuseChainThatCannotContinue(t *testing.T) {
	for expectedError, editNode := range map[string]func(*stoppedNode){
		"has executed block 3": func(node *stoppedNode) { node.appHeight-- },
		"has vote extensions":  func(node *stoppedNode) { node.params.ABCI.VoteExtensionsEnableHeight = lastHeight },
		"validators of height 5 have hash": func(node *stoppedNode) {
			node.chain.Genesis.Validators = node.chain.Genesis.Validators[1:]
		},
	} {
		node := newStoppedNode()
		editNode(node)
		_, err := predecessor.FetchGenesis(t.Context(), node, lastHeight)
		require.ErrorContains(t, err, expectedError)
	}
}

func TestSavedHeadersLeadToGenesis(t *testing.T) {
	node, directory := newStoppedNode(), t.TempDir()
	genesis, err := predecessor.FetchGenesis(t.Context(), node, lastHeight)
	require.NoError(t, err)
	firstHeight, err := predecessor.SaveHeaders(t.Context(), node, genesis, directory, 3)
	require.NoError(t, err)
	require.EqualValues(t, 2, firstHeight)
	header, err := predecessor.LoadHeader(directory, 2)
	require.NoError(t, err)
	require.Equal(t, node.chain.Views[2].State.LastBlockID.ToComet(), header.Commit.BlockID)
	_, err = predecessor.LoadHeader(directory, 1)
	require.ErrorIs(t, err, fs.ErrNotExist)
	require.NoError(t, os.Rename(filepath.Join(directory, "2.json"), filepath.Join(directory, "1.json")))
	_, err = predecessor.LoadHeader(directory, 1)
	require.ErrorContains(t, err, "height 1 is missing")

	genesis.Predecessor.BlockHash[0]++
	_, err = predecessor.SaveHeaders(t.Context(), node, genesis, directory, 3)
	require.ErrorContains(t, err, "header 4 has hash")
}
