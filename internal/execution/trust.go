package execution

import (
	"errors"
	"fmt"

	"github.com/haltsafe/haltsafe/internal/chain"
)

// ErrFalseChain means that the node's chain lacks the trusted block.
var ErrFalseChain = errors.New("correct catchup.trusted_hash, or else delete the data of the node and its " +
	"application, and sync from other peers")

// TrustedBlock is a block that the operator vouches for. The zero value names none.
type TrustedBlock struct {
	Height int64
	Hash   chain.Hash
}

// CheckBlock returns ErrFalseChain for another block of the trusted height.
func (t TrustedBlock) CheckBlock(height int64, hash chain.Hash) error {
	if t.Height == 0 || height != t.Height || hash == t.Hash {
		return nil
	}
	return fmt.Errorf("block %v is committed at trusted_height %d, but trusted_hash is %v: %w", hash, height, t.Hash,
		ErrFalseChain)
}

// checkStoredChain detects a false chain that the node has followed before the operator named the trusted block.
func (e *Executor) checkStoredChain() error {
	commit, err := e.config.Store.LoadCommit(e.config.Trusted.Height)
	if err != nil {
		return ignoreUnavailable(err)
	}
	return e.config.Trusted.CheckBlock(commit.Height, commit.Block.Hash)
}

// discardUnconfirmedBlocks precedes a skip to a later height, after which no hash would connect the blocks that
// peers have supplied since Open to the trusted block. They are fetched again like the skipped ones.
func (e *Executor) discardUnconfirmedBlocks() error {
	if height := e.config.Store.Height(); height >= e.config.Trusted.Height || e.initialHead.State == nil ||
		height == e.initialHead.State.Height {
		return nil
	}
	return e.config.Store.SkipTo(e.initialHead)
}
