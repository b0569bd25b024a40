package tree

import (
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/lane/batch"
)

const (
	// RetentionPeriod is how long a node serves a batch, unless all batches together exceed MaxRetainedBytes.
	RetentionPeriod  = 10 * time.Second
	MaxRetainedBytes = 48 << 20
	// recordOverheadBytes is the memory of a record besides the encoded batch.
	recordOverheadBytes = 320
)

// record is a retained batch.
type record struct {
	*batch.Batch
	storedAt time.Duration
	// lane is the one whose records include this one, or nil for a fetched batch.
	lane *lane
}

// store holds the recent batches of all lanes.
type store struct {
	records map[chain.Hash]*record
	// queue is ordered by storedAt.
	queue     []*record
	byteCount int
}

func (s *store) addRecord(added *record) {
	s.records[added.Hash], s.queue = added, append(s.queue, added)
	s.byteCount += len(added.Encoded) + recordOverheadBytes
	if added.lane != nil {
		added.lane.records = append(added.lane.records, added)
	}
	s.expireRecords(added.storedAt)
}

func (s *store) expireRecords(now time.Duration) {
	for len(s.queue) > 0 && (s.byteCount > MaxRetainedBytes || now-s.queue[0].storedAt > RetentionPeriod) {
		oldest := s.queue[0]
		s.queue[0], s.queue = nil, s.queue[1:]
		s.unindexRecord(oldest)
		if holder := oldest.lane; holder != nil {
			holder.records[0], holder.records = nil, holder.records[1:]
		}
	}
}

func (s *store) removeLane(removed *lane) {
	for _, held := range removed.records {
		s.unindexRecord(held)
	}
	removed.records = nil
	s.queue = slices.DeleteFunc(s.queue, func(held *record) bool { return held.lane == removed })
}

func (s *store) unindexRecord(removed *record) {
	s.byteCount -= len(removed.Encoded) + recordOverheadBytes
	if s.records[removed.Hash] == removed {
		delete(s.records, removed.Hash)
	}
}

func (t *Trees) FindBatch(reference batch.Reference) *batch.Batch {
	if held := t.store.records[reference.Hash]; held != nil && held.Reference == reference {
		return held.Batch
	}
	return nil
}
