package cli

import "github.com/spf13/cobra"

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
