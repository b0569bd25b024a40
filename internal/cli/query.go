package cli

import (
	"context"
	"encoding/hex"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/haltsafe/haltsafe/client"
)

// nodeFlags are the flags of a command that calls a node through package client.
type nodeFlags struct {
	url     *string
	timeout *time.Duration
	asJSON  *bool
}

func addNodeFlags(command *cobra.Command) nodeFlags {
	flags := command.Flags()
	return nodeFlags{
		url:     addNodeAddressFlag(command),
		timeout: flags.Duration("timeout", time.Minute, "the longest wait for the node"),
		asJSON:  addJSONFlag(command),
	}
}

func (flags nodeFlags) callNode(command *cobra.Command, run func(context.Context, *client.Client) error) error {
	ctx, cancel := context.WithTimeout(command.Context(), *flags.timeout)
	defer cancel()
	return run(ctx, client.New(*flags.url))
}

func newQueryCommand() *cobra.Command {
	command := &cobra.Command{Use: "query", Short: "Read accounts, validators and transactions", Example: "  haltsafe query account " + exampleAddress}
	account := newAddressQuery("account ADDRESS", "Show an account's balance and next nonce", (*client.Client).GetAccount, formatAccount)
	account.Aliases = []string{"balance"}
	command.AddCommand(
		account,
		newAddressQuery("validator CONSENSUS_ADDRESS", "Show one validator", (*client.Client).GetValidator, formatValidator),
		newAddressQuery("delegations ADDRESS", "Show an account's stake, rewards and unbondings", (*client.Client).GetDelegations, formatDelegations),
		newGlobalQuery("validators", "List all validators", getValidatorList, formatValidatorList),
		newGlobalQuery("supply", "Account for the total supply", (*client.Client).GetSupply, formatSupply),
		newGlobalQuery("params", "Show the economic parameters", (*client.Client).GetParams, formatParams),
		newValueQuery("tx HASH", "Show whether a transaction is committed", strings.Repeat("5E", 32), getReceipt, formatReceipt),
	)
	return command
}

func newValueQuery[Value any](use, short, exampleArgument string, get func(*client.Client, context.Context, []string) (Value, error), format func(Value) string) *cobra.Command {
	words := strings.Fields(use)
	command := &cobra.Command{Use: use, Short: short, Example: "  haltsafe query " + words[0] + " " + exampleArgument, Args: cobra.ExactArgs(len(words) - 1)}
	flags := addNodeFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return flags.callNode(command, func(ctx context.Context, node *client.Client) error {
			value, err := get(node, ctx, arguments)
			if err != nil {
				return err
			}
			return printResult(command, *flags.asJSON, value, format(value))
		})
	}
	return command
}

func newGlobalQuery[Value any](use, short string, get func(*client.Client, context.Context) (Value, error), format func(Value) string) *cobra.Command {
	return newValueQuery(use, short, "--json", func(node *client.Client, ctx context.Context, _ []string) (Value, error) { return get(node, ctx) }, format)
}

func newAddressQuery[Value any](use, short string, get func(*client.Client, context.Context, client.Address) (Value, error), format func(Value) string) *cobra.Command {
	return newValueQuery(use, short, exampleAddress, func(node *client.Client, ctx context.Context, arguments []string) (value Value, err error) {
		address, err := client.ParseAddress(arguments[0])
		if err != nil {
			return value, err
		}
		return get(node, ctx, address)
	}, format)
}

// validatorList makes the JSON output an object.
type validatorList struct {
	Validators []client.Validator `json:"validators"`
}

func getValidatorList(node *client.Client, ctx context.Context) (validatorList, error) { //nolint:revive // the signature of a method expression
	validators, err := node.GetValidators(ctx)
	return validatorList{validators}, err
}

func getReceipt(node *client.Client, ctx context.Context, arguments []string) (client.Receipt, error) { //nolint:revive // the signature of a method expression
	hash, err := hex.DecodeString(strings.TrimPrefix(strings.ToLower(arguments[0]), "0x"))
	if err != nil || len(hash) != 32 {
		return client.Receipt{}, fmt.Errorf("hash %q is not 64 hexadecimal digits", arguments[0])
	}
	return node.GetReceipt(ctx, hash)
}
