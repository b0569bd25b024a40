package cli

import (
	"encoding/json"
	"io"
	"text/tabwriter"

	"github.com/spf13/cobra"
)

// printJSON writes value to the command's standard output.
func printJSON(command *cobra.Command, value any) error {
	encoder := json.NewEncoder(command.OutOrStdout())
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}

// newTable returns a writer to the command's standard output that aligns tab-separated columns on Flush.
func newTable(command *cobra.Command) *tabwriter.Writer {
	return tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
}

// printResult writes value as JSON, or else text with its tab-separated columns aligned.
func printResult(command *cobra.Command, asJSON bool, value any, text string) error {
	if asJSON {
		return printJSON(command, value)
	}
	table := newTable(command)
	if _, err := io.WriteString(table, text); err != nil {
		return err
	}
	return table.Flush()
}
