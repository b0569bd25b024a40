package cli

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/haltsafe/haltsafe/client"
)

func newTxCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "tx",
		Short:   "Sign and send transactions",
		Example: "  haltsafe tx keygen --key-file account.json\n  haltsafe tx transfer " + exampleAddress + " 100 --key-file account.json",
	}
	command.AddCommand(newKeygenCommand(), newAddressCommand(), newBroadcastCommand())
	command.AddCommand(newOperationCommands()...)
	command.AddCommand(newOwnerCommands()...)
	requireDecimalFlags(command)
	return command
}

// newOperationCommand returns a command that signs and sends the transaction that build makes from its arguments.
func newOperationCommand(use, short, exampleArguments string, build func(arguments []string) (client.Transaction, error)) *cobra.Command {
	words := strings.Fields(use)
	command := &cobra.Command{
		Use:     use,
		Short:   short,
		Example: fmt.Sprintf("  haltsafe tx %s %s --key-file account.json", words[0], exampleArguments),
		Args:    cobra.ExactArgs(len(words) - 1),
	}
	submit, getKeyPath := addSubmitFlags(command), addKeyFileFlag(command)
	flags := command.Flags()
	fee := flags.Uint64("fee", 0, "the fee (default: the chain's minimum)")
	nonce := flags.Uint64("nonce", 0, "the nonce (default: the account's next committed one)")
	memo := flags.String("memo", "", "text stored with the transaction")
	chainID := flags.String("chain-id", "", "the chain to sign for (default: the node's)")
	signOnly := flags.Bool("sign-only", false, "print the signed transaction in base64 and do not send it; needs no node with --chain-id, --nonce and --fee")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		unsigned, err := build(arguments)
		if err != nil {
			return err
		}
		key, err := loadAccountKey(getKeyPath)
		if err != nil {
			return err
		}
		unsigned.Memo = []byte(*memo)
		var signed []byte
		err = submit.node.callNode(command, func(ctx context.Context, node *client.Client) (err error) {
			if *chainID == "" {
				*chainID, err = node.GetChainID(ctx)
			}
			unsigned.Nonce = *nonce
			if err == nil && !flags.Changed("nonce") {
				err = node.Prepare(ctx, key.Address(), &unsigned)
			}
			unsigned.Fee = *fee
			if err == nil && flags.Changed("fee") {
				signed, err = key.Sign(*chainID, unsigned)
			} else if err == nil {
				signed, err = node.SignWithLowestFee(ctx, key, *chainID, unsigned)
			}
			return err
		})
		if err != nil {
			return err
		}
		if *signOnly {
			return printResult(command, *submit.node.asJSON, map[string][]byte{"transaction": signed}, base64.StdEncoding.EncodeToString(signed)+"\n")
		}
		return submit.sendTransaction(command, signed)
	}
	return command
}

func newBroadcastCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "broadcast BASE64",
		Short:   "Send a signed transaction, or learn its result; repeating this never pays twice",
		Example: `  haltsafe tx broadcast "$(cat signed.txt)"`,
		Args:    cobra.ExactArgs(1),
	}
	submit := addSubmitFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		signed, err := base64.StdEncoding.DecodeString(strings.TrimSpace(arguments[0]))
		if err != nil {
			return errors.Join(errors.New("the transaction is not base64"), err)
		}
		return submit.sendTransaction(command, signed)
	}
	return command
}

type submitFlags struct {
	node   nodeFlags
	noWait *bool
}

func addSubmitFlags(command *cobra.Command) submitFlags {
	return submitFlags{addNodeFlags(command), command.Flags().Bool("no-wait", false, "return once the node has accepted the transaction, before it is committed")}
}

func (flags submitFlags) sendTransaction(command *cobra.Command, signed []byte) error {
	return flags.node.callNode(command, func(ctx context.Context, node *client.Client) error {
		send := node.Commit
		if *flags.noWait {
			send = node.Broadcast
		}
		receipt, err := send(ctx, signed)
		return printReceipt(command, *flags.node.asJSON, receipt, signed, err)
	})
}

// printReceipt returns resultErr, with the safe retry if the outcome is unknown. signed may be nil.
func printReceipt(command *cobra.Command, asJSON bool, receipt client.Receipt, signed []byte, resultErr error) error {
	retry := "\nDo not sign it again with another nonce, which could pay twice."
	if signed != nil {
		retry += " To get its result, run at any node:\n  haltsafe tx broadcast " + base64.StdEncoding.EncodeToString(signed)
	}
	status, text := "committed", ""
	rejection, isRejected := errors.AsType[*client.RejectionError](resultErr)
	switch {
	case isRejected && rejection.IsFinal:
		status = "failed"
	case isRejected:
		status = "refused"
	case resultErr != nil:
		status = "unknown"
		resultErr = fmt.Errorf("%w%s", resultErr, retry)
	case receipt.Height == 0:
		status = "pending"
		text = fmt.Sprintf("transaction %s is in the mempool%s\n", receipt.Hash, retry)
	case receipt.AlreadyCommitted:
		text = fmt.Sprintf("transaction %s already committed at height %d\n", receipt.Hash, receipt.Height)
	default:
		text = fmt.Sprintf("transaction %s committed at height %d\n", receipt.Hash, receipt.Height)
	}
	return errors.Join(resultErr, printResult(command, asJSON, struct {
		client.Receipt
		Status      string `json:"status"`
		Transaction []byte `json:"transaction,omitempty"`
	}{receipt, status, signed}, text))
}
