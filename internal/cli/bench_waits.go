package cli

import (
	"fmt"
	"os"
	"regexp"
	"strings"

	"github.com/spf13/cobra"

	"github.com/haltsafe/haltsafe/internal/testnet/waitbench"
)

func newBenchWaitsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "waits",
		Short: "Measure start-up, catch-up, state sync, RPC queries and the key commands",
		Long: "The node suites run a network under load, and time whole processes until they serve the latest state.\n" +
			"The setup and import suites time the signer's commands, with a passphrase. The suite of 200\n" +
			"validators needs about 20 cores.",
		Example: "  haltsafe bench waits --suites 'validators=7/'\n" +
			"  haltsafe bench waits --suites 'keys=600$' --runs 3 --json",
		Args: cobra.NoArgs,
	}
	var options waitbench.Options
	pattern := command.Flags().String("suites", "", "regular expression that selects suites by name (default: all)")
	asJSON := addJSONFlag(command)
	command.Flags().IntVar(&options.RunCount, "runs", 1, "number of times to measure all selected suites in turn")
	command.Flags().Int64Var(&options.AbsenceBlockCount, "blocks", 30,
		"number of blocks that a node misses before it catches up")
	command.RunE = func(*cobra.Command, []string) (err error) {
		// A node that has missed fewer blocks may get them from consensus gossip.
		const minBlockCount = 5
		if options.RunCount < 1 || options.AbsenceBlockCount < minBlockCount {
			return fmt.Errorf("--runs is %d and --blocks is %d, expected at least 1 and %d", options.RunCount,
				options.AbsenceBlockCount, minBlockCount)
		}
		if options.Filter, err = regexp.Compile(*pattern); err != nil {
			return fmt.Errorf("--suites: %w", err)
		}
		if options.Executable, err = os.Executable(); err != nil {
			return err
		}
		options.Progress = command.ErrOrStderr()
		results, err := waitbench.MeasureAll(command.Context(), options)
		if err != nil {
			return err
		}
		var text strings.Builder
		text.WriteString("suite\tstep\tms in each run\n")
		for _, result := range results {
			fmt.Fprintf(&text, "%s\t%s\t%.1f\n", result.Suite, result.Step, result.Milliseconds)
		}
		return printResult(command, *asJSON, map[string]any{"results": results}, text.String())
	}
	return command
}
