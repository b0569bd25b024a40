package cli

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/haltsafe/haltsafe/internal/node"
	"github.com/haltsafe/haltsafe/internal/rpc/rpcclient"
)

const (
	nodeStatusTimeout = 10 * time.Second
	historyBlockCount = 60
	maxListedMissing  = 10
)

func newNodeStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "status",
		Short:   "Show whether the chain is live or halted, and who is missing",
		Example: "  haltsafe node status --node 127.0.0.1:26657\n  haltsafe node status --home node1 --json",
		Args:    cobra.NoArgs,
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
		source := rpcclient.New(*address)
		status, err := source.GetStatus(ctx)
		if err != nil {
			return err
		}
		history := &rpcclient.SigningHistory{}
		if status.Signer != nil && !status.SyncInfo.CatchingUp && !status.Liveness.MayBeIsolated {
			if history, err = source.GetSigningHistory(ctx, historyBlockCount, false); err != nil {
				return err
			}
		}
		if *asJSON {
			return printJSON(command, map[string]any{
				"chain_id":          status.NodeInfo.Network,
				"moniker":           status.NodeInfo.Moniker,
				"catching_up":       status.SyncInfo.CatchingUp,
				"liveness":          status.Liveness,
				"signer":            status.Signer,
				"problems":          status.Problems,
				"rules_version":     status.RulesVersion,
				"rules_height":      status.RulesHeight,
				"own_key_count":     history.OwnKeyCount,
				"signing_key_count": history.SigningKeyCount,
				"keys":              history.Keys,
			})
		}
		_, err = io.WriteString(command.OutOrStdout(), formatKeys(history)+formatNodeStatus(status))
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
	case liveness.Slow:
		state = "slow"
	}
	var text strings.Builder
	fmt.Fprintf(&text, "%s is %s at height %d (round %d, last commit %.1f s ago)\n",
		status.NodeInfo.Network, state, liveness.Height, liveness.Round, liveness.SecondsSinceCommit)
	if liveness.MayLackBlock {
		fmt.Fprintf(&text, "other nodes may have committed block %d, so queries must name their height\n", liveness.Height+1)
	}
	for _, problem := range status.Problems {
		fmt.Fprintf(&text, "problem: %s\n", problem)
	}
	fmt.Fprintf(&text, "rules: version %d\n", status.RulesVersion)
	fmt.Fprintf(
		&text,
		"reachable power: %d of %d; a commit needs %d\n",
		liveness.ReachablePower,
		liveness.TotalPower,
		liveness.QuorumPower,
	)
	text.WriteString(formatValidators("missing", liveness.Missing) + formatValidators("not voting", liveness.NotVoting))
	if status.Signer == nil {
		return text.String() + "signer: none; this node does not vote\n"
	}
	for _, replica := range status.Signer.Replicas {
		fmt.Fprintf(&text, "signer replica %s/%s: %s\n", replica.Cluster, replica.Name,
			rpcclient.DescribeReplicaState(replica.State))
	}
	return text.String() + formatNodeKeys(status.Signer.Keys)
}

// formatNodeKeys adds nothing for a single key, whose state is that of the replicas.
func formatNodeKeys(keys []rpcclient.SignerKey) (text string) {
	if len(keys) < 2 {
		return ""
	}
	unready := slices.DeleteFunc(slices.Clone(keys), func(key rpcclient.SignerKey) bool { return key.Problem == "" })
	text = fmt.Sprintf("this node serves %d keys; the signer is ready for %d\n", len(keys), len(keys)-len(unready))
	for index, key := range unready {
		if index == maxListedMissing {
			return text + fmt.Sprintf("not ready: %d more, listed by --json\n", len(unready)-index)
		}
		text += fmt.Sprintf("not ready: %s %q: %s\n", key.Validator.Address, key.Validator.Name, key.Problem)
	}
	return text
}

func formatValidators(label string, validators []rpcclient.Validator) (text string) {
	for index, validator := range validators {
		if index == maxListedMissing {
			return text + fmt.Sprintf("%s: %d more, listed by --json\n", label, len(validators)-index)
		}
		text += fmt.Sprintf("%s: %s %q, power %d\n", label, validator.Address, validator.Name, validator.VotingPower)
	}
	return text
}

// formatKeys quotes the text that comes from other nodes.
func formatKeys(history *rpcclient.SigningHistory) string {
	if history.OwnKeyCount == 0 {
		return ""
	}
	text := fmt.Sprintf("%d of %d keys signing\n", history.SigningKeyCount, history.OwnKeyCount)
	for _, key := range history.Keys {
		var details string
		if key.Problem != "" {
			details += fmt.Sprintf("  not signing: %q\n", key.Problem)
		}
		for _, node := range key.Nodes {
			if node.IsDown {
				details += fmt.Sprintf("  %s node is down\n", node.GetRole())
			}
		}
		for _, run := range key.Missed {
			details += fmt.Sprintf("  missed %d to %d: %q\n", run.FirstHeight, run.LastHeight, run.Reason)
		}
		if len(key.Missed) > 0 && key.BlocksUntilJail > 0 {
			details += fmt.Sprintf("  jailed after %d more missed blocks\n", key.BlocksUntilJail)
		}
		if details != "" {
			text += fmt.Sprintf("key %s %q\n%s", key.Validator.Address, key.Validator.Name, details)
		}
	}
	return text
}
