package mempool

import (
	"context"
	"fmt"
	"hash/maphash"
	"sync"

	abcitypes "github.com/cometbft/cometbft/abci/types"
	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// maxRememberedCommits bounds the replay filter of an application without nonces.
const maxRememberedCommits = 1 << 16

// checkState mirrors the state that a plain ABCI application builds up in CheckTx and resets in Commit.
// As in CometBFT, the application sees no new transaction from Commit until the pool is rechecked.
type checkState struct {
	// checkMutex is held for each CheckTx, and from Commit through Update. It is taken before Mempool.mutex.
	checkMutex sync.Mutex
	// recheckQueue holds the entries that the application has not seen since Commit.
	recheckQueue  []*entry
	recheckSignal chan struct{}
	committed     *simplelru.LRU[uint64, struct{}]
	seed          maphash.Seed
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
		m.mutex.Lock()
		if result.Err == nil && !result.Response.IsOK() && !pending.isRemoved {
			m.dropEntry(pending, DropInvalid, fmt.Sprintf("code %d: %.200s", result.Response.Code, result.Response.Log))
		}
		m.mutex.Unlock()
		m.checkMutex.Unlock()
		if result.Err != nil {
			return result.Err
		}
	}
	return ctx.Err()
}

func (m *Mempool) takeEntryToRecheck() *entry {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if len(m.recheckQueue) == 0 {
		return nil
	}
	first := m.recheckQueue[0]
	m.recheckQueue = m.recheckQueue[1:]
	return first
}

// admitWithCheckTx applies the pool's limits first, because CheckTx advances the application's check state.
func (m *Mempool) admitWithCheckTx(ctx context.Context, transaction []byte, from source) Result {
	if err := m.lockAfterRecheck(ctx); err != nil {
		return Result{Err: err}
	}
	defer m.checkMutex.Unlock()
	added := &entry{transaction: transaction}
	if err := m.precheckWithoutNonce(added, from); err != nil {
		return Result{Err: err}
	}
	result := m.callCheckTx(ctx, transaction, abcitypes.CheckTxType_New)
	if !result.IsPending() {
		return result
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	added.gas = max(0, result.Response.GasWanted)
	if added.gas > m.maxBlockGas {
		return Result{Err: fmt.Errorf("%w: gas_wanted is %d, max_gas is %d", ErrTooLarge, added.gas, m.maxBlockGas)}
	}
	m.insertEntry(added, from)
	return result
}

func (m *Mempool) precheckWithoutNonce(added *entry, from source) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.committed.Contains(maphash.Bytes(m.seed, added.transaction)) {
		return ErrCommitted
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
