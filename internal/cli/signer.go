package cli

import (
	"fmt"
	"path/filepath"
	"strings"
	"sync"

	"github.com/spf13/cobra"

	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/signer/admin"
	"github.com/haltsafe/haltsafe/internal/signer/keystore"
	"github.com/haltsafe/haltsafe/internal/signer/server"
)

func newSignerCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "signer",
		Short:   "Create, run and operate a signer cluster",
		Example: "  haltsafe signer status --home cluster/admin",
	}
	command.AddCommand(
		newSignerInitCommand(), newSignerStartCommand(), newSignerStatusCommand(), newSignerAttachCommand(), newSignerDetachCommand(), newSignerResumeCommand(),
		newSignerCredentialCommand(), newSignerReplaceCommand(), newSignerRecoverCommand(), newSignerBackupCommand(), newSignerRestoreCommand(),
	)
	return command
}

// newSignerOptions asks for the passphrase at most once: twice over if confirm is set.
func newSignerOptions(confirm bool) admin.Options {
	return admin.Options{
		Environment: platform.NewProduction(),
		ReadSecret:  sync.OnceValues(func() (keystore.Secret, error) { return keystore.ReadSecret(confirm) }),
	}
}

// setAdminAction adds --home to command, and makes it run action on that admin home.
func setAdminAction(command *cobra.Command, action func(cluster *admin.Admin, arguments []string) error) {
	var adminHome string
	addRequiredFlag(command, &adminHome, "home", "admin home of the cluster, DIR/admin")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		cluster, err := admin.Open(adminHome, newSignerOptions(false))
		if err != nil {
			return err
		}
		return action(cluster, arguments)
	}
}

func newSignerInitCommand() *cobra.Command {
	var directory string
	var spec admin.ClusterSpec
	var replicas, witnesses []string
	command := &cobra.Command{
		Use:   "init",
		Short: "Write the home directories and certificates of a new cluster",
		Long: "Writes DIR/NAME for each replica and DIR/admin. A cluster has one replica, or three, of which one may be a\n" +
			"witness that holds no keys. The key passphrase comes from the file that " + keystore.PassphraseFileVariable + " names, or from a prompt.",
		Example: "  haltsafe signer init --dir cluster --replica a=10.0.1.5:26680 --replica b=10.0.2.5:26680 --witness w=10.0.3.5:26680",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			for index, text := range append(replicas, witnesses...) {
				name, address, found := strings.Cut(text, "=")
				if !found {
					return fmt.Errorf("replica is %q, expected NAME=HOST:PORT", text)
				}
				spec.Replicas = append(spec.Replicas, admin.ReplicaSpec{Name: name, Address: address, Witness: index >= len(replicas)})
			}
			cluster, err := admin.InitCluster(directory, spec, newSignerOptions(true))
			if err != nil {
				return err
			}
			output := command.OutOrStdout()
			fmt.Fprintf(output, "Created cluster %s. Move each replica's home to its machine, and start it there:\n", cluster.GetRegistry().Cluster.Name)
			for _, replica := range spec.Replicas {
				fmt.Fprintf(output, "  haltsafe signer start --home %s\n", filepath.Join(directory, replica.Name))
			}
			fmt.Fprintf(output, "%s controls the cluster and its keys. Keep it private, and back it up.\n", filepath.Join(directory, admin.DirectoryName))
			return nil
		},
	}
	addRequiredFlag(command, &directory, "dir", "directory that receives the homes")
	command.Flags().StringVar(&spec.Name, "name", "", "name of the cluster (default: derived from its ID)")
	command.Flags().StringArrayVar(&replicas, "replica", nil, "key-holding replica, as NAME=HOST:PORT; repeatable")
	command.Flags().StringArrayVar(&witnesses, "witness", nil, "keyless replica, as NAME=HOST:PORT")
	return command
}

func newSignerStartCommand() *cobra.Command {
	var replicaHome string
	var options server.Options
	command := &cobra.Command{
		Use:     "start",
		Short:   "Run one replica in the foreground",
		Example: "  " + keystore.PassphraseFileVariable + "=passphrase.txt haltsafe signer start --home cluster/a",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			server.ConfigureRuntime()
			options.ReadSecret = newSignerOptions(false).ReadSecret
			return server.Run(command.Context(), replicaHome, platform.NewProduction(), options)
		},
	}
	addRequiredFlag(command, &replicaHome, "home", "home of the replica, DIR/NAME")
	command.Flags().StringVar(&options.Listen, "listen", "", "address to bind, if others reach the replica through another address")
	command.Flags().StringVar(&options.MetricsListen, "metrics-listen", "", "address of the HTTP server for /metrics, /healthz and /readyz")
	return command
}
