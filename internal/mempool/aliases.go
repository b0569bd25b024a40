package mempool

import shared "github.com/haltsafe/haltsafe/internal/pool"

// The types that this package shares with the pool on lanes.
//
//nolint:revive // Package pool documents them.
type (
	Application = shared.Application
	Config      = shared.Config
	Drop        = shared.Drop
	DropReason  = shared.DropReason
	Result      = shared.Result
	Status      = shared.Status
)

// The reasons for a refusal.
var (
	ErrFull             = shared.ErrFull
	ErrCongested        = shared.ErrCongested
	ErrBusy             = shared.ErrBusy
	ErrNoPeers          = shared.ErrNoPeers
	ErrNoBackup         = shared.ErrNoBackup
	ErrNotSaved         = shared.ErrNotSaved
	ErrMissingBlocks    = shared.ErrMissingBlocks
	ErrTooLarge         = shared.ErrTooLarge
	ErrDuplicate        = shared.ErrDuplicate
	ErrCommitted        = shared.ErrCommitted
	ErrNonceTaken       = shared.ErrNonceTaken
	ErrNonceGap         = shared.ErrNonceGap
	ErrSenderLimit      = shared.ErrSenderLimit
	ErrBalanceCommitted = shared.ErrBalanceCommitted
)

// The reasons for a drop.
const (
	DropEvicted   = shared.DropEvicted
	DropExpired   = shared.DropExpired
	DropInvalid   = shared.DropInvalid
	DropNonceGap  = shared.DropNonceGap
	DropNonceUsed = shared.DropNonceUsed
)

// DefaultConfig is that of package pool.
func DefaultConfig() Config { return shared.DefaultConfig() }
