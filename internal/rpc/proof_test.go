package rpc

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/client"
	"github.com/haltsafe/haltsafe/internal/app/transaction"
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/pool"
	"github.com/haltsafe/haltsafe/internal/rpc/rpcclient"
	"github.com/haltsafe/haltsafe/internal/store"
)

func signForChain(chainID string, unsigned transaction.Transaction) []byte {
	unsigned.Fee = 1e6
	return unsigned.Sign(transaction.NewDomain(chainID), senderPrivateKey)
}

func TestDamagedCopyOfCommittedTransactionHasNoStatus(t *testing.T) {
	node, ctx := startTestNode(t, 1), t.Context()
	wallet, paid := client.New(node.url), node.signTransfers(1)[0]
	altered := slices.Clone(paid)
	altered[60] ^= 1
	node.commitBlock([][]byte{paid, paid[:100]})
	for _, damaged := range [][]byte{paid[:100], paid[:101], altered} {
		_, err := wallet.GetOutcome(ctx, damaged, 0)
		require.ErrorContains(t, err, "not a signed transaction")
		_, commitErr := wallet.Commit(ctx, damaged)
		_, broadcastErr := wallet.Broadcast(ctx, damaged)
		_, retryErr := client.CommitWithRetry(ctx, []*client.Client{wallet, wallet}, damaged, 0)
		for _, err := range []error{commitErr, broadcastErr, retryErr} {
			require.ErrorIs(t, err, client.ErrInvalidTransaction)
			require.ErrorAs(t, err, new(*client.UnknownOutcomeError))
		}
	}
}

func TestTransactionOfAnotherChainIsUnknown(t *testing.T) {
	node := startTestNode(t, 1)
	foreign := signForChain("earlier-chain", client.NewTransfer(client.Address{1}, 5))
	for range 2 {
		node.requireOutcome(foreign, 0, rpcclient.StatusUnknown, "another chain")
		_, err := client.New(node.url).Commit(t.Context(), foreign)
		require.ErrorAs(t, err, new(*client.UnknownOutcomeError))
		node.commitBlock([][]byte{foreign})
	}
}

func TestResultThatLeavesNonceUnusedIsNoFailure(t *testing.T) {
	testChain := newTestChain(t, 1)
	testChain.Genesis.RulesVersion = chain.RulesV1
	node := startNodeOfChain(t, testChain, vfs.NewMem())
	node.editStatus(func(status *Status) { status.IsHalted = true })
	validator := client.Address(node.Genesis.Validators[0].PublicKey.Address())
	inactive := signForChain(chaintest.ChainID, client.NewSetOwner(validator, client.Address{1}))
	unfunded, err := client.GenerateKey().Sign(chaintest.ChainID, client.NewTransfer(client.Address{1}, 5))
	require.NoError(t, err)
	for range 2 {
		for _, signed := range [][]byte{inactive, unfunded} {
			node.requireOutcome(signed, 0, rpcclient.StatusUnknown, "")
			var rejection *client.RejectionError
			_, err = client.New(node.url).Commit(t.Context(), signed)
			require.ErrorAs(t, err, &rejection)
			require.False(t, rejection.IsFinal)
		}
		node.commitBlock([][]byte{inactive, unfunded})
	}
}

func TestDamageBelowSinceHeightHidesNoOutcome(t *testing.T) {
	node := startTestNode(t, 1)
	node.commitEmptyBlocks(3)
	withGap, err := store.Open(node.fileSystem, "gap")
	require.NoError(t, err)
	genesisState, err := node.store.LoadState(0)
	require.NoError(t, err)
	require.NoError(t, withGap.Reset(store.Checkpoint{State: genesisState}))
	transfers := node.signTransfers(3)
	node.commitBlock([][]byte{signForChain(chaintest.ChainID, client.NewTransfer(client.Address{2}, 5))})
	require.NoError(t, withGap.SkipTo(node.store.Head()))
	node.server.backend.Store = withGap

	_, err = node.client.GetOutcome(t.Context(), transfers[0], 3)
	require.ErrorContains(t, err, "blocks 1 to 4 are missing")
	// The gap may hold an equal operation from before the signing.
	_, err = node.client.GetOutcome(t.Context(), transfers[0], 4)
	require.ErrorContains(t, err, "blocks 1 to 4 are missing")
	replacement := client.NewTransfer(client.Address{2}, 5)
	replacement.Nonce = 1
	block := node.commitBlock([][]byte{signForChain(chaintest.ChainID, replacement)})
	node.copyLastBlock(withGap, block, node.loadResultsWithEvents(block))
	node.requireOutcome(transfers[1], 4, rpcclient.StatusFailed, "another transaction used its nonce")
	for range 2 {
		_, err = client.New(node.url).Broadcast(t.Context(), transfers[2])
		require.NoError(t, err)
	}
	node.requireOutcome(transfers[2], 0, rpcclient.StatusPending, "")
	_, err = node.comet.Tx(t.Context(), cmttypes.Tx(transfers[2]).Hash(), false)
	require.ErrorContains(t, err, "it is in this node's mempool")
	_, err = client.New(node.url).Commit(t.Context(), transfers[0])
	require.ErrorContains(t, err, "give a height from before it was signed")
}

// observedMempool calls afterSubmit once a submission has been checked.
type observedMempool struct {
	Mempool
	afterSubmit func()
}

func (m observedMempool) SubmitBatch(ctx context.Context, transactions [][]byte) []pool.Result {
	defer m.afterSubmit()
	return m.Mempool.SubmitBatch(ctx, transactions)
}

