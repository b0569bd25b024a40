package server

import (
	"os"
	"runtime"
)

// maxThreadCount is the point beyond which more threads mostly spin and wake each other: 32 of them
// need twice the CPU for a burst, and are no faster (journal/signer-speed.md).
const maxThreadCount = 4

// LimitThreads adapts the Go runtime to a process that runs nothing but a replica, unless GOMAXPROCS is set.
func LimitThreads() {
	if os.Getenv("GOMAXPROCS") == "" && runtime.GOMAXPROCS(0) > maxThreadCount {
		runtime.GOMAXPROCS(maxThreadCount)
	}
}
