package cli

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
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

func (f nodeFlags) callNode(command *cobra.Command, run func(context.Context, *client.Client) error) error {
	ctx, cancel := context.WithTimeout(command.Context(), *f.timeout)
	defer cancel()
	return run(ctx, client.New(*f.url))
}

func newQueryCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "query",
		Short:   "Read accounts, validators and transactions",
		Example: "  haltsafe query account " + exampleAddress,
	}
	account := newStateQuery("account ADDRESS", "Show an account's balance and next nonce", formatAccount)
	account.Aliases = []string{"balance"}
	command.AddCommand(
		account,
		newStateQuery("validator CONSENSUS_ADDRESS", "Show one validator", formatValidator),
		newStateQuery("delegations ADDRESS", "Show an account's stake, rewards and unbondings", formatDelegations),
		newStateQuery("validators", "List all validators", formatValidatorList),
		newStateQuery("supply", "Account for the total supply", formatSupply),
		newStateQuery("params", "Show the economic parameters", formatParams),
		newTransactionQuery(),
	)
	return command
}

// newStateQuery returns a command that prints the value of the query path of its name, and the height.
func newStateQuery[Value any](use, short string, format func(Value) string) *cobra.Command {
	words := strings.Fields(use)
	command := &cobra.Command{
		Use: use, Short: short, Args: cobra.ExactArgs(len(words) - 1),
		Example: "  haltsafe query " + words[0] + strings.Repeat(" "+exampleAddress, len(words)-1) + " --json",
	}
	flags := addNodeFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		var data []byte
		if len(arguments) > 0 {
			address, err := client.ParseAddress(arguments[0])
			if err != nil {
				return err
			}
			data = address[:]
		}
		return flags.callNode(command, func(ctx context.Context, node *client.Client) error {
			encoded, height, err := client.QueryState[json.RawMessage](ctx, node, "/"+words[0], data)
			if err != nil {
				return err
			}
			var value Value
			object := map[string]json.RawMessage{}
			if bytes.HasPrefix(encoded, []byte("[")) {
				object[words[0]] = encoded
			} else {
				err = json.Unmarshal(encoded, &object)
			}
			if err := errors.Join(err, json.Unmarshal(encoded, &value)); err != nil {
				return err
			}
			object["height"] = fmt.Append(nil, height)
			return printResult(command, *flags.asJSON, object, format(value)+fmt.Sprintf("at height %d\n", height))
		})
	}
	return command
}

func newTransactionQuery() *cobra.Command {
	command := &cobra.Command{
		Use: "tx HASH", Short: "Show whether a transaction is committed, has failed, or has an unknown outcome",
		Example: "  haltsafe query tx " + strings.Repeat("5E", sha256.Size), Args: cobra.ExactArgs(1),
	}
	flags := addNodeFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		hash, err := hex.DecodeString(strings.TrimPrefix(strings.ToLower(arguments[0]), "0x"))
		if err != nil || len(hash) != sha256.Size {
			return fmt.Errorf("hash %q is not 64 hexadecimal digits", arguments[0])
		}
		return flags.callNode(command, func(ctx context.Context, node *client.Client) error {
			receipt, err := node.GetReceipt(ctx, hash)
			return printReceipt(command, *flags.asJSON, receipt, nil, err)
		})
	}
	return command
}
