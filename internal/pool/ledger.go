package pool

import (
	"bytes"
	"fmt"
	"slices"
	"sync"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/lane"
	"github.com/haltsafe/haltsafe/internal/lane/batch"
	"github.com/haltsafe/haltsafe/internal/pool/replay"
	"github.com/haltsafe/haltsafe/internal/stream"
	"github.com/haltsafe/haltsafe/internal/stream/streamlog"
)

const (
	// lifetimeBlocks is the age at which a transaction expires.
	lifetimeBlocks = 600
	// A transaction shares the memory of its batch up to the age sharedBlocks. By then, one that only a lane's owner has
	// seen will not be sealed.
	sharedBlocks = 8
	// blockOverheadBytes is what a transaction adds to a block besides its own bytes, and itemOverheadBytes to memory.
	blockOverheadBytes = 5
	itemOverheadBytes  = 256
	// The transactions of all origins take at most memoryFactor times Config.MaxBytes, or times minMemoryBlocks of the
	// largest size. Above half of that, the pool looks for those that it can evict.
	memoryFactor    = 4
	minMemoryBlocks = 8
	// capacityPercent of the largest block is what the lanes admit. Proposers fill 94%, so a backlog shrinks.
	capacityPercent = 88

	exceededLimitsDetail = "it exceeds the chain's new block limits"
)

// item is a pending transaction. Its fields require the ledger's mutex.
type item struct {
	transaction []byte
	hash        chain.Hash
	// local is set if this node has accepted the transaction.
	local *localRecord
	// acceptedHeight is the highest that an origin has stated. The block limits of lower heights do not apply.
	acceptedHeight int64
	// addedAt is the ledger's clock at the arrival.
	addedAt int64
	// firstSentAt and lastSentAt are the clock at the first and the last delivery. A resend also sets the latter.
	firstSentAt, lastSentAt int64
	// isDelivered is set once a batch has brought the transaction, so that other nodes have it too.
	isDelivered, isRemoved bool
	// firstBatch is the first of those batches, or nil.
	firstBatch *batch.Reference
	// wasSaved is set for another origin's transaction from before an orderly stop.
	wasSaved bool
	// isResendDue makes an orphaned backup overdue until this node resends it. No delivery postpones that, since a faulty
	// node can deliver a transaction behind an entry that the proposers lack.
	isResendDue bool
	// mayBeOnlyCopy is set from the restoration of a backup to its next delivery or resend.
	mayBeOnlyCopy bool
	nonceFields
	streamFields
}

// localRecord is what the origin keeps of a transaction.
type localRecord struct {
	logKey streamlog.Key
	// sequence is zero unless the transaction is in the node's stream.
	sequence stream.Sequence
	// isSuspended is set while it waits for the search of the blocks above checkedHeight.
	isSuspended   bool
	checkedHeight int64
	// submittedAt is the ledger's clock when the lanes last got the transaction.
	submittedAt int64
	// retryAt is set while a suspended transaction is reported as dropped, and is the clock of its next check.
	retryAt int64
	// wasSuspended is set if the transaction's predecessors may still be suspended at another origin.
	wasSuspended bool
	// isGapCharged is set while noncePool.gapUsage counts the transaction.
	isGapCharged bool
}

func (i *item) isSuspended() bool { return i.local != nil && i.local.isSuspended }

func (i *item) isSubmitted() bool { return i.local != nil && !i.local.isSuspended && !i.isRemoved }

func (i *item) markDelivered(source *batch.Reference, clock int64) {
	if i.lastSentAt, i.mayBeOnlyCopy = clock, false; !i.isDelivered {
		i.isDelivered, i.firstBatch, i.firstSentAt = true, source, clock
	}
}

func (i *item) getBlockBytes() int { return len(i.transaction) + blockOverheadBytes }

type usage struct{ count, bytes int }

func (u *usage) addItem(added *item, sign int) {
	u.count += sign
	u.bytes += sign * len(added.transaction)
}

func (u usage) hasRoomFor(transaction []byte, limit usage) bool {
	return u.count < limit.count && u.bytes+len(transaction) <= limit.bytes
}

func (u usage) getMemoryBytes() int { return u.bytes + u.count*itemOverheadBytes }

