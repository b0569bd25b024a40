package cli

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/haltsafe/haltsafe/internal/signer/admin"
)

func newSignerResumeCommand() *cobra.Command {
	var spec admin.ResumeSpec
	command := &cobra.Command{
		Use:   "resume",
		Short: "Let the keys of a CometBFT chain sign after a halt, at its launch, or after another signer used them",
		Long: "With --height, states that the chain has no block above that height (0: no block at all), and lets its\n" +
			"keys sign the next ten heights. Confirm the height with an explorer or another operator, since your own\n" +
			"node may be restored or isolated, and make sure that no other copy of the keys runs: a false statement\n" +
			"can cause a double signature. The command is refused if an attached RPC shows a later block.\n\n" +
			"Without --height, states that the other signer that stopped a key is gone. That grants nothing: the key\n" +
			"then claims a lease on the live chain.",
		Example: "  haltsafe signer resume --home cluster/admin --chain-id cosmoshub-4 --height 19939000",
		Args:    cobra.NoArgs,
	}
	asJSON := addJSONFlag(command)
	setAdminAction(command, func(cluster *admin.Admin, _ []string) error {
		result, err := cluster.ResumeKeys(command.Context(), spec)
		output, names := command.OutOrStdout(), strings.Join(result.Keys, ", ")
		switch {
		case err != nil:
			return err
		case *asJSON:
			return printJSON(command, result)
		case spec.Height == nil && spec.TrustRPC:
			fmt.Fprintf(output, "The cluster trusts the next validators that an RPC of chain %s shows.\n", spec.ChainID)
		case spec.Height == nil:
			fmt.Fprintf(output, "Not stopped: %s. Without a lease, a key claims one on the live chain.\n", names)
		default:
			fmt.Fprintf(output, "Signing after block %d: %s.\n", *spec.Height, names)
		}
		for _, address := range result.RestartNodes {
			fmt.Fprintf(output, "Restart the node at %s: it does not ask again for the vote that it lacks.\n", address)
		}
		return nil
	})
	addRequiredFlag(command, &spec.ChainID, "chain-id", "ID of the chain")
	command.Flags().StringArrayVar(&spec.Keys, "key", nil, "only this key; may be repeated (default: all of the chain)")
	command.Flags().BoolVar(&spec.TrustRPC, "trust-rpc", false,
		"trust the validators that the RPC shows now, when they do not follow from those that the cluster knows")
	command.Flags().BoolVar(&spec.WasNeverReset, "never-reset", false,
		"state that the chain has never restarted at lower heights under its ID, if the status asks for that")
	command.Flags().Func("height", "`height` of the halted chain's last block, or 0 for none", func(text string) error {
		height, err := strconv.ParseInt(text, 10, 64)
		spec.Height = &height
		return err
	})
	return command
}
