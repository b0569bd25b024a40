package execution

import (
	"context"
	"log/slog"
	"runtime/metrics"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A leaked flush timer of CometBFT's client starts a goroutine every 20 ns. Few failed dials leak one.
func TestFailedDialsLeaveNoRunningTimer(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	address := "unix://" + t.TempDir() + "/absent"
	for range 50_000 {
		_, err := DialApplication(ctx, address, slog.New(slog.DiscardHandler))
		require.Error(t, err)
	}
	countCreatedGoroutines := func() uint64 {
		samples := []metrics.Sample{{Name: "/sched/goroutines-created:goroutines"}}
		metrics.Read(samples)
		return samples[0].Value.Uint64()
	}
	initialCount := countCreatedGoroutines()
	time.Sleep(200 * time.Millisecond)
	require.Less(t, countCreatedGoroutines()-initialCount, uint64(1000))
}
