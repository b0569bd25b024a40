package execution

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/store"
)

var (
	// ErrUninitialized means that InitChain is deferred, because it must not precede a snapshot.
	ErrUninitialized = errors.New("InitChain has not run")
	// ErrRestorePending means that an empty application gets no replay, because the node has last needed a snapshot.
	ErrRestorePending = errors.New("a snapshot restore is unfinished")
	// ErrReplayDeferred means that an empty application gets no replay yet, because it may need a snapshot instead.
	ErrReplayDeferred = errors.New("its replay waits for peers to state whether they hold the next block")
	// ErrApplicationAhead means that the store has lost blocks that the application has committed.
	ErrApplicationAhead = errors.New("it is above the block store")
	// ErrGenesisReplaced means that a deferred InitChain changed the validators or parameters with which the node
	// has started. The store has the new ones, so the node must be started again.
	ErrGenesisReplaced = errors.New("the application replaced the validators or parameters of the genesis file")
)

// Mismatch describes an application that does not hold the store's state, and cannot get it without peers.
type Mismatch struct {
	ApplicationHeight int64
	// Cause matches ErrUninitialized, ErrRestorePending, ErrReplayDeferred, ErrApplicationAhead, ErrUnfinishedBlock,
	// or the store's ErrPruned or ErrDamaged.
	Cause error
}

func (m *Mismatch) String() string {
	return fmt.Sprintf("application is at height %d: %v", m.ApplicationHeight, m.Cause)
}

// GetMismatch returns nil once the application holds the store's state, and from then on.
func (e *Executor) GetMismatch() *Mismatch { return e.mismatch.Load() }

func (e *Executor) isReady() bool {
	select {
	case <-e.ready:
		return true
	default:
		return false
	}
}

// markReady requires mutex.
func (e *Executor) markReady() {
	if !e.isReady() {
		e.config.ReadGenesis = nil // It may hold the whole genesis in memory.
		e.mismatch.Store(nil)
		close(e.ready)
	}
}

func (e *Executor) waitUntilReady(ctx context.Context) error {
	select {
	case <-e.ready:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// RepeatHandshake tries to end a mismatch by a deferred InitChain, or by a replay of repaired blocks.
func (e *Executor) RepeatHandshake(ctx context.Context) error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.runHandshake(ctx, true)
}

// AdoptState ends ErrApplicationAhead with the verified checkpoint of the application's height.
func (e *Executor) AdoptState(ctx context.Context, checkpoint store.Checkpoint) error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if err := e.moveStore(checkpoint, false); err != nil {
		return err
	}
	if err := e.runHandshake(ctx, false); err != nil {
		return err
	}
	e.publishCheckpoint(checkpoint)
	return nil
}

// AdoptBlock ends ErrApplicationAhead with the verified entry of the application's height, or ErrUnfinishedBlock with
// that of the next height. entry follows before.
func (e *Executor) AdoptBlock(ctx context.Context, before *chain.State, entry store.Entry) error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	checkpoint := store.Checkpoint{State: before, Commit: entry.Block.LastCommit}
	isSkipping := e.config.Store.Height() < before.Height
	err := e.config.Trusted.CheckBlock(entry.State.Height, entry.Commit.Block.Hash)
	// At height 0 the stored state may be the one from before InitChain.
	if err == nil && !IsSameState(e.State(), before) {
		err = e.moveStore(checkpoint, false)
	}
	if err == nil {
		err = cmp.Or(e.config.Store.CommitBlock(entry), e.updateConfirmedHead())
	}
	if err == nil {
		err = e.runHandshake(ctx, false)
	}
	if err != nil || !e.isReady() {
		return err
	}
	if isSkipping {
		e.publishCheckpoint(checkpoint)
	}
	unlockMempool := e.config.LockMempool()
	defer unlockMempool()
	e.publishCommit(&Committed{
		State: entry.State, Commit: entry.Commit, ID: entry.Commit.Block, PreviousState: before, Block: entry.Block,
		Results: entry.Results, TransactionHashes: entry.TransactionHashes,
	})
	return nil
}

// moveStore continues the store from a later checkpoint. If the node must still retain its last block, as an
// archive always must, it keeps its blocks and has the skipped ones repaired. That needs no knowledge of peers, so
// a restart in mid-restore decides the same.
func (e *Executor) moveStore(checkpoint store.Checkpoint, keepsBlocks bool) error {
	skippedCount := checkpoint.State.Height - e.config.Store.Height()
	if err := e.discardUnconfirmedBlocks(); err != nil {
		return err
	}
	move := e.config.Store.Reset
	if keepsBlocks || e.config.RetainBlocks == 0 || skippedCount < e.config.RetainBlocks {
		move = e.config.Store.SkipTo
	}
	return cmp.Or(move(checkpoint), e.updateConfirmedHead())
}

func (e *Executor) publishCheckpoint(checkpoint store.Checkpoint) {
	e.publishCommit(&Committed{State: checkpoint.State, Commit: checkpoint.Commit, ID: checkpoint.State.LastBlockID})
}
