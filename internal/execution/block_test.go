package execution_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/light"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/app"
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/execution"
	"github.com/haltsafe/haltsafe/internal/execution/executiontest"
)

func startNode(t testing.TB) (*executiontest.Network, *executiontest.Node) {
	network := executiontest.NewNetwork(t, 0, 40, 30, 20, 10)
	return network, network.StartNode(t, executiontest.Options{})
}

// rehashBlock gives block the hashes that a proposer who means to include its content would compute.
func rehashBlock(state *chain.State, block *chain.Block) {
	_, dataHash := chain.HashTransactions(block.Transactions)
	consensusHash := state.ComputeConsensusHash(block.LastCommit, block.Claims)
	block.Header.DataHash, block.Header.ConsensusHash = dataHash[:], consensusHash[:]
	block.Header.EvidenceHash = block.ToCometEvidence().Hash()
	block.Header.LastCommitHash = state.LastValidators.ToCometCommit(block.LastCommit).Hash()
}

func validateBlock(t testing.TB, node *executiontest.Node, block *chain.Block) error {
	decision := node.DecideBlock(t, block)
	return node.ValidateBlock(t.Context(), decision.Block, decision.ID, len(decision.Encoded), node.LastCommit())
}

// scriptedApplication hides the built-in application's fast paths, and lets a test replace responses.
type scriptedApplication struct {
	abci.Application
	prepareProposal func(*abci.RequestPrepareProposal) [][]byte
	editResults     func(*abci.RequestFinalizeBlock, *abci.ResponseFinalizeBlock) error
	rejectProposals bool
}

func (a *scriptedApplication) wrap(builtIn *app.Application) abci.Application {
	a.Application = builtIn
	return a
}

func (a *scriptedApplication) PrepareProposal(
	ctx context.Context, request *abci.RequestPrepareProposal,
) (*abci.ResponsePrepareProposal, error) {
	if a.prepareProposal != nil {
		return &abci.ResponsePrepareProposal{Txs: a.prepareProposal(request)}, nil
	}
	return a.Application.PrepareProposal(ctx, request)
}

func (a *scriptedApplication) ProcessProposal(
	ctx context.Context, request *abci.RequestProcessProposal,
) (*abci.ResponseProcessProposal, error) {
	if a.rejectProposals {
		return &abci.ResponseProcessProposal{Status: abci.ResponseProcessProposal_REJECT}, nil
	}
	return a.Application.ProcessProposal(ctx, request)
}

func (a *scriptedApplication) FinalizeBlock(
	ctx context.Context, request *abci.RequestFinalizeBlock,
) (*abci.ResponseFinalizeBlock, error) {
	response, err := a.Application.FinalizeBlock(ctx, request)
	if err == nil && a.editResults != nil {
		err = a.editResults(request, response)
	}
	return response, err
}

func TestLightClientAcceptsHeadersAcrossValidatorChange(t *testing.T) {
	network, node := startNode(t)
	var previous *cmttypes.SignedHeader
	var previousResults []*abci.ExecTxResult
	for height := int64(1); height <= 6; height++ {
		transactions := append(network.NewTransfers(3), []byte("malformed"))
		if height == 2 {
			transactions = append(transactions, network.NewValidatorCreation("newcomer", 25))
		}
		before := node.State()
		require.Equal(t, map[bool]int{false: 4, true: 5}[height >= 4], before.Validators.Len(), "height %d", height)
		decision := node.CommitBlock(t, transactions...)
		require.NoError(t, decision.Block.ToComet(before.LastValidators).ValidateBasic())
		require.EqualValues(t, cmttypes.NewResults(previousResults).Hash(), decision.Block.Header.LastResultsHash)
		signed := &cmttypes.SignedHeader{
			Header: &decision.Block.Header, Commit: before.Validators.ToCometCommit(decision.Commit),
		}
		if previous != nil {
			require.NoError(t, light.VerifyAdjacent(previous, signed, before.Validators.ToComet(), time.Hour, signed.Time,
				time.Second))
		}
		results, err := node.Store.LoadResults(height)
		require.NoError(t, err)
		previous, previousResults = signed, results.TxResults
	}
}

