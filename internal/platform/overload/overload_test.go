package overload

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRaiseDelayAtOnceAndLowerItSlowly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var monitor Monitor
		monitor.RecordQueueDelay(toleratedQueueDelay)
		require.Zero(t, monitor.GetDelay())
		monitor.RecordQueueDelay(toleratedQueueDelay + 100*time.Millisecond)
		require.Equal(t, 800*time.Millisecond, monitor.GetDelay())
		monitor.RecordQueueDelay(1000 * time.Hour)
		require.Equal(t, MaxDelay, monitor.GetDelay())
		time.Sleep(halfLife)
		monitor.RecordQueueDelay(toleratedQueueDelay + time.Millisecond)
		require.Equal(t, MaxDelay/2, monitor.GetDelay())
		time.Sleep(time.Minute)
		require.Zero(t, monitor.GetDelay())
	})
}

func TestExtendRunningTimeoutOnlyDuringOverload(t *testing.T) {
	const timeout = 10 * time.Second
	for queueDelay, expected := range map[time.Duration]time.Duration{0: timeout, time.Hour: 40 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			var monitor Monitor
			startTime := time.Now()
			ctx, cancel := monitor.WithTimeout(t.Context(), timeout)
			defer cancel()
			for ctx.Err() == nil {
				time.Sleep(300 * time.Millisecond)
				monitor.RecordQueueDelay(queueDelay)
			}
			require.ErrorIs(t, context.Cause(ctx), context.DeadlineExceeded)
			require.InEpsilon(t, expected, time.Since(startTime), 0.06)
		})
	}
}

func TestReachMaxDelayOnlyInLastingOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var monitor Monitor
		reportOverload := func(duration time.Duration) time.Duration {
			time.Sleep(time.Minute)
			for range duration / time.Second {
				time.Sleep(time.Second)
				monitor.RecordQueueDelay(toleratedQueueDelay + 100*time.Millisecond)
			}
			return monitor.GetDelay()
		}
		require.Equal(t, MaxDelay, reportOverload(3*maxBurstDuration))
		require.Equal(t, 800*time.Millisecond, reportOverload(maxBurstDuration))
	})
}
