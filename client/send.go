package client

import (
	"context"
	"crypto/sha256"
	"fmt"
	"strings"

	"github.com/haltsafe/haltsafe/internal/app"
	"github.com/haltsafe/haltsafe/internal/app/fastpath"
	"github.com/haltsafe/haltsafe/internal/app/transaction"
	"github.com/haltsafe/haltsafe/internal/rpc/rpcclient"
)

// Receipt identifies a transaction. Height is zero unless it is known to be committed.
type Receipt struct {
	Hash   string `json:"hash"`
	Height int64  `json:"height,omitempty"`
	// AlreadyCommitted is set if the transaction was in a block before this broadcast.
	AlreadyCommitted bool `json:"already_committed,omitempty"`
}

func newReceipt(signed []byte) Receipt {
	return Receipt{Hash: fmt.Sprintf("%X", sha256.Sum256(signed))}
}

// Prepare sets the nonce to the sender's next committed one, and a zero fee to
// the chain's minimum.
func (c *Client) Prepare(ctx context.Context, sender Address, unsigned *Transaction) error {
	account, err := c.GetAccount(ctx, sender)
	if err != nil {
		return err
	}
	unsigned.Nonce = account.Nonce
	if unsigned.Fee == 0 {
		params, err := c.GetParams(ctx)
		if err != nil {
			return err
		}
		unsigned.Fee = params.MinimumFee
	}
	return nil
}

// SignWithLowestFee signs with the chain's minimum fee or, if the transaction needs it, the record fee.
func (c *Client) SignWithLowestFee(
	ctx context.Context, key *Key, chainID string, unsigned Transaction,
) ([]byte, error) {
	var err error
	if unsigned.Fee, err = c.GetLowestFee(ctx, key, chainID, unsigned); err != nil {
		return nil, err
	}
	return key.Sign(chainID, unsigned)
}

// GetLowestFee returns the fee that SignWithLowestFee uses.
func (c *Client) GetLowestFee(ctx context.Context, key *Key, chainID string, unsigned Transaction) (uint64, error) {
	fees, _, err := QueryState[app.FeesView](ctx, c, app.QueryFees, nil)
	if err != nil || fees.RecordFee == fees.MinimumFee {
		return fees.MinimumFee, err
	}
	unsigned.Fee = fees.MinimumFee
	probe, err := key.Sign(chainID, unsigned)
	if err != nil {
		return 0, err
	}
	// The fee is checked before the signature. A valid probe could commit in place of the caller's transaction.
	clear(probe[len(probe)-transaction.SignatureSize:])
	checked, err := c.rpc.CheckTx(ctx, probe)
	if err != nil || checked.Code != transaction.CodeRecordFeeTooLow {
		return fees.MinimumFee, extractRPCError(err)
	}
	return fees.RecordFee, nil
}

// Send prepares, signs and commits a transaction. After an *UnknownOutcomeError, pass its bytes to
// Commit: a second Send could pay twice. For several transactions at once from one account, number
// the nonces yourself and use Key.Sign and Broadcast.
func (c *Client) Send(ctx context.Context, key *Key, unsigned Transaction) (Receipt, error) {
	hasFee := unsigned.Fee != 0
	chainID, err := c.GetChainID(ctx)
	if err == nil {
		err = c.Prepare(ctx, key.Address(), &unsigned)
	}
	if err == nil && !hasFee {
		unsigned.Fee, err = c.GetLowestFee(ctx, key, chainID, unsigned)
	}
	if err != nil {
		return Receipt{}, err
	}
	signed, err := key.SignUnique(chainID, unsigned)
	if err != nil {
		return Receipt{}, err
	}
	return c.Commit(ctx, signed)
}

// Broadcast returns once the node and one of its peers hold a signed transaction, or with its result if
// it is committed already. An error is a *RejectionError or an *UnknownOutcomeError.
func (c *Client) Broadcast(ctx context.Context, signed []byte) (Receipt, error) {
	receipt := newReceipt(signed)
	if c.urlErr != nil {
		return receipt, newUnknownOutcomeError(signed, c.urlErr)
	}
	result, err := c.rpc.BroadcastTxSync(ctx, signed)
	switch {
	case err == nil && result.Code != transaction.CodeOK,
		err != nil && strings.Contains(err.Error(), rpcclient.AlreadyCommittedText):
		// Only broadcast_tx_commit checks that a refusal does not come from a stale state.
		return c.Commit(ctx, signed)
	case err != nil && !strings.HasSuffix(err.Error(), rpcclient.DuplicateText):
		// A duplicate that is not pending, such as one in a pruned block, has its reason after that text.
		return receipt, newUnknownOutcomeError(signed, err)
	}
	return receipt, nil
}

// Commit broadcasts a signed transaction and waits for its block. Repeating it, at any node, gives the
// same receipt. An error is a *RejectionError or an *UnknownOutcomeError.
func (c *Client) Commit(ctx context.Context, signed []byte) (Receipt, error) {
	receipt := newReceipt(signed)
	if c.urlErr != nil {
		return receipt, newUnknownOutcomeError(signed, c.urlErr)
	}
	result, err := c.rpc.BroadcastTxCommit(ctx, signed)
	switch {
	case err != nil:
		return receipt, newUnknownOutcomeError(signed, err)
	case result.CheckTx.IsErr():
		return receipt, newRefusalError(signed, result.CheckTx.Code, result.CheckTx.Log)
	}
	receipt.Height = result.Height
	receipt.AlreadyCommitted = strings.HasPrefix(result.CheckTx.Log, rpcclient.AlreadyCommittedText)
	if executed := result.TxResult; executed.IsErr() {
		return receipt, &RejectionError{Code: executed.Code, Log: executed.Log, Height: result.Height, IsFinal: true}
	}
	return receipt, nil
}

// newRefusalError relies on the node, which reports a used nonce only if the operation has not succeeded.
func newRefusalError(signed []byte, code uint32, log string) error {
	_, decodeErr := transaction.Decode(signed)
	switch isDecoded := decodeErr == nil; {
	case !isDecoded && code == transaction.CodeMalformed, isDecoded && code == transaction.CodeBadSignature:
		return newUnknownOutcomeError(signed, fmt.Errorf("%w: code %d: %s", ErrInvalidTransaction, code, log))
	case isDecoded && code == transaction.CodeWrongChain:
		return newUnknownOutcomeError(signed, fastpath.ErrWrongChain)
	default:
		// The codes of an external application prove nothing.
		return &RejectionError{Code: code, Log: log, IsFinal: isDecoded && code == transaction.CodeNonceUsed}
	}
}

func newUnknownOutcomeError(signed []byte, cause error) error {
	cause = restoreSentinel(extractRPCError(cause))
	return &UnknownOutcomeError{Hash: newReceipt(signed).Hash, Signed: signed, Cause: cause}
}

// restoreSentinel makes a node's error text match the sentinel error that it contains.
func restoreSentinel(err error) error {
	for _, sentinel := range []error{ErrInvalidTransaction, ErrSuperseded} {
		if _, detail, isMatch := strings.Cut(err.Error(), sentinel.Error()); isMatch {
			return fmt.Errorf("%w%s", sentinel, detail)
		}
	}
	return err
}
