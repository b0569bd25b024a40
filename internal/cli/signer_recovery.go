package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/haltsafe/haltsafe/internal/node"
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
		return printMetricsAddress(command, output)
	})
	command.Flags().StringVar(&spec.MetricsListen, "metrics-listen", "",
		"metrics address of the successor (default: the last that this admin home has seen, on the new host)")
	addRequiredFlag(command, &output, "output", "directory for the new home")
	command.Flags().StringVar(&spec.Address, "address", "", "HOST:PORT of the successor (default: unchanged)")
	return command
}

func printMetricsAddress(command *cobra.Command, homePath string) error {
	replicaHome, err := home.Open(homePath, nil)
	if err != nil {
		return err
	}
	config, err := replicaHome.ReadConfig()
	if err == nil {
		fmt.Fprintf(command.OutOrStdout(), "Its metrics_listen is %q.\n", config.MetricsListen)
	}
	return err
}

func newSignerRecoverCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "recover [KEY...]",
		Short: "Take over the keys of a cluster that has lost its majority",
		Long: "Copies the keys from the lost cluster's admin home, or a key holder's home, to a new, running cluster.\n" +
			"That claims them on the chain, which needs nodes with credentials for it. Without --to, the cluster claims its\n" +
			"own keys back, or the named ones from any cluster. The command returns when they sign, and can be repeated.",
		Example: "  haltsafe signer recover --home lost/admin --to new/admin --credentials nodes",
	}
	var options admin.MigrateOptions
	command.Flags().BoolVar(&options.HasNoOtherSigner, "no-other-signer", false,
		"state that no signer has the named keys any more, if they were exported or this home cannot see their removal")
	command.Flags().BoolVar(&options.WasNeverReset, "never-reset", false,
		"state that the keys' chain ID has had only one genesis, if this home predates the first pin")
	setKeyMoveAction(command, &options, admin.PrepareRecovery, admin.RecoverKeys)
	return command
}

func newSignerConfirmMovedCommand() *cobra.Command {
	var formerCluster string
	command := &cobra.Command{
		Use:   "confirm-moved",
		Short: "State that the previous machines of one cluster are dead",
		Long: "Lets replicas with a new machine ID, path or address resume during a halt. Run it only when the status\n" +
			"asks for it, and when no machine that the status names can run again. It covers the keys that wait for it,\n" +
			"until their next claim. They count as restored.",
		Example: "  haltsafe signer confirm-moved --home cluster/admin",
		Args:    cobra.NoArgs,
	}
	setAdminAction(command, func(cluster *admin.Admin, _ []string) error {
		keys, err := cluster.ConfirmMoved(command.Context(), formerCluster)
		if err == nil {
			fmt.Fprintf(command.OutOrStdout(), "The statement covers the %d keys that waited for it.\n", len(keys))
		}
		return err
	})
	command.Flags().StringVar(&formerCluster, "cluster", "",
		"ID of the cluster whose machines are dead, as the status shows it; needed if the status names several")
	return command
}

func newSignerConfirmLaunchCommand() *cobra.Command {
	var genesisSource string
	command := &cobra.Command{
		Use:   "confirm-launch [KEY...]",
		Short: "State that a chain has never had a block, or a vote of these keys",
		Long: "Lets imported, reused or restored keys start a new chain. Run it only at the launch, and only if the keys\n" +
			"have signed nothing for that chain, not even in a launch that failed. Otherwise they sign twice, and a chain\n" +
			"that has blocks can fork. Repeat it if the replicas restart before they first sign.",
		Example: "  haltsafe signer confirm-launch --home cluster/admin --genesis genesis.json",
	}
	setAdminAction(command, func(cluster *admin.Admin, names []string) error {
		genesis, err := node.FetchGenesis(command.Context(), genesisSource)
		if err != nil {
			return err
		}
		state, err := genesis.NewState()
		if err != nil {
			return err
		}
		keys, err := cluster.ConfirmLaunch(command.Context(), state, names)
		if err == nil {
			fmt.Fprintf(command.OutOrStdout(), "%d keys can start chain %s.\n", len(keys), state.ChainID)
		}
		return err
	})
	addRequiredFlag(command, &genesisSource, "genesis", "path or URL of the genesis file")
	return command
}