// ledger is the set of pending transactions. It keeps the log and the lanes in step with the local ones.
type ledger struct {
	options Options
	link    *laneLink
	history *replay.History

	// mutex guards the fields below. The loop of the lanes never takes it.
	mutex sync.Mutex
	// items is in order of arrival, and localItems in that of the log. Both hold removed items until finishBlock.
	items, localItems      []*item
	byHash                 itemIndex
	totalUsage, localUsage usage
	// suspendedCount includes the refusedCount that are reported as dropped.
	suspendedCount, refusedCount int
	log                          *streamlog.Log
	dropLog
	backlog
	resendState
	streamLabels
	// clock counts the blocks that the node has followed. No proposer may have had its transactions for the others.
	clock int64
	// skippedHeight is that of the last SkipTo.
	height, skippedHeight int64
	maxBlockBytes         int
}

func newLedger(options Options, link *laneLink) *ledger {
	l := &ledger{options: options, link: link, byHash: newItemIndex()}
	dropPath := options.FS.PathJoin(options.DataDirectory, dropDirectoryName)
	l.dropLog = newDropLog(streamlog.New(options.FS, dropPath, &l.mutex))
	l.overflowHeights, l.streamItems = map[uint64]int64{}, map[uint64][]*item{}
	l.log = streamlog.New(options.FS, options.FS.PathJoin(options.DataDirectory, LogDirectoryName), &l.mutex)
	return l
}

func (l *ledger) getAge(pending *item) int64 { return l.clock - pending.addedAt }

func (l *ledger) getMaxMemoryBytes() int {
	return memoryFactor * max(l.options.MaxBytes, minMemoryBlocks*l.maxBlockBytes)
}

func (l *ledger) isFull() bool { return l.totalUsage.getMemoryBytes() > l.getMaxMemoryBytes() }

func (l *ledger) isHalfFull() bool { return 2*l.totalUsage.getMemoryBytes() > l.getMaxMemoryBytes() }

// addItem takes a transaction that is not pending, and must never be modified.
func (l *ledger) addItem(transaction []byte, hash chain.Hash) *item {
	added := &item{transaction: transaction, hash: hash, addedAt: l.clock}
	l.items = append(l.items, added)
	l.byHash.insertItem(added)
	l.totalUsage.addItem(added, 1)
	return added
}

// acceptItem makes this node an origin of accepted.
// If the lanes have lately brought it, they get it only once it is overdue.
func (l *ledger) acceptItem(accepted *item, price lane.Price) {
	l.markLocal(accepted, &localRecord{
		logKey: l.log.Add(accepted.transaction, l.height), checkedHeight: l.height, submittedAt: l.clock,
	})
	if l.needsLane(accepted) {
		l.submitItem(accepted, price)
	} else {
		l.withdrawItem(accepted)
		l.recentDrops.Remove(accepted.hash)
	}
	accepted.addedAt = l.clock
}

// needsLane takes the pending item with a submission's hash, or nil.
func (l *ledger) needsLane(known *item) bool {
	return known == nil || !l.link.hasNonces || known.firstBatch == nil || l.clock-known.lastSentAt >= sharedBlocks
}

// markLocal leaves marked suspended.
func (l *ledger) markLocal(marked *item, record *localRecord) {
	record.isSuspended = true
	marked.local, l.localItems = record, append(l.localItems, marked)
	backup := streamlog.Record{Key: record.logKey, Height: record.checkedHeight, Transaction: marked.transaction}
	l.link.changeBackup(backup, false)
	l.localUsage.addItem(marked, 1)
	l.suspendedCount++
}

// submitItem appends a local item to the node's stream, in place of any earlier position.
func (l *ledger) submitItem(submitted *item, price lane.Price) {
	l.withdrawItem(submitted)
	l.recentDrops.Remove(submitted.hash)
	submitted.local.sequence = l.link.appendTransaction(submitted.transaction, price)
	submitted.local.submittedAt = l.clock
}

// withdrawItem takes a local item out of the node's stream, or out of the suspended ones.
func (l *ledger) withdrawItem(withdrawn *item) {
	if withdrawn.isSuspended() {
		l.suspendedCount--
	} else if withdrawn.local.sequence != 0 {
		l.link.removeTransaction(withdrawn.local.sequence)
	}
	if withdrawn.local.retryAt != 0 {
		l.refusedCount--
	}
	withdrawn.local.sequence, withdrawn.local.retryAt, withdrawn.local.isSuspended = 0, 0, false
}

