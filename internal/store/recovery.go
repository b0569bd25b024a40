package store

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/store/storepb"
)

// recoverLog rebuilds the head and the pending blocks from the last segment. The log ends at the
// first invalid record: whatever followed it was either never synced or can be fetched from peers.
// Appends go to a new segment, so that no old byte can ever follow a new record.
func (store *Store) recoverLog() error {
	var err error
	if store.segments, err = store.directory.listSegments(); err != nil || len(store.segments) == 0 {
		return err
	}
	last := store.getActiveSegment()
	path := store.directory.getSegmentPath(last)
	// A killed process leaves writes that are readable but not yet durable.
	if store.file, err = store.directory.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified); err != nil {
		return err
	}
	if err := store.file.SyncData(); err != nil {
		return err
	}
	err = withRecordReader(store.directory.fs, path, func(reader recordReader) error {
		_, err := reader.scanRecords(func(offset int64, item record) error { return store.replayRecord(last, offset, item) })
		return err
	})
	if err != nil {
		return err
	}
	if store.head.State == nil {
		return fmt.Errorf("first record of %s is damaged; empty the node's data directory to catch up from peers", path)
	}
	if store.base, err = store.loadBaseHeight(store.segments[0]); err != nil {
		return err
	}
	return store.rotateSegment()
}

func (store *Store) replayRecord(source *segment, offset int64, item record) error {
	var err error
	switch {
	case offset == 0:
		store.head, err = checkpointFromProto(item.GetCheckpoint())
		for _, wire := range item.GetCheckpoint().GetPendingBlocks() {
			err = errors.Join(err, store.replayPendingBlock(wire))
		}
	case item.GetBlock() != nil:
		item.Block.Segment, item.Block.Offset = source.sequence, offset
		err = store.replayPendingBlock(item.GetBlock())
	default:
		if store.head.State, err = advanceState(store.head.State, item.GetCommit()); err != nil {
			return err
		}
		store.head.Commit, err = chain.VoteGroupFromProto(item.GetCommit().GetCommit())
		store.dropPendingBlocks()
	}
	return err
}

func (store *Store) replayPendingBlock(wire *storepb.BlockReference) error {
	reference, err := blockReferenceFromProto(wire)
	store.pending = append(store.pending, reference)
	return err
}

// loadBaseHeight returns segment.baseHeight. A block that was pending when the segment began lies in an earlier one.
func (store *Store) loadBaseHeight(item *segment) (int64, error) {
	item.mutex.Lock()
	defer item.mutex.Unlock()
	if item.baseHeight == 0 {
		first, err := readRecordFromFile(store.directory.fs, store.directory.getSegmentPath(item), 0)
		if err != nil {
			return 0, err
		}
		item.baseHeight = item.firstHeight
		for _, reference := range first.GetCheckpoint().GetPendingBlocks() {
			item.baseHeight = max(item.baseHeight, reference.GetHeight()+1)
		}
	}
	return item.baseHeight, nil
}
