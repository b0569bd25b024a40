package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/haltsafe/haltsafe/internal/signer/admin"
)

func newSignerAttachCommand() *cobra.Command {
	var spec admin.AttachmentSpec
	command := &cobra.Command{
		Use:   "attach",
		Short: "Serve a key to an unmodified CometBFT node",
		Long: "Makes one replica dial the node's priv_validator_laddr. Attach each node through the replica at its site.\n" +
			"Give --rpc: the key's lease comes from the chain's commits. A cluster that restarts while the chain is halted\n" +
			"needs `haltsafe signer resume`.",
		Example: "  haltsafe signer attach --home cluster/admin --key hub --replica a \\\n" +
			"    --privval tcp://10.0.1.6:26659 --rpc http://10.0.1.6:26657",
		Args: cobra.NoArgs,
	}
	setOfflineAction(command, func(cluster *admin.Admin, _ []string) error {
		if err := cluster.Attach(command.Context(), spec); err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "Replica %s serves key %s to %s.\n", spec.Replica, spec.Key, spec.Address)
		return nil
	})
	addRequiredFlag(command, &spec.Key, "key", "name of the key")
	addRequiredFlag(command, &spec.Replica, "replica", "key-holding replica that dials the node")
	addRequiredFlag(command, &spec.Address, "privval", "the node's priv_validator_laddr: tcp://HOST:PORT or unix://PATH")
	command.Flags().StringVar(&spec.RPCAddress, "rpc", "", "URL of the node's JSON-RPC server")
	command.Flags().StringVar(&spec.ReferenceRPCAddress, "reference-rpc", "",
		"URL of a JSON-RPC server of the chain that is outside your backups and your network")
	return command
}

func newSignerDetachCommand() *cobra.Command {
	var spec admin.AttachmentSpec
	command := &cobra.Command{
		Use:     "detach",
		Short:   "Stop serving a key to unmodified CometBFT nodes",
		Example: "  haltsafe signer detach --home cluster/admin --key hub --privval tcp://10.0.1.6:26659",
		Args:    cobra.NoArgs,
	}
	setAdminAction(command, func(cluster *admin.Admin, _ []string) error {
		return cluster.Detach(command.Context(), spec)
	})
	addRequiredFlag(command, &spec.Key, "key", "name of the key")
	command.Flags().StringVar(&spec.Replica, "replica", "", "only the nodes that this replica dials")
	command.Flags().StringVar(&spec.Address, "privval", "", "only the node at this address")
	command.Flags().BoolVar(&spec.StopSigning, "stop-signing", false, "detach even the last node of a key that signs")
	return command
}
