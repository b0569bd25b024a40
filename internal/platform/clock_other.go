//go:build !linux

package platform

import "time"

var processStartTime = time.Now()

// ReadBootClock returns a monotonic time. Only on Linux does it include the time spent suspended.
func ReadBootClock() time.Duration { return time.Since(processStartTime) }
