package cli

import (
	"fmt"
	"regexp"
	"runtime"
	"time"

	"github.com/spf13/cobra"

	"github.com/haltsafe/haltsafe/internal/signer/server"
	"github.com/haltsafe/haltsafe/internal/testnet/signerbench"
)

func newBenchSignerCommand() *cobra.Command {
	options := signerbench.Options{ChildArguments: []string{"bench", "signer", "child"}}
	var rows string
	var runCount int
	command := &cobra.Command{
		Use:   "signer",
		Short: "Measure the signer's latency, failover and throughput beside other signers",
		Long: "Runs a three-replica cluster, and CometBFT's FilePV and MockPV, as separate processes on the same votes.\n" +
			"With --horcrux it also runs Horcrux, and then does everything inside a private network namespace.",
		Example: "  haltsafe bench signer --rows 'no-delay' --runs 3\n" +
			"  taskset -c 0-7 haltsafe bench signer --rows saturation --horcrux ~/go/bin/horcrux",
		Args: cobra.NoArgs,
	}
	asJSON := addJSONFlag(command)
	command.RunE = func(*cobra.Command, []string) error {
		filter, err := regexp.Compile(rows)
		if err != nil {
			return fmt.Errorf("--rows: %w", err)
		}
		measure := func() error {
			progress := command.OutOrStdout()
			if *asJSON {
				progress = command.ErrOrStderr()
			}
			results, err := signerbench.MeasureAll(command.Context(), options, filter, runCount, progress)
			if err != nil || !*asJSON {
				return err
			}
			return printJSON(command, map[string]any{"core_count": runtime.NumCPU(), "results": results})
		}
		if options.HorcruxPath != "" {
			return signerbench.IsolateNetwork(command.Context(), measure)
		}
		return measure()
	}
	command.Flags().StringVar(&rows, "rows", "", "regular expression that selects rows by NAME/SIGNER (default: all)")
	command.Flags().IntVar(&runCount, "runs", 1, "number of times to measure all selected rows in turn")
	command.Flags().DurationVar(&options.Duration, "duration", 5*time.Second, "length of each measurement")
	command.Flags().IntVar(&options.SignerCoreCount, "signer-cores", 0,
		"confine the signer to this many cores, and the simulated nodes to the others")
	command.Flags().StringVar(&options.Directory, "dir", "",
		"directory on the disk to measure (default: the temporary directory)")
	command.Flags().StringVar(&options.HorcruxPath, "horcrux", "", "path of a Horcrux 3 binary")
	command.AddCommand(&cobra.Command{
		Use: "child PARAMETERS", Hidden: true, Args: cobra.ExactArgs(1),
		RunE: func(child *cobra.Command, arguments []string) error {
			return signerbench.RunChild(child.Context(), arguments[0], server.Run)
		},
	})
	return command
}
