package protocol

import (
	"bytes"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/safety/lease"
)

// partialLockMarker is the PartsHash of a partial lock. No known data has that hash.
var partialLockMarker = chain.Hash(bytes.Repeat([]byte{0xff}, len(chain.Hash{})))

// NewPartialLock returns the lock of a stock key's precommit that an RPC shows, with only a prefix of its block's hash.
func NewPartialLock(shown lease.Polka) Lock {
	block := chain.BlockID{PartsHash: partialLockMarker, PartCount: 1}
	copy(block.Hash[:], shown.Block[:])
	return Lock{Height: shown.Position.Height, Round: shown.Position.Round, Block: block}
}

// IsPartial reports whether the lock can recognize its block, but cannot supply the ID for a vote.
func (l Lock) IsPartial() bool { return l.Block.PartsHash == partialLockMarker }

// MatchesBlock reports whether hash is that of the locked block.
func (l Lock) MatchesBlock(hash chain.Hash) bool {
	return l.Block.Hash == hash || l.IsPartial() && bytes.HasPrefix(hash[:], l.Block.Hash[:lease.FingerprintSize])
}

// mergeLockedBlocks returns the block of two locks of one round, or nil if they disagree. The times of a stock key's
// locks are those of its nodes' requests, and so differ after a split slot.
func mergeLockedBlocks(first, second Lock) chain.BlockID {
	switch {
	case first.IsPartial() && first.MatchesBlock(second.Block.Hash):
		return second.Block
	case second.IsPartial() && second.MatchesBlock(first.Block.Hash):
		return first.Block
	}
	earlierTime := min(first.Block.Time, second.Block.Time)
	first.Block.Time, second.Block.Time = earlierTime, earlierTime
	if first.Block != second.Block {
		return chain.BlockID{}
	}
	return first.Block
}
