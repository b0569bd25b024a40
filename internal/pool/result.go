package pool

import (
	"errors"
	"fmt"

	abcitypes "github.com/cometbft/cometbft/abci/types"

	"github.com/haltsafe/haltsafe/internal/pool/replay"
)

// The reasons for which the mempool, as opposed to the application, refuses a transaction.
var (
	ErrFull             = errors.New("mempool is full")
	ErrCongested        = errors.New("node is congested")
	ErrBusy             = errors.New("too many transactions are waiting to be checked")
	ErrNoPeers          = errors.New("node has no peers")
	ErrNoBackup         = errors.New("no peer has confirmed a backup")
	ErrNotSaved         = errors.New("node cannot write transactions to its disk")
	ErrMissingBlocks    = replay.ErrMissingBlocks
	ErrTooLarge         = errors.New("tx too large") // The Cosmos SDK matches this text.
	ErrDuplicate        = errors.New("transaction is already in the mempool")
	ErrCommitted        = replay.ErrCommitted
	ErrNonceTaken       = errors.New("another transaction of the sender has this nonce")
	ErrNonceGap         = errors.New("a lower nonce of the sender is missing")
	ErrSenderLimit      = errors.New("sender has too many pending transactions")
	ErrBalanceCommitted = errors.New("pending transactions of the sender leave too little balance")
)

// ErrLanePending is ErrNoPeers while the node expects a lane soon, so that its client may wait.
var ErrLanePending = fmt.Errorf("%w that answer, or no lane yet; retry, or use another node", ErrNoPeers)

// Result is the outcome of one submission. Exactly one field is set.
type Result struct {
	// Response has a non-zero code if the application refused the transaction. It must not be modified.
	Response *abcitypes.ResponseCheckTx
	Err      error
}

// IsPending reports whether the transaction is in the mempool.
func (r Result) IsPending() bool {
	return errors.Is(r.Err, ErrDuplicate) || r.Err == nil && r.Response.IsOK()
}

// DropReason says why a node stopped keeping a transaction that it had accepted.
type DropReason string

// The reasons for a drop.
const (
	DropEvicted DropReason = "evicted"
	DropExpired DropReason = "expired"
	// DropInvalid means that the application refuses the transaction in the latest state.
	DropInvalid DropReason = "invalid"
	// DropNonceGap means that a lower nonce of the sender was dropped, or never arrived.
	DropNonceGap DropReason = "nonce_gap"
	// DropNonceUsed means that the nonce is used, and the node saw no block with the transaction.
	DropNonceUsed DropReason = "nonce_used"
)

// DropReasons lists every DropReason.
var DropReasons = []DropReason{DropEvicted, DropExpired, DropInvalid, DropNonceGap, DropNonceUsed}

// Drop describes a dropped transaction. Another node may still hold and commit it.
type Drop struct {
	Reason DropReason
	Detail string
	Height int64
}

// Status is what a mempool knows about a transaction that it accepted. It is zero for any other.
type Status struct {
	// Transaction is set while it is pending, and must not be modified.
	Transaction []byte
	// MissingNonce is set while the transaction waits behind a nonce gap.
	MissingNonce *uint64
	Drop         *Drop
}
