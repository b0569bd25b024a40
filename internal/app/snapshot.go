package app

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"

	abcitypes "github.com/cometbft/cometbft/abci/types"
)

// snapshotFormat versions what peers exchange. In format 2 the metadata is the manifest.
const snapshotFormat = 2

// PinSnapshots implements fastpath.SnapshotPinner.
func (a *Application) PinSnapshots(heights []int64) {
	a.checkpoints.setPinnedHeights(heights)
}

// ListSnapshots offers the checkpoints after genesis. A snapshot's hash is the application hash.
func (a *Application) ListSnapshots(
	context.Context, *abcitypes.RequestListSnapshots,
) (*abcitypes.ResponseListSnapshots, error) {
	response := &abcitypes.ResponseListSnapshots{}
	for _, entry := range a.checkpoints.listCheckpoints() {
		if entry.header.Height > 0 {
			response.Snapshots = append(response.Snapshots, &abcitypes.Snapshot{
				Height: uint64(entry.header.Height), Format: snapshotFormat, Chunks: uint32(entry.countChunks()),
				Hash: entry.computeHash(), Metadata: entry.encode(),
			})
		}
	}
	return response, nil
}

// LoadSnapshotChunk returns a chunk, or an empty one if it does not exist or is damaged.
func (a *Application) LoadSnapshotChunk(
	_ context.Context, request *abcitypes.RequestLoadSnapshotChunk,
) (*abcitypes.ResponseLoadSnapshotChunk, error) {
	for _, entry := range a.checkpoints.listCheckpoints() {
		height, index := entry.header.Height, int(request.Chunk)
		if uint64(height) != request.Height || request.Format != snapshotFormat || index >= entry.countChunks() {
			continue
		}
		chunk, err := readCheckpointFile(a.checkpoints, height, func(file *io.SectionReader) ([]byte, error) {
			return entry.readChunk(file, index)
		})
		if errors.Is(err, fs.ErrNotExist) {
			break // pruned since it was listed
		}
		return &abcitypes.ResponseLoadSnapshotChunk{Chunk: chunk}, err
	}
	return &abcitypes.ResponseLoadSnapshotChunk{}, nil
}

// OfferSnapshot starts a restore if the manifest matches the trusted hash, and abandons any earlier one.
func (a *Application) OfferSnapshot(
	_ context.Context, request *abcitypes.RequestOfferSnapshot,
) (*abcitypes.ResponseOfferSnapshot, error) {
	a.restoreMutex.Lock()
	defer a.restoreMutex.Unlock()
	a.restore = nil
	snapshot := request.Snapshot
	if snapshot.GetFormat() != snapshotFormat {
		return &abcitypes.ResponseOfferSnapshot{Result: abcitypes.ResponseOfferSnapshot_REJECT_FORMAT}, nil
	}
	offered, err := decodeManifest(snapshot.Metadata, request.AppHash)
	if err != nil || uint64(offered.header.Height) != snapshot.Height || offered.countChunks() != int(snapshot.Chunks) {
		a.checkpoints.logger.Warn("rejecting snapshot", "height", snapshot.Height, "error", err)
		return &abcitypes.ResponseOfferSnapshot{Result: abcitypes.ResponseOfferSnapshot_REJECT}, nil
	}
	a.restore = newStateBuilder(offered)
	return &abcitypes.ResponseOfferSnapshot{Result: abcitypes.ResponseOfferSnapshot_ACCEPT}, nil
}

// ApplySnapshotChunk verifies a chunk and adds it to the new state. After the last one it makes that
// state durable and replaces the current one.
func (a *Application) ApplySnapshotChunk(
	_ context.Context, request *abcitypes.RequestApplySnapshotChunk,
) (*abcitypes.ResponseApplySnapshotChunk, error) {
	type response = abcitypes.ResponseApplySnapshotChunk
	a.restoreMutex.Lock()
	defer a.restoreMutex.Unlock()
	restore := a.restore
	if restore == nil || int(request.Index) != restore.nextChunk || restore.nextChunk == restore.countChunks() {
		return &response{Result: abcitypes.ResponseApplySnapshotChunk_REJECT_SNAPSHOT}, nil
	}
	if restore.verifyChunk(restore.nextChunk, request.Chunk) != nil {
		return &response{
			Result:        abcitypes.ResponseApplySnapshotChunk_RETRY,
			RefetchChunks: []uint32{request.Index}, RejectSenders: []string{request.Sender},
		}, nil
	}
	if err := restore.addChunk(request.Chunk); err != nil {
		return nil, fmt.Errorf("load snapshot chunk %d: %w", request.Index, err)
	}
	if restore.nextChunk == restore.countChunks() {
		a.restore = nil
		if err := a.checkpoints.replaceCheckpoints(restore.state); err != nil {
			return nil, fmt.Errorf("store snapshot of height %d: %w", restore.header.Height, err)
		}
		a.replaceState(restore.state)
	}
	return &response{Result: abcitypes.ResponseApplySnapshotChunk_ACCEPT}, nil
}
