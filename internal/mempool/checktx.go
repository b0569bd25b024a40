package mempool

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	abcitypes "github.com/cometbft/cometbft/abci/types"
)

const (
	// minRecheckTimeout is the least that a proposal waits for the recheck.
	minRecheckTimeout = 100 * time.Millisecond
	// firstRecheckTimeout bounds its further wait for one entry, without which every block would be empty.
	firstRecheckTimeout = 10 * time.Second
)

// checkState mirrors the state that a plain ABCI application builds up in CheckTx and resets in Commit.
// As in CometBFT, the application sees no new transaction from Commit until the pool is rechecked.
type checkState struct {
	// checkMutex is held for each CheckTx, and from Commit through Update. It is taken before Mempool.mutex.
	checkMutex sync.Mutex
	// recheckQueue holds the entries that the application has not seen since Commit.
	recheckQueue  []*entry
	recheckSignal chan struct{}
	// recheckDone is closed, and then nil, once every entry is rechecked, and firstRecheckDone once any is.
	recheckDone, firstRecheckDone chan struct{}
}

func closeAndClear(channel *chan struct{}) {
	if *channel != nil {
		close(*channel)
		*channel = nil
	}
}

// LockForCommit must precede the application's Commit. Call unlock after Update. It waits for at most
// one CheckTx, so a large pool delays no block.
func (m *Mempool) LockForCommit() (unlock func()) {
	m.checkMutex.Lock()
	return m.checkMutex.Unlock
}

// lockAfterRecheck returns with checkMutex held and recheckQueue empty, or with an error and no lock.
func (m *Mempool) lockAfterRecheck(ctx context.Context) error {
	for ctx.Err() == nil {
		m.checkMutex.Lock()
		pending := m.takeEntryToRecheck()
		if pending == nil {
			return nil
		}
		result := m.callCheckTx(ctx, pending.transaction, abcitypes.CheckTxType_Recheck)
		if result.Err == nil {
			m.applyRecheck(pending, result)
		}
		m.checkMutex.Unlock()
		if result.Err != nil {
			return result.Err
		}
	}
	return ctx.Err()
}

// startRecheck requires the mutex.
func (m *Mempool) startRecheck() {
	m.recheckQueue = slices.Clone(m.entries)
	for _, pending := range m.entries {
		pending.needsRecheck = true
	}
	if m.recheckDone == nil && len(m.entries) > 0 {
		m.recheckDone = make(chan struct{})
	}
	if m.firstRecheckDone == nil && len(m.entries) > 0 {
		m.firstRecheckDone = make(chan struct{})
	}
	sendSignal(m.recheckSignal)
}

func (m *Mempool) takeEntryToRecheck() *entry {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for ; len(m.recheckQueue) > 0; m.recheckQueue = m.recheckQueue[1:] {
		if first := m.recheckQueue[0]; first.needsRecheck {
			return first
		}
	}
	closeAndClear(&m.recheckDone)
	closeAndClear(&m.firstRecheckDone)
	return nil
}

func (m *Mempool) applyRecheck(checked *entry, result Result) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	checked.needsRecheck = false
	closeAndClear(&m.firstRecheckDone)
	switch {
	case result.Response.IsOK() || checked.isRemoved:
	case checked.isLocal && checked.mayLackPredecessor:
		m.resolveOrphan(m.moveToOrphans(checked), result)
	default:
		reason, detail, _ := m.describeRefusal(result)
		m.dropEntry(checked, reason, detail)
	}
}

// waitForRecheck waits for a quarter of a block interval, and then only for the first entry. A block takes only
// rechecked entries: the others may follow a transaction that has left this pool without a commit.
func (m *Mempool) waitForRecheck() {
	m.mutex.Lock()
	done, firstDone, timeout := m.recheckDone, m.firstRecheckDone, max(minRecheckTimeout, m.blockInterval/4)
	m.mutex.Unlock()
	waitForClose(done, timeout)
	waitForClose(firstDone, firstRecheckTimeout)
}

func waitForClose(done <-chan struct{}, timeout time.Duration) {
	if done != nil {
		select {
		case <-done:
		case <-time.After(timeout):
		}
	}
}

// admitWithCheckTx applies the pool's limits first, because CheckTx advances the application's check state.
func (m *Mempool) admitWithCheckTx(
	ctx context.Context, unchecked uncheckedTransaction, from source, height int64,
) Result {
	transaction := unchecked.transaction
	if from == sourceClient && ctx.Err() == nil {
		if err := m.history.SearchBlocks(hashTransaction(transaction), m.options.ReplayCheckHeight); err != nil {
			return Result{Err: err}
		}
	}
	if err := m.lockAfterRecheck(ctx); err != nil {
		return Result{Err: err}
	}
	defer m.checkMutex.Unlock()
	added := &entry{transaction: transaction, addedHeight: unchecked.rootHeight}
	if err := m.precheckWithoutNonce(added, from, height); err != nil {
		return Result{Err: err}
	}
	result := m.callCheckTx(ctx, transaction, abcitypes.CheckTxType_New)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !result.IsPending() {
		return result
	}
	// A snapshot restore does not wait for checkMutex, and CheckTx may have waited for that restore.
	if err := m.checkReplay(transaction, height); err != nil {
		return Result{Err: err}
	}
	added.gas = max(0, result.Response.GasWanted)
	if added.gas > m.maxBlockGas {
		return Result{Err: fmt.Errorf("%w: gas_wanted is %d, max_gas is %d", ErrTooLarge, added.gas, m.maxBlockGas)}
	}
	m.insertEntry(added, from)
	if from == sourcePeer {
		added.addedHeight = unchecked.rootHeight
	}
	return result
}

func (m *Mempool) precheckWithoutNonce(added *entry, from source, height int64) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if err := m.checkReplay(added.transaction, height); err != nil {
		return err
	}
	if from == sourcePeer && m.hasExpired(added.addedHeight) {
		return errExpired
	}
	if from == sourcePeer && m.renewEntry(uncheckedTransaction{added.transaction, added.addedHeight}) {
		return ErrDuplicate
	}
	if err := m.precheckTransaction(added.transaction, from); err != nil {
		return err
	}
	return m.reserveSpace(added, from)
}

// callCheckTx ignores cancellation, after which it would be unknown whether the check state has advanced.
func (m *Mempool) callCheckTx(ctx context.Context, transaction []byte, kind abcitypes.CheckTxType) Result {
	request := &abcitypes.RequestCheckTx{Tx: transaction, Type: kind}
	response, err := m.options.Application.CheckTx(context.WithoutCancel(ctx), request)
	if err != nil {
		return Result{Err: fmt.Errorf("check transaction: %w", err)}
	}
	return Result{Response: response}
}

// CheckTransaction is the application's CheckTx, without admission. Before the recheck, that call could use up the
// nonce of a pending transaction in the check state.
func (m *Mempool) CheckTransaction(ctx context.Context, transaction []byte) Result {
	if m.checker == nil {
		if err := m.lockAfterRecheck(ctx); err != nil {
			return Result{Err: err}
		}
		defer m.checkMutex.Unlock()
	}
	return m.callCheckTx(ctx, transaction, abcitypes.CheckTxType_New)
}
