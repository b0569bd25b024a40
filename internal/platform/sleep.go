package platform

import (
	"context"
	"time"
)

// Sleep waits for duration on the monotonic clock. It returns false if ctx ends first.
func Sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}
