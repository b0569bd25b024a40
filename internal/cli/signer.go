package cli

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/spf13/cobra"

	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/signer/admin"
	"github.com/haltsafe/haltsafe/internal/signer/control"
	"github.com/haltsafe/haltsafe/internal/signer/home"
	"github.com/haltsafe/haltsafe/internal/signer/keystore"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
	"github.com/haltsafe/haltsafe/internal/signer/server"
)

func newSignerCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "signer",
		Short:   "Create, run and operate a signer cluster",
		Example: "  haltsafe signer status --home cluster/admin",
	}
	command.AddCommand(
		newSignerInitCommand(), newSignerStartCommand(), newSignerStatusCommand(), newSignerJournalCommand(),
		newSignerCredentialCommand(), newSignerReplaceCommand(), newSignerRecoverCommand(), newSignerConfirmMovedCommand(),
		newSignerBackupCommand(), newSignerRestoreCommand(), newSignerPassphraseCommand(), newSignerSetOperatorCommand(),
		newSignerPinCommand(), newSignerConfirmLaunchCommand(), newSignerGrowCommand(),
		newSignerAttachCommand(), newSignerDetachCommand(), newSignerResumeCommand(), newSignerCheckStopCommand(),
		newSignerStopHeightCommand(), newSignerAuditCommand(),
	)
	return command
}

// formatCommandLine leaves out the user information of URLs, because observers read the journal.
func formatCommandLine(arguments []string) string {
	return strings.Join(registry.RedactArguments(arguments), " ")
}

// newSignerOptions asks for the passphrase at most once: twice over if confirm is set.
func newSignerOptions(confirm bool) admin.Options {
	return admin.Options{
		Environment:    platform.NewProduction(),
		ReadSecret:     sync.OnceValues(func() (keystore.Secret, error) { return keystore.ReadSecret(confirm) }),
		StateDirectory: server.GetUserStateDirectory(),
		Invocation:     control.Invocation{ID: rand.Text(), CommandLine: formatCommandLine(os.Args[1:])},
	}
}

const adminHomeUsage = "admin home of the cluster, DIR/admin"

type adminAction func(cluster *admin.Admin, arguments []string) error

// setAdminAction adds --home to command, and makes it run action on that admin home.
func setAdminAction(command *cobra.Command, action adminAction) {
	setHomeAction(command, adminHomeUsage, new(newSignerOptions(false)), action)
}

// setOfflineAction is setAdminAction for a command that can also change stopped homes beside the admin home.
func setOfflineAction(command *cobra.Command, action adminAction) {
	options := newSignerOptions(false)
	command.Flags().BoolVar(&options.IsOffline, "offline", false,
		"state that the homes beside the admin home have no copy, if their addresses are not this machine's")
	setHomeAction(command, adminHomeUsage, &options, action)
}

// setReadOnlyAction is setAdminAction for a command that an observer may run, and that the journal does not record.
func setReadOnlyAction(command *cobra.Command, action adminAction) {
	options := newSignerOptions(false)
	options.IsReadOnly = true
	options.Invocation = control.Invocation{}
	setHomeAction(command, "any home of the cluster: DIR/admin, an observer's or a replica's", &options, action)
}

func setHomeAction(command *cobra.Command, usage string, options *admin.Options, action adminAction) {
	var homePath string
	addRequiredFlag(command, &homePath, "home", usage)
	isOffline := false
	options.ReportOfflineChange = sync.OnceFunc(func() {
		isOffline = true
		fmt.Fprintln(command.ErrOrStderr(),
			"No replica answers, so this changed the stopped homes beside the admin home, and no copy of them.")
	})
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		cluster, err := admin.Open(homePath, *options)
		if err != nil {
			return err
		}
		// A read-only command gets the registry together with what it reads, and names the replicas that do not answer.
		var synchronizationErr error
		if !options.IsReadOnly {
			synchronizationErr = cluster.Synchronize(command.Context())
		}
		if err = action(cluster, arguments); err == nil && !isOffline {
			warnOfOutdatedRegistry(command, homePath, synchronizationErr)
		}
		cluster.RecordOutcome(command.Context(), err)
		return err
	}
}

// warnOfOutdatedRegistry takes the result of Admin.Synchronize.
func warnOfOutdatedRegistry(command *cobra.Command, homePath string, synchronizationErr error) {
	if synchronizationErr != nil {
		fmt.Fprintf(command.ErrOrStderr(), "WARNING: %s was not synchronized, so this command may have missed keys and "+
			"other changes from another home: %v\n", homePath, synchronizationErr)
	}
}

// addStopSigningFlag adds the flag without which a command refuses to stop a signing key.
func addStopSigningFlag(command *cobra.Command) *bool {
	return command.Flags().Bool("stop-signing", false, "proceed even if a key stops signing")
}

