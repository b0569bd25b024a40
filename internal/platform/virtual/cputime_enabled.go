//go:build virtualtime

package virtual

import "time"

// ReadCPUTime returns the time that was charged to the calling goroutine's Process, or zero outside of one.
func ReadCPUTime() time.Duration {
	if process := getGoroutineState().process; process != nil {
		return SumUsage(process).CPU
	}
	return 0
}
