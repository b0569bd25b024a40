package mempool

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/syndtr/goleveldb/leveldb"
	leveldberrors "github.com/syndtr/goleveldb/leveldb/errors"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/store"
)

const (
	// maxRecordReadTime ends the reading of one batch of records.
	maxRecordReadTime = 100 * time.Millisecond
	reopenInterval    = time.Second
	// Blocks that are not about to be pruned are recorded every recordIntervalBlocks.
	recordIntervalBlocks = 256
)

// prunedHashes is a database of an external application's committed transactions. It outlasts pruning, and spares a
// submission the search of every segment.
type prunedHashes struct {
	// database is nil while it is being opened or repaired.
	database  atomic.Pointer[hashDatabase]
	isDamaged atomic.Bool
	// The blocks below releasedHeight wait for pruning, and those below recordedHeight are durably in the database.
	releasedHeight, recordedHeight atomic.Int64
	signal                         chan struct{}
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
func (m *Mempool) searchPrunedHashes(database *hashDatabase, hash chain.Hash) error {
	if !m.recordsPrunedHashes() {
		return nil
	}
	isCommitted, err := false, leveldb.ErrClosed
	if database != nil {
		isCommitted, err = database.Has(getPrunedKey(hash[:]), nil)
	}
	switch {
	case isCommitted:
		return ErrCommitted
	case err == nil:
		return nil
	}
	m.pruned.detectDamage(err)
	return fmt.Errorf("%w; retry later or use another node: read %s: %w",
		ErrMissingBlocks, m.options.PrunedHashesPath, err)
}

// detectDamage has the database repaired if err reports corruption.
func (p *prunedHashes) detectDamage(err error) {
	if leveldberrors.IsCorrupted(err) {
		p.isDamaged.Store(true)
		sendSignal(p.signal)
	}
}

// maintainPrunedHashes never stops the node: a failure only suspends pruning and submissions.
func (m *Mempool) maintainPrunedHashes(ctx context.Context) {
	for m.recordsPrunedHashes() && ctx.Err() == nil {
		if err := m.recordReleasedBlocks(ctx); err != nil {
			m.reportRecordFailure(ctx, err)
		}
	}
}

// reportRecordFailure also delays the next attempt.
func (m *Mempool) reportRecordFailure(ctx context.Context, err error) {
	m.options.Logger.Error("cannot record the hashes of committed transactions", "path", m.options.PrunedHashesPath,
		"error", err)
	platform.Sleep(ctx, reopenInterval)
}

func (m *Mempool) recordReleasedBlocks(ctx context.Context) error {
	database, err := openHashDatabase(m.options.PrunedHashesPath, m.pruned.isDamaged.Swap(false), m.options.Logger)
	if err != nil {
		return err
	}
	// A restored or truncated database opens without an error, and may lack retained blocks.
	m.pruned.recordedHeight.Store(0)
	m.pruned.database.Store(database)
	for err == nil && waitForSignal(ctx, m.pruned.signal) && !m.pruned.isDamaged.Load() {
		startTime := time.Now()
		err = m.recordBatch(database)
		platform.Sleep(ctx, time.Since(startTime)) // This leaves the disk to the blocks for half of the time.
	}
	m.pruned.detectDamage(err)
	m.pruned.database.Store(nil)
	return errors.Join(err, database.Close())
}

func (m *Mempool) recordBatch(database *hashDatabase) error {
	releasedHeight := m.pruned.releasedHeight.Load()
	height := max(m.pruned.recordedHeight.Load(), m.options.Blocks.Base())
	endHeight := max(height, releasedHeight, m.getHeight()/recordIntervalBlocks*recordIntervalBlocks)
	gaps := database.listGaps(heightRange{height, endHeight})
	if len(gaps) == 0 {
		m.pruned.recordedHeight.Store(endHeight)
		return nil
	}
	records, readErr := m.readRecords(database, gaps[0])
	if err := database.writeRecords(gaps[0].first, records); err != nil {
		return err
	}
	height = gaps[0].first + int64(len(records))
	switch {
	case errors.Is(readErr, store.ErrDamaged) && height >= releasedHeight:
		endHeight = height // It may still be repaired.
	case errors.Is(readErr, store.ErrDamaged) || errors.Is(readErr, store.ErrPruned):
		height++
	case readErr != nil:
		return readErr
	}
	m.pruned.recordedHeight.Store(height)
	if height < endHeight {
		sendSignal(m.pruned.signal)
	}
	return nil
}

// readRecords returns the records of the first blocks of heights: at most maxBatchBytes, or one larger record. An error
// concerns the block after them.
func (m *Mempool) readRecords(database *hashDatabase, heights heightRange) (records [][]byte, err error) {
	deadline, byteCount := time.Now().Add(maxRecordReadTime), 0
	for height := heights.first; height < heights.end && len(records) < maxBatchTransactions; height++ {
		record, err := m.readRecord(database, height)
		byteCount += len(record) + transactionOverheadBytes
		if err != nil || len(records) > 0 && byteCount > maxBatchBytes {
			return records, err
		}
		if records = append(records, record); time.Now().After(deadline) {
			break
		}
	}
	return records, nil
}

func (m *Mempool) readRecord(database *hashDatabase, height int64) (record []byte, err error) {
	if height < 1 {
		return nil, fmt.Errorf("height is %d, expected at least 1", height)
	}
	if len(database.listGaps(heightRange{height, height + 1})) == 0 {
		record, err = database.loadRecord(height)
		m.pruned.detectDamage(err)
		return record, err
	}
	block, _, err := m.options.Blocks.LoadBlock(height)
	if err != nil {
		return nil, err
	}
	for _, hash := range chain.HashEachTransaction(block.Transactions) {
		record = append(record, hash[:prunedHashSize]...)
	}
	return record, nil
}
