package cli

import (
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/haltsafe/haltsafe/client"
)

// addJSONFlag adds --json to command and returns its value.
func addJSONFlag(command *cobra.Command) *bool {
	return command.Flags().Bool("json", false, "print one JSON object instead of text")
}

// addRequiredFlag adds a string flag without which the command fails.
func addRequiredFlag(command *cobra.Command, value *string, name, usage string) {
	command.Flags().StringVar(value, name, "", usage)
	cobra.CheckErr(command.MarkFlagRequired(name))
}

// getLogLevel returns the value of --log-level, which child processes inherit.
func getLogLevel(command *cobra.Command) string { return command.Flag("log-level").Value.String() }

// addNodeAddressFlag adds --node and returns its value.
func addNodeAddressFlag(command *cobra.Command) *string {
	flags := command.Flags()
	// `localnet up` and `node init` name this address --rpc.
	flags.SetNormalizeFunc(func(_ *pflag.FlagSet, name string) pflag.NormalizedName {
		if name == "rpc" {
			return "node"
		}
		return pflag.NormalizedName(name)
	})
	return flags.String("node", client.DefaultURL, "the node's RPC address (also --rpc)")
}
