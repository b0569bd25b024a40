package pool

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"sync"
	"time"

	abcitypes "github.com/cometbft/cometbft/abci/types"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/lane"
	"github.com/haltsafe/haltsafe/internal/platform"
)

const (
	// A proposal waits for the checks for a quarter of a block interval, and at least minCheckTimeout.
	minCheckTimeout = 100 * time.Millisecond
	// After promptRetryCount refusals, an item is checked only once in retryIntervalBlocks.
	promptRetryCount    = 3
	retryIntervalBlocks = 16
	// resumedGraceBlocks is how long an origin keeps a refused item that was suspended, as its predecessors may be.
	resumedGraceBlocks = 20
	// An accepted transaction reaches the other nodes within defaultPropagationTimeout. The pause between two
	// checks of a submission doubles from minRetryPause.
	defaultPropagationTimeout = 600 * time.Millisecond
	minRetryPause             = 10 * time.Millisecond
)

// checkState mirrors the state that an application builds up in CheckTx and resets in Commit. As in CometBFT, the
// application sees no new transaction from Commit until it has seen the pending ones, those of other origins too.
type checkState struct {
	// checkMutex is held for each CheckTx, and from Commit through Update. It is taken before the ledger's mutex.
	checkMutex sync.Mutex
	// The application has seen the first checkedCount items since Commit, except for those that it often refused.
	checkedCount int
	// retriedAt is the clock at the last check of those.
	retriedAt    int64
	checkTimeout time.Duration
}

func (s *streamPool) resetChecks(blockInterval time.Duration) {
	s.checkedCount, s.checkTimeout = 0, max(minCheckTimeout, blockInterval/4)
}

// lockForCommit waits for at most one CheckTx, so a large pool delays no block.
func (s *streamPool) lockForCommit() (unlock func()) {
	s.checkMutex.Lock()
	return s.checkMutex.Unlock
}

