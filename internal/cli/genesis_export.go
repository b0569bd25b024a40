package cli

import (
	"encoding/base64"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/haltsafe/haltsafe/client"
	"github.com/haltsafe/haltsafe/internal/app"
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/configfile"
	"github.com/haltsafe/haltsafe/internal/node"
	"github.com/haltsafe/haltsafe/internal/platform"
)

func newGenesisExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "export FILE", Short: "Write the state of a stopped node as the genesis file of a new chain",
		Example: "  haltsafe genesis export genesis.json --home node --chain-id demo-2 --jail " + exampleAddress,
		Args:    cobra.ExactArgs(1),
	}
	var chainID string
	addRequiredFlag(command, &chainID, "chain-id", "the ID of the new chain")
	home, asJSON := addNodeHomeFlag(command), addJSONFlag(command)
	jailed := command.Flags().StringArray("jail", nil,
		"validators that start without power because they are gone, separated by commas or white space")
	expectedHeight := command.Flags().Int64("height", 0,
		"the chain's last height, which the node must have; required if its block log ended in damage")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		var options app.ExportOptions
		for _, text := range strings.Fields(strings.NewReplacer(",", " ", `"`, " ").Replace(strings.Join(*jailed, " "))) {
			address, err := client.ParseAddress(text)
			if err != nil {
				return fmt.Errorf("--jail: %w", err)
			}
			options.Jailed = append(options.Jailed, address)
		}
		genesis, height, err := node.ExportGenesis(command.Context(), *home, platform.NewProduction(), chainID,
			*expectedHeight, options)
		if err != nil {
			return err
		}
		hash, err := genesis.Hash()
		if err := errors.Join(err, writeNewGenesis(arguments[0], genesis)); err != nil {
			return err
		}
		return printResult(command, *asJSON, map[string]any{"height": height, "genesis_hash": hash},
			fmt.Sprintf("exported height:  %d\ngenesis hash:     %v\n", height, hash))
	}
	return command
}

func writeNewGenesis(path string, genesis *chain.Genesis) error {
	if _, err := os.Stat(path); err == nil {
		return fmt.Errorf("%s already exists", path)
	}
	return node.WriteGenesis(path, genesis)
}

// readGenesisEntries reads files that each hold the output of a tx command with --sign-only.
func readGenesisEntries(paths []string) ([]app.LaunchEntry, error) {
	entries := make([]app.LaunchEntry, len(paths))
	for index, path := range paths {
		text, err := configfile.ReadText(path)
		if err != nil {
			return nil, err
		}
		entries[index].Name = path
		if entries[index].Transaction, err = base64.StdEncoding.DecodeString(strings.TrimSpace(string(text))); err != nil {
			return nil, fmt.Errorf("%s is not the output of 'haltsafe tx create-validator --sign-only': %w", path, err)
		}
	}
	return entries, nil
}
