package pool

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"time"

	abcitypes "github.com/cometbft/cometbft/abci/types"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/lane"
	"github.com/haltsafe/haltsafe/internal/platform"
)

// An accepted transaction reaches the other nodes within defaultPropagationTimeout.
const defaultPropagationTimeout = 600 * time.Millisecond

// checkTransaction follows the checks, before which it could use up the nonce of a pending transaction.
func (s *streamPool) checkTransaction(ctx context.Context, transaction []byte) Result {
	s.receiveDeliveries()
	if err := s.lockAfterChecks(ctx, true); err != nil {
		return Result{Err: err}
	}
	defer s.checkMutex.Unlock()
	result := callCheckTx(ctx, s.options.Application, transaction, abcitypes.CheckTxType_New)
	if result.IsPending() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.endProposal()
	}
	return result
}

// admitTransactions checks a refused transaction again if others arrive within propagationTimeout of startTime. Behind
// a load balancer, another node may just have accepted its predecessor. Unless that succeeds, the first answer
// stands, since a refusal can change the check state too.
func (s *streamPool) admitTransactions(
	ctx context.Context, transactions [][]byte, minPrice lane.Price, startTime time.Time,
) []Result {
	deadline, results := startTime.Add(s.propagationTimeout), make([]Result, len(transactions))
	s.receiveDeliveries()
	for index, transaction := range transactions {
		for pause := minRetryPause; ; pause *= 2 {
			validCount := s.getValidCount()
			result := s.admitTransaction(ctx, transaction, minPrice > 0)
			isRefused := result.Err == nil && result.Response.IsErr()
			if pause == minRetryPause || !isRefused {
				results[index] = result
			}
			if !isRefused || !s.waitForValidItem(ctx, validCount, pause, deadline) {
				break
			}
		}
	}
	return results
}

// waitForValidItem reports whether the application accepts a further item by deadline. It looks after each pause.
func (s *streamPool) waitForValidItem(
	ctx context.Context, validCount int, pause time.Duration, deadline time.Time,
) bool {
	for time.Now().Before(deadline) && len(s.link.network.Host.Peers()) > 0 &&
		platform.Sleep(ctx, min(pause, time.Until(deadline))) {
		if s.receiveDeliveries(); s.lockAfterChecks(ctx, true) != nil {
			return false
		}
		if s.checkMutex.Unlock(); s.getValidCount() != validCount {
			return true
		}
	}
	return false
}

func (s *streamPool) getValidCount() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.validCount
}

// admitTransaction applies the pool's limits first, because CheckTx advances the application's check state.
func (s *streamPool) admitTransaction(ctx context.Context, transaction []byte, areLanesFull bool) Result {
	if err := s.lockAfterChecks(ctx, true); err != nil {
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
		s.endProposal()
		return Result{Err: errSuspended}
	}
	if result.Response.GasWanted > s.maxBlockGas {
		s.endProposal()
		return Result{Err: fmt.Errorf("%w: gas_wanted is %d, max_gas is %d",
			ErrTooLarge, result.Response.GasWanted, s.maxBlockGas)}
	}
	admitted := s.byHash.findItem(hash)
	if admitted == nil {
		admitted = s.addItem(bytes.Clone(transaction), hash)
	}
	s.applyCheck(admitted, result.Response)
	if s.acceptItem(admitted, 0); admitted.isHeld || !s.shares.hasRoom(admitted, 0) {
		s.shares.holdItem(admitted)
	}
	return result
}

// precheckLimits takes over another origin's valid transaction, since that may have failed, and returns ErrDuplicate.
func (s *streamPool) precheckLimits(transaction []byte, hash chain.Hash, areLanesFull bool) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch known := s.byHash.findItem(hash); {
	case areLanesFull || s.isFull():
		return fmt.Errorf("%w: other transactions fill the next blocks", ErrCongested)
	case s.isCongested:
		return fmt.Errorf("%w: its backlog exceeds %d blocks", ErrCongested, maxBacklogBlocks)
	case !s.localUsage.hasRoomFor(transaction, s.getLocalLimit()):
		return s.describeFullPool()
	case known != nil && known.refusalCount == 0:
		if s.acceptItem(known, 0); known.isHeld {
			s.shares.holdItem(known)
		}
		return ErrDuplicate
	case known != nil:
		s.removeItem(known) // At its position, the application has refused it.
	}
	return nil
}