// lockAfterChecks returns with checkMutex held and all items checked, or with an error and no lock.
func (s *streamPool) lockAfterChecks(ctx context.Context) error {
	for ctx.Err() == nil {
		s.checkMutex.Lock()
		hasChecked, err := s.checkNextItem(ctx)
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

// checkNextItem requires checkMutex.
func (s *streamPool) checkNextItem(ctx context.Context) (hasChecked bool, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	next := s.findUncheckedItem()
	if next == nil {
		return false, nil
	}
	transaction, kind, height := next.transaction, abcitypes.CheckTxType_New, s.height
	if next.checkedFor != 0 && next.refusalCount == 0 {
		kind = abcitypes.CheckTxType_Recheck
	}
	mayBeReplay := next.checkedFor == 0 && next.local == nil
	s.mutex.Unlock()
	// A faulty origin can state a height above that of the transaction's block.
	if mayBeReplay && errors.Is(s.history.SearchBlocks(next.hash, height+1), ErrCommitted) {
		if s.mutex.Lock(); !next.isRemoved {
			s.removeItem(next)
		}
		return true, nil
	}
	result := callCheckTx(ctx, s.options.Application, transaction, kind)
	s.mutex.Lock()
	// A snapshot restore does not wait for checkMutex, and CheckTx may have waited for that restore.
	if result.Err == nil && s.height == height {
		s.checkedCount++
		s.applyCheck(next, result.Response)
	}
	return true, result.Err
}

func (s *streamPool) findUncheckedItem() *item {
	if s.checkedCount == 0 && s.clock >= s.retriedAt+retryIntervalBlocks {
		s.retriedAt = s.clock
	}
	for ; s.checkedCount < len(s.items); s.checkedCount++ {
		if next := s.items[s.checkedCount]; !next.isRemoved && next.checkedFor <= s.height &&
			(next.refusalCount < promptRetryCount || next.local != nil || s.retriedAt == s.clock) {
			return next
		}
	}
	return nil
}

func (s *streamPool) applyCheck(checked *item, response *abcitypes.ResponseCheckTx) {
	if checked.checkedFor = s.height + 1; response.IsOK() {
		checked.refusalCount, checked.gas = 0, max(0, response.GasWanted)
		return
	}
	checked.refusalCount = min(checked.refusalCount+1, promptRetryCount)
	if checked.isSubmitted() && (!checked.local.wasSuspended || s.clock-checked.local.submittedAt >= resumedGraceBlocks) {
		s.dropItem(checked, DropInvalid, describeCode(response.Code, response.Log))
	}
}

// checkTransaction follows the checks, before which it could use up the nonce of a pending transaction.
func (s *streamPool) checkTransaction(ctx context.Context, transaction []byte) Result {
	s.receiveDeliveries()
	if err := s.lockAfterChecks(ctx); err != nil {
		return Result{Err: err}
	}
	defer s.checkMutex.Unlock()
	return callCheckTx(ctx, s.options.Application, transaction, abcitypes.CheckTxType_New)
}

// admitTransactions checks a refused transaction again if others arrive within propagationTimeout of the call. Behind a
// load balancer, another node may just have accepted its predecessor.
func (s *streamPool) admitTransactions(ctx context.Context, transactions [][]byte, minPrice lane.Price) []Result {
	deadline, results := time.Now().Add(s.propagationTimeout), make([]Result, len(transactions))
	s.receiveDeliveries()
	for index, transaction := range transactions {
		for pause, isDue := minRetryPause, true; isDue; {
			releasedCount := s.releasedCount.Load()
			results[index] = s.admitTransaction(ctx, transaction, minPrice > 0)
			isDue = false
			for !isDue && results[index].Err == nil && results[index].Response.IsErr() && s.mayWait(deadline) &&
				platform.Sleep(ctx, min(pause, time.Until(deadline))) {
				s.receiveDeliveries()
				if isDue = s.releasedCount.Load() != releasedCount; isDue {
					pause *= 2
				}
			}
		}
	}
	return results
}

func (s *streamPool) mayWait(deadline time.Time) bool {
	return time.Now().Before(deadline) && len(s.link.network.Host.Peers()) > 0
}

// admitTransaction applies the pool's limits first, because CheckTx advances the application's check state.
func (s *streamPool) admitTransaction(ctx context.Context, transaction []byte, areLanesFull bool) Result {
	if err := s.lockAfterChecks(ctx); err != nil {
		return Result{Err: err}
	}
	defer s.checkMutex.Unlock()
	hash := chain.Hash(sha256.Sum256(transaction))
	s.mutex.Lock()
	height, err := s.height, s.precheckSubmission(transaction, hash)
	s.mutex.Unlock()
	if err == nil {
		err = s.history.SearchBlocks(hash, s.options.ReplayCheckHeight)
	}
	if err == nil {
		err = s.precheckLimits(transaction, hash, areLanesFull)
	}
	if err != nil {
		return Result{Err: err}
	}
	result := callCheckTx(ctx, s.options.Application, transaction, abcitypes.CheckTxType_New)
	if !result.IsPending() {
		return result
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.height != height {
		return Result{Err: errSuspended}
	}
	if result.Response.GasWanted > s.maxBlockGas {
		return Result{Err: fmt.Errorf("%w: gas_wanted is %d, max_gas is %d",
			ErrTooLarge, result.Response.GasWanted, s.maxBlockGas)}
	}
	admitted := s.byHash[hash]
	if admitted == nil {
		admitted = s.addItem(bytes.Clone(transaction), hash)
	}
	s.applyCheck(admitted, result.Response)
	s.acceptItem(admitted, 0)
	return result
}

// precheckLimits takes over another origin's valid transaction, since that may have failed, and returns ErrDuplicate.
func (s *streamPool) precheckLimits(transaction []byte, hash chain.Hash, areLanesFull bool) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch known := s.byHash[hash]; {
	case areLanesFull || s.isFull():
		return fmt.Errorf("%w: other transactions fill the next blocks", ErrCongested)
	case s.isCongested:
		return fmt.Errorf("%w: its backlog exceeds %d blocks", ErrCongested, maxBacklogBlocks)
	case !s.localUsage.hasRoomFor(transaction, s.getLocalLimit()):
		return s.describeFullPool()
	case known != nil && known.refusalCount == 0:
		s.acceptItem(known, 0)
		return ErrDuplicate
	case known != nil:
		s.removeItem(known) // At its position, the application has refused it.
	}
	return nil
}
