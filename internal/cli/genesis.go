package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/spf13/cobra"

	"github.com/haltsafe/haltsafe/internal/app"
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/node"
)

func newGenesisCommand() *cobra.Command {
	const example = "  haltsafe genesis create genesis.json --chain-id demo-1 \\\n" +
		"      --validator alice:PUBLIC_KEY:100:OWNER_ADDRESS --account OWNER_ADDRESS=1000000000"
	create := &cobra.Command{
		Use: "create FILE [ENTRY_FILE...]", Short: "Write the genesis file of a new chain", Example: example,
		Long: "Validators come from --validator, or from entries that their operators made with\n" +
			"'haltsafe tx create-validator --sign-only'. An entry's stake is taken from its sender's --account.",
		Args: cobra.MinimumNArgs(1),
	}
	chainID := create.Flags().String("chain-id", "", "the ID of the new chain")
	validators := create.Flags().StringArray("validator", nil,
		"NAME:PUBLIC_KEY:POWER[:OWNER_ADDRESS], with the key from 'haltsafe key list' (repeatable)")
	accounts := create.Flags().StringArray("account", nil, "ADDRESS=BALANCE (repeatable)")
	isExternal := create.Flags().Bool("external-app", false, "leave app_state empty, for an external ABCI application")
	create.MarkFlagsMutuallyExclusive("account", "external-app")
	cobra.CheckErr(create.MarkFlagRequired("chain-id"))
	create.RunE = func(command *cobra.Command, arguments []string) (err error) {
		switch hasEntries := len(arguments) > 1; {
		case !hasEntries && len(*validators) == 0:
			return errors.New("expected --validator or entry files")
		case hasEntries && *isExternal:
			return errors.New("entry files are for the built-in application, not for --external-app")
		}
		genesis := chain.NewGenesis(*chainID, time.Now().UTC().Truncate(time.Second))
		genesis.Params = node.NewChainParams()
		existing, readErr := node.ReadGenesis(arguments[0])
		if readErr == nil {
			genesis.Time = existing.Time
		}
		appState := app.NewGenesisState()
		for _, text := range *validators {
			validator, description, err := parseGenesisValidator(text)
			if err != nil {
				return fmt.Errorf("--validator %q: %w", text, err)
			}
			genesis.Validators = append(genesis.Validators, validator)
			appState.Validators = append(appState.Validators, description)
		}
		for _, text := range *accounts {
			account, err := parseGenesisAccount(text)
			if err != nil {
				return fmt.Errorf("--account %q: %w", text, err)
			}
			appState.Accounts = append(appState.Accounts, account)
		}
		if !*isExternal {
			if genesis.AppState, err = json.Marshal(appState); err != nil {
				return err
			}
			if err := applyGenesisEntries(command.Context(), genesis, arguments[1:]); err != nil {
				return err
			}
		}
		if readErr == nil && isSameGenesis(existing, genesis) {
			return nil
		}
		return writeNewGenesis(arguments[0], genesis)
	}
	command := &cobra.Command{Use: "genesis", Short: "Create the genesis file of a new chain", Example: example}
	command.AddCommand(create, newGenesisExportCommand(), newGenesisTakeoverCommand())
	return command
}

func isSameGenesis(first, second *chain.Genesis) bool {
	firstHash, firstErr := first.Hash()
	secondHash, secondErr := second.Hash()
	return errors.Join(firstErr, secondErr) == nil && firstHash == secondHash
}

// applyGenesisEntries runs genesis and then entries in the built-in application, in memory, so that a genesis file
// which no node could start from is never written.
func applyGenesisEntries(ctx context.Context, genesis *chain.Genesis, entryPaths []string) error {
	entries, err := readGenesisEntries(entryPaths)
	if err != nil {
		return err
	}
	application, err := app.Open(app.Options{FS: vfs.NewMem(), Directory: "app"})
	if err != nil {
		return err
	}
	request := &abci.RequestInitChain{ChainId: genesis.ChainID, AppStateBytes: genesis.AppState}
	for _, validator := range genesis.Validators {
		request.Validators = append(request.Validators, abci.Ed25519ValidatorUpdate(validator.PublicKey[:], validator.Power))
	}
	response, err := application.InitChain(ctx, request)
	if err == nil && len(entries) > 0 {
		err = application.ExportGenesis(genesis, app.ExportOptions{AppHash: response.AppHash, Entries: entries})
	}
	return errors.Join(err, application.Close())
}

func parseGenesisValidator(
	text string,
) (validator chain.GenesisValidator, description app.GenesisValidator, err error) {
	fields := strings.Split(text, ":")
	if len(fields) != 3 && len(fields) != 4 {
		return validator, description, fmt.Errorf("found %d fields, expected NAME:PUBLIC_KEY:POWER[:OWNER_ADDRESS]",
			len(fields))
	}
	validator.Name = fields[0]
	if err := validator.PublicKey.UnmarshalText([]byte(fields[1])); err != nil {
		return validator, description, err
	}
	if validator.Power, err = strconv.ParseInt(fields[2], 10, 64); err != nil {
		return validator, description, fmt.Errorf("power is %q, expected an integer", fields[2])
	}
	description = app.GenesisValidator{Name: validator.Name, ConsensusAddress: app.Address(validator.PublicKey.Address())}
	if len(fields) == 4 {
		err = description.Owner.UnmarshalText([]byte(fields[3]))
	}
	return validator, description, err
}

func parseGenesisAccount(text string) (account app.GenesisAccount, err error) {
	address, balance, _ := strings.Cut(text, "=")
	if account.Balance, err = strconv.ParseUint(balance, 10, 64); err != nil {
		return account, fmt.Errorf("balance is %q, expected ADDRESS=BALANCE with a non-negative integer", balance)
	}
	err = account.Address.UnmarshalText([]byte(address))
	return account, err
}
