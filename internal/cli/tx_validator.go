package cli

import (
	"errors"
	"strings"

	"github.com/spf13/cobra"

	"github.com/haltsafe/haltsafe/client"
	"github.com/haltsafe/haltsafe/internal/chain"
)

// newOwnerCommands returns the transactions with which an owner changes its validator.
func newOwnerCommands() []*cobra.Command {
	setCommission := newOperationCommand("set-commission VALIDATOR PERCENT", "Change a validator's commission",
		exampleAddress+" 7.5%", func(arguments []string) (client.Transaction, error) {
			validator, addressErr := client.ParseAddress(arguments[0])
			basisPoints, commissionErr := parseCommission(arguments[1])
			return client.NewSetCommission(validator, basisPoints), errors.Join(addressErr, commissionErr)
		})
	setOwner := newOperationCommand("set-owner VALIDATOR OWNER", "Give a validator to another account",
		exampleAddress+` "$OWNER"`, func(arguments []string) (client.Transaction, error) {
			validator, validatorErr := client.ParseAddress(arguments[0])
			owner, ownerErr := client.ParseAddress(arguments[1])
			return client.NewSetOwner(validator, owner), errors.Join(validatorErr, ownerErr)
		})
	var proofText string
	rotateKey := newOperationCommand("rotate-key VALIDATOR CONSENSUS_KEY", "Replace a validator's consensus key",
		exampleAddress+` "$PUBLIC_KEY" --proof "$PROOF"`, func(arguments []string) (client.Transaction, error) {
			validator, addressErr := client.ParseAddress(arguments[0])
			key, keyErr := parseConsensusKey(arguments[1])
			var proof chain.Signature
			if err := errors.Join(addressErr, keyErr, proof.UnmarshalText([]byte(strings.TrimSpace(proofText)))); err != nil {
				return client.Transaction{}, err
			}
			return client.NewRotateKey(validator, [32]byte(key), proof), nil
		})
	addRequiredFlag(rotateKey, &proofText, "proof",
		"the output of 'haltsafe key prove' for the new key and the sender's address")
	return []*cobra.Command{setCommission, setOwner, rotateKey}
}
