package cli

import (
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"math/big"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/haltsafe/haltsafe/client"
	"github.com/haltsafe/haltsafe/internal/chain"
)

const exampleAddress = "34750F98BD59FCFC946DA45AAABE933BE154A4B5"

func newOperationCommands() []*cobra.Command {
	transfer := newAmountCommand("transfer RECIPIENT AMOUNT", "Move tokens to an account", client.NewTransfer)
	transfer.Aliases = []string{"send"}
	return []*cobra.Command{
		transfer,
		newCreateValidatorCommand(),
		newAmountCommand("delegate VALIDATOR AMOUNT", "Stake tokens with a validator", client.NewDelegate),
		newAmountCommand("undelegate VALIDATOR AMOUNT", "Start unbonding staked tokens", client.NewUndelegate),
		newTargetCommand("withdraw-rewards VALIDATOR...", "Collect a delegation's rewards and the owner's commission",
			client.NewWithdrawRewards),
		newTargetCommand("unjail VALIDATOR...", "Return a validator that was jailed for downtime to the set",
			client.NewUnjail),
	}
}

func newAmountCommand(use, short string, build func(client.Address, uint64) client.Transaction) *cobra.Command {
	return newOperationCommand(use, short, exampleAddress+" 1000000",
		func(arguments []string) (client.Transaction, error) {
			target, addressErr := client.ParseAddress(arguments[0])
			amount, amountErr := parseAmount(arguments[1])
			return build(target, amount), errors.Join(addressErr, amountErr)
		})
}

func newTargetCommand(use, short string, build func(client.Address) client.Transaction) *cobra.Command {
	return newOperationCommand(use, short, exampleAddress, func(arguments []string) (client.Transaction, error) {
		target, err := client.ParseAddress(arguments[0])
		return build(target), err
	})
}

func newCreateValidatorCommand() *cobra.Command {
	var name, commission, proofText string
	command := newOperationCommand("create-validator CONSENSUS_KEY AMOUNT",
		"Register a signer's public key (base64 or hexadecimal) as a validator, and stake tokens with it",
		"iojj3XQJ8ZX9UtstPLpdcspnCb8dlBIb83SIAbQPb1w= 10000000 --proof \"$PROOF\" --name alice --commission 5%",
		func(arguments []string) (client.Transaction, error) {
			consensusKey, keyErr := parseConsensusKey(arguments[0])
			amount, amountErr := parseAmount(arguments[1])
			basisPoints, commissionErr := parseCommission(commission)
			var proof chain.Signature
			proofErr := proof.UnmarshalText([]byte(strings.TrimSpace(proofText)))
			if err := errors.Join(keyErr, amountErr, commissionErr, proofErr); err != nil {
				return client.Transaction{}, err
			}
			return client.NewCreateValidator(consensusKey, proof[:], name, basisPoints, amount)
		})
	addRequiredFlag(command, &proofText, "proof",
		"the output of 'haltsafe key prove' for this key and the sender's address")
	command.Flags().StringVar(&name, "name", "", "the display name, at most 32 bytes")
	command.Flags().StringVar(&commission, "commission", "10%", "the owner's share of the rewards")
	return command
}

func parseAmount(text string) (uint64, error) {
	amount, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return 0, fmt.Errorf("amount %q is not a decimal integer from 0 to 2^64-1", text)
	}
	return amount, nil
}

func parseConsensusKey(text string) ([]byte, error) {
	text = strings.TrimSpace(text)
	for _, decode := range []func(string) ([]byte, error){hex.DecodeString, base64.StdEncoding.DecodeString} {
		if key, err := decode(text); err == nil && len(key) == 32 {
			return key, nil
		}
	}
	return nil, fmt.Errorf("consensus key %q is not 32 bytes in base64 or hexadecimal", text)
}

// parseCommission requires the percent sign, because 0.05 could mean 5% or 0.05%.
func parseCommission(text string) (basisPoints uint16, err error) {
	number, hasSign := strings.CutSuffix(text, "%")
	if percent, isNumber := new(big.Rat).SetString(number); hasSign && isNumber {
		if scaled, err := strconv.ParseUint(percent.Mul(percent, big.NewRat(100, 1)).RatString(), 10, 16); err == nil &&
			scaled <= 10_000 {
			return uint16(scaled), nil
		}
	}
	return 0, fmt.Errorf("--commission is %q, expected 0%% to 100%% with a percent sign and at most two decimals", text)
}
