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

// idleDelay after the last write, the acknowledgements of a nearby site have been handled too.
const idleDelay = 12 * time.Millisecond

// LimitThreads adapts the Go runtime to a process that runs nothing but a replica, unless GOMAXPROCS is set.
func LimitThreads() {
	if os.Getenv("GOMAXPROCS") == "" && runtime.GOMAXPROCS(0) > maxThreadCount {
		runtime.GOMAXPROCS(maxThreadCount)
	}
}

// idleCollector runs the garbage collector in the pause after a burst, if it would otherwise be likely to start
// during one of the next. It does nothing under continuous load.
type idleCollector struct{ timer *time.Timer }

func newIdleCollector() idleCollector {
	return idleCollector{time.AfterFunc(idleDelay, collectIfDue)}
}

func (collector idleCollector) postpone() { collector.timer.Reset(idleDelay) }

func collectIfDue() {
	samples := []runtimemetrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/goal:bytes"}}
	runtimemetrics.Read(samples)
	live, used, goal := samples[0].Value.Uint64(), samples[1].Value.Uint64(), samples[2].Value.Uint64()
	// The runtime starts a collection from 70% of the way to its goal.
	if used > live/2+goal/2 {
		runtime.GC()
	}
}
