package rpc

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	abci "github.com/cometbft/cometbft/abci/types"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/client"
	"github.com/haltsafe/haltsafe/internal/app"
	"github.com/haltsafe/haltsafe/internal/app/transaction"
	"github.com/haltsafe/haltsafe/internal/pool"
	"github.com/haltsafe/haltsafe/internal/rpc/jsonrpc"
	"github.com/haltsafe/haltsafe/internal/rpc/rpcclient"
)

func TestWaitForRecheckEndsAtTheCommitTimeout(t *testing.T) {
	node := startTestNode(t, 1, func(config *Config) { config.CommitTimeoutMs = 1 })
	node.server.backend.Mempool, node.server.blocks.interpreter = blockedMempool{node.mempool, make(chan struct{}, 1)}, nil
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err := node.comet.BroadcastTxCommit(ctx, []byte("a"))
	require.ErrorContains(t, err, "-32000")
}

// unconfirmedMempool admits every transaction, and gets no backup.
type unconfirmedMempool struct{ Mempool }

func (unconfirmedMempool) SubmitBatch(context.Context, [][]byte) []pool.Result {
	return []pool.Result{{Response: &abci.ResponseCheckTx{}}}
}

func (unconfirmedMempool) Replicate(ctx context.Context, _ [][]byte) error {
	<-ctx.Done()
	return fmt.Errorf("%w: %w", pool.ErrNoBackup, ctx.Err())
}

// lanelessMempool expects a lane in the next pendingCount calls.
type lanelessMempool struct {
	Mempool
	pendingCount int
}

func (m *lanelessMempool) SubmitBatch(ctx context.Context, transactions [][]byte) []pool.Result {
	if m.pendingCount--; m.pendingCount < 0 {
		return m.Mempool.SubmitBatch(ctx, transactions)
	}
	return []pool.Result{{Err: pool.ErrLanePending}}
}

func TestSubmissionWaitsForTheFirstLane(t *testing.T) {
	node := startTestNode(t, 1)
	node.server.backend.Mempool = &lanelessMempool{node.mempool, 3}
	_, err := client.New(node.url).Broadcast(t.Context(), node.signTransfers(1)[0])
	require.NoError(t, err)
}

func TestEveryWaitOfASubmissionEndsAtItsDeadline(t *testing.T) {
	node := startTestNode(t, 1, func(config *Config) { config.submitTimeout = time.Second })
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for text, mempool := range map[string]Mempool{
		"may still commit": unconfirmedMempool{node.mempool}, "no lane yet": &lanelessMempool{node.mempool, 1000},
	} {
		node.server.backend.Mempool = mempool
		_, err := node.comet.BroadcastTxSync(ctx, []byte("a"))
		require.ErrorContains(t, err, text)
		codes, err := node.client.BroadcastBatch(ctx, [][]byte{[]byte("a")})
		require.NoError(t, err)
		require.Equal(t, []uint32{rpcclient.CodeUnavailable}, codes)
	}
}

// blockedApplication is an external one that is busy with a block.
type blockedApplication struct{ Application }

