//go:build virtualtime

package virtualrun

import (
	"os"
	"runtime/debug"
	"runtime/metrics"

	"golang.org/x/sys/unix"

	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/testnet/layout"
	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
)

// The default memory limit is 10.6 GiB for 260 nodes, and 24.6 GiB for 1,060.
const (
	baseMemoryBytes    = 6 * gibibyte
	memoryBytesPerNode = 18 << 20
)

// configureHeap sets a soft memory limit unless GOMEMLIMIT does, and requests huge pages for the heap.
func configureHeap(definition *scenario.Scenario) error {
	processes, err := layout.New(definition)
	if err != nil {
		return err
	}
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(baseMemoryBytes + memoryBytesPerNode*int64(len(processes.Filter((*layout.Process).IsNode))))
	}
	var system unix.Sysinfo_t
	if err := unix.Sysinfo(&system); err != nil {
		return err
	}
	platform.RequestHugePages(min(debug.SetMemoryLimit(-1), int64(system.Totalram)*int64(system.Unit)/2))
	return nil
}

// minHeapGrowthPercent keeps the collector from running continuously when the live heap nears the memory limit.
const minHeapGrowthPercent = 25

// raiseMemoryLimit leaves room for minHeapGrowthPercent.
func raiseMemoryLimit() {
	required := (readMetric(liveHeapMetric) + readMetric("/memory/classes/heap/stacks:bytes")) *
		(100 + minHeapGrowthPercent) / 100
	if required > readMetric("/gc/gomemlimit:bytes") {
		debug.SetMemoryLimit(required)
	}
}

const liveHeapMetric = "/gc/heap/live:bytes"

func readMetric(name string) int64 {
	samples := []metrics.Sample{{Name: name}}
	metrics.Read(samples)
	return int64(samples[0].Value.Uint64())
}
