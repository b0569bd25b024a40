package pool

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/lane"
	"github.com/haltsafe/haltsafe/internal/lane/batch"
	"github.com/haltsafe/haltsafe/internal/platform/virtual"
	"github.com/haltsafe/haltsafe/internal/stream"
)

// omittingBlockCount consecutive blocks without a pending transaction show that proposers omit the backlog.
const omittingBlockCount = 2

var receiverLimits = stream.Limits{MaxWaitingBytes: 64 << 20, MaxReleasedCount: 1 << 18}

// streamFields are those of an item in a streamPool.
type streamFields struct {
	// checkedFor is the height of the block that followed the last check, or zero. gas is that check's GasWanted.
	checkedFor, gas int64
	// checkDuration is the mean of the checks in the item's last window, and zero before the first.
	checkDuration time.Duration
	// refusalCount is the number of consecutive checks that have refused the item.
	refusalCount uint8
	// passCount blocks have taken a later item or none. isOvertaken is set for a local item after the former.
	passCount   uint8
	isOvertaken bool
	// isHeld is set while the item is beyond its stream's share of the next block, or follows such an item.
	isHeld bool
	// hasBackup is set once the node's backup of the item is due.
	hasBackup bool
	// streams holds the incarnations that have delivered the item.
	streams []uint64
}

// receivedEntry is what an entry holds that no block up to height does.
type receivedEntry struct {
	transactions [][]byte
	hashes       []chain.Hash
	height       int64
	// incarnation has one element.
	incarnation []uint64
	source      *batch.Reference
}

// copyTransactions keeps a waiting entry from retaining its batch.
func (r *receivedEntry) copyTransactions() {
	r.transactions, r.hashes = slices.Clone(r.transactions), slices.Clone(r.hashes)
	for index, transaction := range r.transactions {
		r.transactions[index] = slices.Clone(transaction)
	}
}

// streamPool is the policy for a plain ABCI application. Its items are in order of release, in which the application
// checks those that are not held. A block takes a prefix of what has passed.
//
// Of each origin's stream it holds the pending transactions up to some point, and no later one. A transaction that the
// application refuses is skipped, and delays nothing.
type streamPool struct {
	*ledger
	// receiveMutex keeps the deliveries in order, and is taken before the ledger's.
	receiveMutex sync.Mutex
	receiver     *stream.Receiver[receivedEntry]
	checkState
	maxBlockGas int64
	// maxBlockCount is the number of transactions that a block can have, and requestBytes the limit of the last reapItems.
	maxBlockCount, requestBytes int
	shares                      *streamShares
	hasHeldPeerItem             bool
	// refusedCreditBytes is what the node may still resend of the backups that its own application refuses.
	refusedCreditBytes int
	// hasStaleChecks is set until the first block. The application may have outlived the node, with the check state of
	// its former pool.
	hasStaleChecks bool
	// evictionHeights has the streams whose later entries the pool discards.
	evictionHeights map[uint64]int64
	// emptyBlockCount is the number of consecutive blocks that took no item.
	emptyBlockCount int
	// overtakenBytes is the moving average of the local bytes that a block overtakes.
	overtakenBytes     float64
	isCongested        bool
	propagationTimeout time.Duration
}

func newStreamPool(items *ledger) *streamPool {
	return &streamPool{
		ledger: items, receiver: stream.NewReceiver[receivedEntry](receiverLimits),
		propagationTimeout: defaultPropagationTimeout, requestBytes: math.MaxInt, evictionHeights: map[uint64]int64{},
		hasStaleChecks: true,
	}
}

// processItems asks the application only at an origin, at the next proposers, and to find what to evict.
func (s *streamPool) processItems(ctx context.Context, isProposer bool) {
	s.receiveDeliveries()
	s.mutex.Lock()
	needsCheck := isProposer || s.localUsage.count > 0 || s.isHalfFull()
	s.mutex.Unlock()
	if needsCheck && s.options.IsCurrent() && s.lockAfterChecks(ctx, false) == nil {
		s.checkMutex.Unlock()
	}
}

// checkEntries admits everything: an owner's verdict could differ from the proposers', and would break the links.
func (*streamPool) checkEntries(entries []lane.Entry) []lane.Verdict {
	return slices.Repeat([]lane.Verdict{{IsValid: true}}, len(entries))
}

func (*streamPool) findVerified([]chain.Hash) []bool { return nil }

func (*streamPool) findMissingNonce(chain.Hash) *uint64 { return nil }

