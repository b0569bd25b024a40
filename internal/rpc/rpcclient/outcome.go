package rpcclient

import (
	"context"
	"encoding/hex"
	"errors"
)

// ErrInvalidTransaction is the error for bytes that are empty, truncated or altered.
var ErrInvalidTransaction = errors.New("the bytes are not a signed transaction")

// ErrSuperseded is the error for a transaction with StatusSuperseded.
var ErrSuperseded = errors.New("an equal operation with this nonce has succeeded")

// OutcomeStatus is what has become of a transaction.
type OutcomeStatus string

// Only StatusCommitted, StatusFailed and StatusSuperseded are final.
const (
	StatusCommitted OutcomeStatus = "committed"
	// StatusFailed means that the transaction has not succeeded, and never can.
	StatusFailed OutcomeStatus = "failed"
	// StatusSuperseded means that a transaction which differs only in its fee or signature has succeeded instead.
	StatusSuperseded OutcomeStatus = "superseded"
	// StatusPending means that the node holds the transaction.
	StatusPending OutcomeStatus = "pending"
	// StatusDropped means that the node has accepted and then dropped the transaction.
	StatusDropped OutcomeStatus = "dropped"
	StatusUnknown OutcomeStatus = "unknown"
)

// Outcome is the result of tx_status.
type Outcome struct {
	Hash   string        `json:"hash"`
	Status OutcomeStatus `json:"status"`
	// Height is that of the block that executed the transaction, or zero.
	Height int64  `json:"height,omitempty"`
	Code   uint32 `json:"code,omitempty"`
	Log    string `json:"log,omitempty"`
	// The node searched the blocks from FirstHeight to LastHeight, which is its latest.
	FirstHeight int64 `json:"first_height,omitempty"`
	LastHeight  int64 `json:"last_height,omitempty"`
}

// GetOutcome calls tx_status for a transaction that no block up to sinceHeight holds.
func (c *Client) GetOutcome(ctx context.Context, transaction []byte, sinceHeight int64) (*Outcome, error) {
	return callMethod[Outcome](ctx, c, "tx_status", map[string]any{"tx": transaction, "since_height": sinceHeight})
}

// GetOutcomeByHash calls tx_status without the bytes, so it cannot detect a replaced transaction.
func (c *Client) GetOutcomeByHash(ctx context.Context, hash []byte) (*Outcome, error) {
	return callMethod[Outcome](ctx, c, "tx_status", map[string]any{"hash": hex.EncodeToString(hash)})
}
