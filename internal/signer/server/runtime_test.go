package server

import (
	"runtime"
	runtimemetrics "runtime/metrics"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestGCPercentFollowsLiveHeap(t *testing.T) {
	waitForPercent := func(expected uint64) {
		require.Eventually(t, func() bool {
			runtime.GC()
			samples := []runtimemetrics.Sample{{Name: "/gc/gogc:percent"}}
			runtimemetrics.Read(samples)
			return samples[0].Value.Uint64() == expected
		}, time.Minute, 10*time.Millisecond)
	}
	updateGCPercent(defaultGCPercent)
	waitForPercent(maxGCPercent)
	buffer := make([]byte, 2*minHeapGrowth)
	waitForPercent(defaultGCPercent)
	runtime.KeepAlive(buffer)
	waitForPercent(maxGCPercent)
}

func TestIdleCollectorWaitsForPendingReplies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var collectionCount atomic.Int64
		collector := newIdleCollector(func() { collectionCount.Add(1) })
		collector.recordRequest()
		collector.recordWrite()
		time.Sleep(10 * idleDelay)
		require.Zero(t, collectionCount.Load())

		collector.recordSignature()
		time.Sleep(2 * idleDelay)
		require.EqualValues(t, 1, collectionCount.Load())

		// A witness writes, and never replies.
		collector.recordWrite()
		time.Sleep(2 * idleDelay)
		require.EqualValues(t, 2, collectionCount.Load())
	})
}
