package cli

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/haltsafe/haltsafe/internal/testnet/checker"
	"github.com/haltsafe/haltsafe/internal/testnet/cometbench"
	"github.com/haltsafe/haltsafe/internal/testnet/localnet"
	"github.com/haltsafe/haltsafe/internal/testnet/runner"
)

type chainBenchResults struct {
	Haltsafe []*checker.Report   `json:"haltsafe"`
	CometBFT []cometbench.Result `json:"cometbft,omitempty"`
}

func newBenchChainCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "chain SCENARIO",
		Short: "Measure a scenario repeatedly, alternating with CometBFT",
		Long: "Runs SCENARIO with consecutive seeds. With --cometbft, each run is followed by one of that binary with the same\n" +
			"validators and transaction rate. CometBFT does less work: it checks no transaction signature and has no remote signer.",
		Example: "  haltsafe bench chain scenarios/steady.json --cometbft ~/go/bin/cometbft\n  haltsafe bench chain scenarios/jisoo.json --json",
		Args:    cobra.ExactArgs(1),
	}
	runCount := command.Flags().Int("runs", 3, "the number of runs of each engine")
	cometPath := command.Flags().String("cometbft", "", "path of a CometBFT binary, v0.38 or later")
	overrides, asJSON := addScenarioOverrideFlags(command), addJSONFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		definition, err := overrides.readScenario(arguments[0])
		if err != nil {
			return err
		}
		var results chainBenchResults
		var failures []string
		for range *runCount {
			options := runner.Options{Network: localnet.Options{Scenario: definition, LogLevel: getLogLevel(command)}, Progress: command.ErrOrStderr()}
			report, err := runner.RunLocal(command.Context(), options)
			if err != nil {
				return err
			}
			results.Haltsafe, failures = append(results.Haltsafe, report), append(failures, report.Failures...)
			if *cometPath != "" {
				result, err := cometbench.Run(command.Context(), *cometPath, definition)
				if err != nil {
					return err
				}
				results.CometBFT = append(results.CometBFT, result)
			}
			definition.Seed++
		}
		if *asJSON {
			err = printJSON(command, results)
		} else {
			err = printChainBenchTable(command, results)
		}
		if err == nil && len(failures) > 0 {
			return fmt.Errorf("%d checks failed:\n%s", len(failures), strings.Join(failures, "\n"))
		}
		return err
	}
	return command
}

func printChainBenchTable(command *cobra.Command, results chainBenchResults) error {
	var text strings.Builder
	text.WriteString("engine\tblocks/s\ttx/s\trefused tx\tCPU s/node/block\tpeak MiB\tdecision p99 ms\tworst key\n")
	for _, report := range results.Haltsafe {
		fmt.Fprintf(&text, "haltsafe\t%.2f\t%.0f\t%d\t%.3f\t%.0f\t%.0f\t%.1f%%\n", report.BlocksPerSecond, report.TransfersPerSecond,
			report.Transactions.Refused, report.CPUPerNodeBlock, report.PeakNodeMiB, report.CommitLatency.P99, 100*report.WorstKeySignedShare)
	}
	for _, result := range results.CometBFT {
		fmt.Fprintf(&text, "cometbft\t%.2f\t%.0f\t%d\t%.3f\t%.0f\t-\t-\n", result.BlocksPerSecond, result.TransactionsPerSecond,
			result.RefusedCount, result.CPUPerNodeBlock, result.PeakNodeMiB)
	}
	table := newTable(command)
	if _, err := table.Write([]byte(text.String())); err != nil {
		return err
	}
	return table.Flush()
}
