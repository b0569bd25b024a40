package execution_test

import (
	"slices"
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/parts"
	"github.com/haltsafe/haltsafe/internal/execution"
	"github.com/haltsafe/haltsafe/internal/execution/executiontest"
)

func TestAcceptManifestIDFromTheBlockAfterActivation(t *testing.T) {
	network := executiontest.NewNetwork(t, 0, 10)
	network.Genesis.RulesVersion = chain.RulesV3
	node := network.StartNode(t, executiontest.Options{})
	validateWithManifest := func() error {
		decision := node.DecideBlock(t, node.ProposeBlock(t))
		id, _ := parts.ComputeID(chain.RulesV4, decision.Block, decision.Encoded)
		return node.ValidateBlock(t.Context(), decision.Block, id, len(decision.Encoded), nil)
	}
	require.ErrorContains(t, validateWithManifest(), "needs rules version 4")
	node.CommitBlock(t)
	require.NoError(t, validateWithManifest())
}

func TestCompareSuppliedTransactionHashesWithHeader(t *testing.T) {
	_, node := startNode(t)
	transactions := [][]byte{{1}, {2}}
	decision := node.DecideBlock(t, node.ProposeBlock(t, transactions...))
	node.SetTransactionHasher(decision.Block, func([][]byte) []chain.Hash { return make([]chain.Hash, 2) })
	err := node.ValidateBlock(t.Context(), decision.Block, decision.ID, len(decision.Encoded), nil)
	require.ErrorIs(t, err, execution.ErrInvalidBlock)
}

func TestHashTransactionsThatPrepareProposalHasMoved(t *testing.T) {
	network, _ := startNode(t)
	application := &scriptedApplication{prepareProposal: func(request *abci.RequestPrepareProposal) [][]byte {
		slices.Reverse(request.Txs)
		return append(request.Txs, []byte{4})
	}}
	node := network.StartNode(t, executiontest.Options{WrapApplication: application.wrap})
	transactions := [][]byte{{1}, {2}, {3}}
	block, err := node.BuildBlock(t.Context(), execution.BuildRequest{
		Height: 1, Proposer: node.State().Validators.At(0).Address, Now: time.Unix(1, 0),
		Transactions: transactions, TransactionHashes: chain.HashEachTransaction(transactions),
	})
	require.NoError(t, err)
	require.Equal(t, [][]byte{{3}, {2}, {1}, {4}}, block.Transactions)
	require.NoError(t, validateBlock(t, node, block))
}
