package mempool

import (
	"context"
	"fmt"
	"time"

	"github.com/haltsafe/haltsafe/internal/mempool/mempoolpb"
	"github.com/haltsafe/haltsafe/internal/p2p"
	"github.com/haltsafe/haltsafe/internal/stream"
)

// maxStreamHolders bounds the peers at which one call of replicateStream starts the stream.
const maxStreamHolders = 4

// requiredHolder has the predecessors of a batch.
type requiredHolder struct {
	id         p2p.ID
	minTimeout time.Duration
}

// replicateStream returns, with the number that it has sent, once one peer holds all the present local transactions of
// an application without nonces. A holder gets them oldest first and without a gap, so it can take them over in their
// order of arrival. mustForward applies only to the oldest batch and to new submissions, because a backlog would flood
// the proposers.
func (m *Mempool) replicateStream(ctx context.Context, mustForward bool) (count int, err error) {
	m.mutex.Lock()
	lastSequence := m.origin.GetLastSequence()
	m.mutex.Unlock()
	waitContext, cancel := context.WithTimeout(ctx, backupTimeout)
	defer cancel()
	select {
	case m.streamSlot <- struct{}{}:
		defer func() { <-m.streamSlot }()
	case <-waitContext.Done():
		return 0, fmt.Errorf("%w: that of earlier transactions is incomplete", ErrNoBackup)
	}
	m.followHolderChange(lastSequence)
	var minTimeout time.Duration
	for failureCount := 0; failureCount < maxStreamHolders; {
		excerpts, batch, holder := m.getNextStreamBatch(lastSequence)
		if batch == nil {
			return count, nil
		}
		batch.MustForward = batch.MustForward && mustForward
		count += len(batch.Transactions)
		var required *requiredHolder
		if !excerpts[0].Previous.IsZero() {
			required = &requiredHolder{holder.id, minTimeout}
		}
		confirmed, err := m.replicateBatch(ctx, batch, required)
		if err != nil && (required == nil || ctx.Err() != nil) {
			return count, err
		}
		if confirmed == nil || required != nil && confirmed != holder {
			// If the next holder is slow too, the cause is this node or its link, and another change would not help.
			confirmed, minTimeout = nil, backupTimeout
			failureCount++
			m.replication.releaseHolder()
		}
		m.recordStreamBackup(excerpts, confirmed)
	}
	return count, fmt.Errorf("%w: %d peers stored only the earlier transactions", ErrNoBackup, maxStreamHolders)
}

// followHolderChange applies releaseHolder, unless the transactions up to sequence need no request.
func (m *Mempool) followHolderChange(sequence stream.Sequence) {
	preferred, _ := m.replication.getHolder()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.streamHolder != nil && m.streamHolder.id != preferred && !m.origin.IsReplicated(sequence) {
		m.streamHolder = nil
	}
}

// getNextStreamBatch returns a nil batch if a connected peer holds the transactions up to sequence. Otherwise holder
// has the predecessors of the excerpts, if there are any.
func (m *Mempool) getNextStreamBatch(
	sequence stream.Sequence,
) (excerpts []stream.Excerpt, batch *mempoolpb.Batch, holder *holderConnection) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.origin.Seal(m.height)
	if m.streamHolder == nil || m.streamHolder.isClosed.Load() {
		m.origin.ResetReplication()
	}
	if m.origin.IsReplicated(sequence) {
		return nil, nil, nil
	}
	batchBytes := 0
	for excerpt := range m.origin.IterateUnreplicated() {
		if batchBytes += computeCost(excerpt); batchBytes > maxBackupBatchBytes && len(excerpts) > 0 {
			break
		}
		excerpts = append(excerpts, excerpt)
	}
	batch = m.newBatch(excerpts, m.height+1)
	newest := m.findEntry(batch.Transactions[len(batch.Transactions)-1])
	batch.MustForward = excerpts[0].Previous.IsZero() || len(newest.allHolders) == 0 && !newest.isAdopted
	return excerpts, batch, m.streamHolder
}

// recordStreamBackup takes a nil holder if the stream must start again.
func (m *Mempool) recordStreamBackup(excerpts []stream.Excerpt, holder *holderConnection) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.streamHolder = holder
	for _, excerpt := range excerpts {
		m.origin.MarkReplicated(excerpt.ID)
	}
}
