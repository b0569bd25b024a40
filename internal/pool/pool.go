// Package pool holds transactions until they commit.
//
// The node that accepts a transaction, its origin, writes it to its disk and to that of one peer, and hands it to the
// lanes, which deliver it to the pool of every node. The built-in application has a noncePool, and an external one a
// streamPool. Both keep their transactions in a ledger.
package pool

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	abcitypes "github.com/cometbft/cometbft/abci/types"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/lane"
	"github.com/haltsafe/haltsafe/internal/lane/batch"
	"github.com/haltsafe/haltsafe/internal/p2p"
	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/pool/replay"
	"github.com/haltsafe/haltsafe/internal/stream/streamlog"
)

const (
	hashChannel p2p.Channel = 18
	// Delivered transactions gather for workPause, since signatures are cheaper in large batches. A node that is
	// among the next preparedProposerCount proposers leaves less for its block.
	workPause             = 200 * time.Millisecond
	proposerWorkPause     = 40 * time.Millisecond
	preparedProposerCount = 2
	workTimeout           = 2 * time.Second
)

var hashLimits = p2p.Limits{
	Name: "hashes", Priority: p2p.PriorityLow, MaxMessageBytes: replay.MaxMessageBytes,
	MaxQueueBytes: 4 * replay.MaxMessageBytes,
}

// Application is the ABCI mempool connection. It may also implement NonceApplication.
type Application interface {
	CheckTx(context.Context, *abcitypes.RequestCheckTx) (*abcitypes.ResponseCheckTx, error)
}

// Options configures a Pool.
type Options struct {
	Config
	Application Application
	Blocks      replay.Blocks
	// FS holds DataDirectory, which has the log of pending transactions.
	FS            vfs.FS
	DataDirectory string
	// HashesPath is the directory for the hashes of an external application's committed transactions.
	HashesPath string
	// IsCurrent reports whether the node follows the chain, and HasKey whether it proposes for a validator.
	IsCurrent func() bool
	HasKey    func(chain.Address) bool
	Logger    *slog.Logger
}

// Network connects a Pool to the lanes.
type Network struct {
	// Host must not be running yet.
	Host *p2p.Host
	// Post runs an event in the loop of the lanes, in order. It never blocks. Call also waits for the event, unless the
	// loop has stopped.
	Post, Call func(event func())
	NewLanes   func(lane.Pool) lane.Service
	// NewBackups follows NewLanes. It is nil for a network that can have no other node.
	NewBackups func(lane.BackupPool) lane.BackupService
	// ScaleBackgroundPeriod lengthens a period while the process lacks CPU time.
	ScaleBackgroundPeriod func(time.Duration) time.Duration
	// OnBatch gets all transactions of each delivered batch, within the loop. It may keep the slices, but not modify them.
	OnBatch func(source batch.Reference, transactions [][]byte, hashes []chain.Hash)
}

// Block is an applied block.
type Block struct {
	Transactions [][]byte
	Hashes       []chain.Hash
	Results      []*abcitypes.ExecTxResult
}

// policy is what differs between the kinds of application. Its methods take the ledger's mutex themselves.
type policy interface {
	// receiveDeliveries adds the items that the lanes have delivered.
	receiveDeliveries()
	// processItems does the background work on what the lanes have delivered.
	processItems(ctx context.Context, isProposer bool)
	checkEntries(entries []lane.Entry) []lane.Verdict
	// admitTransactions takes part of a request from startTime. The lanes have room for those that pay minPrice.
	admitTransactions(ctx context.Context, transactions [][]byte, minPrice lane.Price, startTime time.Time) []Result
	checkTransaction(ctx context.Context, transaction []byte) Result
	// resumeItems submits, commits or refuses each of the suspended items, unless the pool has skipped blocks meanwhile.
	// It fails if they must wait.
	resumeItems(suspended []suspendedItem, skippedHeight int64) error
	// listOverdue returns the items of each stream to resend, in order. No block up to height holds them.
	listOverdue(ctx context.Context) (overdue [][]*item, height int64)
	// findObsoleteRecords reports for each record whether it has committed, or never can. It ends before the first one
	// for which the node lacks blocks.
	findObsoleteRecords(records []*backupRecord) []bool
	findVerified(hashes []chain.Hash) []bool
	reapItems(maxBytes int) ([][]byte, []chain.Hash)
	applyBlock(state *chain.State, block Block, isCurrent bool)
	skipBlocks(state *chain.State)
	lockForCommit() (unlock func())
	// findMissingNonce returns nil unless a local transaction waits behind a nonce gap.
	findMissingNonce(hash chain.Hash) *uint64
}

