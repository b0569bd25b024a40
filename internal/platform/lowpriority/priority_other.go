//go:build !linux

package lowpriority

// lowerThreadPriority does nothing, because only Linux has a nice value per thread.
func lowerThreadPriority() {}
