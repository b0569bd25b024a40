package mempool

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/app/fastpath"
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/platform"
)

const (
	// takeoverInterval is how soon a node that has become current takes over, even without a block.
	takeoverInterval = 250 * time.Millisecond
	// maxRefusedBytes bounds the orphans that are checked again. It exceeds a full default pool.
	maxRefusedBytes = maxBackupBytes / 2
	// A refused orphan waits for a further 1/retryAgeDivisor of its age, which makes about 30 checks in all.
	retryAgeDivisor = 4
)

// orphan is a backup under orphanOrigin, with a copy of the fields that are needed outside the mutex.
type orphan struct {
	held          *backup
	transaction   []byte
	checkedHeight int64
}

func (m *Mempool) listDueOrphans() (due []orphan, height, skippedHeight int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	// With a plain application, a retry may depend on any earlier orphan.
	precedesRetry := false
	for _, held := range slices.Backward(m.backups.getOrigin(orphanOrigin).backups) {
		if held.transaction != nil && (held.retryHeight <= m.height || precedesRetry) {
			due = append(due, orphan{held, held.transaction, held.checkedHeight})
			precedesRetry = precedesRetry || m.checker == nil && held.retryHeight != 0
		}
	}
	slices.Reverse(due)
	if m.checker != nil {
		// The newest go first. If two compete for a nonce or a balance, their origin has dropped the older one.
		slices.SortFunc(due, func(first, second orphan) int { return cmp.Compare(second.held.sequence, first.held.sequence) })
	}
	if len(due) == 0 {
		m.hasOwnOrphans.Store(false)
	}
	return due, m.height, m.skippedHeight
}

func (m *Mempool) adoptInBackground(ctx context.Context) {
	for waitForSignal(ctx, m.orphanSignal) {
		if m.adoptOrphans(ctx) {
			platform.Sleep(ctx, takeoverInterval)
			sendSignal(m.orphanSignal)
		}
	}
}

// adoptOrphans makes the orphans local. It reports whether they must wait until the node is current.
func (m *Mempool) adoptOrphans(ctx context.Context) (isPostponed bool) {
	m.takeoverMutex.Lock()
	defer m.takeoverMutex.Unlock()
	due, _, skippedHeight := m.listDueOrphans()
	if len(due) == 0 || !m.options.IsCurrent() {
		return len(due) > 0
	}
	m.checkSkippedBlocks(ctx, due, skippedHeight)

	due, height, skippedHeight := m.listDueOrphans()
	var transactions, unchecked [][]byte
	checkedHeight := skippedHeight
	for _, candidate := range due {
		// An orphan may be the successor of any earlier one.
		if m.checker != nil || len(unchecked) == 0 && candidate.checkedHeight >= skippedHeight {
			transactions = append(transactions, candidate.transaction)
		} else {
			unchecked, checkedHeight = append(unchecked, candidate.transaction), min(checkedHeight, candidate.checkedHeight)
		}
	}
	// A proposer takes them if its own filter covers the blocks that this node lacks. Under earlier rules, it may run
	// a release that does not check that.
	m.mutex.Lock()
	isEveryNodeUpgraded := m.rules >= chain.RulesV3
	m.mutex.Unlock()
	if len(unchecked) > 0 && isEveryNodeUpgraded {
		proposers := m.options.GetUpcomingProposers(targetProposerCount)
		m.sendToProposers(sealSeparateStream(unchecked, checkedHeight), checkedHeight+1, proposers...)
	}
	results := m.admitTransactions(ctx, transactions, sourceBackup, height)
	if ctx.Err() != nil {
		return false
	}

	m.mutex.Lock()
	defer m.mutex.Unlock()
	if len(unchecked) > 0 {
		m.hasUncheckedOrphans.Store(true)
	}
	if skippedHeight == m.skippedHeight {
		m.hasOwnOrphans.Store(false)
	}
	newCount := 0
	for index, candidate := range due {
		result := Result{Err: fmt.Errorf("%w: those up to height %d", ErrMissingBlocks, skippedHeight)}
		if index < len(results) {
			result = results[index]
		}
		if candidate.held.retryHeight == 0 {
			newCount++
		}
		m.resolveOrphan(candidate.held, result)
	}
	if m.checker != nil {
		m.restoreArrivalOrder(transactions)
	}
	if newCount > 0 {
		m.options.Logger.Info("took over the transactions of a disconnected peer or an earlier run", "count", newCount)
	}
	m.logDrops()
	m.log.StartCommit()
	sendSignal(m.replication.repairSignal)
	return false
}

