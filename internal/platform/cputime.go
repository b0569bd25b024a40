package platform

import (
	"syscall"
	"time"

	"github.com/haltsafe/haltsafe/internal/platform/virtual"
)

// ReadCPUTime returns the user and system time of the process.
func ReadCPUTime() time.Duration {
	if virtual.IsEnabled {
		return virtual.GetChargedTime()
	}
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
