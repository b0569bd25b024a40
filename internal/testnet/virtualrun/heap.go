//go:build virtualtime

package virtualrun

import (
	"os"
	"runtime/debug"

	"golang.org/x/sys/unix"

	"github.com/haltsafe/haltsafe/internal/testnet/layout"
	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
)

// The default memory limit is 11.1 GiB for 260 nodes, and 26.7 GiB for 1,060.
const (
	baseMemoryBytes    = 6 * gibibyte
	memoryBytesPerNode = 20 << 20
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
	// A heap of many GiB would miss the TLB on most accesses. The allocation touches no page, and the advice stays on
	// its addresses, which the runtime reuses. A kernel without huge pages refuses the advice, and the run is slower.
	byteCount := min(debug.SetMemoryLimit(-1), int64(system.Totalram)*int64(system.Unit)/2)
	_ = unix.Madvise(make([]byte, byteCount), unix.MADV_HUGEPAGE)
	debug.FreeOSMemory()
	return nil
}
