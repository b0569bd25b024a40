package pool

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"sync"

	"github.com/haltsafe/haltsafe/internal/stream/streamlog"
)

const (
	// peerLogDirectoryName holds the other origins' transactions from the last orderly stop.
	peerLogDirectoryName = "stream-peers"
	// savedDelayBlocks is how long their origins have to deliver them again, before blocks take them without a batch.
	savedDelayBlocks = 3
)

// HandOver saves every pending transaction and replicates the local ones before a shutdown. The lanes should still be
// running.
func (p *Pool) HandOver(ctx context.Context) {
	if p.state.Load() == nil {
		return
	}
	p.policy.receiveDeliveries()
	p.ledger.mutex.Lock()
	commit, count := p.ledger.log.StartCommit(), p.ledger.localUsage.count
	p.ledger.mutex.Unlock()
	logger := p.ledger.options.Logger
	if err := errors.Join(commit.Wait(context.Background()), p.ledger.savePeerItems()); err != nil {
		logger.Warn("pending transactions may be lost", "error", err)
	}
	if count == 0 {
		return
	}
	if err := p.Replicate(ctx, nil); err != nil {
		logger.Info("pending transactions wait on disk for the next start", "count", count, "cause", err)
	} else {
		logger.Info("handed pending transactions over to a peer", "count", count)
	}
}

// Close releases the log. It follows HandOver and the end of Run.
func (p *Pool) Close() error { return p.ledger.log.Close() }

func (l *ledger) getPeerLogPath() string {
	return l.options.FS.PathJoin(l.options.DataDirectory, peerLogDirectoryName)
}

// savePeerItems keeps the transactions of a failed origin through a restart of all other nodes.
func (l *ledger) savePeerItems() error {
	if err := l.options.FS.RemoveAll(l.getPeerLogPath()); err != nil {
		return err
	}
	log := streamlog.New(l.options.FS, l.getPeerLogPath(), &l.mutex)
	l.mutex.Lock()
	for _, pending := range l.items {
		if !pending.isRemoved && pending.local == nil && (pending.isDelivered || pending.wasSaved) {
			log.Add(pending.transaction, l.height)
		}
	}
	commit := log.StartCommit()
	l.mutex.Unlock()
	return errors.Join(commit.Wait(context.Background()), log.Close())
}

func (l *ledger) loadPeerRecords() ([]streamlog.Record, error) {
	log := streamlog.New(l.options.FS, l.getPeerLogPath(), &sync.Mutex{})
	records, _, err := log.Load()
	if err := errors.Join(err, log.Close()); err != nil {
		return nil, fmt.Errorf("load the pending transactions of other nodes: %w", err)
	}
	return records, nil
}

// addPeerItems ignores records from before the last block, which a run has loaded that then crashed.
func (l *ledger) addPeerItems(records []streamlog.Record) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, record := range records {
		if hash := sha256.Sum256(record.Transaction); record.Height >= l.height && l.byHash.findItem(hash) == nil {
			added := l.addItem(record.Transaction, hash)
			added.wasSaved, added.streams = true, unbatchedStream
		}
	}
}
