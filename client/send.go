package client

import (
	"context"
	"crypto/sha256"
	"fmt"
)

// Receipt identifies a transaction. Height is zero unless it is known to be committed.
type Receipt struct {
	Hash   string `json:"hash"`
	Height int64  `json:"height,omitempty"`
}

// RejectionError is a transaction's non-zero result code. No funds moved, except the fee of one that a
// staking rule rejected in a block.
type RejectionError struct {
	Code uint32
	Log  string
	// Height is that of the block in which the transaction failed, or zero if the node refused it.
	Height int64
}

func (rejection *RejectionError) Error() string {
	if rejection.Height == 0 {
		return fmt.Sprintf("transaction refused with code %d: %s", rejection.Code, rejection.Log)
	}
	return fmt.Sprintf("transaction failed at height %d with code %d: %s", rejection.Height, rejection.Code, rejection.Log)
}

func newReceipt(signed []byte) Receipt {
	return Receipt{Hash: fmt.Sprintf("%X", sha256.Sum256(signed))}
}

// Prepare sets the nonce to the sender's next committed one, and a zero fee to
// the chain's minimum.
func (client *Client) Prepare(ctx context.Context, sender Address, unsigned *Transaction) error {
	account, err := client.GetAccount(ctx, sender)
	if err != nil {
		return err
	}
	unsigned.Nonce = account.Nonce
	if unsigned.Fee == 0 {
		params, err := client.GetParams(ctx)
		if err != nil {
			return err
		}
		unsigned.Fee = params.MinimumFee
	}
	return nil
}

// Send prepares, signs and commits a transaction. For several at once from one
// account, number the nonces yourself and use Key.Sign and Broadcast.
func (client *Client) Send(ctx context.Context, key *Key, unsigned Transaction) (Receipt, error) {
	chainID, err := client.GetChainID(ctx)
	if err == nil {
		err = client.Prepare(ctx, key.Address(), &unsigned)
	}
	if err != nil {
		return Receipt{}, err
	}
	signed, err := key.Sign(chainID, unsigned)
	if err != nil {
		return Receipt{}, err
	}
	return client.Commit(ctx, signed)
}

// Broadcast returns once the node's mempool has accepted a signed transaction.
func (client *Client) Broadcast(ctx context.Context, signed []byte) (Receipt, error) {
	receipt := newReceipt(signed)
	if client.urlErr != nil {
		return receipt, client.urlErr
	}
	result, err := client.rpc.BroadcastTxSync(ctx, signed)
	if err != nil {
		return receipt, fmt.Errorf("broadcast transaction %s: %w", receipt.Hash, extractRPCError(err))
	}
	if result.Code != 0 {
		return receipt, &RejectionError{Code: result.Code, Log: result.Log}
	}
	return receipt, nil
}

// Commit broadcasts a signed transaction and waits for its block. After an
// error other than *RejectionError, such as a halted chain, it may still
// commit: look it up with GetReceipt, or resend the same bytes.
func (client *Client) Commit(ctx context.Context, signed []byte) (Receipt, error) {
	receipt := newReceipt(signed)
	if client.urlErr != nil {
		return receipt, client.urlErr
	}
	result, err := client.rpc.BroadcastTxCommit(ctx, signed)
	switch {
	case err != nil:
		return receipt, fmt.Errorf("transaction %s is not confirmed, and may still commit: %w", receipt.Hash, extractRPCError(err))
	case result.CheckTx.IsErr():
		return receipt, &RejectionError{Code: result.CheckTx.Code, Log: result.CheckTx.Log}
	}
	receipt.Height = result.Height
	if result.TxResult.IsErr() {
		return receipt, &RejectionError{result.TxResult.Code, result.TxResult.Log, result.Height}
	}
	return receipt, nil
}

// GetReceipt looks a transaction up in the blocks that the node retains. The
// error is a *RejectionError if it is in a block but failed.
func (client *Client) GetReceipt(ctx context.Context, hash []byte) (Receipt, error) {
	receipt := Receipt{Hash: fmt.Sprintf("%X", hash)}
	if client.urlErr != nil {
		return receipt, client.urlErr
	}
	result, err := client.rpc.Tx(ctx, hash, false)
	if err != nil {
		return receipt, fmt.Errorf("look up transaction %s: %w", receipt.Hash, extractRPCError(err))
	}
	receipt.Height = result.Height
	if result.TxResult.IsErr() {
		return receipt, &RejectionError{result.TxResult.Code, result.TxResult.Log, result.Height}
	}
	return receipt, nil
}
