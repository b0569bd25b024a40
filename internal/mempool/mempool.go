// Package mempool holds transactions until they are committed.
//
// Transactions are not flooded. The node that accepts one from a client writes it to its disk, and stores a backup on
// one peer, which sends it to the next proposers. The node sends it again until it is committed or reported as dropped.
// Every other node first sees it in a block.
package mempool

import (
	"context"
	"hash/maphash"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	abcitypes "github.com/cometbft/cometbft/abci/types"

	"github.com/haltsafe/haltsafe/internal/app/fastpath"
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/p2p"
	shared "github.com/haltsafe/haltsafe/internal/pool"
	"github.com/haltsafe/haltsafe/internal/pool/replay"
	"github.com/haltsafe/haltsafe/internal/stream/streamlog"
)

// Options configures a Mempool.
type Options struct {
	Config
	Application Application
	Blocks      replay.Blocks
	// FS holds DataDirectory, which has the log of pending transactions.
	FS            vfs.FS
	DataDirectory string
	// PrunedHashesPath, if set, is the directory for the hashes of an external application's transactions.
	PrunedHashesPath string
	// GetUpcomingProposers returns the validators that are expected to build the next count blocks.
	GetUpcomingProposers func(count int) []chain.Address
	// IsCurrent reports whether the node follows the chain, so that it could take over a peer's transactions.
	IsCurrent func() bool
	// IsCongested, which may be nil, reports whether blocks reach this node later than the quorum.
	IsCongested func() bool
	Logger      *slog.Logger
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
	// hasOwnQuorum is set if this node's validator commits blocks without any peer.
	hasOwnQuorum atomic.Bool
	replication  replication
	orphanSignal chan struct{}
	// takeoverMutex is taken before checkSlot.
	takeoverMutex sync.Mutex
	// hasOwnOrphans is set while transactions from before a restart or a skip await their check.
	hasOwnOrphans atomic.Bool
	// hasUncheckedOrphans is set once an orphan is refused for a lack of skipped blocks.
	hasUncheckedOrphans atomic.Bool
	checkState
	history *replay.History

	mutex sync.Mutex
	pool
	forwarding
	transit
	inbox
	congestion
	demand
	dropLog
	replayFilter
	ordering
	backups backupStore
	// log holds the local entries and the orphans.
	log *streamlog.Log
	// skippedHeight is that of the last SkipTo.
	skippedHeight       int64
	height, maxBlockGas int64
	maxBlockBytes       int
	rules               chain.RulesVersion
}

// New registers the transaction channel with host, which must not be running yet.
func New(host *p2p.Host, options Options) *Mempool {
	m := &Mempool{
		options: options, host: host, checkSlot: make(chan struct{}, 1), maxBlockBytes: chain.MinBlockBytesLimit,
		maxBlockGas: math.MaxInt64, orphanSignal: make(chan struct{}, 1),
		pool: newPool(), dropLog: newDropLog(), congestion: congestion{refusedPriority: math.Inf(-1)},
		replication: replication{
			requests: map[uint64]*backupRequest{}, holders: map[p2p.ID]*holderConnection{}, repairSignal: make(chan struct{}, 1),
			seed: maphash.MakeSeed(),
		},
		demand:     demand{medianPriority: math.Inf(1)},
		ordering:   newOrdering(),
		checkState: checkState{recheckSignal: make(chan struct{}, 1)},
		forwarding: forwarding{flushTimer: time.NewTimer(0), outgoing: map[route]*relayQueue{}},
		inbox:      newInbox(), transit: transit{sentBytes: map[chain.Address]int{}},
	}
	m.checker, _ = options.Application.(fastpath.BatchChecker)
	if m.checker != nil {
		options.PrunedHashesPath = ""
	}
	m.history = replay.New(replay.Options{
		Blocks: options.Blocks, Path: options.PrunedHashesPath, Host: host, Logger: options.Logger,
		Send: func(peer p2p.ID, payload []byte) bool {
			return host.Send(peer, transactionChannel, payload)
		},
		GetFirstRequiredHeight: m.getFirstRequiredHeight,
	})
	m.initializeFilter()
	m.log = streamlog.New(options.FS, options.FS.PathJoin(options.DataDirectory, shared.LogDirectoryName), &m.mutex)
	m.backups = newBackupStore(m.log)
	host.Register(transactionChannel, transactionLimits, m.handleBatch)
	host.OnPeerChange(m.handlePeerChange)
	return m
}

// Run forwards transactions, checks those that peers forward, and repairs backups, until ctx ends.
func (m *Mempool) Run(ctx context.Context) error {
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	goroutines.Go(func() { m.checkInBackground(ctx) })
	goroutines.Go(func() { m.repairBackups(ctx) })
	goroutines.Go(func() { m.adoptInBackground(ctx) })
	goroutines.Go(func() { m.history.Run(ctx) })
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-m.flushTimer.C:
			m.flushBatches()
		}
	}
}

func (m *Mempool) checkInBackground(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-m.recheckSignal:
			if m.lockAfterRecheck(ctx) == nil {
				m.checkMutex.Unlock()
			}
		case <-m.receivedSignal:
			m.checkReceived(ctx)
		}
	}
}

// Reap returns transactions for a block, until they reach targetBytes. Each counts its length plus 4.
// They stay in the pool, and must not be modified.
func (m *Mempool) Reap(targetBytes int64) [][]byte { return m.reapAfterNonces(nil, targetBytes) }

// ReapAfter is Reap for the block after one with the transactions pending, which may not be committed yet. It returns
// nothing for an application without nonces.
func (m *Mempool) ReapAfter(pending [][]byte, targetBytes int64) [][]byte {
	if m.checker == nil {
		return nil
	}
	nonces := make(pendingNonces, len(pending))
	for _, admission := range m.checker.RecheckTransactions(pending) {
		if admission.Code == abcitypes.CodeTypeOK && admission.Nonce == max(admission.NextNonce, nonces[admission.Sender]) {
			nonces[admission.Sender] = admission.Nonce + 1
		}
	}
	return m.reapAfterNonces(nonces, targetBytes)
}

func (m *Mempool) reapAfterNonces(nonces pendingNonces, targetBytes int64) [][]byte {
	if m.checker != nil {
		received, height, _ := m.takeReceived(int(targetBytes))
		m.admitReceived(context.Background(), received, height)
	} else {
		m.waitForRecheck()
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.refreshNonces()
	return m.selectForBlock(nonces, targetBytes, m.maxBlockGas)
}

// ReleaseBlocks is that of replay.History.
func (m *Mempool) ReleaseBlocks(retainHeight int64) int64 {
	return m.history.ReleaseBlocks(retainHeight)
}

// Size returns the number and total size of the pending transactions.
func (m *Mempool) Size() (count int, bytes int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.local.count + m.remote.count, int64(m.local.bytes + m.remote.bytes)
}

// List returns up to limit pending transactions, oldest first. They must not be modified.
func (m *Mempool) List(limit int) [][]byte {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.listTransactions(limit)
}

func (m *Mempool) getHeight() int64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.height
}

// waitForSignal returns false once ctx has ended.
func waitForSignal(ctx context.Context, channel <-chan struct{}) bool {
	select {
	case <-ctx.Done():
	case <-channel:
	}
	return ctx.Err() == nil
}

func sendSignal(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}
