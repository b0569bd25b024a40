package mempool

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	abcitypes "github.com/cometbft/cometbft/abci/types"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/app/fastpath"
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/mempool/mempoolpb"
	"github.com/haltsafe/haltsafe/internal/p2p"
	"github.com/haltsafe/haltsafe/internal/p2p/p2ptest"
)

const testBalance = 100

// plainApplication refuses the transactions that start with its current prefix.
type plainApplication struct{ refusedPrefix atomic.Value }

func (a *plainApplication) isRefused(transaction []byte) bool {
	prefix, isSet := a.refusedPrefix.Load().(string)
	return isSet && strings.HasPrefix(string(transaction), prefix)
}

func (a *plainApplication) CheckTx(
	_ context.Context, request *abcitypes.RequestCheckTx,
) (*abcitypes.ResponseCheckTx, error) {
	if a.isRefused(request.Tx) {
		return &abcitypes.ResponseCheckTx{Code: 1}, nil
	}
	return &abcitypes.ResponseCheckTx{GasWanted: int64(len(request.Tx))}, nil
}

// nonceApplication reads transactions of the form "SENDER NONCE FEE PADDING". The fee is the whole cost.
type nonceApplication struct {
	plainApplication
	nextNonces sync.Map
}

func (a *nonceApplication) CheckTransactions(transactions [][]byte) []fastpath.Admission {
	admissions := make([]fastpath.Admission, len(transactions))
	for index, transaction := range transactions {
		admission := &admissions[index]
		_, err := fmt.Sscan(string(transaction), &admission.Sender[0], &admission.Nonce, &admission.Cost)
		admission.Fee = admission.Cost
		admission.NextNonce, admission.Balance = a.GetNextNonces([]fastpath.Sender{admission.Sender})[0], testBalance
		if err != nil || admission.Nonce < admission.NextNonce || a.isRefused(transaction) {
			*admission = fastpath.Admission{Code: 1, Log: "invalid"}
		}
	}
	return admissions
}

func (a *nonceApplication) RecheckTransactions(transactions [][]byte) []fastpath.Admission {
	return a.CheckTransactions(transactions)
}

func (a *nonceApplication) GetNextNonces(senders []fastpath.Sender) []uint64 {
	nonces := make([]uint64, len(senders))
	for index, sender := range senders {
		if nonce, found := a.nextNonces.Load(int(sender[0])); found {
			nonces[index] = uint64(nonce.(int))
		}
	}
	return nonces
}

var singleValidator = chaintest.NewChain(1).State.Validators

func newState(height int64) *chain.State {
	return &chain.State{Height: height, Params: chain.DefaultParams(), Validators: singleValidator}
}

func newOptions(application Application) Options {
	return Options{
		Config: DefaultConfig(), Application: application, Blocks: &testBlocks{}, FS: vfs.NewCrashableMem(),
		DataDirectory:        "/",
		Logger:               slog.New(slog.DiscardHandler),
		GetUpcomingProposers: func(int) []chain.Address { return nil }, IsCurrent: func() bool { return true },
	}
}

// startMempool starts the mempool of a chain's only validator, which needs no peer.
func startMempool(t testing.TB, options Options) *Mempool {
	host := p2ptest.NewHosts(t, 1, func(_ int, options *p2p.Options) {
		_, key := chaintest.NewKey("validator-1")
		p2ptest.Endorse(options, key)
	})[0]
	mempool := New(host, options)
	require.NoError(t, mempool.LoadPending())
	mempool.SkipTo(newState(options.Blocks.(*testBlocks).GetHeight()))
	p2ptest.RunInBackground(t, mempool.Run)
	p2ptest.Start(t, host)
	return mempool
}

func toBytes(texts ...string) (transactions [][]byte) {
	for _, text := range texts {
		transactions = append(transactions, []byte(text))
	}
	return transactions
}

func submitAll(t *testing.T, mempool *Mempool, texts ...string) {
	t.Helper()
	for index, result := range mempool.SubmitBatch(t.Context(), toBytes(texts...)) {
		require.NoError(t, result.Err, texts[index])
		require.Zero(t, result.Response.Code, texts[index])
	}
}

