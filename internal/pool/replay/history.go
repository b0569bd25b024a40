// Package replay tells whether a block holds a transaction. It keeps an application without nonces from executing the
// same bytes twice, also after pruning or a snapshot.
package replay

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/p2p"
	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/store"
)

// The results of a search.
var (
	ErrCommitted     = errors.New("transaction was committed")
	ErrMissingBlocks = errors.New("node lacks blocks that may hold the transaction")
)

// Blocks is the part of store.Store that a History reads.
type Blocks interface {
	Base() int64
	FindTransactionsFrom(hash chain.Hash, firstHeight int64) ([]store.Location, error)
	LoadBlock(height int64) (*chain.Block, chain.BlockID, error)
}

// Options configures a History.
type Options struct {
	Blocks Blocks
	// Path is the directory for the hashes of committed transactions. If it is empty, only Blocks is searched.
	Path string
	Host *p2p.Host
	// Send reports whether it has queued payload for the peer's HandleMessage.
	Send func(peer p2p.ID, payload []byte) bool
	// GetFirstRequiredHeight returns the lowest height whose hashes are copied from peers.
	GetFirstRequiredHeight func() int64
	Logger                 *slog.Logger
}

// History is safe for concurrent use.
type History struct {
	options Options
	height  atomic.Int64
	prunedHashes
	hashTransfer
}

// New does no I/O.
func New(options Options) *History {
	return &History{
		options: options, prunedHashes: prunedHashes{signal: platform.NewSignal()},
		hashTransfer: hashTransfer{hashRequests: make(chan hashRequest, maxQueuedHashRequests)},
	}
}

// Run records, serves and copies hashes until ctx ends.
func (h *History) Run(ctx context.Context) {
	if !h.hasDatabase() {
		return
	}
	var goroutines sync.WaitGroup
	goroutines.Go(func() { h.serveHashRequests(ctx) })
	goroutines.Go(func() { h.fetchMissingHashes(ctx) })
	h.maintainPrunedHashes(ctx)
	goroutines.Wait()
}

// SetState follows each block and snapshot.
func (h *History) SetState(state *chain.State) {
	h.height.Store(state.Height)
	h.validators.Store(state.Validators)
	h.signal.Send()
}

// searchRetainedBlocks also returns the height below which only the database can rule out a commit.
func (h *History) searchRetainedBlocks(hash chain.Hash) (searchedHeight int64, err error) {
	searchedHeight = max(h.recordedHeight.Load(), h.options.Blocks.Base())
	locations, err := h.options.Blocks.FindTransactionsFrom(hash, searchedHeight)
	if len(locations) > 0 {
		return 0, ErrCommitted
	}
	if damage, isDamage := errors.AsType[store.Damage](err); isDamage {
		searchedHeight = max(searchedHeight, damage.LastHeight+1)
	} else if err != nil {
		return 0, fmt.Errorf("%w; retry later or use another node: %w", ErrMissingBlocks, err)
	}
	return max(searchedHeight, h.options.Blocks.Base()), nil
}

// SearchBlocks returns ErrCommitted if a retained or pruned block holds the transaction, and nil only if it is in no
// block from firstHeight on.
func (h *History) SearchBlocks(hash chain.Hash, firstHeight int64) error {
	// If the database is reopened with a lower recordedHeight, this one gives an error.
	database := h.database.Load()
	searchedHeight, err := h.searchRetainedBlocks(hash)
	if err != nil {
		return err
	}
	gaps := database.listGaps(heightRange{firstHeight, searchedHeight})
	if err := h.searchPrunedHashes(database, hash); err != nil || len(gaps) == 0 {
		return err
	}
	gap := gaps[len(gaps)-1]
	err = fmt.Errorf("%w: it is asking its peers for heights %d to %d; retry later or use another node",
		ErrMissingBlocks, gap.first, gap.end-1)
	// A higher setting than necessary would expose transactions whose hashes a peer has.
	switch {
	case len(h.options.Host.Peers()) == 0:
		return fmt.Errorf("%w. No peer is connected; if the chain has no other node, see replay_check_height in "+
			"docs/reference/mempool.md", err)
	case h.isCopyingHashes.Load():
		return fmt.Errorf("%w. The copy is in progress", err)
	case h.unobtainableHeight.Load() != gap.end-1:
		return fmt.Errorf("%w. Not every peer has answered yet, and those of an earlier release never do", err)
	}
	return fmt.Errorf("%w. No connected peer has height %d. If no other node has it, set "+
		"mempool.replay_check_height = %d in node.toml, which can let earlier transactions execute again",
		err, gap.end-1, gap.end)
}
