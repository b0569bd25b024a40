// Package fastpath declares optional methods that an in-process ABCI
// application may add. The node finds them by type assertion and uses plain
// ABCI when they are absent. None of them changes the result of a block.
package fastpath

import (
	"context"

	abcitypes "github.com/cometbft/cometbft/abci/types"
)

// Sender identifies the account whose nonce orders a transaction.
type Sender = [20]byte

// Admission is the verdict on one transaction against the last committed state.
type Admission struct {
	// Code is the ABCI result code. Zero admits the transaction.
	Code uint32
	// Log describes a non-zero Code.
	Log string
	// Sender and Nonce are set when Code is zero. A sender's transactions
	// execute only in consecutive nonce order, starting at NextNonce.
	Sender    Sender
	Nonce     uint64
	NextNonce uint64
	// Fee, per byte, orders the transactions of different senders.
	Fee uint64
	// Cost is what the transaction takes from the sender's Balance. A mempool
	// should refuse a transaction once a sender's pending costs exceed Balance.
	Cost    uint64
	Balance uint64
}

// BatchChecker replaces CheckTx. Its methods keep no state between calls and
// are safe to call concurrently with each other and with block execution.
type BatchChecker interface {
	// CheckTransactions returns one Admission for each transaction. It admits
	// any nonce at or above the sender's next one.
	CheckTransactions(transactions [][]byte) []Admission
	// GetNextNonces returns the next nonce of each sender. A pending
	// transaction with a lower nonce can never succeed.
	GetNextNonces(senders []Sender) []uint64
	// RecheckTransactions is CheckTransactions without the checks that need no state, such as signatures.
	RecheckTransactions(transactions [][]byte) []Admission
}

// Verifier runs the checks that need no state, so that every node gets the same verdicts.
type Verifier interface {
	// VerifyTransactions reports whether the encoding, chain and signature of each transaction are valid. The result
	// ends after maxBadSignatureCount bad signatures, and is empty before InitChain.
	VerifyTransactions(transactions [][]byte, maxBadSignatureCount int) []bool
}

// Preverifier overlaps signature verification with voting.
type Preverifier interface {
	// PreverifyBlock starts verifying transactions and returns at once.
	// FinalizeBlock uses the verdicts if its request carries the same
	// blockHash and transactions. The caller must not modify transactions
	// afterwards. Repeated calls for one block are ignored. areVerified is nil,
	// or marks the transactions whose encoding, chain and signature this
	// application has already found valid.
	PreverifyBlock(blockHash []byte, transactions [][]byte, areVerified []bool)
}

// CertifiedExecutor executes a block whose result codes are already known.
type CertifiedExecutor interface {
	// FinalizeCertifiedBlock is FinalizeBlock with the signature verdicts taken
	// from codes. The codes must come from this node's own earlier execution,
	// or match the LastResultsHash of a committed header.
	FinalizeCertifiedBlock(
		ctx context.Context, request *abcitypes.RequestFinalizeBlock, codes []uint32,
	) (*abcitypes.ResponseFinalizeBlock, error)
}

// Checkpointer lets the block store defer its syncs.
type Checkpointer interface {
	// SetCheckpointBarrier registers a function that makes every committed
	// block durable. The application calls it, from any goroutine, before it
	// writes a checkpoint, so a checkpoint is never ahead of the block store.
	SetCheckpointBarrier(barrier func() error)
}
