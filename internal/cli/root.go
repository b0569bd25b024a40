// Package cli is the haltsafe command line. It parses flags, calls the other packages and prints.
package cli

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/version"
)

// Main runs the command line and returns the exit code. SIGINT, SIGTERM and SIGHUP cancel the
// command's context; a second signal ends the process. SIGHUP stays ignored under nohup.
func Main() int {
	root := newRootCommand()
	if startsAdaptiveNode(root, os.Args[1:]) {
		platform.RelaxMonitorThread() // It would lose a signal that has been caught.
	}
	stopSignals := []os.Signal{os.Interrupt, syscall.SIGTERM}
	if !signal.Ignored(syscall.SIGHUP) {
		stopSignals = append(stopSignals, syscall.SIGHUP)
	}
	ctx, stop := signal.NotifyContext(context.Background(), stopSignals...)
	defer stop()
	context.AfterFunc(ctx, stop)
	if err := root.ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "error:", err)
		return 1
	}
	return 0
}

func newRootCommand() *cobra.Command {
	var level, format string
	root := &cobra.Command{
		Use:               "haltsafe",
		Short:             "A proof-of-stake network whose remote signer never votes twice",
		Example:           "  haltsafe localnet up",
		Version:           version.Get(),
		SilenceUsage:      true,
		SilenceErrors:     true,
		PersistentPreRunE: func(*cobra.Command, []string) error { return configureLogging(level, format) },
	}
	root.PersistentFlags().StringVar(&level, "log-level", "info", "debug, info, warn or error")
	root.PersistentFlags().StringVar(&format, "log-format", "text", "text or json")
	root.AddCommand(
		newLocalnetCommand(), newScenarioCommand(), newNetworkCommand(), newSimulateCommand(), newBenchCommand(),
		newGenesisCommand(), newNodeCommand(), newSignerCommand(), newKeyCommand(), newTxCommand(), newQueryCommand(),
		newVersionCommand(),
	)
	root.SetFlagErrorFunc(addUsageHint)
	configureArgumentChecks(root)
	requireDecimalFlags(root)
	return root
}

// configureArgumentChecks makes a misspelled subcommand fail, where cobra would print the help of its group and
// exit with 0, and adds the usage to every error about arguments.
func configureArgumentChecks(parent *cobra.Command) {
	for _, command := range parent.Commands() {
		if command.HasSubCommands() && !command.Runnable() {
			command.Args = cobra.NoArgs
			command.RunE = func(command *cobra.Command, _ []string) error { return command.Help() }
		}
		if checkArguments := command.Args; checkArguments != nil {
			command.Args = func(command *cobra.Command, arguments []string) error {
				return addUsageHint(command, checkArguments(command, arguments))
			}
		}
		configureArgumentChecks(command)
	}
}

func addUsageHint(command *cobra.Command, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w\nusage: %s; see `%s --help`", err, command.UseLine(), command.CommandPath())
}

func configureLogging(levelName, format string) error {
	var level slog.Level
	if err := level.UnmarshalText([]byte(levelName)); err != nil {
		return fmt.Errorf("--log-level is %q, expected debug, info, warn or error", levelName)
	}
	options := &slog.HandlerOptions{Level: level}
	switch format {
	case "text":
		slog.SetDefault(slog.New(slog.NewTextHandler(os.Stderr, options)))
	case "json":
		slog.SetDefault(slog.New(slog.NewJSONHandler(os.Stderr, options)))
	default:
		return fmt.Errorf("--log-format is %q, expected text or json", format)
	}
	return nil
}
