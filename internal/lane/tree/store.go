package tree

import (
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/lane/batch"
)

const (
	// RetentionPeriod is how long a node serves a batch, unless all batches together exceed MaxRetainedBytes.
	RetentionPeriod  = batch.MaxBacklogPeriod
	MaxRetainedBytes = 48 << 20
	// recordOverheadBytes is the memory of a record besides the encoded batch.
	recordOverheadBytes = 320
)

// record is a retained batch.
type record struct {
	*batch.Batch
	storedAt time.Duration
	// lane is the one whose records include this one.
	lane *lane
}

func (r *record) computeSize() int { return len(r.Encoded) + recordOverheadBytes }

// store holds the recent batches of all lanes.
type store struct {
	// queue is ordered by storedAt.
	queue     []*record
	byteCount int
}

func (s *store) addRecord(added *record) {
	added.lane.records, s.queue = append(added.lane.records, added), append(s.queue, added)
	s.byteCount += added.computeSize()
	s.expireRecords(added.storedAt)
}

func (s *store) expireRecords(now time.Duration) {
	for len(s.queue) > 0 && (s.byteCount > MaxRetainedBytes || now-s.queue[0].storedAt > RetentionPeriod) {
		oldest := s.queue[0]
		s.queue[0], s.queue = nil, s.queue[1:]
		s.byteCount -= oldest.computeSize()
		oldest.lane.records[0], oldest.lane.records = nil, oldest.lane.records[1:]
	}
}

func (s *store) removeLane(removed *lane) {
	for _, held := range removed.records {
		s.byteCount -= held.computeSize()
	}
	removed.records = nil
	s.queue = slices.DeleteFunc(s.queue, func(held *record) bool { return held.lane == removed })
}