// Pool is safe for concurrent use.
type Pool struct {
	ledger  *ledger
	policy  policy
	backups *backupStore
	// blockSignal follows each new state.
	blockSignal platform.Signal
	// hasOtherSiteFile belongs to serveBackups.
	hasOtherSiteFile bool
	// state is nil before the first SkipTo.
	state atomic.Pointer[chain.State]
	round atomic.Int32
	// peerRecords wait for the first SkipTo.
	peerRecords  []streamlog.Record
	waitingCount atomic.Int64
	resumeMutex  sync.Mutex
}

// Open loads the transactions that earlier runs have saved. They precede every new one.
func Open(options Options, network Network) (_ *Pool, err error) {
	link := newLaneLink(network)
	p := &Pool{ledger: newLedger(options, link), blockSignal: platform.NewSignal()}
	historyOptions := replay.Options{
		Blocks: options.Blocks, Host: network.Host, Logger: options.Logger,
		Send: func(peer p2p.ID, payload []byte) bool {
			return network.Host.Send(peer, hashChannel, payload)
		},
		GetFirstRequiredHeight: p.ledger.getFirstRequiredHeight,
	}
	if application, hasNonces := options.Application.(NonceApplication); hasNonces {
		p.policy = newNoncePool(p.ledger, application)
	} else {
		p.policy, historyOptions.Path = newStreamPool(p.ledger), options.HashesPath
	}
	p.ledger.history = replay.New(historyOptions)
	network.Host.Register(hashChannel, hashLimits, p.ledger.history.HandleMessage)
	link.checkEntries = p.policy.checkEntries
	_, err = options.FS.Stat(p.getOtherSitePath())
	p.hasOtherSiteFile, link.hasOtherSite = err == nil, err == nil
	if link.service = network.NewLanes(link); network.NewBackups != nil {
		link.backups = network.NewBackups(link)
	}
	if err = p.ledger.loadDrops(); err != nil {
		return nil, err
	}
	if err = p.ledger.loadItems(); err != nil {
		return nil, err
	}
	if p.peerRecords, err = p.ledger.loadPeerRecords(); err != nil {
		return nil, err
	}
	p.backups, err = openBackupStore(&options)
	return p, err
}

// Run checks what the lanes deliver, until ctx ends. It follows the first SkipTo.
func (p *Pool) Run(ctx context.Context) error {
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel() // A panic would otherwise wait for the goroutines, and leave the node running without its pool.
	link := p.ledger.link
	goroutines.Go(func() { p.ledger.history.Run(ctx) })
	goroutines.Go(func() { link.serveChecks(ctx) })
	goroutines.Go(func() { p.serveBackups(ctx) })
	goroutines.Go(func() {
		for p.blockSignal.Wait(ctx) {
			p.restoreBackups()
		}
	})
	for link.workSignal.Wait(ctx) {
		if p.resumeSuspended() != nil {
			link.workSignal.Send()
		}
		pause, isProposer := link.network.ScaleBackgroundPeriod(workPause), p.isProposer()
		if isProposer {
			pause = proposerWorkPause
		}
		p.runStep(ctx, func(ctx context.Context) { p.policy.processItems(ctx, isProposer) })
		p.runStep(ctx, p.resendOverdue)
		platform.Sleep(ctx, pause)
	}
	return nil
}