func (blockedApplication) Query(ctx context.Context, _ *abci.RequestQuery) (*abci.ResponseQuery, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestBusyApplicationLeavesWorkersAndConnectionsFree(t *testing.T) {
	const waiterCount = 100
	node := startTestNode(t, 1, func(config *Config) { config.MaxConnections, config.CommitTimeoutMs = 400, 600_000 })
	node.commitEmptyBlocks(1)
	entered := make(chan struct{}, 2*waiterCount+2)
	node.server.backend.Mempool, node.server.blocks.interpreter = blockedMempool{node.mempool, entered}, nil
	node.server.backend.Application = blockedApplication{node.server.backend.Application}
	for _, method := range []struct {
		waiters     chan struct{}
		sendRequest func() (any, error)
	}{
		{entered, func() (any, error) { return node.comet.BroadcastTxSync(t.Context(), []byte("a")) }},
		{node.server.querySlots, func() (any, error) { return node.comet.ABCIQuery(t.Context(), "", nil) }},
	} {
		failed := make(chan error, waiterCount+1)
		for index := range waiterCount + 1 {
			go func() {
				_, err := method.sendRequest()
				failed <- err
			}()
			require.Eventually(t, func() bool { return len(method.waiters)+len(failed) > index }, time.Minute,
				time.Millisecond)
		}
		require.Len(t, method.waiters, waiterCount)
		require.ErrorContains(t, <-failed, "-32000")
		_, err := node.comet.Header(t.Context(), nil)
		require.NoError(t, err)
	}
}

func TestWaitingCommitOfIsolatedNodeGetsServerError(t *testing.T) {
	node := startTestNode(t, 1)
	node.server.backend.Mempool = observedMempool{node.mempool, func() {
		node.editStatus(func(status *Status) { status.IsHalted, status.MayBeIsolated = true, true })
	}}
	_, err := node.comet.BroadcastTxCommit(t.Context(), node.signTransfers(1)[0])
	require.ErrorContains(t, err, "-32000")
	require.ErrorContains(t, err, "may still commit")
}

func TestNonceUsedInGenesisIsNoFailure(t *testing.T) {
	testChain, appState := newTestChain(t, 1), app.NewGenesisState()
	appState.Accounts = []app.GenesisAccount{{Address: transaction.DeriveAddress(senderPublicKey), Balance: 1e9, Nonce: 1}}
	var err error
	testChain.Genesis.AppState, err = json.Marshal(appState)
	require.NoError(t, err)
	node := startNodeOfChain(t, testChain, vfs.NewMem())
	node.commitEmptyBlocks(1)
	entry := node.signTransfers(1)[0]
	node.requireOutcome(entry, 0, rpcclient.StatusUnknown, "genesis")
	_, err = client.New(node.url).Commit(t.Context(), entry)
	require.ErrorAs(t, err, new(*client.UnknownOutcomeError))
}

func TestPausedApplicationDelaysNoCheckPastItsTimeout(t *testing.T) {
	node := startTestNode(t, 1, func(config *Config) { config.CommitTimeoutMs = 1 })
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	node.server.backend.Mempool = observedMempool{node.mempool, func() { <-ctx.Done() }}
	node.server.blocks.interpreter = nil
	_, err := node.comet.BroadcastTxCommit(ctx, []byte("a"))
	require.ErrorContains(t, err, "-32000")
}

func TestPendingTransactionCanBeResentWhileANodeMayLackABlock(t *testing.T) {
	node := startTestNode(t, 1)
	node.editStatus(func(status *Status) { status.IsHalted, status.MayLackBlock = true, true })
	transfer := node.signTransfers(1)[0]
	for range 2 {
		_, err := client.New(node.url).Broadcast(t.Context(), transfer)
		require.NoError(t, err)
	}
}

func TestQueryResponsesAreChargedBeforeTheyWaitForWorker(t *testing.T) {
	node := startTestNode(t, 1)
	results := make(chan error, 3)
	// In base64, each answer takes two fifths of the memory for replies.
	answer := func(context.Context, any) (*abci.ResponseQuery, error) {
		return &abci.ResponseQuery{Value: make([]byte, maxBufferedBytes*2/5*3/4)}, nil
	}
	methods := map[string]jsonrpc.Method{"list": jsonrpc.NewMethod(func(call *jsonrpc.Call, _ noParams) (any, error) {
		for range 3 {
			_, err := runQuery(node.server, call, answer, nil)
			results <- err
		}
		return struct{}{}, nil
	})}
	node.stopServer()
	node.server.transport = jsonrpc.NewServer(methods, node.server.config.getTransportLimits(), nil,
		node.server.backend.Logger)
	node.startServer()
	node.sendRequest("/list", "")
	require.NoError(t, errors.Join(<-results, <-results))
	require.ErrorContains(t, <-results, "in transit exceed")
}

func TestLimitQueriesWhoseResponsesAreNotCharged(t *testing.T) {
	const requestCount = 3 * maxSentQueries
	node := startTestNode(t, 1)
	var sentCount atomic.Int64
	mayAnswer := make(chan struct{})
	answer := func(context.Context, any) (*abci.ResponseQuery, error) {
		sentCount.Add(1)
		<-mayAnswer
		return &abci.ResponseQuery{}, nil
	}
	methods := map[string]jsonrpc.Method{"list": jsonrpc.NewMethod(func(call *jsonrpc.Call, _ noParams) (any, error) {
		return runQuery(node.server, call, answer, nil)
	})}
	node.stopServer()
	node.server.blocks.interpreter = nil
	node.server.transport = jsonrpc.NewServer(methods, node.server.config.getTransportLimits(), nil,
		node.server.backend.Logger)
	node.startServer()
	var clients sync.WaitGroup
	for range requestCount {
		clients.Go(func() { node.sendRequest("/list", "") })
	}
	require.Eventually(t, func() bool {
		return len(node.server.querySlots) == requestCount && sentCount.Load() >= maxSentQueries
	}, time.Minute, time.Millisecond)
	unansweredCount := sentCount.Load()
	close(mayAnswer)
	clients.Wait()
	require.Equal(t, []int64{maxSentQueries, requestCount}, []int64{unansweredCount, sentCount.Load()})
}

// delayedMempool admits every transaction, and confirms none before it has admitted expectedCount.
type delayedMempool struct {
	unconfirmedMempool
	admitted      []string
	expectedCount int
	confirmed     chan struct{}
}

func (m *delayedMempool) SubmitBatch(ctx context.Context, transactions [][]byte) []pool.Result {
	if m.admitted = append(m.admitted, string(transactions[0])); len(m.admitted) == m.expectedCount {
		close(m.confirmed)
	}
	return m.unconfirmedMempool.SubmitBatch(ctx, transactions)
}

func (m *delayedMempool) Replicate(ctx context.Context, _ [][]byte) error {
	select {
	case <-m.confirmed:
		return nil
	case <-ctx.Done():
		return m.unconfirmedMempool.Replicate(ctx, nil)
	}
}

func TestSubmissionsOfAnArrayAreAdmittedInOrderAndShareTheWaitForTheBackup(t *testing.T) {
	node := startTestNode(t, 1)
	texts := strings.Split("abcdefghijklmnopqrstuvwxyz", "")
	mempool := &delayedMempool{expectedCount: len(texts), confirmed: make(chan struct{})}
	node.server.backend.Mempool = mempool
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	requests := node.comet.NewBatch()
	for _, text := range texts {
		_, err := requests.BroadcastTxSync(ctx, []byte(text))
		require.NoError(t, err)
	}
	results, err := requests.Send(ctx)
	require.NoError(t, err)
	require.Equal(t, texts, mempool.admitted)
	for index, result := range results {
		require.EqualValues(t, cmttypes.Tx(texts[index]).Hash(), result.(*coretypes.ResultBroadcastTx).Hash)
	}
}

// deadlineMempool records the deadline of each wait for a backup.
type deadlineMempool struct {
	unconfirmedMempool
	deadlines chan time.Time
}

func (m deadlineMempool) Replicate(ctx context.Context, _ [][]byte) error {
	deadline, _ := ctx.Deadline()
	m.deadlines <- deadline
	return nil
}

func TestSubmissionsOfAnArrayShareTheDefaultDeadline(t *testing.T) {
	const expectedTimeout = 2500 * time.Millisecond
	node := startTestNode(t, 1, func(config *Config) { config.submitTimeout = 0 })
	mempool := deadlineMempool{deadlines: make(chan time.Time, 2)}
	node.server.backend.Mempool = mempool
	requests := node.comet.NewBatch()
	for range cap(mempool.deadlines) {
		_, err := requests.BroadcastTxSync(t.Context(), []byte("a"))
		require.NoError(t, err)
	}
	startTime := time.Now()
	_, err := requests.Send(t.Context())
	require.NoError(t, err)
	deadline := <-mempool.deadlines
	require.Equal(t, deadline, <-mempool.deadlines)
	require.WithinRange(t, deadline.Add(-expectedTimeout), startTime, time.Now())
}
