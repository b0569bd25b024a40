package mempool

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"slices"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/store"
	"github.com/haltsafe/haltsafe/internal/stream"
)

// maxRememberedCommits bounds the replay filter.
const maxRememberedCommits = 1 << 16

// Blocks is the part of store.Store that the mempool reads.
type Blocks interface {
	Base() int64
	FindTransactionsFrom(hash chain.Hash, firstHeight int64) ([]store.Location, error)
	LoadBlock(height int64) (*chain.Block, chain.BlockID, error)
}

// replayFilter keeps an application without nonces from executing the same bytes twice. The node that accepts a
// transaction searches its stored blocks. From then on the transaction travels with the height up to which it is known
// to be uncommitted, and a node takes it only if the filter covers all later blocks.
type replayFilter struct {
	committed *simplelru.LRU[uint64, int64]
	seed      maphash.Seed
	// The filter holds every transaction of the blocks above forgottenHeight.
	forgottenHeight int64
}

func (f *replayFilter) initializeFilter() {
	f.seed = maphash.MakeSeed()
	// NewLRU fails only for a size below 1.
	f.committed, _ = simplelru.NewLRU(maxRememberedCommits, func(_ uint64, height int64) {
		f.forgottenHeight = max(f.forgottenHeight, height)
	})
}

func (f *replayFilter) isRecentCommit(transaction []byte) bool {
	return f.committed.Contains(maphash.Bytes(f.seed, transaction))
}

// checkReplay takes a transaction that no block up to checkedHeight holds.
func (f *replayFilter) checkReplay(transaction []byte, checkedHeight int64) error {
	switch {
	case f.isRecentCommit(transaction):
		return ErrCommitted
	case checkedHeight < f.forgottenHeight:
		return ErrBusy
	}
	return nil
}

// filterReplays returns the uncommitted transactions of a peer's batch, or none if the filter does not cover the blocks
// from nextHeight on. It requires the mutex.
func (m *Mempool) filterReplays(transactions [][]byte, nextHeight int64) (uncommitted [][]byte, isCovered bool) {
	switch {
	case m.checker != nil:
		return transactions, true
	case nextHeight != 0 && nextHeight <= m.forgottenHeight:
		return nil, false
	}
	return slices.DeleteFunc(slices.Clone(transactions), m.isRecentCommit), true
}

// filterExcerptReplays is filterReplays for excerpts. It requires the mutex.
func (m *Mempool) filterExcerptReplays(excerpts []stream.Excerpt, nextHeight int64) []stream.Excerpt {
	if m.checker != nil {
		return excerpts
	}
	if _, isCovered := m.filterReplays(nil, nextHeight); !isCovered {
		return nil
	}
	return filterExcerpts(excerpts, m.isRecentCommit)
}

// rememberCommits also removes them from the queues that no other step of Update prunes.
func (m *Mempool) rememberCommits(committed [][]byte) {
	sendSignal(m.pruned.signal)
	for part := range slices.Chunk(committed, maxRememberedCommits) {
		for _, transaction := range part {
			m.committed.Add(maphash.Bytes(m.seed, transaction), m.height)
		}
		m.removeReceived(m.isRecentCommit)
		for _, queue := range m.outgoing {
			queue.excerpts = filterExcerpts(queue.excerpts, m.isRecentCommit)
		}
	}
}

// suspendPending precedes blocks whose transactions are unknown. The local transactions wait as orphans until those
// blocks are read, and the origins of all others send them again.
func (m *Mempool) suspendPending(skippedHeight int64) {
	m.forgottenHeight = skippedHeight
	earlierOrphans := slices.Clone(m.backups.getOrigin(orphanOrigin).backups)
	for _, pending := range m.entries {
		if pending.isRemoved {
			continue
		}
		if pending.isLocal {
			m.moveToOrphans(pending)
			m.hasOwnOrphans.Store(true)
		} else {
			m.removeEntry(pending)
		}
	}
	// In the middle of a takeover, the remaining orphans are the successors of local entries.
	for _, held := range earlierOrphans {
		m.backups.makeOrphan(held)
	}
	m.discardReceived()
	clear(m.outgoing)
	m.outgoingBytes, m.transitBatches, m.transitBytes = 0, nil, 0
}

