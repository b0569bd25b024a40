package rpc

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"testing"

	abci "github.com/cometbft/cometbft/abci/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/client"
	"github.com/haltsafe/haltsafe/internal/app/transaction"
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/pool"
	"github.com/haltsafe/haltsafe/internal/rpc/rpcclient"
	"github.com/haltsafe/haltsafe/internal/store"
)

func (n *testNode) requireOutcome(signed []byte, sinceHeight int64, status rpcclient.OutcomeStatus, log string) {
	n.t.Helper()
	outcome, err := n.client.GetOutcome(n.t.Context(), signed, sinceHeight)
	require.NoError(n.t, err)
	require.Equal(n.t, status, outcome.Status)
	require.Contains(n.t, outcome.Log, log)
	require.Equal(n.t, n.store.Height(), outcome.LastHeight)
}

func TestOutcomeIsFinalOnlyWithProof(t *testing.T) {
	node := startTestNode(t, 1)
	transfers := node.signTransfers(3)
	node.requireOutcome(transfers[0], 0, rpcclient.StatusUnknown, "another node's mempool")
	_, err := node.client.BroadcastBatch(t.Context(), [][]byte{transfers[0], transfers[2]})
	require.NoError(t, err)
	node.requireOutcome(transfers[0], 0, rpcclient.StatusPending, "in this node's mempool")
	node.requireOutcome(transfers[2], 0, rpcclient.StatusPending, "for nonce 1")

	unsigned := transaction.Transaction{Kind: transaction.KindTransfer, Fee: 1000, Amount: 1e18}
	overdraft := unsigned.Sign(transaction.NewDomain(node.Genesis.ChainID), senderPrivateKey)
	node.commitEmptyBlocks(2)
	node.commitBlock([][]byte{overdraft})
	node.commitEmptyBlocks(60)
	require.NoError(t, node.store.Prune(3))
	node.requireOutcome(overdraft, 0, rpcclient.StatusFailed, "exceeds the sender's balance")
	node.requireOutcome(transfers[0], 2, rpcclient.StatusFailed, "another transaction used its nonce")
	node.requireOutcome(transfers[0], 1, rpcclient.StatusUnknown, "may have committed earlier")
	node.requireOutcome(transfers[2], 0, rpcclient.StatusDropped, "nonce 1 did not arrive")
	node.commitBlock(transfers[1:])
	node.requireOutcome(transfers[2], 0, rpcclient.StatusCommitted, "")
}

// A copy with another hash would make a committed payment look replaced, and so failed.
func TestNoBitOfTransactionIsMalleable(t *testing.T) {
	node := startTestNode(t, 1)
	original := node.signTransfers(1)[0]
	var copies [][]byte
	for bit := range 8 * len(original) {
		copies = append(copies, slices.Clone(original))
		copies[bit][bit/8] ^= 1 << (bit % 8)
	}
	codes, err := node.client.BroadcastBatch(t.Context(), copies)
	require.NoError(t, err)
	require.NotContains(t, codes, transaction.CodeOK)
}

func TestClientDistinguishesCommittedFailedAndUnknown(t *testing.T) {
	node, ctx := startTestNode(t, 1, func(config *Config) { config.CommitTimeoutMs = 1 }), t.Context()
	wallet, transfer := client.New(node.url), node.signTransfers(1)[0]
	var unknown *client.UnknownOutcomeError
	_, err := wallet.Commit(ctx, transfer)
	require.ErrorAs(t, err, &unknown)
	require.Equal(t, transfer, unknown.Signed)
	_, err = wallet.GetReceipt(ctx, cmttypes.Tx(transfer).Hash())
	require.ErrorAs(t, err, &unknown)
	receipt, err := wallet.Broadcast(ctx, transfer)
	require.NoError(t, err)
	require.Zero(t, receipt.Height)

	node.commitBlock(node.reapTransactions(1000))
	repeated, err := wallet.Broadcast(ctx, transfer)
	require.NoError(t, err)
	require.Equal(t, client.Receipt{Hash: receipt.Hash, Height: 1, AlreadyCommitted: true}, repeated)

	var rejection *client.RejectionError
	_, err = wallet.Commit(ctx, transfer[1:])
	require.ErrorIs(t, err, client.ErrInvalidTransaction)
	node.editStatus(func(status *Status) { status.IsHalted = true })
	_, err = wallet.Send(ctx, client.GenerateKey(), client.NewTransfer(client.Address{1}, 1))
	require.ErrorAs(t, err, &rejection)
	require.False(t, rejection.IsFinal)
}

func TestNodeWithoutPeerAcceptsNothing(t *testing.T) {
	node := startTestNode(t, 4)
	node.lanes.isCutOff.Store(true)
	codes, err := node.client.BroadcastBatch(t.Context(), node.signTransfers(1))
	require.NoError(t, err)
	require.Equal(t, []uint32{rpcclient.CodeUnavailable}, codes)
}

func TestWriteTimeoutIsNotReportedAsCheckTimeout(t *testing.T) {
	require.ErrorIs(t, describeUnavailability(context.DeadlineExceeded), errCheckTimeout)
	writeErr := fmt.Errorf("%w: %w; the transaction may still commit", pool.ErrNotSaved, context.DeadlineExceeded)
	require.ErrorContains(t, describeUnavailability(writeErr), writeErr.Error())
}

func TestIsolatedNodeAnswersOnlyForGivenHeight(t *testing.T) {
	node := startTestNode(t, 4)
	node.commitEmptyBlocks(2)
	node.editStatus(func(status *Status) { status.IsHalted, status.MayBeIsolated = true, true })
	for _, path := range []string{
		"/abci_query?path=/supply", "/abci_info", "/blockchain", "/tx_status?tx=0x00", "/readyz",
	} {
		httpStatus, body := node.sendRequest(path, "")
		require.Equal(t, http.StatusServiceUnavailable, httpStatus, path)
		require.Contains(t, body, "isolated")
	}
	_, body := node.sendRequest("/abci_query?path=/supply&height=2", "")
	require.Contains(t, body, `"code":0`)
}

func (n *testNode) copyLastBlock(target *store.Store, block *chain.Block, results *abci.ResponseFinalizeBlock) {
	encoded, err := block.Encode()
	require.NoError(n.t, err)
	require.NoError(n.t, target.CommitBlock(store.Entry{
		Block: block, Encoded: encoded, Commit: n.executor.LastCommit(), State: n.executor.State(),
		TransactionHashes: chain.HashEachTransaction(block.Transactions), Results: results,
	}))
}

func TestReportResultsThatDoNotMatchBlock(t *testing.T) {
	source, target := startTestNode(t, 1), startTestNode(t, 1)
	block := source.commitBlock(source.signTransfers(2))
	source.copyLastBlock(target.store, block, &abci.ResponseFinalizeBlock{})
	_, err := target.server.blocks.loadBlock(1)
	require.ErrorContains(t, err, "2 transactions and 0 results")
}