func (s *streamPool) receiveDeliveries() {
	s.receiveMutex.Lock()
	defer s.receiveMutex.Unlock()
	for _, delivered := range s.link.takeDeliveries() {
		virtual.Charge(virtual.PooledTransaction, len(delivered.hashes))
		for _, entry := range delivered.entries {
			count := len(entry.Transactions)
			s.receiveEntry(entry, receivedEntry{entry.Transactions, delivered.hashes[:count], entry.Height,
				[]uint64{entry.Incarnation}, delivered.source})
			delivered.hashes = delivered.hashes[count:]
		}
	}
}

// receiveEntry discards an entry for which the pool lacks room or blocks. Its successors wait until it has committed,
// or until they are resent.
func (s *streamPool) receiveEntry(entry lane.Entry, received receivedEntry) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	skippedHeight := s.skippedHeight
	var released []receivedEntry
	if !entry.Settled.IsZero() {
		released = s.receiver.MarkReleased(nil, entry.Settled, s.clock)
	}
	// A released entry is not skipped, since a faulty node can name any as settled.
	if !s.isFull() && !s.followsEviction(entry.Incarnation, !entry.Previous.IsZero(), entry.Height) &&
		s.removeCommitted(&received) {
		if _, isReleased := s.receiver.GetReleaseHeight(entry.Previous); !isReleased && !entry.Previous.IsZero() {
			received.copyTransactions()
		}
		link := stream.Link{ID: entry.ID, Previous: entry.Previous}
		released = s.receiver.Add(released, link, received, len(entry.Encoded), s.clock)
	}
	for _, next := range released {
		if !s.removeCommitted(&next) || s.skippedHeight != skippedHeight {
			s.receiver.Reset()
			return
		}
		if _, isEvicted := s.evictionHeights[next.incarnation[0]]; !isEvicted {
			for index := range next.hashes {
				s.releaseTransaction(&next, index)
			}
		}
	}
}

// releaseTransaction adds a refused item anew. Its sender has just found it valid, and its successors follow it.
func (s *streamPool) releaseTransaction(entry *receivedEntry, index int) {
	known := s.byHash.findItem(entry.hashes[index])
	isNew := known == nil || known.local == nil && known.refusalCount > 0
	if known == nil {
		known = s.addItem(entry.transactions[index], entry.hashes[index])
	} else if isNew {
		known = s.moveToEnd(known)
		known.checkedFor, known.refusalCount, known.isHeld, known.streams = 0, 0, false, nil
	}
	if known.local == nil {
		known.addedAt = s.clock // Its origin's clock may be behind.
		known.acceptedHeight = max(known.acceptedHeight, entry.height)
	}
	known.markDelivered(entry.source, s.clock)
	if s.addStream(known, entry.incarnation); known.isHeld || isNew && !s.shares.hasRoom(known, 0) {
		s.shares.holdItem(known)
	}
}

// removeCommitted brings received up to the pool's height, and reports false if the node lacks blocks for that. It
// releases the mutex while it searches.
func (s *streamPool) removeCommitted(received *receivedEntry) (isComplete bool) {
	for received.height < s.height {
		remaining := receivedEntry{height: s.height, incarnation: received.incarnation, source: received.source}
		s.mutex.Unlock()
		var err error
		for index := 0; index < len(received.hashes) && err == nil; index++ {
			if err = s.history.SearchBlocks(received.hashes[index], received.height+1); err == nil {
				remaining.transactions = append(remaining.transactions, received.transactions[index])
				remaining.hashes = append(remaining.hashes, received.hashes[index])
			} else if errors.Is(err, ErrCommitted) {
				err = nil
			}
		}
		s.mutex.Lock()
		if err != nil {
			return false
		}
		*received = remaining
	}
	return true
}

func (s *streamPool) applyBlock(state *chain.State, block Block, isCurrent bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.startBlock(state, isCurrent)
	if s.hasStaleChecks {
		for _, pending := range s.items {
			pending.refusalCount = min(pending.refusalCount, 1)
		}
		s.hasStaleChecks = false
	}
	s.emptyBlockCount++
	var committed []*item
	for _, hash := range block.Hashes {
		if found := s.byHash.findItem(hash); found != nil {
			committed, s.emptyBlockCount = append(committed, found), 0
			s.commitItem(found)
		}
	}
	s.markPassed(committed)
	s.advanceState(state, isCurrent)
}

// markPassed counts a pass for the items before the last of a block, or for all if it has none.
func (s *streamPool) markPassed(committed []*item) {
	passed, localBytes := s.items, 0
	if len(committed) > 0 {
		passed = s.items[:slices.Index(s.items, committed[len(committed)-1])]
	}
	for _, pending := range passed {
		pending.passCount = min(pending.passCount+1, omittedPassCount)
		if len(committed) > 0 && pending.isSubmitted() && !pending.isOvertaken {
			pending.isOvertaken, localBytes = true, localBytes+len(pending.transaction)
		}
	}
	s.overtakenBytes += (float64(localBytes) - s.overtakenBytes) / drainSmoothingBlocks
}

