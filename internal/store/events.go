package store

import (
	"errors"
	"maps"
	"slices"

	abci "github.com/cometbft/cometbft/abci/types"

	"github.com/haltsafe/haltsafe/internal/chain"
)

// ErrUnconfirmedEvents means that a block's events came from a peer, and that no hash or other peer has confirmed them.
var ErrUnconfirmedEvents = errors.New("events are withheld until they are confirmed; connect two peers that hold " +
	"them, of which one is a validator or in p2p.persistent_peers")

// EventStatus says how far the events of an Entry can be trusted. The zero value is for confirmed events.
type EventStatus struct {
	IsUnconfirmed bool
	// Source is the ID of the peer whose events the entry has, or empty if none has reported any.
	Source []byte
}

// LoadResultsWithStatus returns the results of height, including events that must not be served.
func (s *Store) LoadResultsWithStatus(height int64) (*abci.ResponseFinalizeBlock, EventStatus, error) {
	commit, err := s.readCommitRecord(height)
	if err != nil {
		return nil, EventStatus{}, err
	}
	results, err := resultsFromProto(commit.GetResults())
	return results, EventStatus{commit.GetHasUnconfirmedEvents(), commit.GetEventSource()}, err
}

// LoadConfirmedResults returns the results of height, without their events and texts if those are unconfirmed.
func (s *Store) LoadConfirmedResults(height int64) (results *abci.ResponseFinalizeBlock, lacksEvents bool, err error) {
	results, status, err := s.LoadResultsWithStatus(height)
	if err == nil && status.IsUnconfirmed {
		results.Events = nil
		for _, result := range results.TxResults {
			result.Events, result.Log, result.Info, result.Codespace = nil, "", "", ""
		}
	}
	return results, status.IsUnconfirmed, err
}

// MayHavePeerEvents reports whether the events of height may be a peer's, with the index flags of that peer.
func (s *Store) MayHavePeerEvents(height int64) (bool, error) {
	commit, err := s.readCommitRecord(height)
	return err == nil && (commit.source.isRepair || len(commit.GetEventSource()) > 0), err
}

// ListUnconfirmedEvents returns the heights with unconfirmed events, in ascending order. After Open, they are found as
// damage is: by reads and by CheckHeight.
func (s *Store) ListUnconfirmedEvents() []Damage {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return subtractHeights(s.unconfirmedEvents, 0, s.base-1)
}

// recordUnconfirmedEvents requires mutex.
func (s *Store) recordUnconfirmedEvents(source *segment, height int64) {
	hasHeight := func(item Damage) bool { return item.FirstHeight <= height && height <= item.LastHeight }
	if !slices.ContainsFunc(s.unconfirmedEvents, hasHeight) {
		s.unconfirmedEvents = s.addHeights(s.unconfirmedEvents, source, Damage{height, height, ErrUnconfirmedEvents})
	}
}

// EventBatch replaces unconfirmed results. It writes adjacent heights as one repair, of about a segment's size at most.
type EventBatch struct {
	store   *Store
	entries map[int64]Entry
	size    int64
}

// NewEventBatch returns an empty batch, for one goroutine.
func (s *Store) NewEventBatch() *EventBatch { return &EventBatch{store: s, entries: map[int64]Entry{}} }

// AddResults adds the confirmed results of height, which must lead to the same state as the stored ones.
func (b *EventBatch) AddResults(height int64, results *abci.ResponseFinalizeBlock) error {
	isAdjacent := b.entries[height-1].Block != nil || b.entries[height+1].Block != nil
	if !isAdjacent || b.size >= b.store.segmentSize || len(b.entries) == maxSegmentCommits {
		if err := b.Flush(); err != nil {
			return err
		}
	}
	record, err := b.store.readCommitRecord(height)
	if err != nil {
		return err
	}
	encoded, _, err := b.store.readEncodedBlock(record)
	if err != nil {
		return err
	}
	block, blockErr := chain.DecodeBlock(encoded)
	commit, commitErr := chain.VoteGroupFromProto(record.GetCommit())
	if err := errors.Join(blockErr, commitErr); err != nil {
		return err
	}
	b.entries[height] = Entry{Block: block, Encoded: encoded, Commit: commit, Results: results}
	b.size += int64(len(encoded) + record.SizeVT() + results.Size())
	return nil
}

// Flush makes the added results durable, and empties the batch.
func (b *EventBatch) Flush() (err error) {
	added := b.entries
	if len(added) == 0 {
		return nil
	}
	b.entries, b.size = map[int64]Entry{}, 0
	heights := slices.Sorted(maps.Keys(added))
	before, err := b.store.LoadState(heights[0] - 1)
	if err != nil {
		return err
	}
	entries := make([]Entry, len(heights))
	for index, height := range heights {
		entries[index] = added[height]
		if entries[index].State, err = b.store.LoadState(height); err != nil {
			return err
		}
	}
	return b.store.Repair(before, entries)
}
