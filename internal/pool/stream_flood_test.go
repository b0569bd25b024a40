package pool

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// countAdmittedInFlood submits one transaction in each of blockCount blocks of a second. Before each, a new stream
// brings junkCount new transactions, which the application refuses in 3 ms each.
func countAdmittedInFlood(t *testing.T, blockCount, junkCount int) (admittedCount int) {
	synctest.Test(t, func(t *testing.T) {
		application := new(plainApplication)
		application.refusedPrefix.Store("junk")
		node := openNode(t, newOptions(slowApplication{application, 3 * time.Millisecond}))
		for blockIndex := range blockCount {
			var junk, block []string
			for index := range junkCount {
				junk = append(junk, fmt.Sprint("junk ", blockIndex, index))
			}
			node.deliverStream(junk...)
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			if payment := fmt.Sprint("payment", blockIndex); node.SubmitBatch(ctx, toBytes(payment))[0].IsPending() {
				admittedCount, block = admittedCount+1, []string{payment}
			}
			cancel()
			node.commitBlock(block...)
		}
	})
	return admittedCount
}

// This is an expected failure. The application checks 333 transactions a second.
func TestFloodOfNewRefusedTransactionsDisplacesSubmissions(t *testing.T) {
	const blockCount = 30
	require.Equal(t, blockCount, countAdmittedInFlood(t, blockCount, 200))
	require.Zero(t, countAdmittedInFlood(t, blockCount, 400), "the issue no longer shows: update the manual")
}

// This is an expected failure. The application takes 1.5 s for the pool, and each block starts that again.
func TestBacklogBeyondTheChecksOfABlockDisplacesSubmissions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := openNode(t, newOptions(slowApplication{new(plainApplication), 3 * time.Millisecond}))
		node.deliverStream(listOmitted(500, 0)...)
		require.Equal(t, []int{1, 2, 3}, node.listRefusedHeights(3, time.Second), "the issue no longer shows")
	})
}
