package cli

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/haltsafe/haltsafe/client"
)

func newTxCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "tx",
		Short: "Sign and send transactions",
		Example: "  haltsafe tx keygen --key-file account.json\n  haltsafe tx transfer " +
			exampleAddress + " 100 --key-file account.json",
	}
	command.AddCommand(newKeygenCommand(), newAddressCommand(), newBroadcastCommand())
	command.AddCommand(newOperationCommands()...)
	command.AddCommand(newOwnerCommands()...)
	return command
}

// newOperationCommand returns a command that signs and sends the transaction that build makes from its
// arguments. If use ends with "...", it builds one transaction per argument.
func newOperationCommand(
	use, short, exampleArguments string, build func(arguments []string) (client.Transaction, error),
) *cobra.Command {
	words := strings.Fields(use)
	command := &cobra.Command{
		Use:     use,
		Short:   short,
		Example: fmt.Sprintf("  haltsafe tx %s %s --key-file account.json", words[0], exampleArguments),
		Args:    cobra.ExactArgs(len(words) - 1),
	}
	if strings.HasSuffix(use, "...") {
		command.Args = cobra.MinimumNArgs(1)
	}
	sender := &operationSender{submitFlags: addSubmitFlags(command), command: command}
	getKeyPath := addKeyFileFlag(command)
	flags := command.Flags()
	flags.Uint64Var(&sender.fee, "fee", 0, "the fee (default: the lowest that the chain accepts)")
	flags.Uint64Var(&sender.nonce, "nonce", 0, "the nonce (default: the account's next committed one)")
	flags.StringVar(&sender.chainID, "chain-id", "", "the chain to sign for (default: the node's)")
	flags.BoolVar(&sender.signOnly, "sign-only", false,
		"print the signed transaction in base64 and do not send it; needs no node with --chain-id, --nonce and --fee")
	memo := flags.String("memo", "", "text stored with the transaction")
	command.RunE = func(_ *cobra.Command, arguments []string) (err error) {
		var operations []client.Transaction
		for operands := range slices.Chunk(arguments, len(words)-1) {
			unsigned, err := build(operands)
			if err != nil {
				return err
			}
			unsigned.Memo = []byte(*memo)
			operations = append(operations, unsigned)
		}
		if sender.key, err = loadAccountKey(getKeyPath); err != nil {
			return err
		}
		if err := sender.node.callNode(command, sender.fetchDefaults); err != nil {
			return err
		}
		return sender.sendOperations(operations)
	}
	return command
}

// operationSender signs operations with consecutive nonces.
type operationSender struct {
	submitFlags
	command    *cobra.Command
	key        *client.Key
	chainID    string
	nonce, fee uint64
	signOnly   bool
}

func (s *operationSender) fetchDefaults(ctx context.Context, node *client.Client) (err error) {
	if s.chainID == "" {
		s.chainID, err = node.GetChainID(ctx)
	}
	if err != nil || s.command.Flags().Changed("nonce") {
		return err
	}
	account, err := node.GetAccount(ctx, s.key.Address())
	s.nonce = account.Nonce
	return err
}

func (s *operationSender) signOperation(unsigned client.Transaction) (signed []byte, err error) {
	unsigned.Nonce = s.nonce
	unsigned.Fee = s.fee
	if !s.command.Flags().Changed("fee") {
		err = s.node.callNode(s.command, func(ctx context.Context, node *client.Client) error {
			unsigned.Fee, err = node.GetLowestFee(ctx, s.key, s.chainID, unsigned)
			return err
		})
	}
	switch {
	case err != nil:
		return nil, err
	case s.command.Flags().Changed("nonce"):
		return s.key.Sign(s.chainID, unsigned)
	}
	// An equal command may have read the same nonce, and must not pass for this one.
	return s.key.SignUnique(s.chainID, unsigned)
}

// sendOperations broadcasts all operations before it waits for any. A refused one passes its nonce on.
func (s *operationSender) sendOperations(operations []client.Transaction) error {
	var accepted [][]byte
	var errs []error
	for _, unsigned := range operations {
		signed, err := s.signOperation(unsigned)
		switch {
		case err != nil:
		case s.signOnly:
			text := base64.StdEncoding.EncodeToString(signed) + "\n"
			err = printResult(s.command, *s.node.asJSON, map[string][]byte{"transaction": signed}, text)
		case len(operations) == 1:
			return s.sendTransaction(s.command, signed)
		default:
			err = s.node.callNode(s.command, func(ctx context.Context, node *client.Client) error {
				if receipt, err := node.Broadcast(ctx, signed); err != nil {
					return printReceipt(s.command, *s.node.asJSON, receipt, signed, err)
				}
				accepted = append(accepted, signed)
				return nil
			})
		}
		if err == nil {
			s.nonce++
			continue
		}
		errs = append(errs, fmt.Errorf("%v: %w", unsigned.Target, err))
		if _, isRefused := errors.AsType[*client.RejectionError](err); !isRefused {
			break
		}
	}
	for _, signed := range accepted {
		errs = append(errs, s.sendTransaction(s.command, signed))
	}
	return errors.Join(errs...)
}

func newBroadcastCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "broadcast BASE64",
		Short:   "Send a signed transaction, or learn its result; repeating this never pays twice",
		Example: `  haltsafe tx broadcast "$(cat signed.txt)"`,
		Args:    cobra.ExactArgs(1),
	}
	submit := addSubmitFlags(command)
	command.Flags().Int64Var(&submit.sinceHeight, "since-height", 0,
		"a height from before the transaction was signed; lets a node without older blocks prove that it was replaced")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		signed, err := base64.StdEncoding.DecodeString(strings.TrimSpace(arguments[0]))
		if err != nil {
			return errors.Join(errors.New("the transaction is not base64"), err)
		}
		if len(signed) == 0 {
			return errors.New("the argument BASE64 is empty; the transaction that was signed may have committed")
		}
		return submit.sendTransaction(command, signed)
	}
	return command
}

type submitFlags struct {
	node        nodeFlags
	noWait      *bool
	sinceHeight int64
}

func addSubmitFlags(command *cobra.Command) submitFlags {
	return submitFlags{
		node: addNodeFlags(command),
		noWait: command.Flags().Bool("no-wait", false,
			"return once the node has accepted the transaction, before it is committed"),
	}
}

func (f submitFlags) sendTransaction(command *cobra.Command, signed []byte) error {
	return f.node.callNode(command, func(ctx context.Context, node *client.Client) error {
		send := node.Commit
		if *f.noWait {
			send = node.Broadcast
		}
		receipt, err := send(ctx, signed)
		if isOutcomeUnknown(err) && f.sinceHeight > 0 {
			found, lookupErr := node.GetReceiptSince(ctx, signed, f.sinceHeight)
			if !isOutcomeUnknown(lookupErr) {
				receipt, err = found, lookupErr
			}
		}
		return printReceipt(command, *f.node.asJSON, receipt, signed, err)
	})
}

func isOutcomeUnknown(err error) bool {
	_, isUnknown := errors.AsType[*client.UnknownOutcomeError](err)
	return isUnknown && !errors.Is(err, client.ErrSuperseded)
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
	case errors.Is(resultErr, client.ErrInvalidTransaction):
		return resultErr
	case errors.Is(resultErr, client.ErrSuperseded):
		status = "superseded"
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
