package mempool

import (
	"bytes"
	"context"
	"fmt"
	"hash/maphash"
	"math"
	"slices"

	abcitypes "github.com/cometbft/cometbft/abci/types"

	"github.com/haltsafe/haltsafe/internal/app/fastpath"
)

const (
	// checkBatchSize is large enough for batch verification, and holds checkSlot for about 10 ms.
	checkBatchSize = 512
	// maxWaitingTransactions bounds the submissions that wait for checkSlot.
	maxWaitingTransactions = 20_000
)

// Result is the outcome of one submission. Exactly one field is set.
type Result struct {
	// Response has a non-zero code if the application refused the transaction. It must not be modified.
	Response *abcitypes.ResponseCheckTx
	Err      error
}

var admittedResponse = &abcitypes.ResponseCheckTx{}

// SubmitBatch checks a client's transactions in order, and forwards each admitted one until it is committed.
func (mempool *Mempool) SubmitBatch(ctx context.Context, transactions [][]byte) []Result {
	count := int64(len(transactions))
	defer mempool.waitingCount.Add(-count)
	if mempool.waitingCount.Add(count) > max(count, maxWaitingTransactions) {
		return slices.Repeat([]Result{{Err: ErrBusy}}, len(transactions))
	}
	results := make([]Result, 0, len(transactions))
	for batch := range slices.Chunk(transactions, checkBatchSize) {
		results = append(results, mempool.admit(ctx, batch, true)...)
	}
	return results
}

// admit checks transactions and stores a copy of each valid one.
func (mempool *Mempool) admit(ctx context.Context, transactions [][]byte, isLocal bool) []Result {
	select {
	case mempool.checkSlot <- struct{}{}:
		defer func() { <-mempool.checkSlot }()
	case <-ctx.Done():
		return slices.Repeat([]Result{{Err: ctx.Err()}}, len(transactions))
	}
	results := make([]Result, len(transactions))
	unchecked := make([][]byte, 0, len(transactions))
	mempool.mutex.Lock()
	for index, transaction := range transactions {
		if results[index].Err = mempool.precheckTransaction(transaction, isLocal); results[index].Err == nil {
			unchecked = append(unchecked, transaction)
		}
	}
	mempool.mutex.Unlock()

	verdicts, admissions := mempool.check(ctx, unchecked)

	mempool.mutex.Lock()
	defer mempool.mutex.Unlock()
	offset := 0
	for index := range results {
		if results[index].Err != nil {
			continue
		}
		if results[index] = verdicts[offset]; results[index].Err == nil && results[index].Response.Code == abcitypes.CodeTypeOK {
			var admission *fastpath.Admission
			if admissions != nil {
				admission = &admissions[offset]
			}
			if err := mempool.insert(transactions[index], admission, isLocal); err != nil {
				results[index] = Result{Err: err}
			}
		}
		offset++
	}
	return results
}

// precheckTransaction applies the checks that need no application.
func (mempool *Mempool) precheckTransaction(transaction []byte, isLocal bool) error {
	limits := mempool.options.Config
	// A transaction that fits in no block would stop selectForBlock for everything behind it.
	if limit := min(limits.MaxTransactionBytes, mempool.maxBlockBytes/2); len(transaction) > limit {
		return fmt.Errorf("%w: %d bytes, limit is %d", ErrTooLarge, len(transaction), limit)
	}
	known := mempool.find(transaction)
	if known != nil && (known.isLocal || !isLocal) || mempool.committed != nil && mempool.committed.Contains(maphash.Bytes(mempool.seed, transaction)) {
		return ErrDuplicate
	}
	used := mempool.local
	if !isLocal {
		used, limits.MaxTransactions, limits.MaxBytes = mempool.remote, maxRemoteTransactions, maxRemoteBlocks*mempool.maxBlockBytes
	}
	if used.count >= limits.MaxTransactions || used.bytes+len(transaction) > limits.MaxBytes {
		return fmt.Errorf("%w: it holds %d of %d transactions and %d of %d bytes", ErrFull, used.count, limits.MaxTransactions, used.bytes, limits.MaxBytes)
	}
	if known != nil {
		// The client may be resubmitting because the origin has died, so this node takes over.
		mempool.chargeUsage(known, -1)
		known.isLocal = true
		mempool.chargeUsage(known, 1)
		mempool.queueForForwarding(known)
		return ErrDuplicate
	}
	return nil
}

// check asks the application. The admissions are nil for a plain ABCI application.
func (mempool *Mempool) check(ctx context.Context, transactions [][]byte) ([]Result, []fastpath.Admission) {
	verdicts := make([]Result, len(transactions))
	if mempool.checker == nil || len(transactions) == 0 {
		for index, transaction := range transactions {
			verdicts[index] = mempool.callCheckTx(ctx, transaction, abcitypes.CheckTxType_New)
		}
		return verdicts, nil
	}
	admissions := mempool.checker.CheckTransactions(transactions)
	for index, admission := range admissions {
		if verdicts[index].Response = admittedResponse; admission.Code != abcitypes.CodeTypeOK {
			verdicts[index].Response = &abcitypes.ResponseCheckTx{Code: admission.Code, Log: admission.Log}
		}
	}
	return verdicts, admissions
}

func (mempool *Mempool) callCheckTx(ctx context.Context, transaction []byte, kind abcitypes.CheckTxType) Result {
	response, err := mempool.options.Application.CheckTx(ctx, &abcitypes.RequestCheckTx{Tx: transaction, Type: kind})
	if err != nil {
		return Result{Err: fmt.Errorf("check transaction: %w", err)}
	}
	return Result{Response: response}
}

func (mempool *Mempool) insert(transaction []byte, admission *fastpath.Admission, isLocal bool) error {
	// The pool may have changed during the check, also through an earlier entry of the same batch.
	if err := mempool.precheckTransaction(transaction, isLocal); err != nil {
		return err
	}
	added := &entry{transaction: bytes.Clone(transaction), isLocal: isLocal, addedHeight: mempool.height}
	if err := mempool.add(added, admission); err != nil {
		return err
	}
	if isLocal {
		mempool.queueForForwarding(added)
	}
	return nil
}

func (mempool *Mempool) checkInBackground(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-mempool.recheckSignal:
			mempool.recheck(ctx)
		case <-mempool.receivedSignal:
			for batch := range slices.Chunk(mempool.takeReceived(), checkBatchSize) {
				mempool.admit(ctx, batch, false)
			}
		}
	}
}

// recheck replays the pool into a plain ABCI application's new check state, before any new
// transaction. It runs beside consensus, so a large pool delays no block.
func (mempool *Mempool) recheck(ctx context.Context) {
	mempool.checkSlot <- struct{}{}
	defer func() { <-mempool.checkSlot }()
	for _, transaction := range mempool.List(math.MaxInt) {
		if len(mempool.recheckSignal) > 0 {
			return // Another block has reset the check state.
		}
		result := mempool.callCheckTx(ctx, transaction, abcitypes.CheckTxType_Recheck)
		if result.Err != nil {
			mempool.options.Logger.Debug("recheck stopped", "reason", result.Err)
			return
		}
		if result.Response.Code != abcitypes.CodeTypeOK {
			mempool.mutex.Lock()
			mempool.remove(mempool.find(transaction))
			mempool.mutex.Unlock()
		}
	}
}
