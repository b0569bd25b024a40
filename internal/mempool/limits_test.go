package mempool

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func newTransaction(sender, nonce, fee, size int) string {
	text := fmt.Sprint(sender, nonce, fee, " ")
	return text + strings.Repeat("x", size-len(text))
}

// submitAny returns the texts that the mempool accepts.
func submitAny(t *testing.T, mempool *Mempool, texts ...string) (accepted []string) {
	for index, result := range mempool.SubmitBatch(t.Context(), toBytes(texts...)) {
		if result.Err == nil && result.Response.IsOK() {
			accepted = append(accepted, texts[index])
		}
	}
	return accepted
}

// commitBlock executes transactions in the given order.
func (a *nonceApplication) commitBlock(mempool *Mempool, height int64, transactions [][]byte) {
	for _, transaction := range transactions {
		admission := a.CheckTransactions([][]byte{transaction})[0]
		if admission.Code == 0 && admission.Nonce == admission.NextNonce {
			a.nextNonces.Store(int(admission.Sender[0]), int(admission.Nonce)+1)
		}
	}
	mempool.Update(newState(height), transactions)
}

func TestEveryAcceptedTransactionCommitsUnderOverload(t *testing.T) {
	const blockCapacity, size, senderCount, overloadBlocks = 10, 4000, 80, 45
	application := &nonceApplication{}
	mempool := startMempool(t, newOptions(application))
	nonces, acceptedHeights := make([]int, senderCount), map[string]int64{}
	for height := int64(1); height <= 300; height++ {
		for sender := 0; sender < senderCount && height <= overloadBlocks; sender++ {
			for _, accepted := range submitAny(t, mempool, newTransaction(sender, nonces[sender], 1, size)) {
				acceptedHeights[accepted] = height
				nonces[sender]++
			}
		}
		block := mempool.Reap(blockCapacity * (size + transactionOverheadBytes))
		require.True(t, height > overloadBlocks || len(block) == blockCapacity, "block %d is not full", height)
		application.commitBlock(mempool, height, block)
		for _, committed := range block {
			require.LessOrEqual(t, height-acceptedHeights[string(committed)], int64(40))
			delete(acceptedHeights, string(committed))
		}
	}
	require.Zero(t, len(acceptedHeights), "accepted transactions that never committed")
	submitAll(t, mempool, newTransaction(0, nonces[0], 1, size))
}

func TestNonceGapHarmsOnlyItsSender(t *testing.T) {
	options := newOptions(&nonceApplication{})
	options.MaxTransactions = 1000
	mempool := startMempool(t, options)
	for sender := range 100 {
		for nonce := 1; nonce <= 100; nonce++ {
			submitAny(t, mempool, fmt.Sprint(sender, nonce, 0))
		}
	}
	for sender := 100; sender < 250; sender++ {
		submitAll(t, mempool, fmt.Sprint(sender, 0, 0), fmt.Sprint(sender, 1, 0))
	}
	require.Empty(t, submitAny(t, startMempool(t, options), fmt.Sprint(1, 1<<62, 0)))
}

func TestOneSenderCannotFillThePool(t *testing.T) {
	mempool := startMempool(t, newOptions(&nonceApplication{}))
	for nonce := range 600 {
		submitAny(t, mempool, newTransaction(1, nonce, 0, 65_000))
	}
	submitAll(t, mempool, newTransaction(2, 0, 0, 65_000))
}

func TestReapByFeePerByte(t *testing.T) {
	mempool := startMempool(t, newOptions(&nonceApplication{}))
	large, afterLarge := newTransaction(1, 0, 50, 1000), newTransaction(1, 1, 50, 10)
	cheap, expensive := newTransaction(2, 0, 1, 10), newTransaction(3, 0, 2, 10)
	submitAll(t, mempool, large, afterLarge, cheap, expensive)
	require.Equal(t, toBytes(expensive, cheap, large, afterLarge), mempool.Reap(1<<20))
}

