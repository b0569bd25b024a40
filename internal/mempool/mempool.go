// Package mempool holds transactions until they are committed.
//
// Transactions are not flooded. The node that receives one from a client checks it, sends it through
// a relay to the next proposers, and sends it again until it is committed. Every other node first
// sees it in a block.
package mempool

import (
	"context"
	"errors"
	"hash/maphash"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	abcitypes "github.com/cometbft/cometbft/abci/types"
	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/haltsafe/haltsafe/internal/app/fastpath"
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/p2p"
)

const (
	// A submitted transaction expires after localLifetimeBlocks, typically because of a nonce gap.
	localLifetimeBlocks = 200
	// A forwarded transaction expires once this node's turn has passed. Its origin still has it.
	remoteLifetimeBlocks = 4
	// maxRemoteBlocks bounds the forwarded transactions by the number of full blocks they would fill.
	maxRemoteBlocks = 3
	// maxRememberedCommits bounds the replay filter of an application without nonces.
	maxRememberedCommits = 1 << 16
)

// The reasons for which the mempool, as opposed to the application, refuses a transaction.
var (
	ErrFull             = errors.New("mempool is full")
	ErrBusy             = errors.New("too many transactions are waiting to be checked")
	ErrTooLarge         = errors.New("transaction is too large")
	ErrDuplicate        = errors.New("transaction is already in the mempool or was just committed")
	ErrNonceTaken       = errors.New("another transaction of the sender has this nonce")
	ErrBalanceCommitted = errors.New("pending transactions of the sender leave too little balance")
)

// Application is the ABCI mempool connection. It may also implement fastpath.BatchChecker.
type Application interface {
	CheckTx(context.Context, *abcitypes.RequestCheckTx) (*abcitypes.ResponseCheckTx, error)
}

// Options configures a Mempool.
type Options struct {
	Config
	Application Application
	// Validator is the consensus address that this node proposes for, or zero.
	Validator chain.Address
	// GetUpcomingProposers returns the validators that are expected to build the next count blocks.
	GetUpcomingProposers func(count int) []chain.Address
	Logger               *slog.Logger
}

// Mempool is safe for concurrent use.
type Mempool struct {
	options Options
	host    *p2p.Host
	// checker is nil for a plain ABCI application.
	checker fastpath.BatchChecker
	// checkSlot admits one check at a time, so a flood of transactions takes at most one core.
	checkSlot    chan struct{}
	waitingCount atomic.Int64
	// receivedSignal and recheckSignal wake the goroutine that checks in the background.
	receivedSignal, recheckSignal chan struct{}

	mutex sync.Mutex
	pool
	forwarding
	height        int64
	maxBlockBytes int
	// committed is nil when nonces make replays fail.
	committed *simplelru.LRU[uint64, struct{}]
	seed      maphash.Seed
}

// New registers the transaction channel with host, which must not be running yet.
func New(host *p2p.Host, options Options) *Mempool {
	mempool := &Mempool{
		options: options, host: host, pool: newPool(), seed: maphash.MakeSeed(), maxBlockBytes: chain.MinBlockBytesLimit,
		checkSlot: make(chan struct{}, 1), receivedSignal: make(chan struct{}, 1), recheckSignal: make(chan struct{}, 1),
		forwarding: forwarding{flushTimer: time.NewTimer(0), relayed: map[chain.Address][][]byte{}},
	}
	if mempool.checker, _ = options.Application.(fastpath.BatchChecker); mempool.checker == nil {
		mempool.committed, _ = simplelru.NewLRU[uint64, struct{}](maxRememberedCommits, nil) // It fails only for a size below 1.
	}
	host.Register(transactionChannel, transactionLimits, mempool.handleBatch)
	return mempool
}

// Run forwards transactions, and checks those that peers forward, until ctx ends.
func (mempool *Mempool) Run(ctx context.Context) error {
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	goroutines.Go(func() { mempool.checkInBackground(ctx) })
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-mempool.flushTimer.C:
			mempool.flush()
		}
	}
}

// Reap returns transactions for a block, each counting its length plus 4 toward maxBytes. They stay
// in the pool, and must not be modified.
func (mempool *Mempool) Reap(maxBytes int64) [][]byte {
	mempool.mutex.Lock()
	defer mempool.mutex.Unlock()
	mempool.refreshNonces()
	return mempool.selectForBlock(maxBytes)
}

// Update removes what the block of state has committed or made obsolete. Its cost is one map look-up
// per committed transaction, and otherwise grows only with this node's own pool.
func (mempool *Mempool) Update(state *chain.State, committed [][]byte) {
	mempool.mutex.Lock()
	defer mempool.mutex.Unlock()
	mempool.height, mempool.maxBlockBytes = state.Height, int(state.Params.MaxBlockBytes)
	blockBytes, localBytes := 0, mempool.local.bytes
	for _, transaction := range committed {
		blockBytes += len(transaction)
		mempool.remove(mempool.find(transaction))
		if mempool.committed != nil {
			mempool.committed.Add(maphash.Bytes(mempool.seed, transaction), struct{}{})
		}
	}
	resendBytes := computeResendBytes(state, blockBytes, localBytes-mempool.local.bytes)
	mempool.refreshNonces()
	for _, entry := range mempool.entries {
		if age := mempool.height - entry.addedHeight; age > localLifetimeBlocks || !entry.isLocal && age > remoteLifetimeBlocks {
			mempool.remove(entry)
		}
	}
	mempool.compact()
	mempool.requeueForwardedUpTo(mempool.height-targetProposerCount, resendBytes)
	if mempool.checker == nil && len(mempool.entries) > 0 {
		signal(mempool.recheckSignal)
	}
}

// SetRound forwards the local transactions again once the proposers that have them have failed.
func (mempool *Mempool) SetRound(round int32) {
	if round >= targetProposerCount {
		mempool.mutex.Lock()
		defer mempool.mutex.Unlock()
		mempool.requeueForwardedUpTo(mempool.height, mempool.maxBlockBytes)
	}
}

func (mempool *Mempool) refreshNonces() {
	if len(mempool.accounts) == 0 {
		return
	}
	senders := slices.AppendSeq(make([]fastpath.Sender, 0, len(mempool.accounts)), maps.Keys(mempool.accounts))
	for index, nextNonce := range mempool.checker.GetNextNonces(senders) {
		mempool.advanceNonce(mempool.accounts[senders[index]], nextNonce)
	}
}

// Size returns the number and total size of the pending transactions.
func (mempool *Mempool) Size() (count int, bytes int64) {
	mempool.mutex.Lock()
	defer mempool.mutex.Unlock()
	return mempool.local.count + mempool.remote.count, int64(mempool.local.bytes + mempool.remote.bytes)
}

// List returns up to limit pending transactions, oldest first. They must not be modified.
func (mempool *Mempool) List(limit int) [][]byte {
	mempool.mutex.Lock()
	defer mempool.mutex.Unlock()
	var transactions [][]byte
	for _, entry := range mempool.entries {
		if len(transactions) >= limit {
			break
		}
		if !entry.isRemoved {
			transactions = append(transactions, entry.transaction)
		}
	}
	return transactions
}

func signal(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}
