package localnet

import (
	"fmt"
	"slices"

	"github.com/haltsafe/haltsafe/internal/testnet/layout"
	"github.com/haltsafe/haltsafe/internal/testnet/supervisor"
)

const (
	// maxChildThreads is GOMAXPROCS of a child. With hundreds of processes, more would only spin.
	maxChildThreads = 2
	// ordinaryNiceIncrement gives a process a ninth of the scheduler's usual weight.
	ordinaryNiceIncrement = "10"
)

// limitCPU returns command with the threads and the priority that process gets on coreCount cores.
func limitCPU(command supervisor.Command, process *layout.Process, coreCount int, usesPriorities bool) supervisor.Command {
	threadCount := min(maxChildThreads, coreCount)
	if servesManyNodes := process.IsSeed || process.Validator == 0; !servesManyNodes && usesPriorities {
		threadCount = 1
		command.Executable, command.Arguments = "nice", slices.Concat([]string{"-n", ordinaryNiceIncrement, command.Executable}, command.Arguments)
	}
	command.Environment = []string{fmt.Sprintf("GOMAXPROCS=%d", threadCount)}
	return command
}
