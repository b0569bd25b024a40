package pool

import (
	"context"
	"slices"
	"sync"
	"time"

	abcitypes "github.com/cometbft/cometbft/abci/types"

	"github.com/haltsafe/haltsafe/internal/chain"
)

const (
	// A proposal waits for the checks for a quarter of a block interval, and at least minCheckTimeout.
	minCheckTimeout = 100 * time.Millisecond
	// After promptRetryCount refusals, an item is checked only once in retryIntervalBlocks.
	promptRetryCount    = 8
	retryIntervalBlocks = 16
	// The pause between two checks of a refused transaction doubles from minRetryPause.
	minRetryPause = 10 * time.Millisecond
	// durationSmoothingCount is the time constant of checkState.meanCheckDuration, in checks.
	durationSmoothingCount = 256
	// Checks that refuse another origin's item again take 1/refusalBudgetDivisor of checkState.checkBudget in a block's
	// first pass, and as much in its retries. Each may have minRepeatedRefusalCount in any case.
	refusalBudgetDivisor    = 8
	minRepeatedRefusalCount = 16
)

// checkState mirrors the state that an application builds up in CheckTx and resets in Commit. As in CometBFT, the
// application sees no new transaction from Commit until it has seen the pending ones, those of other origins too.
type checkState struct {
	// checkMutex is held for each CheckTx, and from Commit through Update. It is taken before the ledger's mutex.
	checkMutex sync.Mutex
	// submissionMutex lets one submission at a time wait for checkMutex, which serves long waiters in order.
	submissionMutex sync.Mutex
	// The application has seen the first checkedCount items since Commit, except for the excluded, the held and the
	// often refused. Of the first heldCheckedCount, it has also seen the held local ones.
	checkedCount, heldCheckedCount int
	// checkOrder has what CheckTx has accepted since Commit, and the excluded items at their positions.
	checkOrder []*item
	// checkBudget is the time that the checks of one block can take.
	meanCheckDuration, checkBudget time.Duration
	// meanRoundTrip is the duration of a check that is alone in its window, as that of a refused item is.
	meanRoundTrip time.Duration
	// windowLimit is the number of checks that the next window may have.
	windowLimit int
	// retriedAt is the clock at the last check of those.
	retriedAt    int64
	checkTimeout time.Duration
	// validCount counts the successful checks and the blocks. refused holds other origins' items that have failed since
	// Commit, and retries those of them that are due.
	validCount int
	refused    []*refusal
	retries    []*item
	merge      streamMerge
	// These count the repeated refusals of other origins' items since Commit.
	failedRecheckCount, failedRetryCount int
}

// refusal is due once validCount is outdated, and retryTime has passed.
type refusal struct {
	*item
	validCount int
	retryTime  time.Time
}

func (s *streamPool) resetChecks(blockInterval time.Duration) {
	s.checkedCount, s.checkTimeout = 0, max(minCheckTimeout, blockInterval/4)
	s.heldCheckedCount, s.checkBudget = 0, blockInterval*3/4
	s.checkOrder, s.refused, s.retries = nil, nil, nil
	s.failedRecheckCount, s.failedRetryCount, s.merge = 0, 0, streamMerge{}
	s.validCount++
}

// hasRefusalBudget keeps an origin with a less strict application from using up the time for all checks.
func (s *streamPool) hasRefusalBudget(failedCount int) bool {
	return failedCount < minRepeatedRefusalCount ||
		time.Duration(failedCount)*s.meanRoundTrip < s.checkBudget/refusalBudgetDivisor
}

// isExcluded reports whether proposals no longer wait for a suspended item, which a skipped block may hold. The
// application does not see it either, and therefore refuses what depends on it.
func (s *streamPool) isExcluded(pending *item) bool {
	return pending.isSuspended() && !pending.isDelivered &&
		(pending.local.retryAt != 0 || s.getAge(pending) >= sharedBlocks)
}

// lockForCommit waits for a few windows of checks at most, so neither a large pool nor many clients delay a block.
func (s *streamPool) lockForCommit() (unlock func()) {
	s.checkMutex.Lock()
	return s.checkMutex.Unlock
}

// lockAfterChecks returns with checkMutex held and all items checked, or with an error and no lock. A new
// transaction follows the node's own held items, so isForSubmission includes those.
func (s *streamPool) lockAfterChecks(ctx context.Context, isForSubmission bool) error {
	for ctx.Err() == nil {
		if isForSubmission {
			s.submissionMutex.Lock()
		}
		s.checkMutex.Lock()
		if isForSubmission {
			s.submissionMutex.Unlock()
		}
		hasChecked, err := s.checkNextItem(ctx, isForSubmission)
		if !hasChecked {
			return nil
		}
		s.checkMutex.Unlock()
		if err != nil {
			return err
		}
	}
	return ctx.Err()
}

