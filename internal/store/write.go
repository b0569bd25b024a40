package store

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	abci "github.com/cometbft/cometbft/abci/types"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/store/storepb"
)

// Entry is an executed block.
type Entry struct {
	Block *chain.Block
	// Encoded is written only if SaveBlock has not already done so.
	Encoded           []byte
	Commit            *chain.VoteGroup
	TransactionHashes []chain.Hash
	Results           *abci.ResponseFinalizeBlock
	// State is the state after the block.
	State *chain.State
	// DeferSync leaves the block volatile until the next Sync or durable write.
	DeferSync bool
}

// SaveBlock returns once the block is durable under id. It does nothing for a committed height.
func (store *Store) SaveBlock(height int64, id chain.BlockID, encoded []byte) error {
	return store.runWrite(fmt.Sprintf("save block %v of height %d", id, height), func() error {
		if height <= store.head.getHeight() {
			return nil
		}
		if _, err := store.appendBlock(height, id, encoded); err != nil {
			return err
		}
		return store.syncLog()
	})
}

// Sync makes every committed block durable.
func (store *Store) Sync() error { return store.runWrite("sync", store.syncLog) }

// CommitBlock appends the block after Height. Unless entry.DeferSync is set, readers see it only once it is durable.
func (store *Store) CommitBlock(entry Entry) error {
	height := entry.State.Height
	return store.runWrite(fmt.Sprintf("commit block %d", height), func() error {
		if height != store.head.getHeight()+1 {
			return fmt.Errorf("expected height %d", store.head.getHeight()+1)
		}
		reference, err := store.appendBlock(height, entry.State.LastBlockID, entry.Encoded)
		if err != nil {
			return err
		}
		commit, err := newCommitRecord(entry, reference)
		if err != nil {
			return err
		}
		offset, err := store.appendRecord(&storepb.Record{Commit: commit}, nil)
		if err == nil && !entry.DeferSync {
			err = store.syncLog()
		}
		if err != nil {
			return err
		}
		evictPrefix(store.file, store.syncedSize-cachedTailSize)
		active := store.getActiveSegment()
		active.mutex.Lock()
		active.index = active.index.withBlock(offset, reference.id.Hash, entry.TransactionHashes)
		active.mutex.Unlock()

		store.mutex.Lock()
		store.head = Checkpoint{State: entry.State, Commit: entry.Commit}
		store.dropPendingBlocks()
		store.mutex.Unlock()
		if store.fileSize < store.segmentSize && height-active.firstHeight+1 < maxSegmentCommits {
			return nil
		}
		return store.rotateSegment()
	})
}

func newCommitRecord(entry Entry, reference blockReference) (*storepb.Commit, error) {
	withoutTransactions := *entry.Block
	withoutTransactions.Transactions = nil
	summary, summaryErr := withoutTransactions.Encode()
	results, resultsErr := resultsToProto(entry.Results)
	commit := &storepb.Commit{
		Block: reference.toProto(), Commit: entry.Commit.ToProto(), Summary: summary, BlockSize: int64(len(entry.Encoded)),
		Results: results, ResultsHash: entry.State.LastResultsHash[:],
	}
	if entry.State.Height%stateInterval == 0 {
		commit.State = entry.State.ToProto()
	}
	return commit, errors.Join(summaryErr, resultsErr)
}

// Reset durably replaces the whole history with checkpoint: the genesis state, or that of a snapshot.
func (store *Store) Reset(checkpoint Checkpoint) error {
	return store.runWrite(fmt.Sprintf("reset to height %d", checkpoint.getHeight()), func() error {
		replaced := store.segments
		next := &segment{sequence: 1, firstHeight: checkpoint.getHeight() + 1}
		if len(replaced) > 0 {
			next.sequence = store.getActiveSegment().sequence + 2
		}
		if err := store.createSegment(next, checkpoint, nil); err != nil {
			return err
		}
		store.mutex.Lock()
		store.segments, store.pending, store.head, store.base = []*segment{next}, nil, checkpoint, next.firstHeight
		store.mutex.Unlock()
		return errors.Join(store.directory.removeSegments(replaced), store.directory.removeIfPresent(store.directory.getPath(restoreName)))
	})
}

