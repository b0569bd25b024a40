package cli

import "github.com/spf13/cobra"

// benchCommandConstructors is filled by the init function of each benchmark's file.
var benchCommandConstructors []func() *cobra.Command

func init() { registerCommand(newBenchCommand) }

func newBenchCommand() *cobra.Command {
	command := &cobra.Command{Use: "bench", Short: "Reproduce the performance figures", Example: "  haltsafe bench chain scenarios/steady.json"}
	for _, constructor := range benchCommandConstructors {
		command.AddCommand(constructor())
	}
	return command
}