func (l *ledger) removeItem(removed *item) {
	if removed.isRemoved {
		panic(fmt.Sprintf("transaction %v is removed twice", removed.hash))
	}
	if removed.isRemoved = true; removed.account != nil {
		removed.account.isSettled = false
	}
	l.byHash.deleteItem(removed)
	l.totalUsage.addItem(removed, -1)
	if removed.local != nil {
		l.withdrawItem(removed)
		l.log.Remove(removed.local.logKey)
		l.link.changeBackup(streamlog.Record{Key: removed.local.logKey}, true)
		l.localUsage.addItem(removed, -1)
	}
}

// commitItem removes an item that a block holds.
func (l *ledger) commitItem(committed *item) {
	if committed.local != nil {
		l.committedLocalBytes += len(committed.transaction)
		l.recentDrops.Remove(committed.hash)
	}
	l.removeItem(committed)
}

func (l *ledger) getLocalLimit() usage { return usage{l.options.MaxTransactions, l.options.MaxBytes} }

func (l *ledger) describeFullPool() error {
	return fmt.Errorf("%w: it holds %d of %d transactions and %d of %d bytes",
		ErrFull, l.localUsage.count, l.options.MaxTransactions, l.localUsage.bytes, l.options.MaxBytes)
}

// getMaxTransactionBytes applies to every origin's transactions.
func (l *ledger) getMaxTransactionBytes() int {
	return min(stream.MaxTransactionBytes, l.maxBlockBytes/2)
}

// precheckSubmission applies the checks that need no application.
func (l *ledger) precheckSubmission(transaction []byte, hash chain.Hash) error {
	if limit := min(l.getMaxTransactionBytes(), l.options.MaxTransactionBytes); len(transaction) > limit {
		return fmt.Errorf("%w: %d bytes, limit is %d", ErrTooLarge, len(transaction), limit)
	}
	switch known := l.byHash.findItem(hash); {
	case known == nil || known.local == nil:
	case known.local.retryAt != 0:
		l.removeItem(known) // Its client has been told of a drop, and now takes over.
	case known.isSuspended():
		return errSuspended
	default:
		return ErrDuplicate
	}
	return nil
}

// startBlock precedes the removal of the block's transactions.
func (l *ledger) startBlock(state *chain.State, isCurrent bool) {
	l.height, l.maxBlockBytes = state.Height, int(state.Params.GetMaxPayloadBytes())
	if isCurrent {
		l.clock++
	}
}

// findExpiry returns an empty reason if pending may stay.
func (l *ledger) findExpiry(pending *item) (reason DropReason, detail string) {
	switch age := l.getAge(pending); {
	case len(pending.transaction) > l.getMaxTransactionBytes() && pending.acceptedHeight <= l.height:
		return DropInvalid, exceededLimitsDetail
	case age > lifetimeBlocks || age > sharedBlocks && pending.local == nil && !pending.isDelivered:
		return DropExpired, fmt.Sprintf("not committed within %d blocks", lifetimeBlocks)
	}
	return "", ""
}

// finishBlock follows all removals. It resets each index into items.
func (l *ledger) finishBlock(state *chain.State, isCurrent bool) {
	l.resendState = resendState{resendJitter: drawResendJitter()}
	l.items = slices.DeleteFunc(l.items, func(pending *item) bool {
		if pending.wasSaved && !pending.isDelivered && l.getAge(pending) >= savedDelayBlocks {
			pending.markDelivered(nil, l.clock)
		}
		l.hasOverdue = l.hasOverdue || isCurrent && l.isOverdue(pending)
		if isCurrent && !pending.isRemoved && l.getAge(pending) == sharedBlocks {
			pending.transaction = bytes.Clone(pending.transaction)
		}
		return pending.isRemoved
	})
	l.localItems = slices.DeleteFunc(l.localItems, isRemoved)
	l.compactStreams()
	l.advanceLog(isCurrent)
	l.logDrops()
	l.link.handleCommit(lane.Commit{
		Height: state.Height, CapacityBytes: l.maxBlockBytes * capacityPercent / 100,
		BlockInterval: state.Params.BlockInterval(),
	})
}
