package execution

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	abci "github.com/cometbft/cometbft/abci/types"

	"github.com/haltsafe/haltsafe/internal/store"
)

// maxChunkAttempts bounds how often the application may ask for the same chunk again.
const maxChunkAttempts = 3

// ErrSnapshotRejected means that a snapshot was not restored, and that another one may be tried.
var ErrSnapshotRejected = errors.New("snapshot was not restored")

// Snapshot is an application snapshot with the engine state of its height.
type Snapshot struct {
	// Checkpoint has been verified by the caller.
	Checkpoint  store.Checkpoint
	Description *abci.Snapshot
	Sender      string
	// FetchChunk returns unverified content.
	FetchChunk func(ctx context.Context, index uint32) ([]byte, error)
}

// RestoreSnapshot replaces the application's state and the block history with snapshot.
func (executor *Executor) RestoreSnapshot(ctx context.Context, snapshot Snapshot) error {
	executor.mutex.Lock()
	defer executor.mutex.Unlock()
	state := snapshot.Checkpoint.State
	if _, err := executor.getStateBefore(min(state.Height, executor.State().Height+1)); err != nil {
		return err
	}
	err := executor.config.Store.SaveRestoreTarget(snapshot.Checkpoint)
	if err == nil {
		err = executor.restoreApplication(ctx, snapshot)
	}
	if errors.Is(err, ErrSnapshotRejected) {
		return err
	}
	if err == nil {
		err = executor.config.Store.Reset(snapshot.Checkpoint)
	}
	if err != nil {
		executor.failure = fmt.Errorf("restore snapshot of height %d: %w", state.Height, err)
		return executor.failure
	}
	executor.publishCommit(&Committed{State: state, Commit: snapshot.Checkpoint.Commit, ID: state.LastBlockID})
	return nil
}

func (executor *Executor) restoreApplication(ctx context.Context, snapshot Snapshot) error {
	state := snapshot.Checkpoint.State
	offer, err := executor.config.Application.OfferSnapshot(ctx, &abci.RequestOfferSnapshot{Snapshot: snapshot.Description, AppHash: state.AppHash})
	if err != nil {
		return fmt.Errorf("OfferSnapshot: %w", err)
	}
	if offer.Result != abci.ResponseOfferSnapshot_ACCEPT {
		return fmt.Errorf("%w: OfferSnapshot returned %v", ErrSnapshotRejected, offer.Result)
	}
	for index := range snapshot.Description.Chunks {
		if err := executor.restoreChunk(ctx, snapshot, index); err != nil {
			return err
		}
	}
	info, err := executor.queryApplicationInfo(ctx)
	switch {
	case err != nil:
		return err
	case info.LastBlockHeight == state.Height && bytes.Equal(info.LastBlockAppHash, state.AppHash):
		return nil
	case info.LastBlockHeight == executor.State().Height:
		return fmt.Errorf("%w: the application is still at height %d after the last chunk", ErrSnapshotRejected, info.LastBlockHeight)
	}
	return fmt.Errorf("application is at height %d with hash %X, expected hash %X: %s", info.LastBlockHeight, info.LastBlockAppHash, state.AppHash, resynchronizationAdvice)
}

func (executor *Executor) restoreChunk(ctx context.Context, snapshot Snapshot, index uint32) error {
	for attempt := 1; ; attempt++ {
		chunk, err := snapshot.FetchChunk(ctx, index)
		if err != nil {
			return fmt.Errorf("%w: fetch chunk %d: %w", ErrSnapshotRejected, index, err)
		}
		response, err := executor.config.Application.ApplySnapshotChunk(ctx, &abci.RequestApplySnapshotChunk{Index: index, Chunk: chunk, Sender: snapshot.Sender})
		switch {
		case err != nil:
			return fmt.Errorf("ApplySnapshotChunk %d: %w", index, err)
		case response.Result == abci.ResponseApplySnapshotChunk_ACCEPT && len(response.RefetchChunks) == 0:
			return nil
		case response.Result != abci.ResponseApplySnapshotChunk_RETRY || attempt == maxChunkAttempts:
			return fmt.Errorf("%w: ApplySnapshotChunk %d returned %v", ErrSnapshotRejected, index, response.Result)
		}
	}
}
