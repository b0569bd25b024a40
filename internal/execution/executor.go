// Package execution builds, validates and applies blocks, with CometBFT's header semantics, on an
// ABCI application. It also pools the custody claims and the evidence that wait for a block.
package execution

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"

	abci "github.com/cometbft/cometbft/abci/types"

	"github.com/haltsafe/haltsafe/internal/app/fastpath"
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/store"
)

var (
	// ErrInvalidBlock means that a block breaks a validity rule. The executor is unaffected.
	ErrInvalidBlock = errors.New("invalid block")
	// ErrRejectedProposal is the ErrInvalidBlock of a block that breaks no rule of the chain.
	ErrRejectedProposal = fmt.Errorf("%w: the application rejected it in ProcessProposal", ErrInvalidBlock)
	// ErrStaleHeight means that the height of a request is already committed.
	ErrStaleHeight = errors.New("height is already committed")
)

// Config holds what an Executor works on.
type Config struct {
	// ReadGenesis returns the genesis whose hash is GenesisHash. Only InitChain needs it, and it can be large.
	GenesisHash chain.Hash
	ReadGenesis func() (*chain.Genesis, error)
	// GenesisHeight is one below that of the first block. With HasPredecessor, the application already has its state.
	GenesisHeight  int64
	HasPredecessor bool
	Store          *store.Store
	Application    abci.Application
	Logger         *slog.Logger
	// RetainBlocks is the number of recent blocks to keep; zero keeps all. Blocks at or above the
	// application's RetainHeight are always kept, since a restart replays them.
	RetainBlocks int64
	// ExpectsPeers is set if the configuration names any peer.
	ExpectsPeers bool
	// HasRejectedRepetition is set if the process's previous executor has ended with ErrRepetitionRejected. This one then
	// waits for proven results or a restart of the application.
	HasRejectedRepetition bool
	// Trusted applies to every block, whether consensus or catch-up supplies it.
	Trusted TrustedBlock
	// OnCommit, if set, is called once per applied block, in order, while the executor is locked.
	// It may call only State, LastCommit and the Submit methods. Open does not call it.
	OnCommit func(*Committed)
	// CollectExtensions, if set, is called before FinalizeBlock of a block with vote extensions, unless the next block is
	// at hand. The executor is locked.
	CollectExtensions func(context.Context, VoteExtender, *chain.VoteGroup) error
	// OnRefusedBlock, if set, is called after ErrBlockRefused, while the executor is locked. ApplyBlock waits for it.
	OnRefusedBlock func(Decision, error)
	// LockMempool, if set, suspends CheckTx from before the application's Commit until OnCommit has returned.
	LockMempool func() (unlock func())
	// FindVerified, if set, marks the transactions that the application has already verified for the pool. It may
	// return nil, and is called without the executor's lock.
	FindVerified func(hashes []chain.Hash) []bool
	// ReleaseBlocks, if set, may lower the height below which blocks are pruned.
	ReleaseBlocks func(retainHeight int64) int64
}

// Committed describes a block that is stored and executed, or a restored snapshot.
type Committed struct {
	State  *chain.State
	Commit *chain.VoteGroup
	ID     chain.BlockID
	// PreviousState, Block, Results and TransactionHashes are nil for a snapshot.
	PreviousState     *chain.State
	Block             *chain.Block
	Results           *abci.ResponseFinalizeBlock
	TransactionHashes []chain.Hash
	// CatchingUp is set if the next block is at hand, so that its OnCommit follows at once. Such a
	// block is durable on a quorum of the network, but not necessarily on this node.
	CatchingUp bool
}

// Executor is safe for concurrent use. An error other than ErrInvalidBlock, ErrStaleHeight and
// ErrSnapshotRejected from a block or snapshot method is fatal to the node. While GetMismatch is not nil,
// BuildBlock, ValidateBlock and ApplyBlock wait.
type Executor struct {
	config      Config
	pool        *pool
	inspections inspectionCache
	// hasCheckpointBarrier is set if the application syncs the store before it makes its own state durable.
	hasCheckpointBarrier bool

	// mismatch is nil, and ready is closed, once the application holds the store's state.
	mismatch atomic.Pointer[Mismatch]
	ready    chan struct{}
	// pinnedHeight, if not zero, is the lowest height that a peer still needs.
	pinnedHeight atomic.Int64

	// mutex serializes the application's consensus connection and every change of the state.
	mutex sync.Mutex
	// failure is set once the application and the store may disagree.
	failure          error
	powerRange       powerRange
	extensionAnswers extensionAnswers
	unfinished       unfinishedBlock
	collector        OutcomeCollector
	// versionChecksum is that of the software version in the last Info.
	versionChecksum uint32
}

// Open initializes a new chain, or replays the blocks that the application has not made durable. What it cannot
// do without peers, it leaves to GetMismatch.
func Open(ctx context.Context, config Config) (*Executor, error) {
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	if config.LockMempool == nil {
		config.LockMempool = func() func() { return func() {} }
	}
	if config.FindVerified == nil {
		config.FindVerified = func([]chain.Hash) []bool { return nil }
	}
	executor := &Executor{config: config, pool: newPool(), ready: make(chan struct{})}
	if application, supported := config.Application.(fastpath.Checkpointer); supported {
		application.SetCheckpointBarrier(config.Store.Sync)
		executor.hasCheckpointBarrier = true
	}
	if err := config.Store.GetTruncation(); err != nil {
		config.Logger.Warn("block store ends in an interrupted write or in damage; later blocks are fetched from peers",
			"height", config.Store.Height(), "error", err)
	}
	if err := executor.checkStoredChain(); err != nil {
		return nil, err
	}
	// The built-in application can replace its state, so it need not wait to learn whether a snapshot will come.
	if err := executor.runHandshake(ctx, executor.hasCheckpointBarrier); err != nil {
		return nil, err
	}
	return executor, executor.updateConfirmedHead()
}

// State returns the state after the last committed block. It does not wait for execution.
func (e *Executor) State() *chain.State { return e.config.Store.Head().State }

// GetGenesisHeight returns the height of the state before the first block.
func (e *Executor) GetGenesisHeight() int64 { return e.config.GenesisHeight }

func (e *Executor) hasBlocks() bool { return e.config.Store.Height() > e.config.GenesisHeight }

// LastCommit returns the commit of the last block, or nil at genesis.
func (e *Executor) LastCommit() *chain.VoteGroup { return e.config.Store.Head().Commit }

// getStateBefore returns the current state if height is the next one. The caller holds mutex.
func (e *Executor) getStateBefore(height int64) (*chain.State, error) {
	state := e.State()
	switch {
	case e.failure != nil:
		return nil, e.failure
	case height <= state.Height:
		return nil, fmt.Errorf("%w: height %d, committed height %d", ErrStaleHeight, height, state.Height)
	case height > state.Height+1:
		return nil, fmt.Errorf("%w: height is %d, expected %d", ErrInvalidBlock, height, state.Height+1)
	}
	return state, nil
}

func (e *Executor) publishCommit(committed *Committed) {
	e.inspections.dropThrough(committed.State.Height)
	e.pool.dropCommitted(committed.State)
	if e.config.OnCommit != nil {
		e.config.OnCommit(committed)
	}
}
