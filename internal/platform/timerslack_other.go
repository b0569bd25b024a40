//go:build !linux

package platform

func relaxAllThreads()   {}
func restoreTimerSlack() {}

// StartWithRelaxedThreads calls start. Only Linux has a timer slack.
func StartWithRelaxedThreads(start func() error) error { return start() }