func TestRejectInvalidBlocks(t *testing.T) {
	network, node := startNode(t)
	node.CommitTransferBlocks(t, 2, 1)
	state, otherHash := node.State(), chaintest.NewBlockID("other").Hash
	editCommit := func(edit func(*chain.VoteGroup)) func(*chain.Block) {
		return func(block *chain.Block) {
			block.LastCommit = block.LastCommit.Clone()
			edit(block.LastCommit)
			rehashBlock(state, block)
		}
	}
	transfers := network.NewTransfers(2)
	for expectedError, edit := range map[string]func(*chain.Block){
		"chain ID":             func(block *chain.Block) { block.Header.ChainID = "other" },
		"version":              func(block *chain.Block) { block.Header.Version.App = 1 },
		"height is 4":          func(block *chain.Block) { block.Header.Height++ },
		"is not after":         func(block *chain.Block) { block.Header.Time = state.LastBlockID.Timestamp() },
		"last block ID":        func(block *chain.Block) { block.Header.LastBlockID.Hash = otherHash[:] },
		"application hash":     func(block *chain.Block) { block.Header.AppHash = otherHash[:] },
		"last results hash":    func(block *chain.Block) { block.Header.LastResultsHash = otherHash[:] },
		"has validators hash":  func(block *chain.Block) { block.Header.ValidatorsHash = otherHash[:] },
		"next validators hash": func(block *chain.Block) { block.Header.NextValidatorsHash = otherHash[:] },
		"evidence hash":        func(block *chain.Block) { block.Header.EvidenceHash = nil },
		"is not a validator":   func(block *chain.Block) { block.Header.ProposerAddress = otherHash[:20] },
		"data hash":            func(block *chain.Block) { block.Transactions = block.Transactions[:1] },
		"consensus hash":       func(block *chain.Block) { block.Claims = append(block.Claims, newClaim(network, state, 0)) },
		"last commit hash": func(block *chain.Block) {
			block.LastCommit = state.LastValidators.TrimToQuorum(block.LastCommit)
		},
		"bytes, limit is": func(block *chain.Block) {
			block.Transactions = [][]byte{make([]byte, state.Params.MaxBlockBytes)}
			rehashBlock(state, block)
		},
		"must have a last":    func(block *chain.Block) { block.LastCommit = nil },
		"no quorum":           editCommit(func(commit *chain.VoteGroup) { *commit = *commit.Select(chain.Bitmap{0b1110}) }),
		"outside the set":     editCommit(func(commit *chain.VoteGroup) { commit.Add(9, chain.Signature{}) }),
		"expected precommits": editCommit(func(commit *chain.VoteGroup) { commit.Step = chain.StepPrevote }),
		"signature of":        editCommit(func(commit *chain.VoteGroup) { commit.Signatures[3][0] ^= 1 }),
		"is invalid on chain": editCommit(func(commit *chain.VoteGroup) { commit.Round++ }),
	} {
		t.Run(expectedError, func(t *testing.T) {
			block := node.ProposeBlock(t, transfers...)
			require.NoError(t, validateBlock(t, node, block))
			edit(block)
			err := validateBlock(t, node, block)
			require.ErrorIs(t, err, execution.ErrInvalidBlock)
			require.ErrorContains(t, err, expectedError)
		})
	}
	decision := node.DecideBlock(t, node.ProposeBlock(t))
	decision.ID.Time++
	require.ErrorIs(t, node.ValidateBlock(t.Context(), decision.Block, decision.ID, len(decision.Encoded), nil),
		execution.ErrInvalidBlock)
}

