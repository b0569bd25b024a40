package store

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/store/storepb"
)

// Checkpoint is the engine state after a block, with that block's commit, which is nil at genesis.
type Checkpoint struct {
	State  *chain.State
	Commit *chain.VoteGroup
}

func (checkpoint Checkpoint) getHeight() int64 {
	if checkpoint.State == nil {
		return 0
	}
	return checkpoint.State.Height
}

func (checkpoint Checkpoint) encodeRecord(pending []blockReference) []byte {
	wire := &storepb.Checkpoint{State: checkpoint.State.ToProto(), LastCommit: checkpoint.Commit.ToProto()}
	for _, reference := range pending {
		wire.PendingBlocks = append(wire.PendingBlocks, reference.toProto())
	}
	return encodeRecordPrefix(&storepb.Record{Checkpoint: wire}, nil)
}

func checkpointFromProto(wire *storepb.Checkpoint) (Checkpoint, error) {
	state, stateErr := chain.StateFromProto(wire.GetState())
	commit, commitErr := chain.OptionalVoteGroupFromProto(wire.GetLastCommit())
	return Checkpoint{State: state, Commit: commit}, errors.Join(stateErr, commitErr)
}

// blockReference locates the record that holds a block.
type blockReference struct {
	height  int64
	id      chain.BlockID
	segment uint64
	offset  int64
}

func (reference blockReference) toProto() *storepb.BlockReference {
	return &storepb.BlockReference{Height: reference.height, Id: reference.id.ToProto(), Segment: reference.segment, Offset: reference.offset}
}

func blockReferenceFromProto(wire *storepb.BlockReference) (blockReference, error) {
	id, err := chain.BlockIDFromProto(wire.GetId())
	return blockReference{height: wire.GetHeight(), id: id, segment: wire.GetSegment(), offset: wire.GetOffset()}, err
}

// SaveRestoreTarget durably records the checkpoint whose snapshot the application is about to
// restore. The application and the store cannot switch atomically; after a crash between the two,
// LoadRestoreTarget supplies the argument of the missing Reset.
func (store *Store) SaveRestoreTarget(checkpoint Checkpoint) error {
	return store.runWrite("save restore target", func() error {
		return store.directory.writeFileDurably(store.directory.getPath(restoreName), checkpoint.encodeRecord(nil))
	})
}

// LoadRestoreTarget returns the checkpoint of the last SaveRestoreTarget since a Reset, or ErrNotFound.
func (store *Store) LoadRestoreTarget() (Checkpoint, error) {
	item, err := readRecordFromFile(store.directory.fs, store.directory.getPath(restoreName), 0)
	if errors.Is(err, fs.ErrNotExist) {
		return Checkpoint{}, fmt.Errorf("restore target: %w", ErrNotFound)
	}
	if err != nil {
		return Checkpoint{}, err
	}
	return checkpointFromProto(item.GetCheckpoint())
}
