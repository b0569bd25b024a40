package cli

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/haltsafe/haltsafe/internal/signer/admin"
	"github.com/haltsafe/haltsafe/internal/signer/interchange"
	"github.com/haltsafe/haltsafe/internal/signer/safety/lease"
)

// namePlaceholder in a path stands for the name of each key or node.
const namePlaceholder = "{name}"

// keyFiles are the files in which another signer keeps a key.
type keyFiles struct {
	format string
	// These have several entries for Horcrux.
	keyPaths, statePaths []string
}

func newKeyImportCommand() *cobra.Command {
	var spec admin.KeySpec
	var files keyFiles
	var withoutHistory, wasNeverReset bool
	command := &cobra.Command{
		Use:   "import NAME...",
		Short: "Import keys, with their signing history, from another signer",
		Long: "Stop the other signer for good first. An import never lowers a mark, and can be repeated. The key\n" +
			"signs once its chain shows that no other signer does; `haltsafe signer status` names the next step.\n" +
			"In a path, " + namePlaceholder + " stands for each NAME.",
		Example: "  haltsafe key import hub --home cluster/admin --chain-id cosmoshub-4 --stock --format cometbft \\\n" +
			"    --key-file config/priv_validator_key.json --state-file data/priv_validator_state.json",
		Args: cobra.MinimumNArgs(1),
	}
	asJSON := addJSONFlag(command)
	setAdminAction(command, func(cluster *admin.Admin, names []string) error {
		var imports []admin.KeyImport
		for _, spec.Name = range names {
			imported, err := files.readImport(spec, describeChain(cluster, spec.ChainID))
			if errors.Is(err, interchange.ErrNoHistory) {
				return fmt.Errorf("%w; use --no-history instead of --state-file", err)
			}
			if err != nil {
				return err
			}
			imported.WasNeverReset = wasNeverReset
			imports = append(imports, imported)
		}
		keys, err := cluster.ImportKeys(command.Context(), imports)
		if err != nil {
			return err
		}
		return printConsensusKeys(command, keys, *asJSON)
	})
	addKeySpecFlags(command, &spec)
	addRequiredFlag(command, &files.format, "format", "cometbft, tmkms, horcrux or haltsafe")
	command.Flags().StringArrayVar(&files.keyPaths, "key-file", nil,
		"priv_validator_key.json or a tmkms softsign key; for Horcrux, repeat it for at least a threshold of shards")
	command.MarkFlagsOneRequired("key-file")
	command.Flags().StringArrayVar(&files.statePaths, "state-file", nil,
		"state file; for Horcrux, repeat it for both files of every cosigner")
	command.Flags().BoolVar(&withoutHistory, "no-history", false, "the history is unknown")
	command.Flags().BoolVar(&wasNeverReset, "never-reset", false,
		"with --no-history, state "+lease.NeverResetCondition)
	command.MarkFlagsOneRequired("state-file", "no-history")
	command.MarkFlagsMutuallyExclusive("state-file", "no-history")
	return command
}

func (f keyFiles) readImport(spec admin.KeySpec, expected interchange.Chain) (admin.KeyImport, error) {
	imported := admin.KeyImport{KeySpec: spec}
	format, err := interchange.ParseFormat(f.format)
	if err != nil {
		return imported, err
	}
	keyPaths := expandPaths(f.keyPaths, spec.Name)
	imported.PrivateKey, err = interchange.ReadKey(format, keyPaths[0], keyPaths[1:]...)
	if err != nil || len(f.statePaths) == 0 {
		return imported, err
	}
	record, err := interchange.ReadRecord(format, expandPaths(f.statePaths, spec.Name),
		expected, imported.PrivateKey.GetPublicKey())
	imported.Record = &record
	return imported, err
}

// describeChain leaves the genesis hash zero unless the cluster has pinned the chain.
func describeChain(cluster *admin.Admin, chainID string) interchange.Chain {
	return interchange.Chain{ID: chainID, GenesisHash: cluster.GetRegistry().TrustRoots[chainID].GenesisHash}
}

