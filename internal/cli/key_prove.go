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
		Use:   "prove NAME...",
		Short: "Print the proof with which one account may register a key as its validator",
		Long: "The proof is for `tx create-validator --proof`, and is useless to any other account. No replica needs\n" +
			"to run. Each key gets one line, or one JSON object.",
		Example: "  haltsafe key prove validator-1 --home cluster/admin --owner " + exampleAddress,
		Args:    cobra.MinimumNArgs(1),
	}
	asJSON := addJSONFlag(command)
	setAdminAction(command, func(cluster *admin.Admin, names []string) error {
		owner, err := client.ParseAddress(ownerText)
		if err != nil {
			return fmt.Errorf("--owner: %w", err)
		}
		for _, name := range names {
			key, err := cluster.GetRegistry().FindKey(name)
			if err != nil {
				return err
			}
			proof, err := cluster.ProvePossession(name, chain.Address(owner))
			if err != nil {
				return err
			}
			result := map[string]any{"name": key.Name, "pub_key": key.PublicKey, "proof": proof}
			if err := printResult(command, *asJSON, result, fmt.Sprintln(proof)); err != nil {
				return err
			}
		}
		return nil
	})
	addRequiredFlag(command, &ownerText, "owner", "address of the account that will own the validator")
	return command
}
