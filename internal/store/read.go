package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sort"

	abci "github.com/cometbft/cometbft/abci/types"
	cmttypes "github.com/cometbft/cometbft/types"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/platform/virtual"
	"github.com/haltsafe/haltsafe/internal/store/storepb"
)

// BlockMeta describes a committed block without its transactions.
type BlockMeta struct {
	ID                     chain.BlockID
	Header                 cmttypes.Header
	Size, TransactionCount int
	// LastCommit is the canonical commit of the previous height, and nil in the first block.
	LastCommit *chain.VoteGroup
}

// LoadEncodedBlock returns the pending or committed block with id. A damaged pending block is not found.
func (s *Store) LoadEncodedBlock(height int64, id chain.BlockID) ([]byte, error) {
	if reference, found := s.findPendingBlock(height, id); found {
		if encoded, err := s.readBlock(s.findSegmentBySequence(reference.segment), reference); !isDamage(err) {
			return encoded, err
		}
	}
	commit, err := s.readCommitRecord(height)
	if err != nil {
		return nil, err
	}
	if committedID, _ := chain.BlockIDFromProto(commit.GetBlock().GetId()); committedID != id {
		return nil, fmt.Errorf("block %v of height %d: %w", id, height, ErrNotFound)
	}
	encoded, _, err := s.readEncodedBlock(commit)
	return encoded, err
}

// LoadBlock returns the committed block of height.
func (s *Store) LoadBlock(height int64) (*chain.Block, chain.BlockID, error) {
	commit, err := s.readCommitRecord(height)
	if err != nil {
		return nil, chain.BlockID{}, err
	}
	return s.readCommittedBlock(commit)
}

// LoadBlockSummary returns the committed block of height without its transactions.
func (s *Store) LoadBlockSummary(height int64) (*chain.Block, chain.BlockID, error) {
	commit, err := s.readCommitRecord(height)
	if err != nil {
		return nil, chain.BlockID{}, err
	}
	return decodeSummary(commit.Commit)
}

// LoadBlockMeta describes the committed block of height. It does not read the transactions.
func (s *Store) LoadBlockMeta(height int64) (*BlockMeta, error) {
	commit, err := s.readCommitRecord(height)
	if err != nil {
		return nil, err
	}
	summary, id, err := decodeSummary(commit.Commit)
	if err != nil {
		return nil, err
	}
	return &BlockMeta{
		ID: id, Header: summary.Header, LastCommit: summary.LastCommit,
		Size: int(commit.GetBlockSize()), TransactionCount: len(commit.GetResults().GetResultIndexes()),
	}, nil
}

// LoadCommit returns the commit on which this node applied height. The next block may record another one.
func (s *Store) LoadCommit(height int64) (*chain.VoteGroup, error) {
	if head := s.Head(); head.Commit != nil && head.Commit.Height == height {
		return head.Commit, nil
	}
	commit, err := s.readCommitRecord(height)
	if err != nil {
		return nil, err
	}
	return chain.VoteGroupFromProto(commit.GetCommit())
}

// LoadResults returns the application's response for height, without unconfirmed events. Equal transaction results may
// share a pointer.
func (s *Store) LoadResults(height int64) (*abci.ResponseFinalizeBlock, error) {
	results, _, err := s.LoadConfirmedResults(height)
	return results, err
}

// IsExecutedAfterFirstRelease reports whether this node computed the results of height itself, with a release that
// stores all events.
func (s *Store) IsExecutedAfterFirstRelease(height int64) (bool, error) {
	commit, err := s.readCommitRecord(height)
	return err == nil && commit.version > 1 && !commit.source.isRepair, err
}

// commitRecord is a commit with the segment that holds it.
type commitRecord struct {
	*storepb.Commit
	source  *segment
	version uint32
}

func (s *Store) checkRetained(height int64) error {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	switch {
	case height < s.base:
		return fmt.Errorf("height %d is below the lowest retained height %d: %w", height, s.base, ErrPruned)
	case height > s.head.getHeight():
		return fmt.Errorf("height %d is above the committed height %d: %w", height, s.head.getHeight(), ErrNotFound)
	}
	return nil
}

