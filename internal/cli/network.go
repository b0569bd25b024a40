package cli

import (
	"fmt"
	"path/filepath"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/haltsafe/haltsafe/internal/testnet/homes"
	"github.com/haltsafe/haltsafe/internal/testnet/layout"
	"github.com/haltsafe/haltsafe/internal/testnet/runner"
)

func newNetworkCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "network", Short: "Run a test network across several machines",
		Example: "  haltsafe network generate scenario.json hosts.json --host eu-1 --dir net\n" +
			"  haltsafe network run --host eu-1 --dir net --start-at 2030-01-01T12:00:00Z --history-dir history",
	}
	command.AddCommand(newNetworkGenerateCommand(), newNetworkRunCommand())
	return command
}

func newNetworkGenerateCommand() *cobra.Command {
	var options homes.Options
	command := &cobra.Command{
		Use:   "generate SCENARIO HOSTS --dir DIR",
		Short: "Write the home directories of a scenario's processes, spread over hosts",
		Long: "Write the genesis file and the home directories. Run it on each host with the same two files: a\n" +
			"signer's home that is copied counts as restored. Every key derives from the scenario's seed, so the\n" +
			"network is for tests only.",
		Example: "  haltsafe network generate scenario.json hosts.json --host eu-1 --dir net --listen-ip 0.0.0.0",
		Args:    cobra.ExactArgs(2),
	}
	flags := command.Flags()
	addRequiredFlag(command, (*string)(&options.Directory), "dir", "new or empty output directory")
	flags.StringVar(&options.Host, "host", "", "write only the homes of this host (default: of all hosts)")
	flags.StringVar(&options.ListenIP, "listen-ip", "", "bind this address instead of the host's own")
	overrides, asJSON := addScenarioOverrideFlags(command), addJSONFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		definition, err := overrides.readScenario(arguments[0])
		if err != nil {
			return err
		}
		if options.Hosts, err = homes.ReadHosts(arguments[1]); err != nil {
			return err
		}
		manifest, err := homes.GenerateForHosts(command.Context(), definition, options)
		if err != nil {
			return err
		}
		processes := manifest.Filter(func(process *layout.Process) bool {
			return options.Host == "" || process.Host == options.Host
		})
		if *asJSON {
			return printJSON(command, map[string]any{"chain_id": manifest.ChainID, "processes": processes})
		}
		for _, process := range processes {
			fmt.Fprintf(command.OutOrStdout(), "%s  %s  %s\n", process.Host, process.Address, options.Directory.GetHome(process))
		}
		return nil
	}
	return command
}

func newNetworkRunCommand() *cobra.Command {
	var options runner.Options
	var startText string
	command := &cobra.Command{
		Use:   "run --dir DIR --host NAME --start-at TIME --history-dir DIR",
		Short: "Start and supervise one host's share of a generated network",
		Long: "Start this host's processes now. From --start-at, which must be the same on all hosts, apply the\n" +
			"timeline to them, and send the load if this host has it. After a crash of the host, run the same\n" +
			"command again. Collect every host's history, and judge them together with `haltsafe scenario check`.",
		Example: "  haltsafe network run --dir net --host eu-1 --start-at 2030-01-01T12:00:00Z --history-dir history " +
			"--history eu-1.jsonl.gz",
		Args: cobra.NoArgs,
	}
	flags := command.Flags()
	addRequiredFlag(command, &options.Network.Directory, "dir", "output directory of network generate")
	addRequiredFlag(command, &options.Network.Host, "host", "name of this host in the hosts file")
	addRequiredFlag(command, &startText, "start-at", "time 0, in RFC 3339 format or in Unix seconds")
	addRequiredFlag(command, &options.Network.HistoryDirectory, "history-dir",
		"where processes record their history; choose a disk that the faults spare")
	flags.StringVar(&options.HistoryPath, "history", "",
		"at the end, also write the history to this file (compressed if it ends in .gz)")
	flags.BoolVar(&options.CompactHistory, "compact", false,
		"shrink the --history file to what the checks need, without the values of signatures")
	flags.StringArrayVar(&options.Profile, "profile", nil, "profile the selected processes into DIR/profiles (repeatable)")
	command.RunE = func(command *cobra.Command, _ []string) error {
		start, err := parseStartTime(startText)
		if err != nil {
			return err
		}
		if options.Network.HistoryDirectory, err = filepath.Abs(options.Network.HistoryDirectory); err != nil {
			return err
		}
		options.Network.LogLevel, options.Progress = getLogLevel(command), command.ErrOrStderr()
		return runner.RunHost(command.Context(), options, start)
	}
	return command
}

func parseStartTime(text string) (time.Time, error) {
	if seconds, err := strconv.ParseInt(text, 10, 64); err == nil {
		return time.Unix(seconds, 0), nil
	}
	start, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return start, fmt.Errorf("--start-at is %q, expected Unix seconds or a time such as 2030-01-01T12:00:00Z", text)
	}
	return start, nil
}
