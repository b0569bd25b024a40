package replay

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
	signal                         platform.Signal
}

func (h *History) hasDatabase() bool { return h.options.Path != "" }

// ReleaseBlocks returns the height, at most retainHeight, below which blocks may be pruned now. It does not block.
func (h *History) ReleaseBlocks(retainHeight int64) int64 {
	if !h.hasDatabase() {
		return retainHeight
	}
	h.releasedHeight.Store(retainHeight)
	h.signal.Send()
	return min(retainHeight, h.recordedHeight.Load())
}

// searchPrunedHashes must follow the search of the store, which may prune a block meanwhile.
func (h *History) searchPrunedHashes(database *hashDatabase, hash chain.Hash) error {
	if !h.hasDatabase() {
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
	h.detectDamage(err)
	return fmt.Errorf("%w; retry later or use another node: read %s: %w",
		ErrMissingBlocks, h.options.Path, err)
}

// detectDamage has the database repaired if err reports corruption.
func (p *prunedHashes) detectDamage(err error) {
	if leveldberrors.IsCorrupted(err) {
		p.isDamaged.Store(true)
		p.signal.Send()
	}
}

// maintainPrunedHashes never stops the node: a failure only suspends pruning and submissions.
func (h *History) maintainPrunedHashes(ctx context.Context) {
	for ctx.Err() == nil {
		if err := h.recordReleasedBlocks(ctx); err != nil {
			h.reportRecordFailure(ctx, err)
		}
	}
}

// reportRecordFailure also delays the next attempt.
func (h *History) reportRecordFailure(ctx context.Context, err error) {
	h.options.Logger.Error("cannot record the hashes of committed transactions", "path", h.options.Path,
		"error", err)
	platform.Sleep(ctx, reopenInterval)
}

func (h *History) recordReleasedBlocks(ctx context.Context) error {
	database, err := openHashDatabase(h.options.Path, h.isDamaged.Swap(false), h.options.Logger)
	if err != nil {
		return err
	}
	// A restored or truncated database opens without an error, and may lack retained blocks.
	h.recordedHeight.Store(0)
	h.database.Store(database)
	for err == nil && h.signal.Wait(ctx) && !h.isDamaged.Load() {
		startTime := time.Now()
		err = h.recordBatch(database)
		platform.Sleep(ctx, time.Since(startTime)) // This leaves the disk to the blocks for half of the time.
	}
	h.detectDamage(err)
	h.database.Store(nil)
	return errors.Join(err, database.Close())
}

func (h *History) recordBatch(database *hashDatabase) error {
	releasedHeight := h.releasedHeight.Load()
	height := max(h.recordedHeight.Load(), h.options.Blocks.Base())
	endHeight := max(height, releasedHeight, h.height.Load()/recordIntervalBlocks*recordIntervalBlocks)
	gaps := database.listGaps(heightRange{height, endHeight})
	if len(gaps) == 0 {
		h.recordedHeight.Store(endHeight)
		return nil
	}
	records, readErr := h.readRecords(database, gaps[0])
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
	h.recordedHeight.Store(height)
	if height < endHeight {
		h.signal.Send()
	}
	return nil
}

// readRecords returns the records of the first blocks of heights: at most maxReplyBytes, or one larger record. An error
// concerns the block after them.
func (h *History) readRecords(database *hashDatabase, heights heightRange) (records [][]byte, err error) {
	deadline, byteCount := time.Now().Add(maxRecordReadTime), 0
	for height := heights.first; height < heights.end && len(records) < maxReplyRecords; height++ {
		record, err := h.readRecord(database, height)
		byteCount += len(record) + recordOverheadBytes
		if err != nil || len(records) > 0 && byteCount > maxReplyBytes {
			return records, err
		}
		if records = append(records, record); time.Now().After(deadline) {
			break
		}
	}
	return records, nil
}

func (h *History) readRecord(database *hashDatabase, height int64) (record []byte, err error) {
	if height < 1 {
		return nil, fmt.Errorf("height is %d, expected at least 1", height)
	}
	if len(database.listGaps(heightRange{height, height + 1})) == 0 {
		record, err = database.loadRecord(height)
		h.detectDamage(err)
		return record, err
	}
	block, _, err := h.options.Blocks.LoadBlock(height)
	if err != nil {
		return nil, err
	}
	for _, hash := range chain.HashEachTransaction(block.Transactions) {
		record = append(record, hash[:prunedHashSize]...)
	}
	return record, nil
}
