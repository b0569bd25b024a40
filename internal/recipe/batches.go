package recipe

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/lane/tree"
)

const (
	// A batch is retained until it is older than both limits, or all batches together exceed maxRetainedBytes.
	retainedHeights  = 8
	retentionPeriod  = 10 * time.Second
	maxRetainedBytes = 48 << 20
	// A recipe names no batch that is within these margins of its expiry.
	heightMargin = 2
	periodMargin = 2 * time.Second
	// These are the memory of a batch and of a transaction, besides the transactions' bytes.
	batchOverheadBytes       = 256
	transactionOverheadBytes = 64
)

// batchTag is the start of a batch's hash. A collision costs only a fetch.
type batchTag uint64

const batchTagBytes = 8

func getBatchTag(hash []byte) batchTag { return batchTag(binary.BigEndian.Uint64(hash)) }

type retainedBatch struct {
	tag          batchTag
	transactions [][]byte
	hashes       []chain.Hash
	byteCount    int
	// height and addedAt are the node's at the batch's arrival.
	height  int64
	addedAt time.Duration
}

// batchStore holds the transactions of recent batches.
type batchStore struct {
	batchesByTag map[batchTag]*retainedBatch
	// queue is in order of arrival.
	queue     []*retainedBatch
	byteCount int
	// resumedAt is the arrival of the first batch after tree.RetentionPeriod without one.
	resumedAt time.Duration
}

func (s *batchStore) addBatch(added *retainedBatch) {
	if len(added.transactions) == 0 || s.batchesByTag[added.tag] != nil {
		return
	}
	if !s.hasBatchSince(added.addedAt - tree.RetentionPeriod) {
		s.resumedAt = added.addedAt
	}
	added.byteCount = batchOverheadBytes
	for _, transaction := range added.transactions {
		added.byteCount += len(transaction) + transactionOverheadBytes
	}
	s.batchesByTag[added.tag], s.queue = added, append(s.queue, added)
	s.byteCount += added.byteCount
	s.expireBatches(added.height, added.addedAt)
}

func (s *batchStore) hasBatchSince(start time.Duration) bool {
	return len(s.queue) > 0 && s.queue[len(s.queue)-1].addedAt > start
}

// omitLostRuns makes an omitted segment of each run whose batch is missing, and too old for the lanes to deliver. It
// reports whether there is any omitted segment. The recipe was written recipeAge ago.
func (s *batchStore) omitLostRuns(segments []segment, recipeAge, now time.Duration) (hasOmitted bool) {
	maxAge := tree.JoinPeriod
	if s.hasBatchSince(now - tree.RetentionPeriod) {
		maxAge = min(now-s.resumedAt+tree.JoinPeriod, tree.RetentionPeriod)
	}
	for index, next := range segments {
		if next.kind == segmentRun && next.age+recipeAge > maxAge && s.batchesByTag[next.tag] == nil {
			segments[index].kind = segmentOmitted
		}
		hasOmitted = hasOmitted || segments[index].kind == segmentOmitted
	}
	return hasOmitted
}

func (b *retainedBatch) isExpired(height int64, now time.Duration) bool {
	return height-b.height > retainedHeights && now-b.addedAt > retentionPeriod
}

func (s *batchStore) expireBatches(height int64, now time.Duration) {
	for len(s.queue) > 0 && (s.byteCount > maxRetainedBytes || s.queue[0].isExpired(height, now)) {
		oldest := s.queue[0]
		s.queue[0], s.queue = nil, s.queue[1:]
		s.byteCount -= oldest.byteCount
		delete(s.batchesByTag, oldest.tag)
	}
}

// listNameableBatches returns the batches that other nodes still retain, oldest first.
func (s *batchStore) listNameableBatches(height int64, now time.Duration) []*retainedBatch {
	first := slices.IndexFunc(s.queue, func(held *retainedBatch) bool {
		return !held.isExpired(height+heightMargin, now+periodMargin)
	})
	if first < 0 {
		return nil
	}
	return s.queue[first:]
}
