//go:build !linux

package platform

// RelaxMonitorThread does nothing. Only Linux has a timer slack.
func RelaxMonitorThread() {}

func restoreTimerSlack() {}
