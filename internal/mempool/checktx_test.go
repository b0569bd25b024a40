package mempool

import (
	"context"
	"runtime"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"

	abcitypes "github.com/cometbft/cometbft/abci/types"
	"github.com/stretchr/testify/require"
)

// sequenceApplication accepts consecutive numbers, as a Cosmos SDK application does for one account.
type sequenceApplication struct{ checkedSequence atomic.Int64 }

func (a *sequenceApplication) CheckTx(
	_ context.Context, request *abcitypes.RequestCheckTx,
) (*abcitypes.ResponseCheckTx, error) {
	sequence, err := strconv.ParseInt(string(request.Tx), 10, 64)
	if !a.checkedSequence.CompareAndSwap(sequence, sequence+1) {
		return &abcitypes.ResponseCheckTx{Code: 32}, err
	}
	return &abcitypes.ResponseCheckTx{}, err
}

func TestConsecutiveSequencesAreAcceptedAcrossCommits(t *testing.T) {
	application := &sequenceApplication{}
	mempool := startMempool(t, newOptions(application))
	var committer sync.WaitGroup
	defer committer.Wait()
	commitSignal := make(chan struct{}, 1)
	defer close(commitSignal)
	committer.Go(func() {
		var height, committedCount int64
		for range commitSignal {
			block := mempool.Reap(64)
			height++
			committedCount += int64(len(block))
			unlock := mempool.LockForCommit()
			application.checkedSequence.Store(committedCount)
			runtime.Gosched()
			mempool.Update(newState(height), block)
			unlock()
		}
	})
	for sequence := range 1500 {
		submitAll(t, mempool, strconv.Itoa(sequence))
		if sequence%10 == 0 {
			commitSignal <- struct{}{}
		}
	}
}

func TestCheckOfPendingTransactionDoesNotDropIt(t *testing.T) {
	application := &sequenceApplication{}
	mempool := newIdleMempool(t, application)
	mempool.admitTransactions(t.Context(), toBytes("0"), sourceClient, 0)
	application.commitBlock(mempool, 1, 0)
	require.NoError(t, mempool.CheckTransaction(t.Context(), []byte("0")).Err)
	mempool.admitTransactions(t.Context(), toBytes("1"), sourceClient, 1)
	require.Equal(t, toBytes("0", "1"), mempool.Reap(1000))
}
