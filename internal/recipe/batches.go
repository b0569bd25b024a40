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
	// Both limits are backlogFactor times as long while over one in backlogDivisor of its transactions is uncommitted.
	// Every node would otherwise fetch the blocks that drain a backlog.
	backlogFactor  = 4
	backlogDivisor = 8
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
	// committedCount counts the transactions that the recipes of committed blocks have named.
	committedCount int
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
	for s.byteCount > maxRetainedBytes {
		s.forgetBatch(s.queue[0])
		s.queue[0], s.queue = nil, s.queue[1:]
	}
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

// recordCommit takes the recipe of a committed block.
func (s *batchStore) recordCommit(recipe []byte) {
	segments, _, _ := decodeRecipe(recipe) // A false recipe costs only a fetch.
	for _, next := range segments {
		if source := s.batchesByTag[next.tag]; next.kind == segmentRun && source != nil {
			source.committedCount += next.count
		}
	}
}

func (b *retainedBatch) isExpired(height int64, now time.Duration) bool {
	factor := int64(1)
	if backlogDivisor*(len(b.transactions)-b.committedCount) > len(b.transactions) {
		factor = backlogFactor
	}
	return height-b.height > factor*retainedHeights && now-b.addedAt > time.Duration(factor)*retentionPeriod
}

func (s *batchStore) forgetBatch(removed *retainedBatch) {
	s.byteCount -= removed.byteCount
	delete(s.batchesByTag, removed.tag)
}

func (s *batchStore) expireBatches(height int64, now time.Duration) {
	s.queue = slices.DeleteFunc(s.queue, func(held *retainedBatch) bool {
		isExpired := held.isExpired(height, now)
		if isExpired {
			s.forgetBatch(held)
		}
		return isExpired
	})
}

// listNameableBatches returns the batches that other nodes still retain, oldest first. Those that are committed
// entirely stay, since a transaction that a block has put before its predecessor is proposed again.
func (s *batchStore) listNameableBatches(height int64, now time.Duration) []*retainedBatch {
	return slices.DeleteFunc(slices.Clone(s.queue), func(held *retainedBatch) bool {
		return held.isExpired(height+heightMargin, now+periodMargin)
	})
}
