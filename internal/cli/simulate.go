package cli

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"runtime"
	"runtime/debug"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/haltsafe/haltsafe/internal/testnet/simulator"
)

const (
	maxSimulatedValidators = 1000
	// minSeedsForCoverage is a range in which every counter is certain to be positive, unless the simulator is broken.
	minSeedsForCoverage = 2000
	// simulationGCPercent trades memory for time: a run allocates much and retains a few megabytes.
	simulationGCPercent = 800
)

func newSimulateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "simulate",
		Short: "Run consensus and the signer through random faults, deterministically",
		Long: "Each seed builds a network of the production state machines on a virtual clock, injects faults,\n" +
			"checks safety at every signature and decision, and requires recovery afterwards. The same binary and\n" +
			"seed give the same run.",
		Example: "  haltsafe simulate --seeds 1000\n  haltsafe simulate --first-seed 417 --seeds 1 --trace",
		Args:    cobra.NoArgs,
	}
	var options simulator.Options
	flags, asJSON := command.Flags(), addJSONFlag(command)
	firstSeed := flags.Uint64("first-seed", 0, "first seed of the range")
	seedCount := flags.Uint64("seeds", 200, "number of seeds")
	workerCount := flags.Int("workers", runtime.GOMAXPROCS(0), "seeds that run at the same time")
	traces := flags.Bool("trace", false, "write every event to standard error; needs --seeds 1")
	flags.BoolVar(&options.TraceFrames, "trace-frames", false, "like --trace, with every frame of the signer protocol")
	flags.IntVar(&options.ValidatorCount, "validators", 0, "number of validators; by default each seed draws 1 to 7")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if *traces || options.TraceFrames {
			options.Trace = command.ErrOrStderr()
		}
		switch {
		case *seedCount == 0 || *seedCount-1 > math.MaxUint64-*firstSeed:
			return fmt.Errorf("--seeds is %d from --first-seed %d, expected at least 1 and a last seed below 2^64", *seedCount,
				*firstSeed)
		case *workerCount < 1:
			return fmt.Errorf("--workers is %d, expected at least 1", *workerCount)
		case options.ValidatorCount < 0 || options.ValidatorCount > maxSimulatedValidators:
			return fmt.Errorf("--validators is %d, expected 1 to %d", options.ValidatorCount, maxSimulatedValidators)
		case options.Trace != nil && *seedCount != 1:
			return fmt.Errorf("--seeds is %d, expected 1 with a trace", *seedCount)
		}
		if options.ValidatorCount == 0 {
			defer debug.SetGCPercent(debug.SetGCPercent(simulationGCPercent))
		}
		lastProgress := time.Now()
		report := simulator.Sweep(command.Context(), *firstSeed, *seedCount, *workerCount, options,
			func(_ simulator.Result, report *simulator.Report) {
				if time.Since(lastProgress) > 10*time.Second {
					lastProgress = time.Now()
					command.PrintErrf("%d of %d seeds, %d failed\n", report.SeedCount, *seedCount, report.FailureCount)
				}
			})
		if *asJSON {
			return errors.Join(printJSON(command, report), judgeSimulation(report, *seedCount))
		}
		printSimulation(command.OutOrStdout(), report)
		return judgeSimulation(report, *seedCount)
	}
	return command
}

func printSimulation(output io.Writer, report *simulator.Report) {
	for _, result := range report.Failures {
		fmt.Fprintf(output, "seed %d (%s): %v\n", result.Seed, result.Profile, result.Failure)
	}
	for _, name := range slices.Sorted(maps.Keys(report.Coverage)) {
		fmt.Fprintf(output, "%-26s %12d\n", name, report.Coverage[name])
	}
	fmt.Fprintf(output, "%d seeds, %d failed; %.1f simulated hours; slowest resumption %.1f s\n",
		report.SeedCount, report.FailureCount, report.SimulatedHours, report.MaxResumeS)
}

func judgeSimulation(report *simulator.Report, requestedCount uint64) error {
	switch uncovered := report.ListUncovered(); {
	case report.FailureCount > 0:
		return fmt.Errorf("%d of %d seeds failed; replay the first with --first-seed %d --seeds 1 --trace",
			report.FailureCount, report.SeedCount, report.Failures[0].Seed)
	case report.SeedCount < requestedCount:
		return fmt.Errorf("interrupted after %d of %d seeds", report.SeedCount, requestedCount)
	case report.SeedCount >= minSeedsForCoverage && len(uncovered) > 0:
		return fmt.Errorf("%d seeds never exercised %v", report.SeedCount, uncovered)
	}
	return nil
}