// A header's LastCommitHash omits the round, and catch-up verifies no signature inside a block.
func TestRejectCommittedBlockWithAlteredLastCommitRound(t *testing.T) {
	_, node := startNode(t)
	node.CommitBlock(t)
	block := node.ProposeBlock(t)
	altered := node.DecideBlock(t, block)
	altered.Block.LastCommit.Round++
	require.ErrorIs(t, node.ApplyBlock(t.Context(), altered), execution.ErrInvalidBlock)

	decision := node.DecideBlock(t, block)
	require.NoError(t, node.ApplyBlock(t.Context(), decision))
	require.ErrorIs(t, node.ApplyBlock(t.Context(), decision), execution.ErrStaleHeight)
	require.ErrorIs(t, node.ValidateBlock(t.Context(), decision.Block, decision.ID, len(decision.Encoded), nil),
		execution.ErrStaleHeight)
}

func TestIgnorePreparedTransactionsThatDoNotMatchHeader(t *testing.T) {
	network, node := startNode(t)
	valid := network.NewTransfers(1)[0]
	forged := append([]byte{}, valid...)
	forged[len(forged)-40] ^= 1
	decision := node.DecideBlock(t, node.ProposeBlock(t, forged))
	substitute := &chain.Block{Header: decision.Block.Header, Transactions: [][]byte{valid}}
	node.PrepareBlock(substitute)
	require.ErrorIs(t, node.ValidateBlock(t.Context(), substitute, decision.ID, len(decision.Encoded), nil),
		execution.ErrInvalidBlock)
	require.NoError(t, node.ApplyBlock(t.Context(), decision))
	results, err := node.Store.LoadResults(1)
	require.NoError(t, err)
	require.False(t, results.TxResults[0].IsOK())
}

func TestBuildBlockWithinSizeLimitAndAfterLastBlockTime(t *testing.T) {
	network, _ := startNode(t)
	application := &scriptedApplication{prepareProposal: func(request *abci.RequestPrepareProposal) [][]byte {
		transactions := make([][]byte, request.MaxTxBytes/20_000+10)
		for index := range transactions {
			transactions[index] = make([]byte, 20_000)
		}
		return transactions
	}}
	node := network.StartNode(t, executiontest.Options{WrapApplication: application.wrap})
	state := node.State()
	block, err := node.BuildBlock(t.Context(), execution.BuildRequest{
		Height: 1, Now: time.Unix(1, 0), Proposer: state.Validators.At(0).Address,
	})
	require.NoError(t, err)
	require.NoError(t, validateBlock(t, node, block))
	require.InDelta(t, state.Params.MaxBlockBytes-11_000, len(node.DecideBlock(t, block).Encoded), 11_000)

	application.rejectProposals = true
	require.ErrorContains(t, validateBlock(t, node, block), "rejected it in ProcessProposal")
}

func TestProposeWholeResponseThatIsWithinLimits(t *testing.T) {
	network, _ := startNode(t)
	var response [][]byte
	// The application fills max_tx_bytes to the last byte, and needs its last transaction.
	application := &scriptedApplication{prepareProposal: func(request *abci.RequestPrepareProposal) [][]byte {
		freeBytes := int(request.MaxTxBytes)
		for _, transaction := range request.Txs {
			freeBytes -= len(transaction)
		}
		response = append(request.Txs, make([]byte, freeBytes))
		return response
	}}
	node := network.StartNode(t, executiontest.Options{WrapApplication: application.wrap})
	state := node.State()
	for _, size := range []int{1, 97, 128, 16 << 10} {
		pending := slices.Repeat([][]byte{make([]byte, size)}, 2*int(state.Params.MaxBlockBytes)/max(size, 100))
		block, err := node.BuildBlock(t.Context(), execution.BuildRequest{
			Height: 1, Now: time.Unix(1, 0), Proposer: state.Validators.At(0).Address, Transactions: pending,
		})
		require.NoError(t, err)
		require.Equal(t, len(response), len(block.Transactions), "size %d", size)
		require.NoError(t, validateBlock(t, node, block))
	}
}