func TestHigherFeeEvictsLowestFee(t *testing.T) {
	options := newOptions(&nonceApplication{})
	options.MaxTransactions = 3
	mempool := startMempool(t, options)
	submitAll(t, mempool, "1 0 5", "2 0 1", "3 0 3", "4 0 4")
	require.Empty(t, submitAny(t, mempool, "5 0 3"))
	require.Equal(t, toBytes("1 0 5", "3 0 3", "4 0 4"), mempool.List(10))
	requireDropped(t, mempool, "2 0 1", "evicted")
}

func TestTransactionAboveTargetSizeIsProposed(t *testing.T) {
	options := newOptions(&plainApplication{})
	options.MaxTransactionBytes = 1 << 20
	mempool := startMempool(t, options)
	submitAll(t, mempool, "small", strings.Repeat("x", 800_000), "later")
	require.Equal(t, 2, len(mempool.Reap(700_000)))
}

func TestReorderedTransactionStaysPending(t *testing.T) {
	application := &nonceApplication{}
	mempool := startMempool(t, newOptions(application))
	submitAll(t, mempool, "1 0 0", "1 1 0")
	application.commitBlock(mempool, 1, toBytes("1 1 0", "1 0 0"))
	require.Equal(t, toBytes("1 1 0"), mempool.Reap(1000))
}

func TestInvalidatedTransactionReleasesItsSenderAtOnce(t *testing.T) {
	application := &nonceApplication{}
	mempool := startMempool(t, newOptions(application))
	submitAll(t, mempool, "1 0 0 undelegate", "1 1 0 withdraw", "1 2 0 transfer")
	application.refusedPrefix.Store("1 1 0 withdraw")
	application.commitBlock(mempool, 1, toBytes("1 0 0 undelegate"))
	require.Empty(t, mempool.List(math.MaxInt))
	requireDropped(t, mempool, "1 1 0 withdraw", "invalid")
	requireDropped(t, mempool, "1 2 0 transfer", "nonce_gap")
	submitAll(t, mempool, "1 1 0 transfer")
}

func TestHolderForwardsNothingWhileTheOriginIsBacklogged(t *testing.T) {
	mempool := startMempool(t, newOptions(&nonceApplication{}))
	for sender := range 60 {
		submitAll(t, mempool, newTransaction(sender, 0, 1, 65_000))
	}
	mempool.Update(newState(targetProposerCount+1), nil)
	submitAll(t, mempool, "99 0 0")
	require.True(t, mempool.markForwarded(toBytes("99 0 0")), "the blocks have room")
	for range 8 {
		mempool.Update(newState(targetProposerCount+1), [][]byte{make([]byte, 1<<20)})
	}
	submitAll(t, mempool, "100 0 0")
	require.False(t, mempool.markForwarded(toBytes("100 0 0")))

	mempool.options.Application.(*nonceApplication).commitBlock(mempool, 4, mempool.List(50))
	submitAll(t, mempool, "101 0 1")
	require.True(t, mempool.markForwarded(toBytes("101 0 1")))
}

func TestHigherFeesKeepEvictingWithoutABlock(t *testing.T) {
	options := newOptions(&nonceApplication{})
	options.MaxTransactions = 2
	mempool := startMempool(t, options)
	submitAll(t, mempool, "1 0 1", "2 0 1", "3 0 3", "4 0 2", "5 0 9")
	require.Equal(t, toBytes("3 0 3", "5 0 9"), mempool.List(10))
}

func TestClosedGapReleasesItsQuotaWithoutABlock(t *testing.T) {
	options := newOptions(&nonceApplication{})
	options.MaxTransactions = 3 * shareDivisor
	mempool := startMempool(t, options)
	submitAll(t, mempool, "1 1 0", "1 2 0", "2 1 0")
	require.Empty(t, submitAny(t, mempool, "3 1 0"))
	submitAll(t, mempool, "1 0 0", "3 1 0", "4 1 0")
	require.Empty(t, submitAny(t, mempool, "5 1 0"))
}