func TestLaggingNodeDoesNotRefuseCommittedTransfer(t *testing.T) {
	depositKey, sweep := client.GenerateKey(), client.NewTransfer(client.Address{1}, 5)
	sweep.Fee = 1e6
	signed, err := depositKey.Sign(chaintest.ChainID, sweep)
	require.NoError(t, err)
	cutOff := startTestNode(t, 1, func(config *Config) { config.CommitTimeoutMs = 1 })
	_, err = client.New(cutOff.url).Broadcast(t.Context(), signed)
	require.ErrorAs(t, err, new(*client.UnknownOutcomeError))

	node, submitted := startTestNode(t, 1, func(config *Config) { config.CommitTimeoutMs = 120_000 }), make(chan bool)
	node.server.backend.Mempool = observedMempool{node.mempool, func() { close(submitted) }}
	commitErr := make(chan error)
	go func() {
		_, err := client.New(node.url).Commit(t.Context(), signed)
		commitErr <- err
	}()
	<-submitted
	node.commitBlock([][]byte{signForChain(chaintest.ChainID, client.NewTransfer(depositKey.Address(), 1e7)), signed})
	require.NoError(t, <-commitErr)
}

func TestEqualPaymentsAreDistinctTransactions(t *testing.T) {
	node := startTestNode(t, 1, func(config *Config) { config.CommitTimeoutMs = 1 })
	key := client.NewKeyFromSeed([32]byte(senderPrivateKey))
	var first, second *client.UnknownOutcomeError
	for _, unknown := range []any{&first, &second} {
		_, err := client.New(node.url).Send(t.Context(), key, client.NewTransfer(client.Address{1}, 100))
		require.ErrorAs(t, err, unknown)
	}
	node.commitBlock(node.reapTransactions(1000))
	node.requireOutcome(first.Signed, 0, rpcclient.StatusCommitted, "")
	node.requireOutcome(second.Signed, 0, rpcclient.StatusSuperseded, first.Hash)
}

func TestNoMethodShowsBlockBeforeApplicationCommitsIt(t *testing.T) {
	node := startTestNode(t, 1)
	node.commitEmptyBlocks(1)
	transfers := node.signTransfers(1)
	requests := []func(context.Context) (any, error){
		func(ctx context.Context) (any, error) { return node.client.Query(ctx, "/supply", nil) },
		func(ctx context.Context) (any, error) { return node.comet.ABCIInfo(ctx) },
		func(ctx context.Context) (any, error) { return node.comet.CheckTx(ctx, transfers[0]) },
		func(ctx context.Context) (any, error) {
			return node.comet.Tx(ctx, cmttypes.Tx(transfers[0]).Hash(), false)
		},
	}
	node.beforeCommit = func() {
		node.editStatus(func(status *Status) { status.State = node.executor.State() })
		status, err := node.client.GetStatus(t.Context())
		require.NoError(t, err)
		require.EqualValues(t, 1, status.SyncInfo.LatestBlockHeight)
		for index, request := range requests {
			ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
			_, err := request(ctx)
			cancel()
			require.Error(t, err, "request %d", index)
		}
	}
	node.commitBlock(transfers)
	for _, request := range requests {
		_, err := request(t.Context())
		require.NoError(t, err)
	}
}

func TestHeightShownDuringCatchUpSurvivesPowerLoss(t *testing.T) {
	node := startNodeOfChain(t, newTestChain(t, 1), vfs.NewCrashableMem())
	node.isCatchingUp = true
	node.commitEmptyBlocks(3)
	_, err := node.client.GetCompactBlock(t.Context(), 3, true)
	require.NoError(t, err)
	recovered, err := store.Open(node.fileSystem.CrashClone(vfs.CrashCloneCfg{}), "blocks")
	require.NoError(t, err)
	require.EqualValues(t, 3, recovered.Height())
}

// blockedMempool is that of an external application during a long recheck.
type blockedMempool struct {
	Mempool
	entered chan struct{}
}

func (m blockedMempool) CheckTransaction(ctx context.Context, _ []byte) pool.Result {
	m.entered <- struct{}{}
	<-ctx.Done()
	return pool.Result{Err: ctx.Err()}
}

func (m blockedMempool) SubmitBatch(ctx context.Context, _ [][]byte) []pool.Result {
	return []pool.Result{m.CheckTransaction(ctx, nil)}
}

func TestWaitForRecheckHoldsNoWorker(t *testing.T) {
	node := startTestNode(t, 1)
	blocked := blockedMempool{node.mempool, make(chan struct{})}
	node.server.backend.Mempool, node.server.blocks.interpreter = blocked, nil
	for index := range 2 * DefaultConfig().getTransportLimits().WorkerCount {
		failed := make(chan error, 1)
		go func() {
			var err error
			if index%2 == 0 {
				_, err = node.comet.CheckTx(t.Context(), []byte("a"))
			} else {
				_, err = node.comet.BroadcastTxSync(t.Context(), []byte("a"))
			}
			failed <- err
		}()
		select {
		case <-blocked.entered:
		case err := <-failed:
			t.Fatalf("request %d ended: %v", index, err)
		}
	}
}

func TestDamagedBytesThatTheStateRefusesHaveNoStatus(t *testing.T) {
	node := startTestNode(t, 1)
	node.editStatus(func(status *Status) { status.IsHalted = true })
	wallet, transfers := client.New(node.url), node.signTransfers(2)
	node.commitBlock(transfers[:1])
	for _, signed := range transfers {
		for index := range signed {
			altered := slices.Clone(signed)
			altered[index] ^= 0x80
			_, err := wallet.Broadcast(t.Context(), altered)
			require.ErrorAs(t, err, new(*client.UnknownOutcomeError), "index=%d", index)
		}
	}
}