// skipBlocks suspends the local items until the skipped blocks are searched, and discards all others.
func (s *streamPool) skipBlocks(state *chain.State) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	clear(s.streamItems) // A local item would seem to have no predecessor in another origin's stream.
	for _, pending := range s.items {
		// Each of these flags leads to a resend, which needs a stream.
		pending.isDelivered, pending.hasBackup, pending.wasSaved, pending.streams = false, false, false, nil
		if pending.isSubmitted() {
			s.suspendItem(pending)
		} else if pending.local == nil && !pending.isRemoved {
			s.removeItem(pending)
		}
	}
	s.items = slices.Clone(s.localItems) // Another origin may have given one of them an earlier position.
	s.receiver.Reset()
	s.skippedHeight = state.Height
	s.startBlock(state, false)
	s.advanceState(state, false)
	if s.hasStaleChecks {
		s.endProposal()
	}
}

func (s *streamPool) advanceState(state *chain.State, isCurrent bool) {
	if s.maxBlockGas = state.Params.ToComet().Block.MaxGas; s.maxBlockGas < 0 {
		s.maxBlockGas = math.MaxInt64
	}
	s.maxBlockCount = state.Params.GetMaxTransactionCount()
	isHalfFull := s.isHalfFull()
	for _, pending := range s.items {
		switch reason, detail := s.findExpiry(pending); {
		case pending.isRemoved:
		case reason != "":
			s.dropItem(pending, reason, detail)
		case pending.gas > s.maxBlockGas && pending.acceptedHeight <= s.height:
			s.dropItem(pending, DropInvalid, exceededLimitsDetail)
		case isHalfFull && pending.local == nil && pending.refusalCount > 0:
			s.removeItem(pending)
		case pending.isSubmitted() && s.clock-pending.local.submittedAt >= sharedBlocks:
			s.unblockSuccessors(pending)
		}
	}
	s.receiver.ExpireBelow(s.clock - lifetimeBlocks)
	s.finishBlock(state, isCurrent)
	s.resetChecks(state.Params.BlockInterval())
	s.refusedCreditBytes = min(s.refusedCreditBytes, 0) + refusedResendBytes
	s.holdItems()
	s.evictHeldItems()
	s.isCongested = s.findCongestion(s.listWaitingLocalItems, s.getAge) != nil
}

// unblockSuccessors keeps an old local item from delaying others. If no batch has brought it, a block carries it.
// If it is refused, it leaves the node's stream, whose later entries a restarted proposer can then release.
func (s *streamPool) unblockSuccessors(old *item) {
	if !old.isDelivered {
		old.markDelivered(nil, s.clock)
		s.addStream(old, unbatchedStream)
	}
	if old.refusalCount > 0 {
		s.withdrawItem(old)
	}
}

// listWaitingLocalItems leaves out what proposers have refused or omitted. If that is most of the recent
// transactions, the waiting ones will take no space in blocks either.
func (s *streamPool) listWaitingLocalItems() []*item {
	if s.emptyBlockCount >= omittingBlockCount || s.overtakenBytes > s.drainBytes {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(s.localItems), func(local *item) bool {
		return local.isOvertaken || local.isSuspended()
	})
}

// resumeItems stops at an item whose skipped blocks are missing, since the later ones would pass it. The node may
// never get the blocks below ReplayCheckHeight, so new transactions do not wait for those.
func (s *streamPool) resumeItems(suspended []suspendedItem, skippedHeight int64) error {
	areCommitted := make([]bool, 0, len(suspended))
	var searchErr error
	for _, next := range suspended {
		var err error
		if next.checkedHeight < skippedHeight {
			err = s.history.SearchBlocks(next.item.hash, next.checkedHeight+1)
		}
		if err != nil && !errors.Is(err, ErrCommitted) {
			searchErr = err
			break
		}
		areCommitted = append(areCommitted, err != nil)
	}
	var submissionErr error
	if searchErr != nil {
		submissionErr = s.history.SearchBlocks(chain.Hash{}, s.options.ReplayCheckHeight)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.skippedHeight != skippedHeight {
		return errSuspended
	}
	for index, next := range suspended {
		switch {
		case next.item.isRemoved:
		case index >= len(areCommitted) && submissionErr != nil:
			return submissionErr
		case index >= len(areCommitted):
			s.postponeItem(next.item, searchErr.Error())
		case areCommitted[index]:
			s.recentDrops.Remove(next.item.hash)
			s.removeItem(next.item)
		default:
			s.submitItem(next.item, 0)
		}
	}
	s.logDrops()
	return nil
}
