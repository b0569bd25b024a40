package platform

import (
	"fmt"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/haltsafe/haltsafe/internal/platform/virtual"
)

// ReadBootClock returns a monotonic time that, unlike that of package time, also advances while the
// machine is suspended. Use it for the age of anything that expires.
func ReadBootClock() time.Duration {
	if virtual.IsEnabled {
		return time.Duration(time.Now().UnixNano()) // The virtual clock is monotonic.
	}
	var now unix.Timespec
	// unix.ClockGettime would wake the runtime's monitor thread at each event (journal/decisions/wake-ups.md).
	_, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&now)), 0)
	if errno != 0 {
		panic(fmt.Sprintf("read CLOCK_BOOTTIME: %v", errno))
	}
	return time.Duration(now.Nano())
}
