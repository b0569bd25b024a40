package store

import (
	"errors"
	"fmt"

	abci "github.com/cometbft/cometbft/abci/types"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/platform/virtual"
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
	EventStatus       EventStatus
	// State is the state after the block.
	State *chain.State
	// DeferSync leaves the block volatile until the next Sync or durable write.
	DeferSync bool
}

// SaveBlock returns once the block is durable under id. It does nothing for a committed height.
func (s *Store) SaveBlock(height int64, id chain.BlockID, encoded []byte) error {
	return s.runWrite(fmt.Sprintf("save block %v of height %d", id, height), func() error {
		if height <= s.head.getHeight() {
			return nil
		}
		if _, err := s.appendBlock(height, id, encoded); err != nil {
			return err
		}
		return s.syncLog()
	})
}

// Sync makes every committed block durable.
func (s *Store) Sync() error { return s.runWrite("sync", s.syncLog) }

// CommitBlock appends the block after Height. Unless entry.DeferSync is set, readers see it only once it is durable.
func (s *Store) CommitBlock(entry Entry) error {
	height := entry.State.Height
	return s.runWrite(fmt.Sprintf("commit block %d", height), func() error {
		if height != s.head.getHeight()+1 {
			return fmt.Errorf("expected height %d", s.head.getHeight()+1)
		}
		reference, err := s.appendBlock(height, entry.State.LastBlockID, entry.Encoded)
		if err != nil {
			return err
		}
		commit, err := newCommitRecord(entry, reference)
		if err != nil {
			return err
		}
		offset, err := s.appendRecord(&storepb.Record{Commit: commit}, nil)
		if err == nil && !entry.DeferSync {
			err = s.syncLog()
		}
		if err != nil {
			return err
		}
		virtual.Charge(virtual.HashedTransaction, len(entry.Block.Transactions)) // The index hashes each nonce.
		active := s.getActiveSegment()
		active.mutex.Lock()
		active.index = active.index.withBlock(offset, reference.id.Hash, entry.Block.Transactions, entry.TransactionHashes)
		active.mutex.Unlock()

		s.mutex.Lock()
		s.head = Checkpoint{State: entry.State, Commit: entry.Commit}
		s.dropPendingBlocks()
		if entry.EventStatus.IsUnconfirmed {
			s.recordUnconfirmedEvents(active, height)
		}
		s.mutex.Unlock()
		s.evictOldSegment(height)
		if s.fileSize < s.segmentSize && height-active.firstHeight+1 < maxSegmentCommits {
			return nil
		}
		return s.rotateSegment()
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
		HasUnconfirmedEvents: entry.EventStatus.IsUnconfirmed, EventSource: entry.EventStatus.Source,
	}
	if entry.State.Height%stateInterval == 0 {
		commit.State = entry.State.ToProto()
	}
	return commit, errors.Join(summaryErr, resultsErr)
}

// runWrite runs one operation. After a failure the file's content is unknown, so all later ones are refused.
func (s *Store) runWrite(operation string, write func() error) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.failure == nil {
		if err := write(); err != nil {
			s.failure = fmt.Errorf("%w: %s: %w", ErrWriteFailed, operation, err)
		}
	}
	return s.failure
}

func (s *Store) getActiveSegment() *segment { return s.segments[len(s.segments)-1] }

// isPendingBlockIntact reads only a block that precedes the active segment, and so may precede this process.
func (s *Store) isPendingBlockIntact(reference blockReference) bool {
	if reference.segment == s.getActiveSegment().sequence {
		return true
	}
	_, err := s.readBlock(s.findSegmentBySequence(reference.segment), reference)
	return err == nil
}

func (s *Store) appendBlock(height int64, id chain.BlockID, encoded []byte) (blockReference, error) {
	if reference, found := s.findPendingBlock(height, id); found && s.isPendingBlockIntact(reference) {
		return reference, nil
	}
	// A height that takes many rounds fills a segment without any commit.
	if s.fileSize >= 2*s.segmentSize {
		if err := s.rotateSegment(); err != nil {
			return blockReference{}, err
		}
	}
	offset, err := s.appendRecord(&storepb.Record{Block: blockReference{height: height, id: id}.toProto()}, encoded)
	if err != nil {
		return blockReference{}, err
	}
	reference := blockReference{height: height, id: id, segment: s.getActiveSegment().sequence, offset: offset}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.addPendingBlock(reference)
	return reference, nil
}

// appendRecord uses WriteAt because vfs.File.Write may modify its argument.
func (s *Store) appendRecord(fields *storepb.Record, body []byte) (int64, error) {
	if s.file == nil {
		return 0, errors.New("store has no genesis state")
	}
	fields.SyncedSize = s.syncedSize
	offset, prefix := s.fileSize, encodeRecordPrefix(segmentFormatVersion, fields, body)
	if size := len(prefix) + len(body); size > maxRecordSize {
		return 0, fmt.Errorf("record has %d bytes, limit is %d", size, maxRecordSize)
	}
	_, err := s.file.WriteAt(prefix, offset)
	if err == nil && len(body) > 0 {
		_, err = s.file.WriteAt(body, offset+int64(len(prefix)))
	}
	s.fileSize += int64(len(prefix) + len(body))
	return offset, err
}

func (s *Store) syncLog() error {
	if s.syncedSize == s.fileSize {
		return nil
	}
	s.syncedSize = s.fileSize
	return s.file.SyncData()
}

func (s *Store) closeFile() error {
	file := s.file
	if file == nil {
		return nil
	}
	s.file = nil
	return file.Close()
}
