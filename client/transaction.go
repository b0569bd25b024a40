package client

import (
	"crypto/ed25519"
	"fmt"

	"github.com/haltsafe/haltsafe/internal/app/transaction"
)

// Transaction is an unsigned operation. Start from one of the constructors,
// then set Memo, and Nonce and Fee unless Client.Send is to choose them.
type Transaction = transaction.Transaction

// NewTransfer moves amount to recipient.
func NewTransfer(recipient Address, amount uint64) Transaction {
	return Transaction{Kind: transaction.KindTransfer, Target: recipient, Amount: amount}
}

// NewCreateValidator registers a consensus public key as a validator that the
// sender owns, and delegates amount to it. possessionProof is the signature that
// `haltsafe key prove` prints for the sender's address.
func NewCreateValidator(
	consensusKey, possessionProof []byte,
	name string,
	commissionBasisPoints uint16,
	amount uint64,
) (Transaction, error) {
	created := Transaction{
		Kind:                  transaction.KindCreateValidator,
		CommissionBasisPoints: commissionBasisPoints,
		Amount:                amount,
	}
	if len(consensusKey) != len(created.ConsensusKey) {
		return created, fmt.Errorf(
			"consensus key has %d bytes, expected %d",
			len(consensusKey),
			len(created.ConsensusKey),
		)
	}
	copy(created.ConsensusKey[:], consensusKey)
	if len(possessionProof) != ed25519.SignatureSize {
		return created, fmt.Errorf(
			"proof of possession has %d bytes, expected %d",
			len(possessionProof),
			ed25519.SignatureSize,
		)
	}
	created.PossessionProof = new([ed25519.SignatureSize]byte(possessionProof))
	var err error
	if created.Name, err = transaction.ParseName(name); err != nil {
		return created, err
	}
	return created, created.Validate()
}

// NewDelegate stakes amount with a validator, and pays out the delegation's rewards.
func NewDelegate(validator Address, amount uint64) Transaction {
	return Transaction{Kind: transaction.KindDelegate, Target: validator, Amount: amount}
}

// NewUndelegate starts the unbonding of amount, and pays out the delegation's rewards.
func NewUndelegate(validator Address, amount uint64) Transaction {
	return Transaction{Kind: transaction.KindUndelegate, Target: validator, Amount: amount}
}

// NewWithdrawRewards pays out a delegation's rewards and, to the owner, the commission.
func NewWithdrawRewards(validator Address) Transaction {
	return Transaction{Kind: transaction.KindWithdrawRewards, Target: validator}
}

// NewUnjail returns the sender's validator to the set after a jailing for downtime.
func NewUnjail(validator Address) Transaction {
	return Transaction{Kind: transaction.KindUnjail, Target: validator}
}
