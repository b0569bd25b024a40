package mempool

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/syndtr/goleveldb/leveldb"
	leveldberrors "github.com/syndtr/goleveldb/leveldb/errors"
	"github.com/syndtr/goleveldb/leveldb/opt"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/store"
)

const (
	// A key is the format version and the first prunedHashSize bytes of a transaction's hash.
	prunedKeyVersion = 1
	prunedHashSize   = 16
	// One write has the blocks up to the one that reaches maxPrunedBatchKeys.
	maxPrunedBatchKeys = 1 << 16
	reopenInterval     = time.Second
	// Blocks that are not about to be pruned are recorded every recordIntervalBlocks.
	recordIntervalBlocks = 256
)

// prunedHashes is a database of an external application's committed transactions. It outlasts pruning, and spares a
// submission the search of every segment.
type prunedHashes struct {
	// database is nil while it is being opened or repaired.
	database  atomic.Pointer[leveldb.DB]
	isDamaged atomic.Bool
	// The blocks below releasedHeight wait for pruning, and those below recordedHeight are durably in the database.
	releasedHeight, recordedHeight atomic.Int64
	signal                         chan struct{}
}

func getPrunedKey(hash chain.Hash) []byte {
	return append([]byte{prunedKeyVersion}, hash[:prunedHashSize]...)
}

func (m *Mempool) recordsPrunedHashes() bool {
	return m.checker == nil && m.options.PrunedHashesPath != ""
}

// ReleaseBlocks returns the height, at most retainHeight, below which blocks may be pruned now. It does not block.
func (m *Mempool) ReleaseBlocks(retainHeight int64) int64 {
	if !m.recordsPrunedHashes() {
		return retainHeight
	}
	m.pruned.releasedHeight.Store(retainHeight)
	sendSignal(m.pruned.signal)
	return min(retainHeight, m.pruned.recordedHeight.Load())
}

// searchPrunedHashes must follow the search of the store, which may prune a block meanwhile.
func (m *Mempool) searchPrunedHashes(database *leveldb.DB, hash chain.Hash) error {
	if !m.recordsPrunedHashes() {
		return nil
	}
	isCommitted, err := false, leveldb.ErrClosed
	if database != nil {
		isCommitted, err = database.Has(getPrunedKey(hash), nil)
	}
	switch {
	case isCommitted:
		return ErrCommitted
	case err == nil:
		return nil
	case leveldberrors.IsCorrupted(err):
		m.pruned.isDamaged.Store(true)
		sendSignal(m.pruned.signal)
	}
	return fmt.Errorf("%w; retry later or use another node: read %s: %w",
		ErrMissingBlocks, m.options.PrunedHashesPath, err)
}

// maintainPrunedHashes never stops the node: a failure only suspends pruning and submissions.
func (m *Mempool) maintainPrunedHashes(ctx context.Context) {
	for m.recordsPrunedHashes() && ctx.Err() == nil {
		if err := m.recordReleasedBlocks(ctx); err != nil {
			m.options.Logger.Error("cannot record the hashes of committed transactions", "path", m.options.PrunedHashesPath,
				"error", err)
			platform.Sleep(ctx, reopenInterval)
		}
	}
}

func (m *Mempool) openPrunedHashes() (*leveldb.DB, error) {
	path := m.options.PrunedHashesPath
	if !m.pruned.isDamaged.Swap(false) {
		database, err := leveldb.OpenFile(path, &opt.Options{Strict: opt.DefaultStrict | opt.StrictJournal})
		if !leveldberrors.IsCorrupted(err) {
			return database, err
		}
	}
	m.options.Logger.Error("the hashes of committed transactions are damaged; keeping intact files", "path", path)
	// This drops a damaged table whole. A table that the library rebuilds instead makes it panic.
	return leveldb.RecoverFile(path, &opt.Options{Strict: opt.DefaultStrict | opt.StrictRecovery})
}

func (m *Mempool) recordReleasedBlocks(ctx context.Context) error {
	database, err := m.openPrunedHashes()
	if err != nil {
		return err
	}
	// A restored or truncated database opens without an error, so the retained blocks are recorded again.
	m.pruned.recordedHeight.Store(0)
	m.pruned.database.Store(database)
	for err == nil && waitForSignal(ctx, m.pruned.signal) && !m.pruned.isDamaged.Load() {
		startTime := time.Now()
		err = m.recordBatch(ctx, database)
		platform.Sleep(ctx, time.Since(startTime)) // This leaves the disk to the blocks for half of the time.
	}
	if leveldberrors.IsCorrupted(err) {
		m.pruned.isDamaged.Store(true)
	}
	m.pruned.database.Store(nil)
	return errors.Join(err, database.Close())
}

func (m *Mempool) recordBatch(ctx context.Context, database *leveldb.DB) error {
	var batch leveldb.Batch
	recordedHeight, releasedHeight := m.pruned.recordedHeight.Load(), m.pruned.releasedHeight.Load()
	endHeight := max(releasedHeight, m.getHeight()/recordIntervalBlocks*recordIntervalBlocks)
	height := max(recordedHeight, m.options.Blocks.Base())
	for ; height < endHeight && ctx.Err() == nil; height++ {
		if batch.Len() >= maxPrunedBatchKeys {
			sendSignal(m.pruned.signal)
			break
		}
		block, _, err := m.options.Blocks.LoadBlock(height)
		if errors.Is(err, store.ErrDamaged) && height >= releasedHeight {
			break // It may still be repaired.
		}
		if errors.Is(err, store.ErrDamaged) || errors.Is(err, store.ErrPruned) {
			continue
		}
		if err != nil {
			return err
		}
		for _, hash := range chain.HashEachTransaction(block.Transactions) {
			batch.Put(getPrunedKey(hash), nil)
		}
	}
	if err := database.Write(&batch, &opt.WriteOptions{Sync: true}); err != nil {
		return err
	}
	m.pruned.recordedHeight.Store(height)
	return nil
}
