package pool

import (
	"context"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
)

// firstCheckTimeout bounds a proposal's further wait for one valid item, without which every block would be empty.
const firstCheckTimeout = 10 * time.Second

// exceedsLimits is true only briefly, or while the node is behind the limits under which pending was accepted.
func (s *streamPool) exceedsLimits(pending *item) bool {
	return len(pending.transaction) > s.getMaxTransactionBytes() || pending.gas > s.maxBlockGas
}

func (s *streamPool) isProposable(pending *item) bool {
	return !pending.isRemoved && pending.isDelivered && pending.refusalCount == 0 && !s.exceedsLimits(pending)
}

// isAwaited reports whether a block must end before pending. CheckTx may have accepted a later item only because of
// one that no batch has brought yet. One that was excluded from this block's checks still precedes its origin's others.
func (s *streamPool) isAwaited(pending *item) bool {
	if pending.isRemoved || pending.refusalCount > 0 {
		return false
	}
	if pending.checkedFor <= s.height {
		return !s.isExcluded(pending)
	}
	return !pending.isDelivered
}

// reapItems returns a prefix of what CheckTx has accepted since Commit, in that order, and checks more while there is
// time. It passes over no accepted transaction, since a later one of any origin may depend on it.
func (s *streamPool) reapItems(maxBytes int) (transactions [][]byte, hashes []chain.Hash) {
	startTime := time.Now()
	s.receiveDeliveries()
	tips := s.link.getSpreadTips()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	height, maxGas := s.height, s.maxBlockGas
	s.requestBytes = max(maxBytes, 1)
	for index := 0; maxBytes > 0; {
		if index >= len(s.checkOrder) {
			timeout := s.checkTimeout
			if len(transactions) == 0 {
				timeout += firstCheckTimeout
			}
			if time.Since(startTime) > timeout {
				break
			}
			// Another goroutine may have checked an item meanwhile.
			if hasChecked := s.checkWithoutMutex(); s.height != height || !hasChecked && index >= len(s.checkOrder) {
				break
			}
			continue
		}
		next := s.checkOrder[index]
		if s.isAwaited(next) {
			break
		}
		if index++; next.checkedFor <= height { // It was excluded.
			continue
		}
		if maxGas -= next.gas; maxGas < 0 || next.isRemoved || next.isHeld || !tips.Includes(next.firstBatch) {
			break
		}
		maxBytes -= next.getBlockBytes()
		transactions, hashes = append(transactions, next.transaction), append(hashes, next.hash)
	}
	return transactions, hashes
}

// checkWithoutMutex releases the ledger's mutex for one check, and reports whether the application has answered one.
func (s *streamPool) checkWithoutMutex() bool {
	s.mutex.Unlock()
	defer s.mutex.Lock()
	s.checkMutex.Lock()
	defer s.checkMutex.Unlock()
	hasChecked, err := s.checkNextItem(context.Background(), false)
	return hasChecked && err == nil
}
