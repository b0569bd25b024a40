package platform

import (
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// After each blocking system call, the runtime's monitor thread sleeps 50 times for 20 µs. With monitorTimerSlack
	// it mostly finds the process idle after one sleep, and stops polling. See journal/decisions/cpu-per-block.md.
	monitorTimerSlack = 2 * time.Millisecond
	// defaultTimerSlack is the kernel's.
	defaultTimerSlack = 50 * time.Microsecond
)

// relaxAllThreads gives every thread monitorTimerSlack, since no call reaches only the monitor thread. It does nothing
// in a program that links C code, which needs StartWithRelaxedThreads instead.
func relaxAllThreads() {
	_, _, _ = syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(monitorTimerSlack), 0)
}

// restoreTimerSlack undoes relaxAllThreads for the calling thread, which is never the monitor thread.
func restoreTimerSlack() { setTimerSlack(defaultTimerSlack) }

// StartWithRelaxedThreads calls start, whose child process inherits monitorTimerSlack and must call AdaptThreadCount.
func StartWithRelaxedThreads(start func() error) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	setTimerSlack(monitorTimerSlack)
	defer restoreTimerSlack()
	return start()
}

// setTimerSlack ignores a sandbox's refusal. unix.Prctl would wake the monitor thread.
func setTimerSlack(slack time.Duration) {
	_, _, _ = unix.RawSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(slack), 0)
}
