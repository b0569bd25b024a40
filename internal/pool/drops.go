package pool

import (
	"fmt"
	"maps"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/stream/streamlog"
)

const maxRememberedDrops = 100_000

type dropLog struct {
	// Each removal from recentDrops also removes the record from dropRecords.
	recentDrops                *simplelru.LRU[chain.Hash, savedDrop]
	dropRecords                *streamlog.Log
	dropCounts, unloggedCounts map[DropReason]uint64
}

func newDropLog(records *streamlog.Log) dropLog {
	// NewLRU fails only for a size below 1.
	recent, _ := simplelru.NewLRU(maxRememberedDrops, func(_ chain.Hash, removed savedDrop) {
		records.Remove(removed.logKey)
	})
	return dropLog{
		recentDrops: recent, dropRecords: records,
		dropCounts: map[DropReason]uint64{}, unloggedCounts: map[DropReason]uint64{},
	}
}

func describeCode(code uint32, log string) string { return fmt.Sprintf("code %d: %.200s", code, log) }

// recordDrop counts a local item once. The origin of any other answers for it.
func (l *ledger) recordDrop(dropped *item, reason DropReason, detail string) {
	if dropped.local != nil && dropped.local.retryAt == 0 {
		l.saveDrop(dropped.hash, Drop{Reason: reason, Detail: detail, Height: l.height})
		l.dropCounts[reason]++
		l.unloggedCounts[reason]++
	}
}

func (l *ledger) dropItem(dropped *item, reason DropReason, detail string) {
	l.recordDrop(dropped, reason, detail)
	l.removeItem(dropped)
}

func (l *ledger) logDrops() {
	for reason, count := range l.unloggedCounts {
		l.options.Logger.Warn("dropped accepted transactions", "reason", reason, "count", count, "height", l.height)
	}
	clear(l.unloggedCounts)
}

func (l *ledger) getStatus(hash chain.Hash) (status Status) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if drop, isDropped := l.recentDrops.Peek(hash); isDropped {
		status.Drop = &drop.Drop
	} else if pending := l.byHash.findItem(hash); pending != nil && pending.local != nil && pending.local.retryAt == 0 {
		status.Transaction = pending.transaction
	}
	return status
}

// CountDrops returns the number of accepted transactions that were dropped, by reason.
func (p *Pool) CountDrops() map[DropReason]uint64 {
	p.ledger.mutex.Lock()
	defer p.ledger.mutex.Unlock()
	return maps.Clone(p.ledger.dropCounts)
}
