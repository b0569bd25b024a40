package cli

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/haltsafe/haltsafe/internal/testnet/checker"
	"github.com/haltsafe/haltsafe/internal/testnet/cometbench"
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
		Long: "Runs SCENARIO with consecutive seeds. With --cometbft, each run is followed by one of that binary\n" +
			"with the same validators, transaction rate and outages, up to the first event of another kind.\n" +
			"CometBFT does less work: it checks no transaction signature, and has no remote signer and no emulated\n" +
			"delay.",
		Example: "  haltsafe bench chain scenarios/steady.json --cometbft ~/go/bin/cometbft\n" +
			"  haltsafe bench chain scenarios/jisoo.json --json",
		Args: cobra.ExactArgs(1),
	}
	runCount := command.Flags().Int("runs", 3, "the number of runs of each engine")
	var peer cometbench.Options
	command.Flags().StringVar(&peer.Executable, "cometbft", "", "path of a CometBFT binary, v0.38 or later")
	command.Flags().IntVar(&peer.TransactionsPerBlock, "cometbft-tx-per-block", 0,
		"give CometBFT this many transactions a block, instead of a rate that may overload it")
	onlyPeer := command.Flags().Bool("only-cometbft", false, "do not run Haltsafe")
	var options runner.Options
	overrides, asJSON := addScenarioOverrideFlags(command), addJSONFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		definition, err := overrides.readScenario(arguments[0])
		if err != nil {
			return err
		}
		switch {
		case *runCount < 1 || peer.TransactionsPerBlock < 0:
			return fmt.Errorf("--runs is %d and --cometbft-tx-per-block is %d, expected positive numbers", *runCount,
				peer.TransactionsPerBlock)
		case peer.Executable != "":
			if err := cometbench.CheckScenario(definition); err != nil {
				return err
			}
		case *onlyPeer || peer.TransactionsPerBlock > 0:
			return errors.New("--only-cometbft and --cometbft-tx-per-block need --cometbft")
		}
		options.Network.Scenario, options.Network.LogLevel, options.Progress = definition, getLogLevel(command),
			command.ErrOrStderr()
		var results chainBenchResults
		var failures []string
		for range *runCount {
			if !*onlyPeer {
				report, err := runner.RunLocal(command.Context(), options)
				if err != nil {
					return err
				}
				results.Haltsafe, failures = append(results.Haltsafe, report), append(failures, report.Failures...)
			}
			if peer.Executable != "" {
				result, err := cometbench.Run(command.Context(), peer, definition)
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
	text.WriteString("engine\tblocks/s\ttx/s\trefused tx\tCPU s/node/block\tpeak MiB\tdecision p99 ms\tworst key" +
		"\tsigning refused\tunanswered\tpeak signer MiB\tmigration s\tresume: first/fourth s\n")
	for _, report := range results.Haltsafe {
		fmt.Fprintf(&text, "haltsafe\t%.2f\t%.0f\t%d\t%.3f\t%.0f\t%.0f\t%.2f%%\t%d\t%d\t%.0f\t%s\t%s\n",
			report.BlocksPerSecond, report.TransfersPerSecond,
			report.Transactions.Refused, report.CPUPerNodeBlock, report.PeakNodeMiB, report.CommitLatency.P99,
			100*report.WorstKeySignedShare,
			report.SignRefused, report.SignUnanswered, report.PeakSignerMiB, formatMigrations(report.Migrations),
			formatResumes(report.Resume))
	}
	for _, result := range results.CometBFT {
		fmt.Fprintf(&text, "cometbft\t%.2f\t%.0f\t%d\t%.3f\t%.0f\t-\t-\t-\t-\t-\t-\t%s\n", result.BlocksPerSecond,
			result.TransactionsPerSecond,
			result.RefusedCount, result.CPUPerNodeBlock, result.PeakNodeMiB, formatResumes(result.Resume))
	}
	table := newTable(command)
	if _, err := table.Write([]byte(text.String())); err != nil {
		return err
	}
	return table.Flush()
}

func formatMigrations(migrations []checker.Migration) string {
	var durations []string
	for _, migration := range migrations {
		duration := "unfinished"
		if migration.Finished {
			duration = fmt.Sprintf("%.1f", migration.Duration)
		}
		durations = append(durations, duration)
	}
	return cmp.Or(strings.Join(durations, " "), "-")
}

func formatResumes(resumes []checker.Resume) string {
	formatSeconds := func(seconds *float64) string {
		if seconds == nil {
			return "none"
		}
		return fmt.Sprintf("%.1f", *seconds)
	}
	var pairs []string
	for _, resume := range resumes {
		pairs = append(pairs, formatSeconds(resume.First)+"/"+formatSeconds(resume.Fourth))
	}
	return cmp.Or(strings.Join(pairs, " "), "-")
}