// runStep ends a step after workTimeout, since each block starts an external application's checks again.
func (p *Pool) runStep(ctx context.Context, step func(context.Context)) {
	ctx, cancel := context.WithTimeout(ctx, workTimeout)
	defer cancel()
	if step(ctx); ctx.Err() != nil {
		p.ledger.link.workSignal.Send()
	}
}

// isProposer reports whether the node may build a block soon. The proposers of later heights follow the same sequence
// as those of later rounds.
func (p *Pool) isProposer() bool {
	validators, round := p.state.Load().Validators, p.round.Load()
	for offset := range int32(preparedProposerCount) {
		if p.ledger.options.HasKey(validators.At(validators.ProposerAt(round + offset)).Address) {
			return true
		}
	}
	return false
}

// SetRound records that consensus has entered round. It does not block.
func (p *Pool) SetRound(round int32) {
	if p.round.Swap(round) != round {
		p.ledger.link.workSignal.Send()
	}
}

// LockForCommit must precede the application's Commit. Call unlock after Update.
func (p *Pool) LockForCommit() (unlock func()) { return p.policy.lockForCommit() }

// Update removes what the block of state has committed or made obsolete.
func (p *Pool) Update(state *chain.State, block Block) {
	p.policy.applyBlock(state, block, p.ledger.options.IsCurrent())
	p.publishState(state)
}

// SkipTo is Update for a state whose blocks Update has not seen: the first one, and that of a snapshot.
func (p *Pool) SkipTo(state *chain.State) {
	p.policy.skipBlocks(state)
	p.ledger.addPeerItems(p.peerRecords)
	p.peerRecords = nil
	p.publishState(state)
}

func (p *Pool) publishState(state *chain.State) {
	p.round.Store(0)
	p.state.Store(state)
	p.ledger.history.SetState(state)
	p.ledger.link.workSignal.Send()
	p.blockSignal.Send()
}

// ReleaseBlocks returns the height, at most retainHeight, below which blocks may be pruned now. It does not block.
func (p *Pool) ReleaseBlocks(retainHeight int64) int64 {
	return p.ledger.history.ReleaseBlocks(retainHeight)
}

// Reap returns delivered transactions for a block, and their hashes, until they reach maxBytes. Each counts its length
// plus 5. They stay in the pool, and must not be modified. Reap can wait for the application.
func (p *Pool) Reap(maxBytes int64) ([][]byte, []chain.Hash) {
	return p.policy.reapItems(int(maxBytes))
}

// FindVerified reports, for each hash, whether the pool has found the encoding, chain and signature valid.
// It returns nil for an external application.
func (p *Pool) FindVerified(hashes []chain.Hash) []bool { return p.policy.findVerified(hashes) }

// Size returns the number and total size of the pending transactions.
func (p *Pool) Size() (count int, bytes int64) {
	p.ledger.mutex.Lock()
	defer p.ledger.mutex.Unlock()
	return p.ledger.totalUsage.count, int64(p.ledger.totalUsage.bytes)
}

// List returns up to limit pending transactions, oldest first. They must not be modified.
func (p *Pool) List(limit int) (transactions [][]byte) {
	p.ledger.mutex.Lock()
	defer p.ledger.mutex.Unlock()
	for _, pending := range p.ledger.items {
		if len(transactions) >= limit {
			break
		}
		if !pending.isRemoved {
			transactions = append(transactions, pending.transaction)
		}
	}
	return transactions
}

// GetStatus looks up a transaction by its SHA-256 hash.
func (p *Pool) GetStatus(hash chain.Hash) Status {
	status := p.ledger.getStatus(hash)
	if status.Transaction != nil {
		status.MissingNonce = p.policy.findMissingNonce(hash)
	}
	return status
}