// addReplicaFlags adds --replica and --witness, and returns the function that parses them.
func addReplicaFlags(command *cobra.Command) func() ([]admin.ReplicaSpec, error) {
	holders := command.Flags().StringArray("replica", nil, "key-holding replica, as NAME=HOST:PORT; repeatable")
	witnesses := command.Flags().StringArray("witness", nil, "keyless replica, as NAME=HOST:PORT")
	return func() (specs []admin.ReplicaSpec, err error) {
		for index, text := range slices.Concat(*holders, *witnesses) {
			name, address, found := strings.Cut(text, "=")
			if !found {
				return nil, fmt.Errorf("replica is %q, expected NAME=HOST:PORT", text)
			}
			specs = append(specs, admin.ReplicaSpec{Name: name, Address: address, Witness: index >= len(*holders)})
		}
		return specs, nil
	}
}

func newSignerInitCommand() *cobra.Command {
	var directory string
	var spec admin.ClusterSpec
	command := &cobra.Command{
		Use:   "init",
		Short: "Write the home directories and certificates of a new cluster",
		Long: "Writes DIR/NAME for each replica and DIR/admin. A cluster has one replica, or three, of which one may be a\n" +
			"witness that holds no keys. The key passphrase comes from the file that\n" +
			keystore.PassphraseFileVariable + " names, or from a prompt.",
		Example: "  haltsafe signer init --dir cluster \\\n" +
			"    --replica a=10.0.1.5:26680 --replica b=10.0.2.5:26680 --witness w=10.0.3.5:26680",
		Args: cobra.NoArgs,
	}
	parseReplicas := addReplicaFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		spec.Replicas, err = parseReplicas()
		if err != nil {
			return err
		}
		if admin.HasCluster(directory, spec) {
			fmt.Fprintf(command.OutOrStdout(), "%s already has this cluster, so nothing was changed.\n", directory)
			return nil
		}
		cluster, err := admin.InitCluster(directory, spec, newSignerOptions(true))
		if err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "Created cluster %s. ", cluster.GetRegistry().Cluster.Name)
		printStartCommands(command, directory, spec.Replicas)
		fmt.Fprintf(command.OutOrStdout(), "%s controls the cluster and its keys. Keep it private, and back it up.\n",
			filepath.Join(directory, admin.DirectoryName))
		return nil
	}
	addRequiredFlag(command, &directory, "dir", "directory that receives the homes")
	command.Flags().StringVar(&spec.Name, "name", "", "name of the cluster (default: derived from its ID)")
	command.Flags().StringVar(&spec.Operator, "operator", "", "name that all clusters of one operator must share")
	return command
}

func printStartCommands(command *cobra.Command, directory string, replicas []admin.ReplicaSpec) {
	fmt.Fprintln(command.OutOrStdout(), "Move each replica's home to its machine, and start it there:")
	for _, replica := range replicas {
		fmt.Fprintf(command.OutOrStdout(), "  haltsafe signer start --home %s\n", filepath.Join(directory, replica.Name))
	}
}

func newSignerSetOperatorCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "set-operator NAME",
		Short: "Name the operator of a cluster",
		Long: "Clusters that could be restored together must have one operator name, because recovery from a halt counts\n" +
			"their power together. Each key's next custody claim carries the name's hash.",
		Example: "  haltsafe signer set-operator jisoo --home cluster/admin",
		Args:    cobra.ExactArgs(1),
	}
	setOfflineAction(command, func(cluster *admin.Admin, names []string) error {
		return cluster.SetOperator(command.Context(), names[0])
	})
	return command
}

func newSignerStartCommand() *cobra.Command {
	var replicaHome, backupPath string
	var options server.Options
	command := &cobra.Command{
		Use:     "start",
		Short:   "Run one replica in the foreground",
		Example: "  " + keystore.PassphraseFileVariable + "=passphrase.txt haltsafe signer start --home cluster/a",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			server.ConfigureRuntime()
			options.StateDirectory = server.GetUserStateDirectory()
			options.ReadSecret = newSignerOptions(false).ReadSecret
			if backupPath != "" {
				err := home.RestoreBackup(backupPath, replicaHome, options.ReadSecret)
				if err != nil && !errors.Is(err, home.ErrNotEmpty) {
					return err
				}
			}
			return server.Run(command.Context(), replicaHome, platform.NewProduction(), options)
		},
	}
	addRequiredFlag(command, &replicaHome, "home", "home of the replica, DIR/NAME")
	command.Flags().StringVar(&backupPath, "restore", "", "backup from which to create the home, if that is empty")
	command.Flags().
		StringVar(&options.Listen, "listen", "", "address to bind, if others reach the replica through another address")
	command.Flags().
		StringVar(&options.MetricsListen, "metrics-listen", "",
			"address of the HTTP server for /metrics, /healthz and /readyz")
	return command
}
