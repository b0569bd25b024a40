package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/haltsafe/haltsafe/internal/signer/admin"
	"github.com/haltsafe/haltsafe/internal/signer/home"
)

func newSignerReplaceCommand() *cobra.Command {
	var spec admin.ReplicaSpec
	var output string
	command := &cobra.Command{
		Use:   "replace REPLICA",
		Short: "Write a new home for a lost replica",
		Long: "Revokes the lost replica's certificates and writes a home for its successor. Once started, the successor\n" +
			"fetches the keys from its peers and joins by itself. Nodes learn a new address from the other replicas.",
		Example: "  haltsafe signer replace b --home cluster/admin --output new-b --address 10.0.2.9:26680",
		Args:    cobra.ExactArgs(1),
	}
	setAdminAction(command, func(cluster *admin.Admin, arguments []string) error {
		spec.Name = arguments[0]
		if err := cluster.ReplaceReplica(command.Context(), spec, output); err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "Move %s to the new machine, and run there:\n  haltsafe signer start --home %[1]s\n", output)
		return nil
	})
	addRequiredFlag(command, &output, "output", "directory for the new home")
	command.Flags().StringVar(&spec.Address, "address", "", "HOST:PORT of the successor (default: unchanged)")
	return command
}

func newSignerRecoverCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "recover [KEY...]",
		Short: "Take over the keys of a cluster that has lost its majority",
		Long: "Copies the keys from the lost cluster's admin home to a new, running cluster, which claims them on the chain.\n" +
			"Returns when the new cluster signs, which needs a live chain and nodes with credentials for it. It can be repeated.",
		Example: "  haltsafe signer recover --home lost/admin --to new/admin --credentials nodes",
	}
	setKeyMoveAction(command, admin.PrepareRecovery, admin.RecoverKeys)
	return command
}

func newSignerBackupCommand() *cobra.Command {
	var homePath, output string
	command := &cobra.Command{
		Use:   "backup",
		Short: "Save a home's configuration and encrypted keys",
		Long: "Works on the admin home and on a running replica. The archive has no protection log, so a restored replica\n" +
			"always starts fenced. It holds TLS private keys: store it as carefully as the home itself.",
		Example: "  haltsafe signer backup --home cluster/admin --output admin.zip",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			source, err := home.Open(homePath, nil)
			if err != nil {
				return err
			}
			if err := source.WriteBackup(output); err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Wrote %s. Restoring its keys needs the passphrase, which it does not contain.\n", output)
			return nil
		},
	}
	addRequiredFlag(command, &homePath, "home", "home of a replica, or the admin home")
	addRequiredFlag(command, &output, "output", "archive to write; an existing file is replaced")
	return command
}

func newSignerRestoreCommand() *cobra.Command {
	var homePath string
	command := &cobra.Command{
		Use:     "restore ARCHIVE",
		Short:   "Create a home from a backup",
		Example: "  haltsafe signer restore a.zip --home cluster/a",
		Args:    cobra.ExactArgs(1),
		RunE:    func(_ *cobra.Command, arguments []string) error { return home.RestoreBackup(arguments[0], homePath) },
	}
	addRequiredFlag(command, &homePath, "home", "directory to create; it must be missing or empty")
	return command
}