// retryUncheckedOrphans makes the orphans that lacked skipped blocks due, once a submission would lack none.
func (m *Mempool) retryUncheckedOrphans() {
	if !m.hasUncheckedOrphans.Load() ||
		errors.Is(m.history.SearchBlocks(hashTransaction(nil), m.options.ReplayCheckHeight), ErrMissingBlocks) {
		return
	}
	m.takeoverMutex.Lock()
	defer m.takeoverMutex.Unlock()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, held := range m.backups.getOrigin(orphanOrigin).backups {
		if held.checkedHeight < m.skippedHeight {
			held.retryHeight = min(held.retryHeight, m.height)
		}
	}
	m.hasOwnOrphans.Store(true)
	m.hasUncheckedOrphans.Store(false)
}

// restoreArrivalOrder requires the mutex.
func (m *Mempool) restoreArrivalOrder(newestFirst [][]byte) {
	for _, transaction := range slices.Backward(newestFirst) {
		if adopted := m.findEntry(transaction); adopted != nil && adopted.isAdopted {
			m.lastSequence++
			adopted.sequence = m.lastSequence
		}
	}
	slices.SortFunc(m.entries, compareArrival)
}

// resolveOrphan applies the result of a check. A refused orphan counts as dropped, but is checked again: the
// transactions on which it depends may be at another holder. It requires the mutex.
func (m *Mempool) resolveOrphan(held *backup, result Result) {
	if held.transaction == nil {
		return
	}
	isFirstCheck := held.retryHeight == 0
	if result.IsPending() || errors.Is(result.Err, ErrCommitted) {
		if adopted := m.findEntry(held.transaction); adopted != nil && result.Err == nil && !isFirstCheck {
			adopted.addedHeight = held.addedHeight
		}
		m.backups.removeBackup(held)
		return
	}
	reason, detail, isFinal := m.describeRefusal(result)
	if isFirstCheck {
		m.recordDrop(hashTransaction(held.transaction), reason, detail)
		m.backups.refusedBytes += getBackupBytes(held.transaction)
	}
	age := m.height - held.addedHeight
	held.retryHeight = m.height + max(1, min(1+age/retryAgeDivisor, backupLifetimeBlocks-age))
	if isFinal || m.backups.refusedBytes > maxRefusedBytes {
		m.backups.removeBackup(held)
	}
}

func (m *Mempool) describeRefusal(result Result) (reason DropReason, detail string, isFinal bool) {
	if result.Err != nil {
		return DropInvalid, result.Err.Error(), false
	}
	detail = fmt.Sprintf("code %d: %.200s", result.Response.Code, result.Response.Log)
	interpreter, isBuiltIn := m.options.Application.(fastpath.ResultInterpreter)
	if !isBuiltIn {
		return DropInvalid, detail, false
	}
	class := interpreter.ClassifyCode(result.Response.Code)
	if class == fastpath.ClassNonceUsed {
		return DropNonceUsed, detail, true
	}
	return DropInvalid, detail, class == fastpath.ClassInvalid
}

// releaseGapBalance drops the transactions behind the sender's nonce gap, if only their cost excludes the one that
// fills it. Another node has accepted that one, and may have dropped these. It requires the mutex.
func (m *Mempool) releaseGapBalance(owner *account, admission *fastpath.Admission) {
	if admission.Nonce != owner.gapNonce || uint64(len(owner.byNonce)) == owner.gapNonce-owner.nextNonce {
		return
	}
	cause := checkAccount(owner, admission)
	if cause == nil {
		return
	}
	var waiting []*entry
	withoutWaiting := *owner
	for nonce, pending := range owner.byNonce {
		if nonce > admission.Nonce {
			waiting = append(waiting, pending)
			withoutWaiting.pendingCost -= pending.cost
		}
	}
	if checkAccount(&withoutWaiting, admission) != nil {
		return
	}
	for _, pending := range waiting {
		if pending.isLocal {
			m.resolveOrphan(m.moveToOrphans(pending), Result{Err: cause})
		} else {
			m.removeEntry(pending)
		}
	}
}
