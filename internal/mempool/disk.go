package mempool

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/p2p"
	shared "github.com/haltsafe/haltsafe/internal/pool"
	"github.com/haltsafe/haltsafe/internal/stream/streamlog"
)

const (
	// progressIntervalBlocks is how long the log of an idle node keeps a transaction that has left the pool.
	progressIntervalBlocks = 16
	// commitTimeout bounds the wait for a disk that hangs.
	commitTimeout = 10 * time.Second
)

// LoadPending reads the transactions that an earlier run has saved. They enter the pool once the node is current, and
// before any new one. It must precede every other call.
func (m *Mempool) LoadPending() error {
	records, err := shared.LoadLog(m.log, &m.mutex, m.options.FS, m.options.DataDirectory, m.options.Logger)
	if err != nil {
		return err
	}
	for _, record := range records {
		loaded := backup{transaction: record.Transaction, checkedHeight: record.Height, logKey: record.Key}
		m.backups.insertBackup(orphanOrigin, loaded)
	}
	m.hasOwnOrphans.Store(m.backups.bytes > 0)
	return nil
}

// Close releases the log. It follows HandOver and the end of Run.
func (m *Mempool) Close() error { return m.log.Close() }

func (m *Mempool) startCommit() *streamlog.Commit {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.log.StartCommit()
}

func waitForCommit(ctx context.Context, commit *streamlog.Commit) error {
	ctx, cancel := context.WithTimeout(ctx, commitTimeout)
	defer cancel()
	if err := commit.Wait(ctx); err != nil {
		return fmt.Errorf("%w: %w", ErrNotSaved, err)
	}
	return nil
}

// checkLog fails, and repeats the latest write, if that has failed.
func (m *Mempool) checkLog() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if err := m.log.GetError(); err != nil {
		m.log.StartCommit()
		return fmt.Errorf("%w: %w", ErrNotSaved, err)
	}
	return nil
}

// advanceLog follows the removal of a block's transactions. It requires the mutex.
func (m *Mempool) advanceLog(isCurrent bool) {
	height := m.height
	for _, held := range m.backups.getOrigin(orphanOrigin).backups {
		if held.transaction != nil && held.checkedHeight < m.skippedHeight {
			height = min(height, held.checkedHeight)
		}
	}
	m.log.SetHeight(height)
	if isCurrent && m.height%progressIntervalBlocks == 0 {
		if err := m.log.GetError(); err != nil {
			m.options.Logger.Warn("cannot save pending transactions", "error", err)
		}
		m.log.StartCommit()
	}
}

// saveBackups precedes a shutdown, because the origins may have failed unnoticed.
func (m *Mempool) saveBackups() error {
	m.mutex.Lock()
	peers := slices.Collect(maps.Keys(m.backups.origins))
	m.mutex.Unlock()
	m.markOrphaned(slices.DeleteFunc(peers, func(peer p2p.ID) bool { return peer == orphanOrigin })...)
	return m.startCommit().Wait(context.Background())
}
