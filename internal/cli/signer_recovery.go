package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/haltsafe/haltsafe/internal/signer/admin"
)

func newSignerReplaceCommand() *cobra.Command {
	var spec admin.ReplicaSpec
	var output string
	command := &cobra.Command{
		Use:   "replace REPLICA",
		Short: "Write a new home for a lost replica",
		Long: "Revokes the lost replica's certificates and writes a home for its successor. Once started, the successor\n" +
			"joins by itself. Nodes learn a new address from the other replicas. A replica that signing needs is refused.",
		Example: "  haltsafe signer replace b --home cluster/admin --output new-b --address 10.0.2.9:26680",
		Args:    cobra.ExactArgs(1),
	}
	setAdminAction(command, func(cluster *admin.Admin, arguments []string) error {
		spec.Name = arguments[0]
		if err := cluster.ReplaceReplica(command.Context(), spec, output); err != nil {
			return err
		}
		fmt.Fprintf(
			command.OutOrStdout(),
			"Move %s to the new machine, and run there:\n  haltsafe signer start --home %[1]s\n",
			output,
		)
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
		Long: "Copies the keys from the lost cluster's admin home, or a key holder's home, to a new, running cluster.\n" +
			"That claims them on the chain, which needs nodes with credentials for it. Without --to, the cluster claims its\n" +
			"own keys back. The command returns when they sign, and can be repeated.",
		Example: "  haltsafe signer recover --home lost/admin --to new/admin --credentials nodes",
	}
	setKeyMoveAction(command, admin.PrepareRecovery, admin.RecoverKeys)
	return command
}

func newSignerConfirmMovedCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "confirm-moved",
		Short: "State that the replicas' previous machines are dead",
		Long: "Lets replicas with a new machine ID, path or address resume during a halt. Run it only when the status\n" +
			"asks for it, and when no earlier copy of them can run again. They then count as restored.",
		Example: "  haltsafe signer confirm-moved --home cluster/admin",
		Args:    cobra.NoArgs,
	}
	setAdminAction(
		command,
		func(cluster *admin.Admin, _ []string) error { return cluster.ConfirmMoved(command.Context()) },
	)
	return command
}
