//go:build !virtualtime

package virtual

import (
	"syscall"
	"time"
)

// ReadCPUTime returns the user and system time of this process.
func ReadCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
