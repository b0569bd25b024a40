package server

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"
)

const (
	// diskTimeout is the age of a write at which requests stop waiting for it, so that a hung disk costs an
	// administrator no more than a stopped replica does. Each private key adds keyWriteTimeout.
	diskTimeout       = 10 * time.Second
	keyWriteTimeout   = 50 * time.Millisecond
	diskCheckInterval = 100 * time.Millisecond
)

// writeTimer measures the write in progress of one writer.
type writeTimer struct{ startTime atomic.Pointer[time.Time] }

// start begins a write whose first allowance does not count.
func (t *writeTimer) start(allowance time.Duration) (stop func()) {
	t.startTime.Store(new(time.Now().Add(allowance)))
	return func() { t.startTime.Store(nil) }
}

func (t *writeTimer) getPendingWrite() time.Duration {
	if startTime := t.startTime.Load(); startTime != nil {
		return time.Since(*startTime)
	}
	return 0
}

func checkPendingWrite(age time.Duration) error {
	if age > diskTimeout {
		return fmt.Errorf("it has been waiting %v for its disk", age.Round(time.Second))
	}
	return nil
}

// waitForDisk returns the next of results, or an error once the write in progress is older than diskTimeout.
func waitForDisk(ctx context.Context, results <-chan error, getPendingWrite func() time.Duration) (result, err error) {
	for {
		select {
		case result := <-results:
			return result, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(diskCheckInterval):
			if err := checkPendingWrite(getPendingWrite()); err != nil {
				return nil, err
			}
		}
	}
}
