package platform

import (
	"fmt"
	"time"

	"golang.org/x/sys/unix"
)

// ReadBootClock returns a monotonic time that, unlike that of package time, also advances while the
// machine is suspended. Use it for the age of anything that expires.
func ReadBootClock() time.Duration {
	var now unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_BOOTTIME, &now); err != nil {
		panic(fmt.Sprintf("read CLOCK_BOOTTIME: %v", err))
	}
	return time.Duration(now.Nano())
}