func expandPaths(patterns []string, name string) (paths []string) {
	for _, pattern := range patterns {
		paths = append(paths, strings.ReplaceAll(pattern, namePlaceholder, name))
	}
	return paths
}

// checkNextVoteIsOpen fails if a state file in format would close a vote that the key's chain may be waiting for.
func checkNextVoteIsOpen(format interchange.Format, exported admin.KeyImport) error {
	slot, isClosed := interchange.FindClosedVote(format, *exported.Record)
	if !isClosed || !exported.MayChainWait {
		return nil
	}
	return fmt.Errorf("a %s state file would close the unsigned vote %v of key %q, and a chain that needs it would stay "+
		"halted: export with --format cometbft, or repeat the command once the key has precommitted. If the chain does "+
		"not need the vote, `haltsafe signer detach --key %[3]s` ends this check", format, slot, exported.Name)
}

func newKeyExportCommand() *cobra.Command {
	var formatName, keyPath, statePath string
	var abandonedHeight int64
	command := &cobra.Command{
		Use:   "export NAME",
		Short: "Retire a stock key, and write it with its history for another signer",
		Long: "Every replica durably stops signing with the key before any file is written. Repeating the export\n" +
			"gives the same history. A key of a Haltsafe chain moves by `key migrate`: it keeps signing, and only\n" +
			"its record is written.",
		Example: "  haltsafe key export hub --home cluster/admin --format cometbft \\\n" +
			"    --key-file config/priv_validator_key.json --state-file data/priv_validator_state.json",
		Args: cobra.ExactArgs(1),
	}
	setAdminAction(command, func(cluster *admin.Admin, names []string) error {
		format, formatErr := interchange.ParseFormat(formatName)
		key, keyErr := cluster.GetRegistry().FindKey(names[0])
		switch err := errors.Join(formatErr, keyErr); {
		case err != nil:
			return err
		case format == interchange.FormatHorcrux:
			return errors.New("for Horcrux, export with --format cometbft, then run `horcrux state import`")
		case !key.Stock && (keyPath != "" || format != interchange.FormatHaltsafe):
			return fmt.Errorf(
				"key %q is for a Haltsafe chain: move it with `haltsafe key migrate`, or export only its record with --format "+
					"haltsafe", key.Name)
		}
		source := describeChain(cluster, key.ChainID)
		exported, err := cluster.ExportKey(command.Context(), names[0], abandonedHeight, func(current admin.KeyImport) error {
			return cmp.Or(checkNextVoteIsOpen(format, current),
				interchange.CheckDestinations(format, statePath, keyPath, source, *current.Record, current.PrivateKey))
		})
		if err != nil {
			return err
		}
		if err := checkNextVoteIsOpen(format, exported); err != nil {
			return fmt.Errorf("the key has voted during the export, and is retired: %w", err)
		}
		// The state comes first, so that the key never lies beside an older one.
		err = interchange.WriteRecords(format, statePath, source, *exported.Record)
		if err == nil && keyPath != "" {
			err = interchange.WriteKey(format, keyPath, exported.PrivateKey)
		}
		if key.Stock {
			fmt.Fprintf(command.OutOrStdout(), "Key %s is retired at mark %v: this cluster no longer signs with it.\n", key.Name,
				exported.Record.HighWaterMark)
		}
		return err
	})
	addRequiredFlag(command, &formatName, "format", "cometbft, tmkms or haltsafe")
	addRequiredFlag(command, &statePath, "state-file", "file that receives the history")
	command.Flags().StringVar(&keyPath, "key-file", "", "file that receives the private key, unencrypted")
	command.Flags().Int64Var(&abandonedHeight, "abandon-lock", 0,
		"state that no node has committed the key's locked block at this height, and sign a prevote against it")
	return command
}
