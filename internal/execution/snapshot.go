package execution

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	abci "github.com/cometbft/cometbft/abci/types"

	"github.com/haltsafe/haltsafe/internal/store"
)

// maxRetryCount bounds how often the application may ask again for a snapshot, or for a chunk without
// rejecting its sender.
const maxRetryCount = 8

var (
	// ErrSnapshotRejected means that a snapshot was not restored, and that another one may be tried.
	ErrSnapshotRejected = errors.New("snapshot was not restored")

	errRetrySnapshot = fmt.Errorf("%w: ApplySnapshotChunk returned RETRY_SNAPSHOT", ErrSnapshotRejected)
	errAborted       = errors.New("the application returned ABORT; see its log, and restart it with empty data")
)

// ChunkSource supplies the chunks of one snapshot.
type ChunkSource interface {
	// FetchChunk returns unverified content. It fails only once no peer is likely to supply the chunk, because some
	// applications cannot abandon a restore.
	FetchChunk(ctx context.Context, index uint32) (chunk []byte, sender string, err error)
	// RejectSender excludes sender from later chunks.
	RejectSender(sender string)
}

// Snapshot is an application snapshot with the engine state of its height.
type Snapshot struct {
	// Checkpoint has been verified by the caller.
	Checkpoint  store.Checkpoint
	Description *abci.Snapshot
	Source      ChunkSource
	// KeepsBlocks leaves the earlier blocks in the store, and marks the skipped ones as missing, even if
	// they are all below the retained window.
	KeepsBlocks bool
}

// RestoreSnapshot replaces the application's state with snapshot, and continues the store from it. During
// a mismatch the snapshot may also be of a stored height; the later blocks are then replayed.
func (e *Executor) RestoreSnapshot(ctx context.Context, snapshot Snapshot) error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	height := snapshot.Checkpoint.State.Height
	isStored := height <= e.config.Store.Height()
	switch {
	case e.failure != nil:
		return e.failure
	case e.isReady() && isStored:
		return fmt.Errorf("%w: snapshot has height %d", ErrStaleHeight, height)
	case e.isReady() && !e.hasCheckpointBarrier && !e.config.HasPredecessor && !e.hasBlocks():
		return errors.New("peers have pruned block 1, and ABCI allows no snapshot after InitChain; " +
			"restart the application and the node while those peers are reachable")
	}
	var err error
	if !isStored {
		err = e.config.Store.SaveRestoreTarget(snapshot.Checkpoint)
	}
	if err == nil {
		err = e.restoreApplication(ctx, snapshot)
	}
	switch {
	case errors.Is(err, ErrSnapshotRejected):
		return err
	case err == nil && isStored:
		return e.runHandshake(ctx, false)
	case err == nil:
		err = e.moveStore(snapshot.Checkpoint, snapshot.KeepsBlocks)
	}
	if err != nil {
		e.failure = fmt.Errorf("restore snapshot of height %d: %w", height, err)
		return e.failure
	}
	e.markReady()
	e.publishCheckpoint(snapshot.Checkpoint)
	return nil
}

func (e *Executor) restoreApplication(ctx context.Context, snapshot Snapshot) error {
	err := e.transferSnapshot(ctx, snapshot)
	for retryCount := 0; retryCount < maxRetryCount && errors.Is(err, errRetrySnapshot); retryCount++ {
		err = e.transferSnapshot(ctx, snapshot)
	}
	if err != nil {
		return err
	}
	state, previousHeight := snapshot.Checkpoint.State, e.State().Height
	if mismatch := e.GetMismatch(); mismatch != nil {
		previousHeight = mismatch.ApplicationHeight
	}
	info, err := e.queryApplicationInfo(ctx)
	switch {
	case err != nil:
		return err
	case info.LastBlockHeight == state.Height && bytes.Equal(info.LastBlockAppHash, state.AppHash):
		return nil
	case info.LastBlockHeight == previousHeight:
		return fmt.Errorf("%w: the application is still at height %d after the last chunk",
			ErrSnapshotRejected, previousHeight)
	}
	return fmt.Errorf("application is at height %d with hash %X, expected hash %X: %s",
		info.LastBlockHeight, info.LastBlockAppHash, state.AppHash, resynchronizationAdvice)
}

func (e *Executor) transferSnapshot(ctx context.Context, snapshot Snapshot) error {
	offer, err := e.config.Application.OfferSnapshot(ctx,
		&abci.RequestOfferSnapshot{Snapshot: snapshot.Description, AppHash: snapshot.Checkpoint.State.AppHash})
	switch {
	case err != nil:
		return fmt.Errorf("OfferSnapshot: %w", err)
	case offer.Result == abci.ResponseOfferSnapshot_ABORT:
		return fmt.Errorf("OfferSnapshot: %w", errAborted)
	case offer.Result == abci.ResponseOfferSnapshot_REJECT && !e.hasCheckpointBarrier:
		return fmt.Errorf("%w: OfferSnapshot returned REJECT; if the application cannot replace its state, restart it "+
			"with empty data", ErrSnapshotRejected)
	case offer.Result != abci.ResponseOfferSnapshot_ACCEPT:
		return fmt.Errorf("%w: OfferSnapshot returned %v", ErrSnapshotRejected, offer.Result)
	}
	for index := range snapshot.Description.Chunks {
		if err := e.applyChunksThrough(ctx, snapshot.Source, index); err != nil {
			return err
		}
	}
	return nil
}

// applyChunksThrough applies the chunk at lastIndex, and in ascending order those that the application asks for again.
func (e *Executor) applyChunksThrough(ctx context.Context, source ChunkSource, lastIndex uint32) error {
	pending, retryCount := []uint32{lastIndex}, 0
	for len(pending) > 0 && pending[0] <= lastIndex {
		index := pending[0]
		chunk, sender, err := source.FetchChunk(ctx, index)
		if err != nil {
			return fmt.Errorf("%w: fetch chunk %d: %w", ErrSnapshotRejected, index, err)
		}
		response, err := e.config.Application.ApplySnapshotChunk(ctx,
			&abci.RequestApplySnapshotChunk{Index: index, Chunk: chunk, Sender: sender})
		if err != nil {
			return fmt.Errorf("ApplySnapshotChunk %d: %w", index, err)
		}
		for _, rejected := range response.RejectSenders {
			source.RejectSender(rejected)
		}
		repeated := response.RefetchChunks
		switch response.Result {
		case abci.ResponseApplySnapshotChunk_ACCEPT:
		case abci.ResponseApplySnapshotChunk_RETRY:
			repeated = append(repeated, index)
		case abci.ResponseApplySnapshotChunk_RETRY_SNAPSHOT:
			return errRetrySnapshot
		case abci.ResponseApplySnapshotChunk_ABORT:
			return fmt.Errorf("ApplySnapshotChunk %d: %w", index, errAborted)
		default:
			return fmt.Errorf("%w: ApplySnapshotChunk %d returned %v", ErrSnapshotRejected, index, response.Result)
		}
		if len(repeated) > 0 && !slices.Contains(response.RejectSenders, sender) {
			retryCount++
		}
		if retryCount > maxRetryCount {
			return fmt.Errorf("%w: ApplySnapshotChunk %d asked for a retry %d times", ErrSnapshotRejected, index,
				retryCount)
		}
		pending = slices.Compact(slices.Sorted(slices.Values(append(pending[1:], repeated...))))
	}
	return nil
}
