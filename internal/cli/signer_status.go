package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/haltsafe/haltsafe/internal/signer/admin"
)

func newSignerStatusCommand() *cobra.Command {
	var wait time.Duration
	var listAll bool
	var keys, chainIDs []string
	command := &cobra.Command{
		Use:   "status",
		Short: "Show what is wrong with a cluster, and what to do",
		Long: "Shows each replica, each key's mark, lock and fence, why blocks were missed, and whether one more failure\n" +
			"would stop signing. Fails if no replica answers, or if --wait runs out.",
		Example: "  haltsafe signer status --home cluster/admin --wait 30s",
		Args:    cobra.NoArgs,
	}
	asJSON := addJSONFlag(command)
	setReadOnlyAction(command, func(cluster *admin.Admin, _ []string) (err error) {
		cluster.FilterStatus(keys, chainIDs)
		var status admin.Status
		if wait > 0 {
			ctx, cancel := context.WithTimeout(command.Context(), wait)
			defer cancel()
			status, err = cluster.WaitForReadyStatus(ctx)
		} else {
			status = cluster.GetStatus(command.Context())
		}
		if !status.HasAnswer() {
			err = fmt.Errorf("no replica of cluster %q answers", status.Cluster)
		} else if status.FilterError != nil {
			return status.FilterError
		}
		if !*asJSON {
			status.WriteText(command.OutOrStdout(), listAll)
		} else if printErr := printJSON(command, status); printErr != nil {
			return printErr
		}
		return err
	})
	command.Flags().DurationVar(&wait, "wait", 0, "wait this long for every replica to be ready")
	command.Flags().BoolVar(&listAll, "all", false, "list every key and missed block, even if they do not fit one screen")
	command.Flags().StringSliceVar(&keys, "key", nil, "only this key (repeatable)")
	command.Flags().StringSliceVar(&chainIDs, "chain-id", nil, "only the keys of this chain (repeatable)")
	return command
}
