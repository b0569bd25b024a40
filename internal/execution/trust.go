package execution

import (
	"errors"
	"fmt"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/store"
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

// updateConfirmedHead marks where a sync toward the trusted block began, for as long as the store is below it.
func (e *Executor) updateConfirmedHead() error {
	_, err := e.config.Store.LoadConfirmedHead()
	switch isBelow := e.config.Store.Height() < e.config.Trusted.Height; {
	case isBelow && errors.Is(err, store.ErrNotFound):
		return e.config.Store.SaveConfirmedHead()
	case !isBelow && err == nil:
		return e.config.Store.RemoveConfirmedHead()
	}
	return ignoreUnavailable(err)
}

// discardUnconfirmedBlocks precedes a skip to a later height, after which no hash would connect the blocks of that
// sync to the trusted block. They are fetched again like the skipped ones.
func (e *Executor) discardUnconfirmedBlocks() error {
	confirmed, err := e.config.Store.LoadConfirmedHead()
	if err != nil || confirmed.State.Height >= e.config.Store.Height() {
		return ignoreUnavailable(err)
	}
	return e.config.Store.SkipTo(confirmed)
}