func waitForReap(t *testing.T, mempool *Mempool, expected ...string) {
	t.Helper()
	require.Eventually(t, func() bool { return slices.EqualFunc(mempool.Reap(1<<20), toBytes(expected...), slices.Equal) },
		p2ptest.Timeout, 2*time.Millisecond)
}

func TestReapInNonceOrderUpToGap(t *testing.T) {
	application := &nonceApplication{}
	mempool := startMempool(t, newOptions(application))
	submitAll(t, mempool, "1 1 0", "2 0 0", "1 0 0", "1 3 0", "3 1 0")
	require.Equal(t, toBytes("2 0 0", "1 0 0", "1 1 0"), mempool.Reap(1000))
	require.Equal(t, toBytes("2 0 0", "1 0 0"), mempool.Reap(2*(5+4)))

	// The block holds other transactions with nonces 1 and 2, and a failed one of sender 2.
	application.nextNonces.Store(1, 3)
	application.nextNonces.Store(2, 1)
	mempool.Update(newState(1), toBytes("1 0 0", "1 1 9", "1 2 9", "2 0 0"))
	require.Equal(t, toBytes("1 3 0"), mempool.Reap(1000))
	require.Equal(t, toBytes("1 3 0", "3 1 0"), mempool.List(10))

	mempool.Update(newState(localLifetimeBlocks+1), nil)
	count, size := mempool.Size()
	require.Equal(t, [3]int{}, [3]int{count, int(size), len(mempool.accounts)})
}

func TestReapAfterContinuesTheNoncesOfAPendingBlock(t *testing.T) {
	mempool := startMempool(t, newOptions(&nonceApplication{}))
	submitAll(t, mempool, "1 0 0", "1 2 0", "1 3 0", "2 0 0", "3 2 0", "4 0 0")
	// Sender 3's pending transaction follows a gap, so it uses no nonce.
	pending := toBytes("1 0 0", "1 1 0", "3 1 0", "4 0 5")
	require.Equal(t, toBytes("1 2 0", "1 3 0", "2 0 0"), mempool.ReapAfter(pending, 1000))
	require.Equal(t, toBytes("1 0 0", "2 0 0", "4 0 0"), mempool.Reap(1000))
}

func TestRefuseWithSpecificError(t *testing.T) {
	options := newOptions(&nonceApplication{})
	options.MaxTransactions, options.MaxTransactionBytes = 16, 10
	mempool := startMempool(t, options)
	results := mempool.SubmitBatch(t.Context(), toBytes("1 0 60", "1 0 60", "1 0 1", "1 1 41", "1 1 00000000", "malformed",
		"1 1 40", "1 2 0"))
	for index, expected := range []error{
		nil, ErrDuplicate, ErrNonceTaken, ErrBalanceCommitted, ErrTooLarge, nil, nil, ErrSenderLimit,
	} {
		require.ErrorIs(t, results[index].Err, expected, "transaction %d", index)
	}
	require.Equal(t, &abcitypes.ResponseCheckTx{Code: 1, Log: "invalid"}, results[5].Response)

	for sender := range options.MaxTransactions - 2 {
		submitAll(t, mempool, fmt.Sprint(10+sender, 0, 0))
	}
	require.ErrorIs(t, mempool.SubmitBatch(t.Context(), toBytes("2 0 0"))[0].Err, ErrFull)

	mempool.waitingCount.Store(maxWaitingTransactions)
	require.ErrorIs(t, mempool.SubmitBatch(t.Context(), toBytes("3 0 0"))[0].Err, ErrBusy)
}

func TestRecheckAndFilterReplaysOfPlainApplication(t *testing.T) {
	application := &plainApplication{}
	mempool := startMempool(t, newOptions(application))
	submitAll(t, mempool, "a", "b", "c")
	application.refusedPrefix.Store("b")
	mempool.Update(newState(1), toBytes("a", "z"))
	waitForReap(t, mempool, "c")
	require.ErrorIs(t, mempool.SubmitBatch(t.Context(), toBytes("z"))[0].Err, ErrCommitted)
}