// Prune raises Base to retainHeight, but not above Height, and removes the segments that only lower heights need.
func (store *Store) Prune(retainHeight int64) error {
	return store.runWrite(fmt.Sprintf("prune below height %d", retainHeight), func() error {
		base := max(store.base, min(retainHeight, store.head.getHeight()))
		removedCount := 0
		for removedCount+1 < len(store.segments) && store.segments[removedCount+1].firstHeight <= base {
			segmentBase, err := store.loadBaseHeight(store.segments[removedCount+1])
			if err != nil {
				return err
			}
			if segmentBase > base {
				break
			}
			removedCount++
		}
		removed := store.segments[:removedCount]
		store.mutex.Lock()
		store.base = base
		if removedCount > 0 {
			store.segments = slices.Clone(store.segments[removedCount:])
		}
		store.mutex.Unlock()
		return store.directory.removeSegments(removed)
	})
}

// runWrite runs one operation. After a failure the file's content is unknown, so all later ones are refused.
func (store *Store) runWrite(operation string, write func() error) error {
	store.writeMutex.Lock()
	defer store.writeMutex.Unlock()
	if store.failure == nil {
		if err := write(); err != nil {
			store.failure = fmt.Errorf("block store: %s: %w", operation, err)
		}
	}
	return store.failure
}

func (store *Store) getActiveSegment() *segment { return store.segments[len(store.segments)-1] }

func (store *Store) appendBlock(height int64, id chain.BlockID, encoded []byte) (blockReference, error) {
	if reference, found := store.findPendingBlock(height, id); found {
		return reference, nil
	}
	// A height that takes many rounds fills a segment without any commit.
	if store.fileSize >= 2*store.segmentSize {
		if err := store.rotateSegment(); err != nil {
			return blockReference{}, err
		}
	}
	offset, err := store.appendRecord(&storepb.Record{Block: blockReference{height: height, id: id}.toProto()}, encoded)
	if err != nil {
		return blockReference{}, err
	}
	reference := blockReference{height: height, id: id, segment: store.getActiveSegment().sequence, offset: offset}
	store.mutex.Lock()
	defer store.mutex.Unlock()
	store.pending = append(store.pending, reference)
	return reference, nil
}

// appendRecord uses WriteAt because vfs.File.Write may modify its argument.
func (store *Store) appendRecord(fields *storepb.Record, body []byte) (int64, error) {
	if store.file == nil {
		return 0, errors.New("store has no genesis state")
	}
	offset, prefix := store.fileSize, encodeRecordPrefix(fields, body)
	if size := len(prefix) + len(body); size > maxRecordSize {
		return 0, fmt.Errorf("record has %d bytes, limit is %d", size, maxRecordSize)
	}
	_, err := store.file.WriteAt(prefix, offset)
	if err == nil && len(body) > 0 {
		_, err = store.file.WriteAt(body, offset+int64(len(prefix)))
	}
	store.fileSize += int64(len(prefix) + len(body))
	return offset, err
}

func (store *Store) syncLog() error {
	if store.syncedSize == store.fileSize {
		return nil
	}
	store.syncedSize = store.fileSize
	return store.file.SyncData()
}

func (store *Store) closeFile() error {
	file := store.file
	if file == nil {
		return nil
	}
	store.file = nil
	return file.Close()
}

// rotateSegment ends the active segment and starts the next.
func (store *Store) rotateSegment() error {
	if err := store.syncLog(); err != nil {
		return err
	}
	sealed := store.getActiveSegment()
	next := &segment{sequence: sealed.sequence + 1, firstHeight: store.head.getHeight() + 1}
	if err := store.createSegment(next, store.head, store.pending); err != nil {
		return err
	}
	store.mutex.Lock()
	store.segments = append(store.segments, next)
	store.mutex.Unlock()

	sealed.mutex.Lock()
	defer sealed.mutex.Unlock()
	if sealed.index == nil {
		return nil
	}
	var err error
	sealed.index, err = store.writeIndexFile(sealed, sealed.index)
	return err
}

// createSegment makes item durable with its checkpoint, and directs later appends to it.
func (store *Store) createSegment(item *segment, checkpoint Checkpoint, pending []blockReference) error {
	content, path := checkpoint.encodeRecord(pending), store.directory.getSegmentPath(item)
	if err := store.closeFile(); err != nil {
		return err
	}
	store.fileSize, store.syncedSize = int64(len(content)), int64(len(content))
	if err := store.directory.writeFileDurably(path, content); err != nil {
		return err
	}
	item.index = &segmentIndex{}
	file, err := store.directory.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err == nil {
		store.file = file
	}
	return err
}
