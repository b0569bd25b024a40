package rpc

import (
	"crypto/sha256"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/client"
	"github.com/haltsafe/haltsafe/internal/app/transaction"
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/rpc/rpcclient"
)

func signUniqueTransfer(amount, fee uint64, memo string) []byte {
	unsigned := client.NewTransfer(client.Address{1}, amount)
	unsigned.Fee, unsigned.Memo = fee, []byte(memo)
	return unsigned.SignUnique(transaction.NewDomain(chaintest.ChainID), senderPrivateKey)
}

func TestPaidOperationSignedAgainIsNoFailure(t *testing.T) {
	node, ctx := startTestNode(t, 1), t.Context()
	wallet, paid, other := client.New(node.url), signUniqueTransfer(5, 1000, "rent"), signUniqueTransfer(6, 1000, "rent")
	node.commitBlock([][]byte{paid, other})
	node.commitBlock([][]byte{other})
	node.commitEmptyBlocks(1)
	for _, fee := range []uint64{1000, 2000} {
		repeated := signUniqueTransfer(5, fee, "rent")
		node.requireOutcome(repeated, 3, rpcclient.StatusSuperseded, fmt.Sprintf("%X at height 1", sha256.Sum256(paid)))
		_, commitErr := wallet.Commit(ctx, repeated)
		_, broadcastErr := wallet.Broadcast(ctx, repeated)
		_, lookupErr := wallet.GetReceiptSince(ctx, repeated, 3)
		_, retryErr := client.CommitWithRetry(ctx, []*client.Client{wallet}, repeated, 3)
		for _, err := range []error{commitErr, broadcastErr, lookupErr, retryErr} {
			require.ErrorIs(t, err, client.ErrSuperseded)
			require.ErrorAs(t, err, new(*client.UnknownOutcomeError))
		}
	}
	for _, different := range [][]byte{other, signUniqueTransfer(5, 1000, "loan")} {
		node.requireOutcome(different, 3, rpcclient.StatusFailed, "another transaction used its nonce")
		var rejection *client.RejectionError
		_, err := wallet.Commit(ctx, different)
		require.ErrorAs(t, err, &rejection)
		require.True(t, rejection.IsFinal)
	}

	require.NoError(t, node.store.Prune(2))
	node.server.blocks.blocks.Purge()
	node.requireOutcome(signUniqueTransfer(5, 2000, "rent"), 3, rpcclient.StatusUnknown, "possibly by an equal operation")
}

func TestUnpaidOperationSignedAgainIsFailure(t *testing.T) {
	node := startTestNode(t, 1)
	node.commitBlock([][]byte{signUniqueTransfer(1e18, 1000, "")})
	node.requireOutcome(signUniqueTransfer(1e18, 2000, ""), 0, rpcclient.StatusFailed, "used its nonce")
}

func TestResultThatLeavesNonceToEqualOperationIsNoFailure(t *testing.T) {
	testChain := newTestChain(t, 1)
	testChain.Genesis.RulesVersion = chain.RulesV1
	node, key := startNodeOfChain(t, testChain, vfs.NewMem()), client.GenerateKey()
	signSweep := func(fee uint64) []byte {
		unsigned := client.NewTransfer(client.Address{1}, 5)
		unsigned.Fee = fee
		signed, err := key.Sign(chaintest.ChainID, unsigned)
		require.NoError(t, err)
		return signed
	}
	deposit := signForChain(chaintest.ChainID, client.NewTransfer(key.Address(), 1e7))
	node.commitBlock([][]byte{signSweep(1e6), deposit, signSweep(2e6)})
	node.requireOutcome(signSweep(1e6), 0, rpcclient.StatusSuperseded, "at height 1")
}
