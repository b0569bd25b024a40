package cli

import "github.com/spf13/cobra"

func newBenchCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "bench", Short: "Reproduce the performance figures", Example: "  haltsafe bench chain scenarios/steady.json",
	}
	command.AddCommand(newBenchChainCommand(), newBenchSignerCommand(), newBenchWaitsCommand())
	return command
}
