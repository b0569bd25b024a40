package platform

import (
	"fmt"
	"os"
	"runtime"
	"strings"
	"testing"
	"unsafe"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
)

func readMappingFlags(t *testing.T, address uintptr) []string {
	content, err := os.ReadFile("/proc/self/smaps")
	require.NoError(t, err)
	var start, end uintptr
	for line := range strings.Lines(string(content)) {
		if fields := strings.Fields(line); !strings.HasSuffix(fields[0], ":") {
			_, err := fmt.Sscanf(fields[0], "%x-%x", &start, &end)
			require.NoError(t, err)
		} else if fields[0] == "VmFlags:" && start <= address && address < end {
			return fields[1:]
		}
	}
	return nil
}

func TestHeapHasHugePageAdviceAndTakesNoMemoryBeforeItsUse(t *testing.T) {
	if _, err := os.Stat("/sys/kernel/mm/transparent_hugepage"); err != nil {
		t.Skip("the kernel has no transparent huge pages")
	}
	const heapBytes = 512 << 20
	RequestHugePages(heapBytes)
	process, err := procfs.Self()
	require.NoError(t, err)
	status, err := process.NewStatus()
	require.NoError(t, err)
	require.Less(t, status.VmHWM, uint64(heapBytes/2))

	for _, block := range [][]byte{make([]byte, 100<<10), make([]byte, 16<<20)} {
		require.Contains(t, readMappingFlags(t, uintptr(unsafe.Pointer(&block[len(block)-1]))), "hg")
		runtime.KeepAlive(block)
	}
}
