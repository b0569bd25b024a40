package platform

import (
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestUseSecondThreadOnlyWhileBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var cpuTime, threadCount atomic.Int64
		var adapter threadAdapter
		adapter.start(t.Context(), func() time.Duration { return time.Duration(cpuTime.Load()) },
			func(count int) int { return int(threadCount.Swap(int64(count))) })
		synctest.Wait()
		runAtShare := func(cpuShare float64, duration time.Duration) int64 {
			for range duration / cpuSampleInterval {
				cpuTime.Add(int64(cpuShare * float64(cpuSampleInterval)))
				time.Sleep(cpuSampleInterval)
				synctest.Wait()
			}
			return threadCount.Load()
		}
		require.EqualValues(t, 1, runAtShare(0.3, time.Minute))
		require.EqualValues(t, 2, runAtShare(0.5, cpuSampleInterval))
		require.EqualValues(t, 2, runAtShare(0, busyHoldTime-cpuSampleInterval))
		require.EqualValues(t, 1, runAtShare(0, cpuSampleInterval))
		require.EqualValues(t, 2, runAtShare(1, time.Minute))

		require.EqualValues(t, 1, runAtShare(0, time.Minute))
		adapter.updateThreadCount(1, true)
		require.EqualValues(t, 2, threadCount.Load())
		require.EqualValues(t, 2, runAtShare(0, time.Minute))
		adapter.updateThreadCount(-1, true)
		require.EqualValues(t, 1, runAtShare(0, busyHoldTime))
	})
}

func TestThreadsBeyondTheProcessorsAddNoCapacity(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(runtime.NumCPU() + 1))
	require.Equal(t, runtime.NumCPU(), GetProcessorCount())
}
