//go:build !linux

package platform

// RunAtLowPriority runs work. Only on Linux does it lower the priority.
func RunAtLowPriority(work func()) { work() }
