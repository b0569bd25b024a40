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
	// Above maxEqualProcessesPerCore, an equal share of the CPU is too little for a relay or a replica
	// to finish its handshakes before they time out (journal/thousand-validators.md).
	maxEqualProcessesPerCore = 50
	// ordinaryNiceIncrement gives a process a ninth of the scheduler's usual weight.
	ordinaryNiceIncrement = "10"
)

func (network *Network) countLocalProcesses() (count int) {
	for _, process := range network.Manifest.Processes {
		if process.Host == network.options.Host {
			count++
		}
	}
	return count
}

// limitCPU returns command with the threads and the priority that process gets as one of processCount on coreCount cores.
func limitCPU(command supervisor.Command, process *layout.Process, processCount, coreCount int) supervisor.Command {
	threadCount := min(maxChildThreads, coreCount)
	if servesManyNodes := process.IsSeed || process.Validator == 0; !servesManyNodes && processCount > maxEqualProcessesPerCore*coreCount {
		threadCount = 1
		command.Executable, command.Arguments = "nice", slices.Concat([]string{"-n", ordinaryNiceIncrement, command.Executable}, command.Arguments)
	}
	command.Environment = []string{fmt.Sprintf("GOMAXPROCS=%d", threadCount)}
	return command
}
