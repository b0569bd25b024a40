// Package lowpriority runs bulk computation on a thread that yields the CPU to all other work.
//
// Where nodes share cores, one node's transaction checks would otherwise delay the votes of every
// other. See journal/decision-latency.md.
package lowpriority

import "runtime"

// niceIncrement leaves the thread about 4% of a contended core. The idle scheduling class leaves
// less, and doubled the p99 decision latency.
const niceIncrement = 15

// Run calls work and waits for it. work must hold no lock that other goroutines need.
func Run(work func()) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		// Restoring the priority needs a privilege, so the thread stays locked and ends with the goroutine.
		runtime.LockOSThread()
		lowerThreadPriority()
		work()
	}()
	<-done
}
