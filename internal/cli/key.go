package cli

import (
	"errors"
	"fmt"
	"strings"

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
	command.AddCommand(
		newKeyGenerateCommand(), newKeyListCommand(), newKeyProveCommand(), newKeyImportCommand(),
		newKeyExportCommand(), newKeyMigrateCommand(), newKeyReuseCommand(), newKeyRemoveCommand(),
	)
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
	setOfflineAction(command, func(cluster *admin.Admin, names []string) error {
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
	setReadOnlyAction(command, func(cluster *admin.Admin, _ []string) error {
		storedKeys, homePath := cluster.GetRegistry().ListKeys(), command.Flag("home").Value.String()
		err := cluster.Synchronize(command.Context())
		if err != nil && cluster.HasOnlyInitialRegistry() {
			return err
		}
		warnOfOutdatedRegistry(command, homePath, err)
		// A restored backup can hold the last copy of such a key.
		for _, key := range storedKeys {
			if cluster.GetRegistry().Keys[key.ID()].Removed {
				fmt.Fprintf(command.ErrOrStderr(), "%s still has key %s, which the cluster has removed.\n", homePath, key.Name)
			}
		}
		return printConsensusKeys(command, cluster.GetRegistry().ListKeys(), *asJSON)
	})
	return command
}

func newKeyReuseCommand() *cobra.Command {
	var spec admin.KeySpec
	command := &cobra.Command{
		Use:     "reuse NEW=EXISTING...",
		Short:   "Use existing keys on another chain ID, with separate records",
		Long:    "For a relaunch or a consumer chain. Each new entry starts like a key that is imported without a history.",
		Example: "  haltsafe key reuse hub-5=hub-4 --home cluster/admin --chain-id cosmoshub-5 --stock",
		Args:    cobra.MinimumNArgs(1),
	}
	asJSON := addJSONFlag(command)
	setAdminAction(command, func(cluster *admin.Admin, arguments []string) error {
		specs, sources := make([]admin.KeySpec, len(arguments)), make([]string, len(arguments))
		for index, argument := range arguments {
			name, source, found := strings.Cut(argument, "=")
			if !found {
				return fmt.Errorf("argument is %q, expected NEW=EXISTING", argument)
			}
			specs[index] = admin.KeySpec{Name: name, ChainID: spec.ChainID, Stock: spec.Stock}
			sources[index] = source
		}
		keys, err := cluster.ReuseKeys(command.Context(), specs, sources)
		if err != nil {
			return err
		}
		return printConsensusKeys(command, keys, *asJSON)
	})
	addKeySpecFlags(command, &spec)
	return command
}

func newKeyRemoveCommand() *cobra.Command {
	var confirmed bool
	var backupPath string
	command := &cobra.Command{
		Use:   "remove NAME...",
		Short: "Delete private keys from every replica and from the admin home",
		Long: "Refuses a key that a node is using here. A key that may have signed, even if it has migrated, must be in\n" +
			"the file that --backup names. After a failure, repeat the command.",
		Example: "  haltsafe key remove validator-7 validator-8 --home cluster/admin --yes --backup removed.backup",
		Args:    cobra.MinimumNArgs(1),
	}
	setAdminAction(command, func(cluster *admin.Admin, names []string) error {
		if !confirmed {
			return errors.New("this deletes the private keys from the whole cluster; repeat with --yes")
		}
		absent, err := cluster.RemoveKeys(command.Context(), names, backupPath)
		for _, replica := range absent {
			fmt.Fprintf(command.OutOrStdout(), "Replica %s is down. Any copy there is deleted when it reconnects.\n", replica)
		}
		return err
	})
	command.Flags().BoolVar(&confirmed, "yes", false, "confirm the deletion")
	command.Flags().StringVar(&backupPath, "backup", "", "a backup that holds the keys")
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
