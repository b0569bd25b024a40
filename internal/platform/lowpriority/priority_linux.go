package lowpriority

import "syscall"

// getThreadNice undoes the system call's encoding, which is 20 minus the nice value.
func getThreadNice() (int, error) {
	encoded, err := syscall.Getpriority(syscall.PRIO_PROCESS, syscall.Gettid())
	return 20 - encoded, err
}

func lowerThreadPriority() {
	if nice, err := getThreadNice(); err == nil {
		_ = syscall.Setpriority(syscall.PRIO_PROCESS, syscall.Gettid(), nice+niceIncrement) // The priority is only an optimization.
	}
}
