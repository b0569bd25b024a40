// Command haltsafe runs nodes, signers and test networks, and is their client.
package main

import (
	"os"
	"runtime"

	"github.com/haltsafe/haltsafe/internal/cli"
)

func main() {
	// Linking runtime/pprof turns on heap sampling, which only a profiled test network needs.
	runtime.MemProfileRate = 0
	os.Exit(cli.Main())
}
