package cli

import (
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/haltsafe/haltsafe/internal/node"
	"github.com/haltsafe/haltsafe/internal/rpc/rpcclient"
)

const (
	nodeStatusTimeout = 10 * time.Second
	maxListedMissing  = 10
)

func newNodeStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "status", Short: "Show whether the chain is live or halted, and who is missing",
		Example: "  haltsafe node status --node 127.0.0.1:26657\n  haltsafe node status --home node1 --json", Args: cobra.NoArgs,
	}
	address := addNodeAddressFlag(command)
	home := command.Flags().String("home", "", "take the RPC address from this node's configuration")
	command.MarkFlagsMutuallyExclusive("node", "home")
	asJSON := addJSONFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		if *home != "" {
			config, err := node.LoadConfig(*home)
			if err != nil {
				return err
			}
			*address = config.RPC.Listen
		}
		ctx, cancel := context.WithTimeout(command.Context(), nodeStatusTimeout)
		defer cancel()
		status, err := rpcclient.New(*address).GetStatus(ctx)
		if err != nil {
			return err
		}
		if *asJSON {
			return printJSON(command, map[string]any{
				"chain_id": status.NodeInfo.Network, "moniker": status.NodeInfo.Moniker,
				"catching_up": status.SyncInfo.CatchingUp, "liveness": status.Liveness, "signer": status.Signer,
				"problems": status.Problems, "rules_version": status.RulesVersion, "rules_height": status.RulesHeight,
			})
		}
		_, err = io.WriteString(command.OutOrStdout(), formatNodeStatus(status))
		return err
	}
	return command
}

func formatNodeStatus(status *rpcclient.Status) string {
	liveness, state := status.Liveness, "live"
	switch {
	case status.SyncInfo.CatchingUp:
		state = "catching up"
	case liveness.AtHaltHeight:
		state = "stopped by this node's halt_height"
	case liveness.MayBeIsolated:
		state = "halted, or this node may be isolated,"
	case liveness.Halted:
		state = "halted"
	}
	var text strings.Builder
	fmt.Fprintf(&text, "%s is %s at height %d (round %d, last commit %.1f s ago)\n",
		status.NodeInfo.Network, state, liveness.Height, liveness.Round, liveness.SecondsSinceCommit)
	for _, problem := range status.Problems {
		fmt.Fprintf(&text, "problem: %s\n", problem)
	}
	fmt.Fprintf(&text, "rules: version %d\n", status.RulesVersion)
	fmt.Fprintf(&text, "reachable power: %d of %d; a commit needs %d\n", liveness.ReachablePower, liveness.TotalPower, liveness.QuorumPower)
	for index, validator := range liveness.Missing {
		if index == maxListedMissing {
			fmt.Fprintf(&text, "missing: %d more, listed by --json\n", len(liveness.Missing)-index)
			break
		}
		fmt.Fprintf(&text, "missing: %s %q, power %d\n", validator.Address, validator.Name, validator.VotingPower)
	}
	if status.Signer == nil {
		return text.String() + "signer: none; this node does not vote\n"
	}
	for _, replica := range status.Signer.Replicas {
		fmt.Fprintf(&text, "signer replica %s/%s: %s\n", replica.Cluster, replica.Name, replica.State)
	}
	return text.String()
}