// findSegment returns the segment that is responsible for height, or nil.
func (s *Store) findSegment(height int64) *segment {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, item := range slices.Backward(s.repairs) {
		if item.firstHeight <= height && height <= item.lastHeight.Load() {
			return item
		}
	}
	index := sort.Search(len(s.segments), func(index int) bool { return s.segments[index].lastHeight.Load() >= height })
	if index == len(s.segments) || height < s.segments[index].firstHeight {
		return nil
	}
	return s.segments[index]
}

func (s *Store) findSegmentBySequence(sequence uint64) *segment {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	index, found := sort.Find(len(s.segments), func(index int) int {
		return cmp.Compare(sequence, s.segments[index].sequence)
	})
	if !found {
		return nil
	}
	return s.segments[index]
}

// readSegmentRecord accepts a nil segment.
func (s *Store) readSegmentRecord(item *segment, offset int64) (record, error) {
	if item == nil {
		return record{}, fmt.Errorf("segment in %s: %w", s.directory.path, fs.ErrNotExist)
	}
	return s.directory.readRecord(item.name, segmentFormatVersion, offset)
}

func (s *Store) readCommitRecord(height int64) (commitRecord, error) {
	if err := s.checkRetained(height); err != nil {
		return commitRecord{}, err
	}
	source := s.findSegment(height)
	commit, err := s.readCommitFrom(source, height)
	if commit.GetHasUnconfirmedEvents() {
		s.mutex.Lock()
		s.recordUnconfirmedEvents(source, height)
		s.mutex.Unlock()
	}
	return commit, s.handleReadError(source, height, err)
}

func (s *Store) readCommitFrom(item *segment, height int64) (commitRecord, error) {
	var offset int64
	if item != nil {
		index, err := s.loadIndex(item, nil)
		if err != nil {
			return commitRecord{}, err
		}
		if height-item.firstHeight >= int64(len(index.commitOffsets)) {
			return commitRecord{}, fmt.Errorf("%w: %s ends before height %d", errInvalidRecord, item.name, height)
		}
		offset = index.commitOffsets[height-item.firstHeight]
	}
	found, err := s.readSegmentRecord(item, offset)
	if err != nil {
		return commitRecord{}, err
	}
	if actual := found.GetCommit().GetBlock().GetHeight(); actual != height {
		return commitRecord{}, fmt.Errorf("%w: index of %s leads to height %d, expected %d", errInvalidRecord,
			item.name, actual, height)
	}
	return commitRecord{found.GetCommit(), item, found.version}, nil
}

func (s *Store) readCommittedBlock(commit commitRecord) (*chain.Block, chain.BlockID, error) {
	encoded, id, err := s.readEncodedBlock(commit)
	if err != nil {
		return nil, id, err
	}
	block, err := chain.DecodeBlock(virtual.ShareReadOnly(encoded))
	return block, id, err
}

func (s *Store) readEncodedBlock(commit commitRecord) ([]byte, chain.BlockID, error) {
	reference, err := blockReferenceFromProto(commit.GetBlock())
	if err != nil {
		return nil, reference.id, err
	}
	holder := commit.source
	if !holder.isRepair {
		holder = s.findSegmentBySequence(reference.segment)
	}
	encoded, err := s.readBlock(holder, reference)
	return encoded, reference.id, s.handleReadError(commit.source, reference.height, err)
}

func (s *Store) readBlock(holder *segment, reference blockReference) ([]byte, error) {
	found, err := s.readSegmentRecord(holder, reference.offset)
	if err != nil {
		return nil, err
	}
	if id, _ := chain.BlockIDFromProto(found.GetBlock().GetId()); id != reference.id {
		return nil, fmt.Errorf("%w: %s has block %v at offset %d, expected %v",
			errInvalidRecord, holder.name, id, reference.offset, reference.id)
	}
	return found.body, nil
}

func decodeSummary(commit *storepb.Commit) (*chain.Block, chain.BlockID, error) {
	summary, summaryErr := chain.DecodeBlock(commit.GetSummary())
	id, idErr := chain.BlockIDFromProto(commit.GetBlock().GetId())
	return summary, id, errors.Join(summaryErr, idErr)
}
