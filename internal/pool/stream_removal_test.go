package pool

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// A resend replaces a refused transaction while the application is accepting it.
func TestResendDuringACheckMakesNoSuccessorPassIt(t *testing.T) {
	for resendIndex := range 4 {
		synctest.Test(t, func(t *testing.T) {
			application := newAccountApplication()
			node := openNode(t, newOptions(application))
			node.deliverStream("a 1", "a 2", "a 3")
			node.requireReap()
			node.deliverStream("a 0")
			application.onCheck = func() {
				if application.checked["a"] == resendIndex {
					application.onCheck = func() {}
					node.deliverStream([]string{"a 0", "a 1", "a 2", "a 3"}[resendIndex])
					node.policy.receiveDeliveries()
				}
			}
			for range 3 {
				time.Sleep(time.Second)
				node.policy.processItems(t.Context(), true)
				time.Sleep(time.Second)
				node.proposeBlock(1<<20, node)
			}
			require.Equal(t, 4, application.committed["a"], "resendIndex=%d", resendIndex)
		})
	}
}

// A client's second submission removes a transaction whose drop its origin has reported, for example.
func TestBlockEndsAtAValidTransactionThatHasLeftThePool(t *testing.T) {
	node := openNode(t, newOptions(newAccountApplication()))
	node.deliverStream("a 0", "a 1", "a 2")
	node.requireReap("a 0", "a 1", "a 2")
	node.ledger.removeItem(node.ledger.byHash.findItem(hashText("a 1")))
	node.requireReap("a 0")
}

// The restore resets the check state, and a check that has waited for it advances that again.
func TestCheckAcrossASnapshotMakesNoSuccessorValid(t *testing.T) {
	for _, isSubmission := range []bool{false, true} {
		application := newAccountApplication()
		node := openNode(t, newOptions(application))
		application.onCheck = func() {
			application.onCheck = func() {}
			node.getBlocks().AddBlock(1)
			node.SkipTo(newState(1))
		}
		if isSubmission {
			require.Empty(t, node.submitAny("a 0"))
		} else {
			node.deliverStream("a 0")
			node.requireReap()
		}
		node.deliverStream("a 1")
		node.requireReap()
	}
}

// Three streams bring one account's sequences, and resends repeat any of them, also during a check.
func TestRandomResendsProposeNoSequenceWithoutItsPredecessor(t *testing.T) {
	const streamCount, sequenceCount = 3, 30
	for seed := range uint64(100) {
		synctest.Test(t, func(t *testing.T) {
			random, application := rand.New(rand.NewPCG(seed, 4)), newAccountApplication()
			node := openNode(t, newOptions(application))
			streams := make([][]string, streamCount)
			for sequence := range sequenceCount {
				index := random.IntN(streamCount)
				streams[index] = append(streams[index], fmt.Sprint("a ", sequence))
			}
			for _, texts := range streams {
				node.deliverStream(texts...)
			}
			resendCount := 0
			application.onCheck = func() {
				if time.Sleep(time.Millisecond); resendCount < 20 && random.IntN(8) == 0 {
					resendCount++
					node.deliverStream(streams[random.IntN(streamCount)]...)
					node.policy.receiveDeliveries()
				}
			}
			for range 3 * retryIntervalBlocks {
				node.policy.processItems(t.Context(), true)
				time.Sleep(time.Second)
				node.proposeBlock(1<<20, node)
			}
			require.Equal(t, sequenceCount, application.committed["a"], "seed=%d", seed)
		})
	}
}
