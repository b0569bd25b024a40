package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/haltsafe/haltsafe/internal/app/fastpath"
	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/rpc/rpcclient"
)

const (
	attemptTimeout = 15 * time.Second
	retryInterval  = 500 * time.Millisecond
)

// Outcome is what one node knows about a transaction, with the heights that it searched.
type Outcome = rpcclient.Outcome

// The values of Outcome.Status. Only StatusCommitted, StatusFailed and StatusSuperseded are final.
const (
	StatusCommitted  = rpcclient.StatusCommitted
	StatusFailed     = rpcclient.StatusFailed
	StatusSuperseded = rpcclient.StatusSuperseded
	StatusPending    = rpcclient.StatusPending
	StatusDropped    = rpcclient.StatusDropped
	StatusUnknown    = rpcclient.StatusUnknown
)

// ErrInvalidTransaction is the cause of an *UnknownOutcomeError for bytes that are empty, truncated or altered. They
// never execute, but the transaction of which they are a damaged copy may have.
var ErrInvalidTransaction = rpcclient.ErrInvalidTransaction

// ErrSuperseded is the cause of an *UnknownOutcomeError for bytes that never execute, because a transaction that
// differs only in its fee or signature has succeeded. Only the caller knows whether that was the same payment.
var ErrSuperseded = rpcclient.ErrSuperseded

// RejectionError is a transaction's non-zero result code. No funds moved, except the fee of an
// operation that failed in a block.
type RejectionError struct {
	Code uint32
	Log  string
	// Height is that of the block in which the transaction failed, or zero if the node refused it.
	Height int64
	// IsFinal is set if the transaction can never succeed. Otherwise only the current state refuses
	// it, and a replacement must have the same nonce.
	IsFinal bool
}

func (e *RejectionError) Error() string {
	switch {
	case e.Height != 0:
		return fmt.Sprintf("transaction failed at height %d with code %d: %s", e.Height, e.Code, e.Log)
	case e.IsFinal:
		return fmt.Sprintf("transaction refused with code %d: %s; it can never succeed", e.Code, e.Log)
	}
	return fmt.Sprintf("transaction refused with code %d: %s; a replacement must have the same nonce", e.Code, e.Log)
}

// UnknownOutcomeError means that a transaction may have committed, or may commit later. Send the same
// bytes again, to any node. Signing the operation with a new nonce could execute it twice.
type UnknownOutcomeError struct {
	Hash string
	// Signed is nil after a lookup by hash.
	Signed []byte
	Cause  error
}

func (e *UnknownOutcomeError) Error() string {
	if errors.Is(e.Cause, ErrInvalidTransaction) {
		return fmt.Sprintf("%v; the transaction that was signed may have committed, so send its exact bytes", e.Cause)
	}
	if errors.Is(e.Cause, ErrSuperseded) {
		return fmt.Sprintf("transaction %s is superseded: %v; sign again only to execute the operation a second time",
			e.Hash, e.Cause)
	}
	return fmt.Sprintf("the outcome of transaction %s is unknown, and it may still commit: %v", e.Hash, e.Cause)
}

func (e *UnknownOutcomeError) Unwrap() error { return e.Cause }

// GetOutcome looks up a transaction that was signed after the block at sinceHeight. A node that
// retains all later blocks can tell whether another transaction has used its nonce.
func (c *Client) GetOutcome(ctx context.Context, signed []byte, sinceHeight int64) (*Outcome, error) {
	return c.extensions.GetOutcome(ctx, signed, sinceHeight)
}

// GetOutcomeByHash looks up a transaction by its SHA-256 hash.
func (c *Client) GetOutcomeByHash(ctx context.Context, hash []byte) (*Outcome, error) {
	return c.extensions.GetOutcomeByHash(ctx, hash)
}

// GetReceipt looks up a transaction by its hash. An error is a *RejectionError or an *UnknownOutcomeError.
func (c *Client) GetReceipt(ctx context.Context, hash []byte) (Receipt, error) {
	receipt := Receipt{Hash: fmt.Sprintf("%X", hash)}
	outcome, err := c.GetOutcomeByHash(ctx, hash)
	if err != nil {
		return receipt, &UnknownOutcomeError{Hash: receipt.Hash, Cause: extractRPCError(err)}
	}
	return convertOutcome(outcome)
}

// GetReceiptSince is GetOutcome with the results of GetReceipt.
func (c *Client) GetReceiptSince(ctx context.Context, signed []byte, sinceHeight int64) (Receipt, error) {
	outcome, err := c.GetOutcome(ctx, signed, sinceHeight)
	if err != nil {
		return newReceipt(signed), newUnknownOutcomeError(signed, err)
	}
	return convertOutcome(outcome)
}

func convertOutcome(outcome *Outcome) (Receipt, error) {
	receipt := Receipt{Hash: outcome.Hash, Height: outcome.Height}
	switch outcome.Status {
	case StatusCommitted:
		return receipt, nil
	case StatusFailed:
		return receipt, &RejectionError{Code: outcome.Code, Log: outcome.Log, Height: outcome.Height, IsFinal: true}
	case StatusSuperseded:
		return receipt, &UnknownOutcomeError{Hash: receipt.Hash, Cause: restoreSentinel(errors.New(outcome.Log))}
	}
	return receipt, &UnknownOutcomeError{Hash: receipt.Hash, Cause: fmt.Errorf(
		"it is not in heights %d to %d; %s", outcome.FirstHeight, outcome.LastHeight, outcome.Log)}
}

// CommitWithRetry sends the same bytes to nodes in turn until one reports StatusCommitted or
// StatusFailed. It cannot execute the operation twice, and may be repeated after a crash. See GetOutcome
// for sinceHeight. It fails, with an *UnknownOutcomeError that wraps the last cause, only when ctx ends,
// with ErrSuperseded, or with ErrInvalidTransaction once every node has given that error.
func CommitWithRetry(ctx context.Context, nodes []*Client, signed []byte, sinceHeight int64) (*Outcome, error) {
	lastErr, invalidCount := newUnknownOutcomeError(signed, errors.New("no node was given")), 0
	for attempt := 0; len(nodes) > 0; attempt++ {
		outcome, err := nodes[attempt%len(nodes)].attemptCommit(ctx, signed, sinceHeight)
		if err == nil {
			return outcome, nil
		}
		lastErr = newUnknownOutcomeError(signed, err)
		if invalidCount++; !errors.Is(lastErr, ErrInvalidTransaction) {
			invalidCount = 0
		}
		if invalidCount == len(nodes) || errors.Is(lastErr, ErrSuperseded) || !platform.Sleep(ctx, retryInterval) {
			break
		}
	}
	return nil, lastErr
}

func (c *Client) attemptCommit(ctx context.Context, signed []byte, sinceHeight int64) (*Outcome, error) {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	_, commitErr := c.Commit(ctx, signed)
	if errors.Is(commitErr, ErrInvalidTransaction) || errors.Is(commitErr, fastpath.ErrWrongChain) {
		return nil, errors.Unwrap(commitErr)
	}
	outcome, err := c.GetOutcome(ctx, signed, sinceHeight)
	switch {
	case err != nil || outcome.Status == StatusCommitted || outcome.Status == StatusFailed:
	case outcome.Status == StatusSuperseded:
		err = errors.New(outcome.Log)
	default:
		err = cmp.Or(commitErr, errors.New(outcome.Log))
	}
	return outcome, err
}