func (m *Mempool) moveToOrphans(moved *entry) *backup {
	m.removeEntry(moved)
	// A takeover that is still in progress removes its own orphan.
	if previous := m.backups.findBackup(m.backups.getOrigin(orphanOrigin), moved.transaction); previous != nil {
		m.backups.removeBackup(previous)
	}
	held := backup{transaction: moved.transaction, addedHeight: moved.addedHeight, checkedHeight: m.height}
	return m.backups.insertBackup(orphanOrigin, held)
}

// searchRetainedBlocks also returns the height below which only the database can rule out a commit.
func (m *Mempool) searchRetainedBlocks(hash chain.Hash) (searchedHeight int64, err error) {
	searchedHeight = max(m.pruned.recordedHeight.Load(), m.options.Blocks.Base())
	locations, err := m.options.Blocks.FindTransactionsFrom(hash, searchedHeight)
	if len(locations) > 0 {
		return 0, ErrCommitted
	}
	if damage, isDamage := errors.AsType[store.Damage](err); isDamage {
		searchedHeight = max(searchedHeight, damage.LastHeight+1)
	} else if err != nil {
		return 0, fmt.Errorf("%w; retry later or use another node: %w", ErrMissingBlocks, err)
	}
	return max(searchedHeight, m.options.Blocks.Base()), nil
}

// searchStoredBlocks returns ErrCommitted if a retained or pruned block holds transaction, and nil only if it is in no
// block from firstHeight on.
func (m *Mempool) searchStoredBlocks(transaction []byte, firstHeight int64) error {
	// If the database is reopened with a lower recordedHeight, this one gives an error.
	hash, database := hashTransaction(transaction), m.pruned.database.Load()
	searchedHeight, err := m.searchRetainedBlocks(hash)
	if err != nil {
		return err
	}
	gaps := database.listGaps(heightRange{firstHeight, searchedHeight})
	if err := m.searchPrunedHashes(database, hash); err != nil || len(gaps) == 0 {
		return err
	}
	gap := gaps[len(gaps)-1]
	err = fmt.Errorf("%w: it is asking its peers for heights %d to %d; retry later or use another node",
		ErrMissingBlocks, gap.first, gap.end-1)
	// A higher setting than necessary would expose transactions whose hashes a peer has.
	switch {
	case len(m.host.Peers()) == 0:
		return fmt.Errorf("%w. No peer is connected; if the chain has no other node, see replay_check_height in "+
			"docs/reference/mempool.md", err)
	case m.isCopyingHashes.Load():
		return fmt.Errorf("%w. The copy is in progress", err)
	case m.unobtainableHeight.Load() != gap.end-1:
		return fmt.Errorf("%w. Not every peer has answered yet, and those of an earlier release never do", err)
	}
	return fmt.Errorf("%w. No connected peer has height %d. If no other node has it, set "+
		"mempool.replay_check_height = %d in node.toml, which can let earlier transactions execute again",
		err, gap.end-1, gap.end)
}

// checkSkippedBlocks removes the orphans that blocks up to skippedHeight hold, and raises the checkedHeight of the
// others if the store or the database has all the blocks that they need.
func (m *Mempool) checkSkippedBlocks(ctx context.Context, orphans []orphan, skippedHeight int64) {
	lowestHeight, unreadHeight := skippedHeight, skippedHeight
	for _, candidate := range orphans {
		lowestHeight = min(lowestHeight, candidate.checkedHeight)
	}
	for ; unreadHeight > lowestHeight && ctx.Err() == nil; unreadHeight-- {
		block, _, err := m.options.Blocks.LoadBlock(unreadHeight)
		if err != nil {
			break
		}
		m.mutex.Lock()
		m.backups.removeCommitted(block.Transactions, m.isStillValid)
		m.mutex.Unlock()
	}
	for _, candidate := range orphans {
		var err error
		if candidate.checkedHeight < unreadHeight {
			database := m.pruned.database.Load()
			if len(database.listGaps(heightRange{candidate.checkedHeight + 1, unreadHeight + 1})) > 0 {
				continue
			}
			err = m.searchPrunedHashes(database, hashTransaction(candidate.transaction))
		}
		m.mutex.Lock()
		if err == nil {
			candidate.held.checkedHeight = max(candidate.held.checkedHeight, skippedHeight)
		} else if errors.Is(err, ErrCommitted) {
			m.backups.removeBackup(candidate.held)
			m.recentDrops.Remove(hashTransaction(candidate.transaction))
		}
		m.mutex.Unlock()
	}
}