// checkNextItem also checks the rest of that item's window. It requires checkMutex.
func (s *streamPool) checkNextItem(ctx context.Context, isForSubmission bool) (hasChecked bool, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	next, isRetry, isMerged := s.findUncheckedItem(), false, false
	isFirstPass := next != nil
	if next == nil && s.hasRefusalBudget(s.failedRetryCount) {
		next = s.merge.takeNextItem(s.items)
		if isMerged = next != nil; !isMerged {
			next = s.takeRetry()
		}
		isRetry = next != nil
	}
	if next == nil && isForSubmission {
		next = s.findHeldLocalItem()
	}
	if next == nil {
		return false, nil
	}
	window, height := new(checkWindow), s.height
	if window.addItem(next); isFirstPass {
		s.extendWindow(window)
	}
	s.mutex.Unlock()
	responses, duration, err := s.sendWindow(ctx, window, height)
	s.mutex.Lock()
	if err != nil {
		return true, err
	}
	if len(responses) == 0 {
		if !next.isRemoved {
			s.removeItem(next)
		}
		return true, nil
	}
	s.recordWindow(len(responses), duration)
	for index, response := range responses {
		checked := window.items[index]
		checked.checkDuration = max(duration/time.Duration(len(responses)), 1)
		// Neither a snapshot restore, for which CheckTx may have waited, nor a delivery waits for checkMutex.
		if s.height == height && !checked.isRemoved {
			s.applyResponse(checked, response, isRetry, isMerged)
		} else if response.IsOK() {
			s.endProposal()
		}
	}
	s.findUncheckedItem()
	return true, nil
}

func (s *streamPool) applyResponse(checked *item, response *abcitypes.ResponseCheckTx, isRetry, isMerged bool) {
	s.merge.hasProgress = s.merge.hasProgress || checked.refusalCount > 0 && response.IsOK()
	if isMerged && response.IsErr() { // Each round would otherwise use up one of the item's prompt retries.
		s.failedRetryCount++
		return
	}
	if isRetry && response.IsOK() {
		checked = s.moveToEnd(checked)
		for _, stream := range checked.streams {
			s.streamItems[stream] = append(s.streamItems[stream], checked)
		}
	} else if isRetry {
		s.failedRetryCount++
	} else if response.IsErr() && checked.local == nil {
		s.failedRecheckCount += min(int(checked.refusalCount), 1)
		s.refused = append(s.refused, &refusal{item: checked, validCount: s.validCount})
	}
	s.applyCheck(checked, response)
}

func (s *streamPool) needsNoCheck(pending *item) bool {
	return pending.isRemoved || pending.isHeld || pending.checkedFor > s.height || s.exceedsLimits(pending)
}

// findUncheckedItem advances checkedCount.
func (s *streamPool) findUncheckedItem() *item {
	if s.checkedCount == 0 && s.clock >= s.retriedAt+retryIntervalBlocks {
		s.retriedAt = s.clock
	}
	for ; s.checkedCount < len(s.items); s.checkedCount++ {
		switch next := s.items[s.checkedCount]; {
		case s.needsNoCheck(next):
		case s.isExcluded(next):
			s.checkOrder = append(s.checkOrder, next)
		case next.refusalCount > 0 && next.local == nil && !s.hasRefusalBudget(s.failedRecheckCount):
		case next.refusalCount < promptRetryCount || next.local != nil || s.retriedAt == s.clock:
			return next
		}
	}
	return nil
}

// findHeldLocalItem advances heldCheckedCount. The block's proposal ends at the first such item that passes.
func (s *streamPool) findHeldLocalItem() *item {
	for ; s.shares != nil && s.heldCheckedCount < len(s.items); s.heldCheckedCount++ {
		if next := s.items[s.heldCheckedCount]; next.isHeld && next.isSubmitted() && next.checkedFor <= s.height {
			return next
		}
	}
	return nil
}

// endProposal follows a successful CheckTx of a transaction that may not be in the pool.
func (s *streamPool) endProposal() {
	if count := len(s.checkOrder); count == 0 || s.checkOrder[count-1].hash != (chain.Hash{}) {
		s.checkOrder = append(s.checkOrder, &item{})
	}
}

// takeRetry returns a refused item that a later one may have made valid, or nil. Entries of different origins arrive in
// any order, so a client's transaction can precede the one that it sent to another node before.
func (s *streamPool) takeRetry() *item {
	if len(s.retries) == 0 {
		now := time.Now()
		s.refused = slices.DeleteFunc(s.refused, func(next *refusal) bool {
			if next.isRemoved || next.refusalCount == promptRetryCount {
				return true
			}
			if next.validCount != s.validCount && !now.Before(next.retryTime) {
				next.validCount, next.retryTime = s.validCount, now.Add(minRetryPause<<next.refusalCount/2)
				s.retries = append(s.retries, next.item)
			}
			return false
		})
	}
	for len(s.retries) > 0 {
		next := s.retries[0]
		if s.retries = s.retries[1:]; !next.isRemoved {
			return next
		}
	}
	return nil
}

// moveToEnd replaces another origin's item, so that items stays in an order that the application accepts.
func (s *streamPool) moveToEnd(moved *item) *item {
	s.removeItem(moved)
	added := s.addItem(moved.transaction, moved.hash)
	*added = *moved
	added.isRemoved = false
	return added
}

func (s *streamPool) applyCheck(checked *item, response *abcitypes.ResponseCheckTx) {
	if checked.checkedFor = s.height + 1; response.IsOK() {
		checked.refusalCount, checked.gas = 0, max(0, response.GasWanted)
		s.checkOrder = append(s.checkOrder, checked)
		s.validCount++
		return
	}
	checked.refusalCount = min(checked.refusalCount+1, promptRetryCount)
	// An item that was suspended stays for its lifetime, since its predecessors may still be on another origin's disk.
	// Any item stays for a while if its predecessor may be held back.
	if checked.isSubmitted() && !checked.local.wasSuspended &&
		(!s.hasHeldPeerItem || s.getAge(checked) > gapLifetimeBlocks) {
		s.dropItem(checked, DropInvalid, describeCode(response.Code, response.Log))
	}
}
