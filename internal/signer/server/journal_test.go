package server

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

// synctest fails if a request leaves a goroutine behind.
func TestRequestsShareOneFlushAfterStalledOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue, repaired := newFlushQueue(), make(chan struct{})
		go queue.runFlush(func() { <-repaired })
		synctest.Wait()
		for range 100 {
			require.False(t, queue.waitForFlush(t.Context()))
		}
		results := make(chan bool, 1)
		go func() { results <- queue.waitForFlush(t.Context()) }()
		synctest.Wait()
		close(repaired)
		synctest.Wait()
		require.Empty(t, results, "the stalled flush began before the request")
		require.Len(t, queue.requested, 1)
		queue.runFlush(func() {})
		require.True(t, <-results)
	})
}
