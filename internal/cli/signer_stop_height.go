package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/haltsafe/haltsafe/internal/signer/admin"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

func newSignerStopHeightCommand() *cobra.Command {
	var stop protocol.StopHeight
	command := &cobra.Command{
		Use:   "stop-height KEY...",
		Short: "Set or lift the last height that CometBFT keys sign",
		Long: "The keys sign nothing above --height, and raise no critical alert once they have reached it. With --lift\n" +
			"they may sign again, and a halt at that height counts as planned until the next block. Both flags together\n" +
			"only announce a halt.",
		Example: "  haltsafe signer stop-height hub --home cluster/admin --height 19939000\n" +
			"  haltsafe signer stop-height hub --home cluster/admin --lift",
		Args: cobra.MinimumNArgs(1),
	}
	setAdminAction(command, func(cluster *admin.Admin, names []string) error {
		if stop.Height < 1 && (command.Flags().Changed("height") || !stop.IsLifted) {
			return fmt.Errorf("--height is %d, expected a positive height, or --lift alone", stop.Height)
		}
		if err := cluster.SetStopHeight(command.Context(), names, stop); err != nil {
			return err
		}
		if stop.IsLifted {
			fmt.Fprintf(command.OutOrStdout(), "%d keys may sign any height.\n", len(names))
		} else {
			fmt.Fprintf(command.OutOrStdout(), "%d keys sign nothing above height %d.\n", len(names), stop.Height)
		}
		return nil
	})
	command.Flags().Int64Var(&stop.Height, "height", 0, "the last height to sign")
	command.Flags().BoolVar(&stop.IsLifted, "lift", false, "let the keys sign above the stop height")
	return command
}
