package cli

import (
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/haltsafe/haltsafe/internal/testnet/child"
	"github.com/haltsafe/haltsafe/internal/testnet/control"
	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
)

func newLocalnetCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "localnet", Short: "Run a whole network on this machine", Example: "  haltsafe localnet up",
	}
	client := new(control.Client)
	command.PersistentFlags().StringVar(&client.Directory, "dir", control.GetDefaultDirectory(),
		"directory of the network's files")
	command.AddCommand(newLocalnetUpCommand(client), newLocalnetStatusCommand(client), newLocalnetFaultCommand(client),
		&cobra.Command{
			Use: "child PARAMETERS", Short: "Run one process of a localnet", Hidden: true, Args: cobra.ExactArgs(1),
			RunE: func(command *cobra.Command, arguments []string) error {
				// A profile sets its own rate, which would misweigh earlier samples.
				runtime.MemProfileRate = 0
				return child.Run(command.Context(), arguments[0])
			},
		})
	return command
}

func newLocalnetUpCommand(client *control.Client) *cobra.Command {
	var options control.Options
	var validatorCount int
	var preset, path string
	command := &cobra.Command{
		Use:   "up",
		Short: "Start nodes, signers and a transaction load, and print each commit",
		Long: "Start a network in the foreground, sized to this machine. Each node and signer replica is its own process.\n" +
			"30% of the validators belong to one operator, with a primary, a standby and a three-site signer cluster.\n" +
			"On exit, every process stops and the directory is removed.",
		Example: "  haltsafe localnet up\n" +
			"  haltsafe localnet up --validators 4 --duration 1m\n" +
			"  haltsafe localnet up --preset jisoo",
		Args: cobra.NoArgs,
	}
	flags := command.Flags()
	flags.IntVar(&validatorCount, "validators", scenario.GetDefaultValidatorCount(runtime.NumCPU()),
		"number of validators")
	flags.StringVar(&preset, "preset", "", "take the network and load of a built-in scenario, such as jisoo or smoke")
	flags.StringVar(&path, "scenario", "", "take the network and load of a scenario file")
	flags.StringVar(&options.RPCAddress, "rpc", "127.0.0.1:26657", "address of the RPC and the dashboard")
	flags.DurationVar(&options.Duration, "duration", 0, "stop after this time (default: run until interrupted)")
	flags.BoolVar(&options.Network.Keep, "keep", false, "keep the directory on exit")
	overrides := addScenarioOverrideFlags(command)
	command.MarkFlagsMutuallyExclusive("validators", "preset", "scenario")
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		var definition *scenario.Scenario
		switch {
		case preset != "":
			definition, err = scenario.ReadPreset(preset)
		case path != "":
			definition, err = scenario.Read(path)
		default:
			definition, err = scenario.NewDefault(validatorCount, runtime.NumCPU())
		}
		if err != nil {
			return err
		}
		if err := overrides.applyTo(definition); err != nil {
			return err
		}
		options.Network.Scenario, options.Network.Directory, options.Output = definition, client.Directory,
			command.OutOrStdout()
		options.Network.LogLevel = getLogLevel(command)
		return control.Up(command.Context(), options)
	}
	return command
}

func newLocalnetStatusCommand(client *control.Client) *cobra.Command {
	command := &cobra.Command{
		Use: "status", Short: "Show the height, the faults in force and every process",
		Example: "  haltsafe localnet status --json", Args: cobra.NoArgs,
	}
	asJSON := addJSONFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		status, err := client.GetStatus(command.Context())
		if err != nil {
			return err
		}
		if *asJSON {
			return printJSON(command, status)
		}
		table := newTable(command)
		fmt.Fprintln(table, "PROCESS\tSITE\tSTATE\tHEIGHT\tHTTP")
		for _, process := range status.Processes {
			height := "-"
			if process.Height > 0 {
				height = fmt.Sprint(process.Height)
			}
			fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\n", process.Name, process.Site, process.State, height, process.GetURL())
		}
		fmt.Fprintf(table, "\nchain\t%s, height %d\nrpc\t%s\ndirectory\t%s\nfunded key\t%s\npassphrase\t%s\n",
			status.ChainID, status.Height, status.RPCURL, status.Directory, status.FaucetKeyFile, status.PassphraseFile)
		for _, fault := range status.Faults {
			fmt.Fprintf(table, "fault\t%s\n", fault)
		}
		return table.Flush()
	}
	return command
}
