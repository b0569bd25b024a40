package platform

import (
	"runtime/debug"
	"slices"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const (
	hugePageBytes = 2 << 20
	// garbageBlockBytes is small, because the runtime zeroes all of a block that overlaps a used address.
	garbageBlockBytes = 2 * hugePageBytes
)

// RequestHugePages asks the kernel for huge pages in the present heap and in its next byteCount bytes, which take no
// memory until they are used. Call it once, at the start of a process. A process that sleeps between small events
// otherwise spends about 5% of its CPU time on page tables. See journal/decisions/cpu-per-block.md.
func RequestHugePages(byteCount int64) {
	// A new mapping of the runtime would lack the advice, but the runtime reuses these addresses.
	addresses := growHeap(byteCount)
	debug.FreeOSMemory()
	process, err := procfs.Self()
	if err != nil {
		return
	}
	mappings, _ := process.ProcMaps() // After any failure, the process is only slower.
	for _, mapping := range mappings {
		start, end := mapping.StartAddr, mapping.EndAddr
		if index, _ := slices.BinarySearch(addresses, start); index < len(addresses) && addresses[index] < end {
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, end-start, unix.MADV_HUGEPAGE)
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, addresses[index]-start, unix.MADV_COLLAPSE)
		}
	}
}

// growHeap allocates byteCount bytes of garbage without touching them, and returns the sorted addresses of its blocks.
func growHeap(byteCount int64) (addresses []uintptr) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	blocks := make([][]byte, byteCount/garbageBlockBytes)
	for index := range blocks {
		blocks[index] = make([]byte, garbageBlockBytes)
		addresses = append(addresses, uintptr(unsafe.Pointer(&blocks[index][0])))
	}
	slices.Sort(addresses)
	return addresses
}
