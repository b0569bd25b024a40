package pool

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/lane"
	"github.com/haltsafe/haltsafe/internal/stream"
)

// maxHolderTimeout is the latest first resend of another origin's transaction, in blocks.
const maxHolderTimeout = 2*minResendBlocks + maxResendJitter

// commitAndResend returns what the node sends after a block.
func (n *testNode) commitAndResend(texts ...string) []lane.Entry {
	n.policy.receiveDeliveries()
	n.commitBlock(texts...)
	n.runWork()
	return n.echoEntries()
}

func (n *testNode) waitForResend(maxBlockCount int) []lane.Entry {
	n.t.Helper()
	for range maxBlockCount {
		if entries := n.commitAndResend(); len(entries) > 0 {
			return entries
		}
	}
	require.FailNow(n.t, "no resend", "maxBlockCount=%d", maxBlockCount)
	return nil
}

func TestFollowerResendsTheTransactionsOfALostOrigin(t *testing.T) {
	forEachApplication(t, func(t *testing.T, newApplication func() Application) {
		follower, proposer := openNode(t, newOptions(newApplication())), openNode(t, newOptions(newApplication()))
		follower.deliverTexts(1, "1 0 0", "1 1 0")
		proposer.deliverEntries(follower.waitForResend(maxHolderTimeout)...)
		proposer.requireReap("1 0 0", "1 1 0")
	})
}

func TestLiveOriginSuppressesTheResendsOfOtherNodes(t *testing.T) {
	forEachApplication(t, func(t *testing.T, newApplication func() Application) {
		origin, follower := openNode(t, newOptions(newApplication())), openNode(t, newOptions(newApplication()))
		follower.deliverEntries(origin.acceptAll("1 0 0")...)
		var resendHeights []int
		for height := 1; height <= 100; height++ {
			require.Empty(t, follower.commitAndResend(), "height=%d", height)
			if entries := origin.commitAndResend(); len(entries) > 0 {
				follower.deliverEntries(entries...)
				follower.runWork()
				resendHeights = append(resendHeights, height)
			}
		}
		require.Equal(t, []int{6, 12, 24, 48, 96}, resendHeights)
	})
}

// Each block takes the next part of the backlog.
func TestBacklogThatBlocksTakeIsNotResent(t *testing.T) {
	origin, _ := openNonceNode(t)
	follower, _ := openNonceNode(t)
	const blockCount, countPerBlock = maxHolderTimeout + 5, 5
	var texts []string
	for index := range blockCount * countPerBlock {
		texts = append(texts, padText(60_000, index, 0, 0))
	}
	follower.deliverEntries(origin.acceptAll(texts...)...)
	for block := range slices.Chunk(texts, countPerBlock) {
		require.Zero(t, len(origin.commitAndResend(block...))+len(follower.commitAndResend(block...)))
	}
}

func TestFewOfManyHoldersResend(t *testing.T) {
	const holderCount, trialCount = 1000, 200
	senderCount := 0
	for range trialCount {
		for elapsed, initialCount := int64(0), senderCount; senderCount == initialCount; elapsed++ {
			for range holderCount {
				if drawResendJitter() <= elapsed {
					senderCount++
				}
			}
		}
	}
	require.Less(t, senderCount, 3*trialCount)
}

func TestOmittedTransactionsAreResentAFewTimesAndExpire(t *testing.T) {
	follower, _ := openPlainNode(t)
	resendCounts := map[string]int{}
	for height := range 3 * lifetimeBlocks {
		if height < 30 { // Their faulty origin keeps extending one stream.
			follower.deliverEntries(toLaneEntries(stream.Entry{
				Incarnation: 1 << 40, Height: int64(height), Transactions: toBytes(fmt.Sprint(height)),
			})...)
		}
		for _, text := range listEntryTexts(follower.commitAndResend()) {
			resendCounts[text]++
		}
	}
	require.Len(t, resendCounts, 30)
	for text, count := range resendCounts {
		require.LessOrEqual(t, count, 8, text)
	}
	require.Empty(t, follower.List(1))
}

func TestHolderResendsOnlyValidTransactionsAndOnlyIntoRoom(t *testing.T) {
	follower, application := openPlainNode(t)
	application.refusedPrefix.Store("a")
	follower.deliverTexts(1, "a", "b")
	follower.useLanes(func(lanes *testLanes) { lanes.minPrice = 1 })
	for range maxHolderTimeout {
		require.Empty(t, follower.commitAndResend())
	}
	follower.useLanes(func(lanes *testLanes) { lanes.minPrice = 0 })
	require.Equal(t, []string{"b"}, listEntryTexts(follower.commitAndResend()))
	require.Empty(t, follower.commitAndResend("b"))
	application.refusedPrefix.Store("none")
	require.Equal(t, []string{"a"}, listEntryTexts(follower.waitForResend(retryIntervalBlocks)))
}

func TestBacklogThatBlocksTakeInOrderIsNotResent(t *testing.T) {
	origin, _ := openPlainNode(t)
	var backlog []string
	for index := range 2 * maxHolderTimeout {
		backlog = append(backlog, fmt.Sprint(index))
	}
	origin.deliverTexts(1, backlog[:maxHolderTimeout]...)
	origin.acceptAll(backlog[maxHolderTimeout:]...)
	for _, text := range backlog {
		require.Empty(t, origin.commitAndResend(text), text)
	}
}

// Only the origin's own proposals take its transactions, one in every four blocks.
func TestOriginResendsAStreamThatCommitsSlowly(t *testing.T) {
	origin, _ := openPlainNode(t)
	restartedProposer, _ := openPlainNode(t)
	origin.acceptAll("a", "b", "c", "d")
	for _, block := range [][]string{{"a"}, nil, nil, nil, {"b"}, nil} {
		restartedProposer.commitBlock(block...)
		restartedProposer.deliverEntries(origin.commitAndResend(block...)...)
	}
	restartedProposer.deliverEntries(origin.acceptAll("e")...)
	restartedProposer.requireReap("c", "d")
	origin.commitBlock("c", "d")
	restartedProposer.commitBlock("c", "d")
	restartedProposer.deliverEntries(origin.acceptAll("f")...)
	restartedProposer.requireReap("e", "f")
}

func TestResendIncludesThePredecessorsOfASharedTransaction(t *testing.T) {
	origin, _ := openPlainNode(t)
	origin.deliverTexts(1, "unrelated")
	origin.deliverTexts(1, "other", "shared")
	origin.runWork()
	origin.acceptAll("own")
	require.ErrorIs(t, origin.submitText("shared").Err, ErrDuplicate)
	origin.acceptAll("last")
	require.Equal(t, []string{"other", "shared", "own", "last"}, listEntryTexts(origin.waitForResend(minResendBlocks)))
}

func TestResendRenewsTheChecksOfAnOftenRefusedTransaction(t *testing.T) {
	proposer, application := openPlainNode(t)
	application.refusedPrefix.Store("a")
	proposer.deliverTexts(1, "a")
	for range promptRetryCount {
		proposer.requireReap()
		proposer.commitBlock()
	}
	application.refusedPrefix.Store("none")
	proposer.deliverTexts(1, "a")
	proposer.requireReap("a")
}
