package client

import "github.com/haltsafe/haltsafe/internal/app/transaction"

// NewSetCommission changes the commission of the sender's validator, from the next block on.
func NewSetCommission(validator Address, basisPoints uint16) Transaction {
	return Transaction{Kind: transaction.KindSetCommission, Target: validator, CommissionBasisPoints: basisPoints}
}

// NewSetOwner pays out the commission of the sender's validator, and gives the validator to owner.
func NewSetOwner(validator, owner Address) Transaction {
	return Transaction{Kind: transaction.KindSetOwner, Target: validator, Owner: owner}
}

// NewRotateKey replaces the consensus key of the sender's validator, once the new key has signed a block.
// possessionProof is the signature that `haltsafe key prove` prints for the sender's address.
func NewRotateKey(validator Address, consensusKey [32]byte, possessionProof [64]byte) Transaction {
	return Transaction{
		Kind: transaction.KindRotateKey, Target: validator, ConsensusKey: consensusKey, PossessionProof: &possessionProof,
	}
}

// NewVoteBlockSize votes for a max_block_bytes with the sender's validator, or with zero withdraws its vote. The size
// applies once over two thirds of the power have voted for it.
func NewVoteBlockSize(validator Address, maxBlockBytes uint64) Transaction {
	return Transaction{Kind: transaction.KindVoteBlockSize, Target: validator, Amount: maxBlockBytes}
}
