package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/admin"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
)

func newKeyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "key",
		Short:   "Manage the consensus keys of a signer cluster",
		Example: "  haltsafe key list --home cluster/admin",
	}
	command.AddCommand(newKeyGenerateCommand(), newKeyListCommand(), newKeyProveCommand(), newKeyImportCommand(), newKeyExportCommand(), newKeyMigrateCommand(), newKeyRemoveCommand())
	return command
}

func addKeySpecFlags(command *cobra.Command, spec *admin.KeySpec) {
	addRequiredFlag(command, &spec.ChainID, "chain-id", "the only chain for which the key will sign")
	command.Flags().BoolVar(&spec.Stock, "stock", false, "the chain runs unmodified CometBFT")
}

func newKeyGenerateCommand() *cobra.Command {
	var spec admin.KeySpec
	command := &cobra.Command{
		Use:     "generate NAME...",
		Short:   "Create consensus keys",
		Long:    "The cluster must be running, or all of its homes must still lie, stopped, beside the admin home.",
		Example: "  haltsafe key generate validator-{1..60} --home cluster/admin --chain-id haltsafe-1",
		Args:    cobra.MinimumNArgs(1),
	}
	asJSON := addJSONFlag(command)
	setAdminAction(command, func(cluster *admin.Admin, names []string) error {
		var specs []admin.KeySpec
		for _, spec.Name = range names {
			specs = append(specs, spec)
		}
		keys, err := cluster.GenerateKeys(command.Context(), specs)
		if err != nil {
			return err
		}
		return printConsensusKeys(command, keys, *asJSON)
	})
	addKeySpecFlags(command, &spec)
	return command
}

func newKeyListCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "list",
		Short:   "List the keys, with their addresses and public keys",
		Example: "  haltsafe key list --home cluster/admin --json",
		Args:    cobra.NoArgs,
	}
	asJSON := addJSONFlag(command)
	setAdminAction(command, func(cluster *admin.Admin, _ []string) error {
		return printConsensusKeys(command, cluster.GetRegistry().ListKeys(), *asJSON)
	})
	return command
}

func newKeyRemoveCommand() *cobra.Command {
	var confirmed bool
	command := &cobra.Command{
		Use:     "remove NAME",
		Short:   "Delete a private key from every replica and from the admin home",
		Example: "  haltsafe key remove validator-7 --home cluster/admin --yes",
		Args:    cobra.ExactArgs(1),
	}
	setAdminAction(command, func(cluster *admin.Admin, names []string) error {
		if !confirmed {
			return errors.New("this destroys the private key unless it was exported, migrated or backed up; repeat with --yes")
		}
		return cluster.RemoveKey(command.Context(), names[0])
	})
	command.Flags().BoolVar(&confirmed, "yes", false, "confirm the deletion")
	return command
}

func printConsensusKeys(command *cobra.Command, keys []registry.Key, asJSON bool) error {
	type row struct {
		Name      string          `json:"name"`
		ChainID   string          `json:"chain_id"`
		Stock     bool            `json:"stock"`
		Address   chain.Address   `json:"address"`
		PublicKey chain.PublicKey `json:"pub_key"`
	}
	rows := make([]row, len(keys))
	for index, key := range keys {
		rows[index] = row{key.Name, key.ChainID, key.Stock, key.PublicKey.Address(), key.PublicKey}
	}
	if asJSON {
		return printJSON(command, map[string]any{"keys": rows})
	}
	table := newTable(command)
	fmt.Fprintln(table, "NAME\tCHAIN\tSTOCK\tADDRESS\tPUBLIC KEY")
	for _, row := range rows {
		fmt.Fprintf(table, "%s\t%s\t%t\t%v\t%v\n", row.Name, row.ChainID, row.Stock, row.Address, row.PublicKey)
	}
	return table.Flush()
}
