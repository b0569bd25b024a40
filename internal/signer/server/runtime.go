package server

import (
	"os"
	"runtime"
	runtimemetrics "runtime/metrics"
	"time"
)

// maxThreadCount is the point beyond which more threads mostly spin and wake each other: 32 of them
// need twice the CPU for a burst, and are no faster (journal/signer-speed.md).
const maxThreadCount = 4

// idleDelay is the time without a write or a reply after which a burst counts as over. It exceeds the
// round trip between two data centers of one region, during which a replica waits for acknowledgements.
const idleDelay = 12 * time.Millisecond

// LimitThreads adapts the Go runtime to a process that runs nothing but a replica, unless GOMAXPROCS is set.
func LimitThreads() {
	if os.Getenv("GOMAXPROCS") == "" && runtime.GOMAXPROCS(0) > maxThreadCount {
		runtime.GOMAXPROCS(maxThreadCount)
	}
}

// collectGarbageIfDue runs in the pause after a burst the collection that would otherwise soon start during one.
func collectGarbageIfDue() {
	samples := []runtimemetrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/goal:bytes"}}
	runtimemetrics.Read(samples)
	live, used, goal := samples[0].Value.Uint64(), samples[1].Value.Uint64(), samples[2].Value.Uint64()
	// The runtime starts a collection from 70% of the way to its goal.
	if used > live/2+goal/2 {
		runtime.GC()
	}
}
