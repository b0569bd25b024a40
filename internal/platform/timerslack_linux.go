package platform

import (
	"os"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// After each blocking system call, the runtime's monitor thread sleeps 50 times for 20 µs. With monitorTimerSlack
	// it mostly finds the process idle after one sleep, and stops polling. In return, such a call can keep the other
	// goroutines waiting for as long, which at 200 flushes a second still leaves busyCPUShare.
	// See journal/decisions/cpu-per-block.md.
	monitorTimerSlack = 3 * time.Millisecond
	// defaultTimerSlack is the kernel's.
	defaultTimerSlack = 50 * time.Microsecond
	// timerSlackVariable is set in the environment of the second execution, which prevents a third.
	timerSlackVariable = "HALTSAFE_KEEP_TIMER_SLACK"
)

// RelaxMonitorThread makes the runtime's monitor thread poll less, in a process with one thread. An unprivileged
// process can give that thread a timer slack only by inheritance, so it executes its program again, under the same
// process ID. The call must therefore precede every side effect, and AdaptThreadCount must follow it.
//
// It returns in the second execution, and after any failure, which only costs CPU time.
func RelaxMonitorThread() {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	// Only the main thread has the signal for the death of the parent, which the new program must inherit.
	if runtime.GOMAXPROCS(0) > 1 || os.Getenv(timerSlackVariable) != "" || unix.Gettid() != os.Getpid() {
		return
	}
	var fileLimit syscall.Rlimit
	path, err := os.Executable()
	if err != nil || syscall.Getrlimit(syscall.RLIMIT_NOFILE, &fileLimit) != nil || !setTimerSlack(monitorTimerSlack) {
		return
	}
	_ = syscall.Exec(path, os.Args, append([]string{timerSlackVariable + "=1"}, os.Environ()...))
	restoreTimerSlack()
	_ = syscall.Setrlimit(syscall.RLIMIT_NOFILE, &fileLimit) // Exec has restored the limit of the start.
}

// restoreTimerSlack undoes RelaxMonitorThread for the calling thread, which is never the monitor thread.
func restoreTimerSlack() { setTimerSlack(defaultTimerSlack) }

// setTimerSlack returns false if a sandbox refuses. unix.Prctl would wake the monitor thread.
func setTimerSlack(slack time.Duration) bool {
	_, _, errno := unix.RawSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(slack), 0)
	return errno == 0
}