func TestNodesShareTheResendBudget(t *testing.T) {
	const nodeCount, maxBlockBytes, blockBytes = 260, 2 << 20, 1 << 20
	var onlyLoaded, oneOfMany congestion
	for _, size := range []int{blockBytes, blockBytes, blockBytes, blockBytes, 0} {
		onlyLoaded.recordBlock(size, size, maxBlockBytes)
		oneOfMany.recordBlock(size, size/nodeCount, maxBlockBytes)
	}
	// The only loaded node gets the whole budget: a quarter more than the smallest full block, of 32%.
	require.InDelta(t, maxBlockBytes*40/100, onlyLoaded.computeResendBytes(maxBlockBytes), 1)
	totalBytes := nodeCount * oneOfMany.computeResendBytes(maxBlockBytes)
	require.Greater(t, totalBytes, maxBlockBytes/2)
	require.Less(t, totalBytes, maxBlockBytes, "one empty block must not release every backlog")
}

func TestForwardThroughRelayToProposersUntilCommitted(t *testing.T) {
	// Nodes 16 to 19 are no relays, so no two of them have a link. 17 and 18 share a validator.
	getValidator := func(index int) chain.Address { return getTestValidator(index - index/18) }
	hosts := p2ptest.NewHosts(t, 20, func(index int, options *p2p.Options) {
		endorseTestValidator(index-index/18, options)
	})
	var proposerIndex atomic.Int64
	var mempools []*Mempool
	for index, host := range hosts {
		options := newOptions(&nonceApplication{})
		options.GetUpcomingProposers = func(int) []chain.Address {
			return []chain.Address{getValidator(int(proposerIndex.Load()))}
		}
		mempools = append(mempools, New(host, options))
		p2ptest.RunInBackground(t, mempools[index].Run)
	}
	p2ptest.Start(t, hosts...)

	proposerIndex.Store(17)
	submitAll(t, mempools[16], "1 1 0")
	submitAll(t, mempools[3], "1 0 0")
	waitForReap(t, mempools[17], "1 0 0", "1 1 0")
	waitForReap(t, mempools[18], "1 0 0", "1 1 0")
	require.Empty(t, mempools[19].List(10))

	// A client resubmits through node 17, which takes over from the origins. It forwards at once, which
	// must not reach node 18 again.
	proposerIndex.Store(5)
	results := mempools[17].SubmitBatch(t.Context(), toBytes("1 0 0", "1 1 0"))
	require.ErrorIs(t, results[1].Err, ErrDuplicate)
	proposerIndex.Store(19)
	for _, mempool := range mempools[17:19] {
		mempool.Update(newState(remoteLifetimeBlocks+1), nil)
	}
	waitForReap(t, mempools[19], "1 0 0", "1 1 0")
	require.Empty(t, mempools[18].List(10))
}

func TestForwardedTransactionsWaitForExecution(t *testing.T) {
	mempool := startMempool(t, newOptions(&nonceApplication{}))
	mempool.sharesProcessor = true
	mempool.ObserveDecision(1)
	destinations := encodeDestinations([]chain.Address{mempool.host.GetValidator()})
	batch := &mempoolpb.Batch{Destinations: destinations, Transactions: toBytes("1 0 0")}
	require.NoError(t, mempool.handleBatch(p2p.ID{}, chain.MustMarshal(batch)))
	mempool.checkReceived(t.Context())
	require.Empty(t, mempool.List(1))
	mempool.Update(newState(1), nil)
	require.Eventually(t, func() bool { return len(mempool.List(1)) == 1 }, p2ptest.Timeout, time.Millisecond)
}

func FuzzHandleBatch(f *testing.F) {
	f.Add(chain.MustMarshal(&mempoolpb.Batch{
		Destinations: [][]byte{make([]byte, 20)}, Transactions: toBytes("1 0 5", "", "1 1 200"),
	}))
	host := p2ptest.NewHosts(f, 1)[0]
	mempool := New(host, newOptions(&nonceApplication{}))
	p2ptest.Start(f, host)
	f.Fuzz(func(t *testing.T, payload []byte) {
		mempool.pool = newPool()
		_ = mempool.handleBatch(p2p.ID{}, payload)
		for _, admission := range mempool.checker.CheckTransactions(mempool.Reap(1 << 20)) {
			require.Zero(t, admission.Code)
			require.LessOrEqual(t, admission.Cost, uint64(testBalance))
		}
	})
}
