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

func (c Checkpoint) getHeight() int64 {
	if c.State == nil {
		return 0
	}
	return c.State.Height
}

func (c Checkpoint) encodeRecord(version uint32, base int64, pending []blockReference) []byte {
	wire := &storepb.Checkpoint{State: c.State.ToProto(), LastCommit: c.Commit.ToProto()}
	for _, reference := range pending {
		wire.PendingBlocks = append(wire.PendingBlocks, reference.toProto())
	}
	return encodeRecord(version, &storepb.Record{Checkpoint: wire, Base: base}, nil)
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

func (r blockReference) toProto() *storepb.BlockReference {
	return &storepb.BlockReference{Height: r.height, Id: r.id.ToProto(), Segment: r.segment, Offset: r.offset}
}

func blockReferenceFromProto(wire *storepb.BlockReference) (blockReference, error) {
	id, err := chain.BlockIDFromProto(wire.GetId())
	return blockReference{height: wire.GetHeight(), id: id, segment: wire.GetSegment(), offset: wire.GetOffset()}, err
}

// SaveRestoreTarget durably records the checkpoint whose snapshot the application is about to
// restore. The application and the store cannot switch atomically; after a crash between the two,
// LoadRestoreTarget supplies the argument of the missing Reset.
func (s *Store) SaveRestoreTarget(checkpoint Checkpoint) error {
	return s.saveCheckpoint(restoreName, checkpoint)
}

// LoadRestoreTarget returns the checkpoint of the last SaveRestoreTarget since a Reset, or ErrNotFound.
func (s *Store) LoadRestoreTarget() (Checkpoint, error) { return s.loadCheckpoint(restoreName) }

// SaveConfirmedHead durably records that all later blocks are unconfirmed, until RemoveConfirmedHead.
func (s *Store) SaveConfirmedHead() error { return s.saveCheckpoint(confirmedName, s.Head()) }

// LoadConfirmedHead returns the head at the time of SaveConfirmedHead, or ErrNotFound.
func (s *Store) LoadConfirmedHead() (Checkpoint, error) { return s.loadCheckpoint(confirmedName) }

// RemoveConfirmedHead durably confirms all blocks.
func (s *Store) RemoveConfirmedHead() error {
	return s.runWrite("remove "+confirmedName, func() error { return s.directory.removeFileDurably(confirmedName) })
}

func (s *Store) saveCheckpoint(name string, checkpoint Checkpoint) error {
	return s.runWrite("save "+name, func() error {
		return s.directory.writeFileDurably(name, checkpoint.encodeRecord(restoreFormatVersion, 0, nil))
	})
}

func (s *Store) loadCheckpoint(name string) (Checkpoint, error) {
	item, err := s.directory.readRecord(name, restoreFormatVersion, 0)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, errInvalidRecord) {
		return Checkpoint{}, fmt.Errorf("file %s: %w", name, ErrNotFound)
	}
	if err != nil {
		return Checkpoint{}, err
	}
	return checkpointFromProto(item.GetCheckpoint())
}
