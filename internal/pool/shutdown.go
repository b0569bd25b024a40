package pool

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"sync"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/stream/streamlog"
)

const (
	// peerLogDirectoryName holds the other origins' transactions from the last orderly stop.
	peerLogDirectoryName = "stream-peers"
	// savedDelayBlocks is how long their origins have to deliver them again, before blocks take them without a batch.
	savedDelayBlocks = 3
	// maxSavedAgeBlocks covers the blocks that were decided, but not applied, at that stop.
	maxSavedAgeBlocks = 2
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
	dropCommit := p.ledger.dropRecords.StartCommit()
	p.ledger.mutex.Unlock()
	logger := p.ledger.options.Logger
	if err := errors.Join(commit.Wait(context.Background()), p.ledger.savePeerItems()); err != nil {
		logger.Warn("pending transactions may be lost", "error", err)
	}
	if err := dropCommit.Wait(context.Background()); err != nil {
		logger.Warn("reports of dropped transactions may be lost", "error", err)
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

// Close releases the logs. It follows HandOver and the end of Run.
func (p *Pool) Close() error {
	return errors.Join(p.ledger.log.Close(), p.ledger.dropRecords.Close(), p.backups.log.Close())
}

func (l *ledger) getPeerLogPath() string {
	return l.options.FS.PathJoin(l.options.DataDirectory, peerLogDirectoryName)
}

// savePeerItems keeps the order between origins through a restart of the proposers.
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
	records, ignoredBytes, err := log.Load()
	if err := errors.Join(err, log.Close()); err != nil {
		return nil, fmt.Errorf("load the pending transactions of other nodes: %w", err)
	}
	reportDamage(l.options.Logger, l.getPeerLogPath(), ignoredBytes)
	return records, nil
}

// addPeerItems leaves out what has committed since the stop. It ignores records older than maxSavedAgeBlocks, which a
// run has loaded that then crashed.
func (l *ledger) addPeerItems(records []streamlog.Record) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(records) > 0 { // The records lack the predecessors that this node has accepted too.
		for _, local := range l.localItems {
			l.addStream(local, unbatchedStream)
		}
	}
	for _, record := range records {
		hash := chain.Hash(sha256.Sum256(record.Transaction))
		if record.Height < l.height {
			locations, err := l.options.Blocks.FindTransactionsFrom(hash, record.Height+1)
			if err != nil || record.Height < max(l.height-maxSavedAgeBlocks, l.options.Blocks.Base()-1) {
				return
			} else if len(locations) > 0 {
				continue
			}
		}
		if l.byHash.findItem(hash) == nil {
			added := l.addItem(record.Transaction, hash)
			added.wasSaved, added.acceptedHeight = true, record.Height
			l.addStream(added, unbatchedStream)
		}
	}
}
