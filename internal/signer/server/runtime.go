package server

import (
	"os"
	"runtime"
	"runtime/debug"
	runtimemetrics "runtime/metrics"
)

const (
	// maxThreadCount is the point beyond which more threads mostly spin and wake each other.
	maxThreadCount = 4
	// minHeapGrowth is the least allocation between two garbage collections. With Go's default, the
	// small heap of a replica is collected every few bursts, and those bursts are the slowest percent.
	minHeapGrowth = 24 << 20
	// minLiveHeap is the heap size below which the runtime scales its goal by the percentage anyway.
	minLiveHeap = 4 << 20
)

// TuneRuntime adapts the Go runtime to a process that runs nothing but a replica. It leaves alone
// what GOMAXPROCS or GOGC sets. journal/signer-speed.md has the gain of each setting.
func TuneRuntime() {
	if os.Getenv("GOMAXPROCS") == "" && runtime.GOMAXPROCS(0) > maxThreadCount {
		runtime.GOMAXPROCS(maxThreadCount)
	}
	if os.Getenv("GOGC") == "" {
		adjustHeapGrowth(struct{}{})
	}
}

// adjustHeapGrowth runs again after each garbage collection.
func adjustHeapGrowth(struct{}) {
	samples := []runtimemetrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}}
	runtimemetrics.Read(samples)
	liveSize := max(samples[0].Value.Uint64()+samples[1].Value.Uint64(), minLiveHeap)
	debug.SetGCPercent(int(max(100, 100*minHeapGrowth/liveSize)))
	// An object with a pointer is never combined with another, so the next collection frees it.
	runtime.AddCleanup(new(*byte), adjustHeapGrowth, struct{}{})
}
