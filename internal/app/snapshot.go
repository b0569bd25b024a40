package app

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"

	abcitypes "github.com/cometbft/cometbft/abci/types"
)

const (
	snapshotChunkSize = 1 << 20
	// maxSnapshotChunks bounds what a peer can make this node buffer before the
	// hash is checked. It is enough for 14 million accounts.
	maxSnapshotChunks = 512
)

// snapshotRestore is a snapshot whose chunks are arriving in order.
type snapshotRestore struct {
	height       int64
	appHash      []byte
	chunkCount   uint32
	nextChunk    uint32
	encodedState []byte
}

// ListSnapshots offers the checkpoints. A snapshot's hash is the application hash.
func (application *Application) ListSnapshots(context.Context, *abcitypes.RequestListSnapshots) (*abcitypes.ResponseListSnapshots, error) {
	response := &abcitypes.ResponseListSnapshots{}
	for _, entry := range application.checkpoints.listCheckpoints() {
		response.Snapshots = append(response.Snapshots, &abcitypes.Snapshot{
			Height: uint64(entry.height),
			Format: stateFormat,
			Chunks: uint32((entry.stateSize + snapshotChunkSize - 1) / snapshotChunkSize),
			Hash:   entry.appHash,
		})
	}
	return response, nil
}

// LoadSnapshotChunk returns a chunk, or an empty one if it does not exist.
func (application *Application) LoadSnapshotChunk(_ context.Context, request *abcitypes.RequestLoadSnapshotChunk) (*abcitypes.ResponseLoadSnapshotChunk, error) {
	offset := int64(request.Chunk) * snapshotChunkSize
	for _, entry := range application.checkpoints.listCheckpoints() {
		if uint64(entry.height) != request.Height || request.Format != stateFormat || offset >= entry.stateSize {
			continue
		}
		chunk, err := application.checkpoints.readRange(entry.height, sha256.Size+offset, min(snapshotChunkSize, entry.stateSize-offset))
		if errors.Is(err, fs.ErrNotExist) {
			break // pruned since it was listed
		}
		return &abcitypes.ResponseLoadSnapshotChunk{Chunk: chunk}, err
	}
	return &abcitypes.ResponseLoadSnapshotChunk{}, nil
}

// OfferSnapshot starts a restore, and abandons any earlier one.
func (application *Application) OfferSnapshot(_ context.Context, request *abcitypes.RequestOfferSnapshot) (*abcitypes.ResponseOfferSnapshot, error) {
	application.restoreMutex.Lock()
	defer application.restoreMutex.Unlock()
	application.restore = nil
	snapshot := request.Snapshot
	switch {
	case snapshot.GetFormat() != stateFormat:
		return &abcitypes.ResponseOfferSnapshot{Result: abcitypes.ResponseOfferSnapshot_REJECT_FORMAT}, nil
	case snapshot.Chunks == 0 || snapshot.Chunks > maxSnapshotChunks:
		return &abcitypes.ResponseOfferSnapshot{Result: abcitypes.ResponseOfferSnapshot_REJECT}, nil
	}
	application.restore = &snapshotRestore{height: int64(snapshot.Height), appHash: request.AppHash, chunkCount: snapshot.Chunks}
	return &abcitypes.ResponseOfferSnapshot{Result: abcitypes.ResponseOfferSnapshot_ACCEPT}, nil
}

// ApplySnapshotChunk buffers a chunk. After the last one it verifies the state
// against the trusted hash, makes it durable and replaces the current state.
func (application *Application) ApplySnapshotChunk(_ context.Context, request *abcitypes.RequestApplySnapshotChunk) (*abcitypes.ResponseApplySnapshotChunk, error) {
	application.restoreMutex.Lock()
	defer application.restoreMutex.Unlock()
	accepted := &abcitypes.ResponseApplySnapshotChunk{Result: abcitypes.ResponseApplySnapshotChunk_ACCEPT}
	rejected := &abcitypes.ResponseApplySnapshotChunk{Result: abcitypes.ResponseApplySnapshotChunk_REJECT_SNAPSHOT}
	restore := application.restore
	application.restore = nil
	if restore == nil || request.Index != restore.nextChunk || len(request.Chunk) > snapshotChunkSize {
		return rejected, nil
	}
	restore.encodedState = append(restore.encodedState, request.Chunk...)
	if restore.nextChunk++; restore.nextChunk < restore.chunkCount {
		application.restore = restore
		return accepted, nil
	}
	restored, err := decodeState(restore.encodedState, restore.appHash)
	if err != nil || restored.Height != restore.height {
		application.checkpoints.logger.Warn("rejecting snapshot", "height", restore.height, "error", err)
		return rejected, nil
	}
	if err := application.checkpoints.replaceCheckpoints(restored, restore.appHash); err != nil {
		return nil, fmt.Errorf("store snapshot of height %d: %w", restore.height, err)
	}
	application.replaceState(restored)
	return accepted, nil
}
