package cli

import (
	"errors"
	"fmt"
	"strconv"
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
	var sizeText string
	voteBlockSize := newOperationCommand("vote-block-size VALIDATOR...", "Vote for the chain's max_block_bytes",
		exampleAddress+" --bytes 4194304", func(arguments []string) (client.Transaction, error) {
			validator, addressErr := client.ParseAddress(arguments[0])
			size, sizeErr := strconv.ParseUint(strings.TrimSpace(sizeText), 10, 64)
			if sizeErr != nil {
				sizeErr = fmt.Errorf("--bytes is %q, expected a number of bytes such as 4194304", sizeText)
			}
			vote := client.NewVoteBlockSize(validator, size)
			return vote, errors.Join(addressErr, sizeErr, vote.Validate())
		})
	addRequiredFlag(voteBlockSize, &sizeText, "bytes",
		"the size that applies once over two thirds of the power have voted for it, or 0 to withdraw the vote")
	return []*cobra.Command{setCommission, setOwner, rotateKey, voteBlockSize}
}
