package store

import (
	"errors"
	"fmt"
	"io/fs"
	"sort"

	abci "github.com/cometbft/cometbft/abci/types"
	cmttypes "github.com/cometbft/cometbft/types"

	"github.com/haltsafe/haltsafe/internal/chain"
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

// LoadEncodedBlock returns the pending or committed block with id.
func (store *Store) LoadEncodedBlock(height int64, id chain.BlockID) ([]byte, error) {
	reference, found := store.findPendingBlock(height, id)
	if !found {
		commit, err := store.readCommitRecord(height)
		if err != nil {
			return nil, err
		}
		if reference, err = blockReferenceFromProto(commit.GetBlock()); err != nil {
			return nil, err
		}
		if reference.id != id {
			return nil, fmt.Errorf("block %v of height %d: %w", id, height, ErrNotFound)
		}
	}
	return store.readBlock(reference)
}

// LoadBlock returns the committed block of height.
func (store *Store) LoadBlock(height int64) (*chain.Block, chain.BlockID, error) {
	commit, err := store.readCommitRecord(height)
	if err != nil {
		return nil, chain.BlockID{}, err
	}
	return store.readCommittedBlock(commit)
}

// LoadBlockSummary returns the committed block of height without its transactions.
func (store *Store) LoadBlockSummary(height int64) (*chain.Block, chain.BlockID, error) {
	commit, err := store.readCommitRecord(height)
	if err != nil {
		return nil, chain.BlockID{}, err
	}
	return decodeSummary(commit)
}

// LoadBlockMeta describes the committed block of height. It does not read the transactions.
func (store *Store) LoadBlockMeta(height int64) (*BlockMeta, error) {
	commit, err := store.readCommitRecord(height)
	if err != nil {
		return nil, err
	}
	summary, id, err := decodeSummary(commit)
	if err != nil {
		return nil, err
	}
	return &BlockMeta{
		ID: id, Header: summary.Header, LastCommit: summary.LastCommit,
		Size: int(commit.GetBlockSize()), TransactionCount: len(commit.GetResults().GetResultIndexes()),
	}, nil
}

// LoadCommit returns the commit on which this node applied height. The next block may record another one.
func (store *Store) LoadCommit(height int64) (*chain.VoteGroup, error) {
	if head := store.Head(); head.Commit != nil && head.Commit.Height == height {
		return head.Commit, nil
	}
	commit, err := store.readCommitRecord(height)
	if err != nil {
		return nil, err
	}
	return chain.VoteGroupFromProto(commit.GetCommit())
}

// LoadResults returns the application's response for height. Equal transaction results may share a pointer.
func (store *Store) LoadResults(height int64) (*abci.ResponseFinalizeBlock, error) {
	commit, err := store.readCommitRecord(height)
	if err != nil {
		return nil, err
	}
	return resultsFromProto(commit.GetResults())
}

// findSegment returns the segment that holds the commit of height.
func (store *Store) findSegment(height int64) (*segment, error) {
	store.mutex.RLock()
	defer store.mutex.RUnlock()
	switch {
	case height < store.base:
		return nil, fmt.Errorf("height %d is below the lowest retained height %d: %w", height, store.base, ErrPruned)
	case height > store.head.getHeight() || len(store.segments) == 0:
		return nil, fmt.Errorf("height %d is above the committed height %d: %w", height, store.head.getHeight(), ErrNotFound)
	}
	return store.segments[sort.Search(len(store.segments), func(index int) bool { return store.segments[index].firstHeight > height })-1], nil
}

func (store *Store) readCommitRecord(height int64) (*storepb.Commit, error) {
	item, err := store.findSegment(height)
	if err != nil {
		return nil, err
	}
	return store.readCommitRecordFrom(item, height)
}

func (store *Store) readCommitRecordFrom(item *segment, height int64) (*storepb.Commit, error) {
	index, err := store.loadIndex(item, nil)
	if err != nil {
		return nil, convertReadError(err)
	}
	path := store.directory.getSegmentPath(item)
	if height-item.firstHeight >= int64(len(index.commitOffsets)) {
		return nil, fmt.Errorf("%s is damaged before the commit of height %d", path, height)
	}
	found, err := readRecordFromFile(store.directory.fs, path, index.commitOffsets[height-item.firstHeight])
	if err != nil {
		return nil, convertReadError(err)
	}
	if foundHeight := found.GetCommit().GetBlock().GetHeight(); foundHeight != height {
		return nil, fmt.Errorf("index of %s leads to height %d, expected %d", path, foundHeight, height)
	}
	return found.GetCommit(), nil
}

func (store *Store) readCommittedBlock(commit *storepb.Commit) (*chain.Block, chain.BlockID, error) {
	reference, err := blockReferenceFromProto(commit.GetBlock())
	if err != nil {
		return nil, reference.id, err
	}
	encoded, err := store.readBlock(reference)
	if err != nil {
		return nil, reference.id, err
	}
	block, err := chain.DecodeBlock(encoded)
	return block, reference.id, err
}

func (store *Store) readBlock(reference blockReference) ([]byte, error) {
	store.mutex.RLock()
	segments := store.segments
	store.mutex.RUnlock()
	position := reference.segment - segments[0].sequence
	if position >= uint64(len(segments)) {
		return nil, fmt.Errorf("block %d: %w", reference.height, ErrPruned)
	}
	path := store.directory.getSegmentPath(segments[position])
	found, err := readRecordFromFile(store.directory.fs, path, reference.offset)
	if err != nil {
		return nil, convertReadError(err)
	}
	if id, _ := chain.BlockIDFromProto(found.GetBlock().GetId()); id != reference.id {
		return nil, fmt.Errorf("%s has block %v at offset %d, expected %v", path, id, reference.offset, reference.id)
	}
	return found.body, nil
}

func decodeSummary(commit *storepb.Commit) (*chain.Block, chain.BlockID, error) {
	summary, summaryErr := chain.DecodeBlock(commit.GetSummary())
	id, idErr := chain.BlockIDFromProto(commit.GetBlock().GetId())
	return summary, id, errors.Join(summaryErr, idErr)
}

// convertReadError reports a segment that was removed during the read as pruned.
func convertReadError(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %w", ErrPruned, err)
	}
	return err
}
