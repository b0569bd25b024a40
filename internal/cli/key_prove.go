package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/haltsafe/haltsafe/client"
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/admin"
)

func newKeyProveCommand() *cobra.Command {
	var ownerText string
	command := &cobra.Command{
		Use:     "prove NAME",
		Short:   "Print the proof with which one account may register a key as its validator",
		Long:    "The proof is for `tx create-validator --proof`, and is useless to any other account. No replica needs to run.",
		Example: "  haltsafe key prove validator-1 --home cluster/admin --owner " + exampleAddress,
		Args:    cobra.ExactArgs(1),
	}
	asJSON := addJSONFlag(command)
	setAdminAction(command, func(cluster *admin.Admin, names []string) error {
		owner, err := client.ParseAddress(ownerText)
		if err != nil {
			return fmt.Errorf("--owner: %w", err)
		}
		proof, err := cluster.ProvePossession(names[0], chain.Address(owner))
		if err != nil {
			return err
		}
		if *asJSON {
			return printJSON(command, map[string]any{"proof": proof})
		}
		_, err = fmt.Fprintln(command.OutOrStdout(), proof)
		return err
	})
	addRequiredFlag(command, &ownerText, "owner", "address of the account that will own the validator")
	return command
}
