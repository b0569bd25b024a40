package mempool

import (
	"context"
	"errors"
	"hash/maphash"
	"slices"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/haltsafe/haltsafe/internal/stream"
)

// maxRememberedCommits bounds the replay filter.
const maxRememberedCommits = 1 << 16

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
			err = m.history.SearchRecords(hashTransaction(candidate.transaction), candidate.checkedHeight+1, unreadHeight)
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

// getFirstRequiredHeight returns ReplayCheckHeight, or the lowest skipped height that may hold an orphan.
func (m *Mempool) getFirstRequiredHeight() int64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	height := m.options.ReplayCheckHeight
	if orphans := m.backups.origins[orphanOrigin]; orphans != nil {
		for _, held := range orphans.backups {
			if held.transaction != nil && held.checkedHeight < m.skippedHeight {
				height = min(height, held.checkedHeight+1)
			}
		}
	}
	return height
}
