package platform

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// niceIncrement gives a thread about a tenth of the CPU time of one that competes for its core.
const niceIncrement = 10

// RunAtLowPriority runs work on a thread that yields its core to the machine's other threads, and waits for it.
// Goroutines that work starts keep the normal priority. A process that starts children with a parent-death signal must
// not call it, because it ends a thread.
func RunAtLowPriority(work func()) {
	defer HoldSecondThread()() // Otherwise the whole process would wait while that thread does.
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		// Only a privileged process can raise a priority again, so the thread stays locked and ends with this goroutine.
		runtime.LockOSThread()
		if nice, err := getThreadNice(); err == nil {
			_ = unix.Setpriority(unix.PRIO_PROCESS, 0, nice+niceIncrement) // A sandbox may forbid it.
		}
		work()
	}()
	<-finished
}

// getThreadNice undoes the offset of the raw system call, which returns 20 minus the nice value of the calling thread.
func getThreadNice() (int, error) {
	priority, err := unix.Getpriority(unix.PRIO_PROCESS, 0)
	return 20 - priority, err
}
