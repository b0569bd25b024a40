package pool

import (
	"crypto/sha256"
	"fmt"
)

const (
	// progressIntervalBlocks is how long the log of an idle node keeps a transaction that has left the pool.
	progressIntervalBlocks = 16
	// A refused item waits for a further 1/retryAgeDivisor of its age, which makes about 30 checks in all.
	retryAgeDivisor = 4
)

var errSuspended = fmt.Errorf("%w: those accepted earlier wait until the node has caught up", ErrBusy)

// suspendedItem has a copy of the fields that are needed outside the mutex.
type suspendedItem struct {
	item          *item
	transaction   []byte
	checkedHeight int64
}

func (l *ledger) loadItems() error {
	records, err := l.loadLog()
	for _, record := range records {
		loaded := l.addItem(record.Transaction, sha256.Sum256(record.Transaction))
		loaded.acceptedHeight = record.Height
		l.recentDrops.Remove(loaded.hash)
		l.markLocal(loaded, &localRecord{logKey: record.Key, checkedHeight: record.Height, wasSuspended: true})
	}
	return err
}

// suspendItem precedes blocks whose transactions are unknown.
func (l *ledger) suspendItem(suspended *item) {
	l.withdrawItem(suspended)
	suspended.local.checkedHeight, suspended.local.isSuspended, suspended.local.wasSuspended = l.height, true, true
	l.suspendedCount++
}

// listSuspended returns the suspended items in order, if any is due: a refused one may depend on all earlier ones.
func (l *ledger) listSuspended() (suspended []suspendedItem, skippedHeight int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.suspendedCount == 0 {
		return nil, 0
	}
	isDue := false
	for _, pending := range l.localItems {
		if pending.isSuspended() && !pending.isRemoved {
			suspended = append(suspended, suspendedItem{pending, pending.transaction, pending.local.checkedHeight})
			isDue = isDue || pending.local.retryAt <= l.clock
		}
	}
	if !isDue {
		return nil, 0
	}
	return suspended, l.skippedHeight
}

// resumeSuspended hands the transactions from before a start or a snapshot to the lanes. It fails while a new
// transaction would pass them.
func (p *Pool) resumeSuspended() error {
	p.resumeMutex.Lock()
	defer p.resumeMutex.Unlock()
	suspended, skippedHeight := p.ledger.listSuspended()
	if len(suspended) == 0 {
		return nil
	}
	if !p.ledger.options.IsCurrent() {
		return errSuspended
	}
	return p.policy.resumeItems(suspended, skippedHeight)
}

// postponeItem reports a suspended item as dropped, but keeps it for further checks: what it needs may still arrive.
func (l *ledger) postponeItem(refused *item, detail string) {
	l.recordDrop(refused, DropInvalid, detail)
	if refused.local.retryAt == 0 {
		l.refusedCount++
	}
	refused.local.retryAt = l.clock + 1 + l.getAge(refused)/retryAgeDivisor
}

// getUncommittedHeight returns a height up to which no block holds a local transaction.
func (l *ledger) getUncommittedHeight() int64 {
	height := l.height
	for index := 0; l.suspendedCount > 0 && index < len(l.localItems); index++ {
		if pending := l.localItems[index]; pending.isSuspended() && !pending.isRemoved &&
			pending.local.checkedHeight < l.skippedHeight {
			height = min(height, pending.local.checkedHeight)
		}
	}
	return height
}

// getFirstRequiredHeight returns ReplayCheckHeight, or the lowest skipped height that may hold a local transaction.
func (l *ledger) getFirstRequiredHeight() int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if height := l.getUncommittedHeight(); height < l.height {
		return min(l.options.ReplayCheckHeight, height+1)
	}
	return l.options.ReplayCheckHeight
}

// advanceLog follows the removal of a block's transactions.
func (l *ledger) advanceLog(isCurrent bool) {
	l.log.SetHeight(l.getUncommittedHeight())
	if isCurrent && l.height%progressIntervalBlocks == 0 {
		if err := l.log.GetError(); err != nil {
			l.options.Logger.Warn("cannot save pending transactions", "error", err)
		}
		l.log.StartCommit()
		l.dropRecords.StartCommit()
	}
}

// checkLog fails, and repeats the latest write, if that has failed.
func (l *ledger) checkLog() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err := l.log.GetError(); err != nil {
		l.log.StartCommit()
		return fmt.Errorf("%w: %w", ErrNotSaved, err)
	}
	return nil
}