func TestReportAbsentValidatorsToApplication(t *testing.T) {
	network, _ := startNode(t)
	var flags []cmtproto.BlockIDFlag
	application := &scriptedApplication{editResults: func(
		request *abci.RequestFinalizeBlock, _ *abci.ResponseFinalizeBlock,
	) error {
		for _, vote := range request.DecidedLastCommit.Votes {
			flags = append(flags, vote.BlockIdFlag)
		}
		return nil
	}}
	node := network.StartNode(t, executiontest.Options{WrapApplication: application.wrap})
	first := node.DecideBlock(t, node.ProposeBlock(t))
	first.Commit = first.Commit.Select(chain.Bitmap{0b1011})
	require.NoError(t, node.ApplyBlock(t.Context(), first))
	node.CommitBlock(t)
	require.Equal(t, []cmtproto.BlockIDFlag{
		cmtproto.BlockIDFlagCommit, cmtproto.BlockIDFlagCommit, cmtproto.BlockIDFlagAbsent, cmtproto.BlockIDFlagCommit,
	}, flags)
}

func TestStopOnDivergenceAndApplicationFailure(t *testing.T) {
	network, source := startNode(t)
	decisions := source.CommitTransferBlocks(t, 2, 1)
	for expectedError, editResults := range map[string]func(*abci.RequestFinalizeBlock, *abci.ResponseFinalizeBlock) error{
		"differs from the network's": func(_ *abci.RequestFinalizeBlock, response *abci.ResponseFinalizeBlock) error {
			response.AppHash = []byte("nondeterministic")
			return nil
		},
		"returned 0 results": func(_ *abci.RequestFinalizeBlock, response *abci.ResponseFinalizeBlock) error {
			response.TxResults = nil
			return nil
		},
		"disk is full": func(*abci.RequestFinalizeBlock, *abci.ResponseFinalizeBlock) error {
			return errors.New("disk is full")
		},
	} {
		node := network.StartNode(t, executiontest.Options{
			WrapApplication: (&scriptedApplication{editResults: editResults}).wrap,
		})
		_ = node.ApplyBlock(t.Context(), decisions[0])
		err := node.ApplyBlock(t.Context(), decisions[1])
		require.ErrorContains(t, err, expectedError)
		require.NotErrorIs(t, err, execution.ErrInvalidBlock)
		_, err = node.BuildBlock(t.Context(), execution.BuildRequest{Height: node.State().Height + 1})
		require.ErrorContains(t, err, expectedError)
	}
}

func TestCheckResultCodesAgainstNextHeader(t *testing.T) {
	network, node := startNode(t)
	node.CommitBlock(t, append(network.NewTransfers(5), []byte("malformed"))...)
	results, err := node.Store.LoadResults(1)
	require.NoError(t, err)
	codes, nextHeader := execution.GetResultCodes(results), &node.ProposeBlock(t).Header
	require.True(t, execution.CheckResultCodes(codes, nextHeader))
	require.False(t, execution.CheckResultCodes(codes[:5], nextHeader))
	require.False(t, execution.CheckResultCodes(make([]uint32, 6), nextHeader))
}

func FuzzValidateBlock(f *testing.F) {
	network, node := startNode(f)
	node.CommitBlock(f)
	require.NoError(f, node.SubmitClaim(newClaim(network, node.State(), 0)))
	require.NoError(f, node.SubmitEvidence(newEvidence(f, network, node.State().Validators, 1, 1)))
	f.Add(node.DecideBlock(f, node.ProposeBlock(f, network.NewTransfers(1)...)).Encoded)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		block, err := chain.DecodeBlock(encoded)
		if err != nil {
			return
		}
		rehashBlock(node.State(), block)
		err = node.ValidateBlock(t.Context(), block, chain.BlockID{Hash: block.Hash(), Time: block.Header.Time.UnixNano()},
			len(encoded), node.LastCommit())
		require.True(t, err == nil || errors.Is(err, execution.ErrInvalidBlock) ||
			errors.Is(err, execution.ErrStaleHeight), "error is %v", err)
	})
}
