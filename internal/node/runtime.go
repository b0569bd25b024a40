package node

import (
	"os"
	"runtime"
)

// minThreadCount leaves consensus a thread beside the RPC's only worker. The kernel preempts that worker at once,
// whereas on a single thread each step of a vote waits for the Go scheduler's time slice of 10 ms.
const minThreadCount = 2

// ConfigureRuntime adapts the Go runtime to a process that runs nothing but a node. GOMAXPROCS overrides it.
func ConfigureRuntime() {
	if os.Getenv("GOMAXPROCS") == "" && runtime.GOMAXPROCS(0) < minThreadCount {
		runtime.GOMAXPROCS(minThreadCount)
	}
}
