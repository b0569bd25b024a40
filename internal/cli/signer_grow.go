package cli

import (
	"github.com/spf13/cobra"

	"github.com/haltsafe/haltsafe/internal/signer/admin"
)

func newSignerGrowCommand() *cobra.Command {
	var directory string
	command := &cobra.Command{
		Use:   "grow",
		Short: "Add two replicas to a cluster of one",
		Long: "First run it with --prepare, which writes the new homes. Start those, and run it again without that flag.\n" +
			"The second step is a restart of the whole cluster, and costs the blocks of one.",
		Example: "  haltsafe signer grow --home cluster/admin --replica b=10.0.2.5:26680 --witness w=10.0.3.5:26680",
		Args:    cobra.NoArgs,
	}
	parseReplicas := addReplicaFlags(command)
	setAdminAction(command, func(cluster *admin.Admin, _ []string) error {
		specs, err := parseReplicas()
		if err != nil {
			return err
		}
		if directory == "" {
			return cluster.GrowCluster(command.Context(), specs)
		}
		if err := cluster.PrepareGrowth(command.Context(), specs, directory); err != nil {
			return err
		}
		printStartCommands(command, directory, specs)
		return nil
	})
	command.Flags().StringVar(&directory, "prepare", "", "only write the new homes, below this directory")
	return command
}
