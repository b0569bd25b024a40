package pool

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/lane"
	"github.com/haltsafe/haltsafe/internal/lane/batch"
	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/platform/virtual"
	"github.com/haltsafe/haltsafe/internal/stream"
	"github.com/haltsafe/haltsafe/internal/stream/streamlog"
)

const (
	// maxInboxBytes bounds the delivered batches that wait for the pool. Their origins submit again what is discarded.
	maxInboxBytes = 64 << 20
	// An acceptance waits for the lanes for maxLaneDelay, which paces the client. Only the backup is necessary.
	maxLaneDelay        = 1500 * time.Millisecond
	cutOffCheckInterval = 200 * time.Millisecond
)

// delivery is one batch. hashes follows the transactions of all its entries.
type delivery struct {
	source  *batch.Reference
	entries []lane.Entry
	hashes  []chain.Hash
}

// streamChange is one call: HandleCommit if commit is set, AddRecord or RemoveRecord if logKey is, and otherwise
// AppendTransaction or RemoveTransaction.
type streamChange struct {
	commit      *lane.Commit
	isRemoval   bool
	sequence    stream.Sequence
	transaction []byte
	price       lane.Price
	logKey      streamlog.Key
	height      int64
}

// laneLink passes calls between the loop of the lanes and the pool's goroutines. It implements lane.Pool.
type laneLink struct {
	network Network
	// hasNonces is set if the position of a transaction in the node's stream does not matter.
	hasNonces bool
	// service and backups belong to the loop.
	service      lane.Service
	backups      lane.BackupService
	checkEntries func([]lane.Entry) []lane.Verdict
	// workSignal follows each delivery, checkSignal each call of CheckEntries, and backupSignal each change for the disk.
	workSignal, checkSignal, backupSignal platform.Signal

	// mutex guards the fields below, and is held only briefly.
	mutex                          sync.Mutex
	inbox                          []delivery
	inboxBytes                     int
	checks                         []func()
	changes                        []streamChange
	lastSequence, acceptedSequence stream.Sequence
	backupQueue
	// accepted, if not nil, is closed when acceptedSequence or confirmedKey rises.
	accepted chan struct{}
}

func newLaneLink(network Network) *laneLink {
	return &laneLink{
		network: network, workSignal: platform.NewSignal(), checkSignal: platform.NewSignal(),
		backupSignal: platform.NewSignal(),
	}
}

func hashTransactions(transactions [][]byte) []chain.Hash {
	virtual.Charge(virtual.HashedTransaction, len(transactions))
	return chain.HashEachTransaction(transactions)
}

func listTransactions(entries []lane.Entry) (transactions [][]byte, byteCount int) {
	count := 0
	for _, entry := range entries {
		count, byteCount = count+len(entry.Transactions), byteCount+len(entry.Encoded)
	}
	transactions = make([][]byte, 0, count)
	for _, entry := range entries {
		transactions = append(transactions, entry.Transactions...)
	}
	return transactions, byteCount
}

type batchContent struct {
	transactions [][]byte
	hashes       []chain.Hash
	byteCount    int
}

var contentCache = virtual.Cache[batchContent]{MaxCount: virtual.BatchResultCount}

func (l *laneLink) DeliverEntries(source batch.Reference, entries []lane.Entry) {
	virtual.Charge(virtual.LaneEntry, len(entries))
	content, _ := contentCache.Get(func() (batchContent, error) {
		transactions, byteCount := listTransactions(entries)
		return batchContent{transactions, chain.HashEachTransaction(transactions), byteCount}, nil
	}, source.Hash[:])
	virtual.Charge(virtual.HashedTransaction, len(content.hashes))
	l.network.OnBatch(source, content.transactions, content.hashes)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.inboxBytes <= maxInboxBytes {
		l.inbox = append(l.inbox, delivery{&source, slices.Clone(entries), content.hashes})
		l.inboxBytes += content.byteCount + len(content.hashes)*itemOverheadBytes
	}
	l.workSignal.Send()
}

func (l *laneLink) takeDeliveries() (taken []delivery) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	taken, l.inbox, l.inboxBytes = l.inbox, nil, 0
	return taken
}

// CheckEntries has its own goroutine, so that it neither waits for a large batch nor delays the mesh's jobs.
func (l *laneLink) CheckEntries(entries []lane.Entry, finish func([]lane.Verdict)) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.checks = append(l.checks, func() {
		verdicts := l.checkEntries(entries)
		l.network.Post(func() { finish(verdicts) })
	})
	l.checkSignal.Send()
}

func (l *laneLink) serveChecks(ctx context.Context) {
	for l.checkSignal.Wait(ctx) {
		l.mutex.Lock()
		checks := l.checks
		l.checks = nil
		l.mutex.Unlock()
		for _, check := range checks {
			check()
		}
	}
}

func (l *laneLink) reportForgery(forged batch.LaneID) {
	l.network.Post(func() { l.service.ReportForgedBatch(forged) })
}

// appendTransaction returns the sequence that the lanes will assign.
func (l *laneLink) appendTransaction(transaction []byte, price lane.Price) stream.Sequence {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.lastSequence++
	l.queueChange(streamChange{sequence: l.lastSequence, transaction: transaction, price: price})
	return l.lastSequence
}

func (l *laneLink) removeTransaction(sequence stream.Sequence) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.queueChange(streamChange{isRemoval: true, sequence: sequence})
}

func (l *laneLink) handleCommit(commit lane.Commit) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.queueChange(streamChange{commit: &commit})
}

// queueChange requires the mutex.
func (l *laneLink) queueChange(change streamChange) {
	if l.changes = append(l.changes, change); len(l.changes) == 1 {
		l.network.Post(l.applyChanges)
	}
}

func (l *laneLink) applyChanges() {
	l.mutex.Lock()
	changes := l.changes
	l.changes = nil
	l.mutex.Unlock()
	for _, change := range changes {
		switch {
		case change.commit != nil:
			l.service.HandleCommit(*change.commit)
		case change.logKey != 0 && change.isRemoval:
			l.backups.RemoveRecord(change.logKey)
		case change.logKey != 0:
			l.backups.AddRecord(streamlog.Record{Key: change.logKey, Height: change.height, Transaction: change.transaction})
		case change.isRemoval:
			l.service.RemoveTransaction(change.sequence)
		default:
			if sequence := l.service.AppendTransaction(change.transaction, change.price); sequence != change.sequence {
				panic(fmt.Sprintf("the lanes assigned sequence %d, expected %d", sequence, change.sequence))
			}
		}
	}
}

// getMinPrice returns the lowest price that the lanes admit, or why they admit none.
func (l *laneLink) getMinPrice(ctx context.Context) (lane.Price, error) {
	var minPrice lane.Price
	result := make(chan error, 1)
	l.network.Post(func() {
		var err error
		minPrice, err = l.service.GetMinPrice()
		result <- err
	})
	select {
	case <-ctx.Done():
		return 0, ctx.Err()
	case err := <-result:
		if errors.Is(err, lane.ErrLanePending) {
			return 0, ErrLanePending
		} else if errors.Is(err, lane.ErrCutOff) {
			return 0, fmt.Errorf("%w that answer, or no lane; use another node", ErrNoPeers)
		} else if err != nil {
			return 0, fmt.Errorf("%w: %w", ErrCongested, err)
		}
		return minPrice, nil
	}
}

// getSpreadTips returns nil if the loop has stopped.
func (l *laneLink) getSpreadTips() (tips lane.SpreadTips) {
	l.network.Call(func() { tips = l.service.GetSpreadTips() })
	return tips
}

func (l *laneLink) AcceptTransactions(last stream.Sequence) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.acceptedSequence = max(l.acceptedSequence, last)
	l.reportAcceptance()
}

// reportAcceptance requires the mutex.
func (l *laneLink) reportAcceptance() {
	if l.accepted != nil {
		close(l.accepted)
		l.accepted = nil
	}
}

// streamPosition is the end of the node's stream, and of its log.
type streamPosition struct {
	sequence stream.Sequence
	key      streamlog.Key
}

func (l *laneLink) getLastPosition() streamPosition {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return streamPosition{l.lastSequence, l.lastKey}
}

// watchAcceptance returns nil if all up to position is accepted.
func (l *laneLink) watchAcceptance(position streamPosition) (changed <-chan struct{}) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if position.sequence <= l.acceptedSequence && position.key <= l.confirmedKey {
		return nil
	}
	if l.accepted == nil {
		l.accepted = make(chan struct{})
	}
	return l.accepted
}

// waitForAcceptance returns once another node's disk has the transactions up to position, and the lanes have them or
// are late. It fails when ctx ends, or the node is cut off.
func (l *laneLink) waitForAcceptance(ctx context.Context, position streamPosition) error {
	ticker := time.NewTicker(cutOffCheckInterval)
	defer ticker.Stop()
	var err error
	for startTime := time.Now(); ; {
		if err != nil || time.Since(startTime) >= maxLaneDelay {
			position.sequence = 0
		}
		changed := l.watchAcceptance(position)
		if changed == nil {
			return nil
		} else if err != nil {
			return fmt.Errorf("%w: %w", ErrNoBackup, err)
		}
		select {
		case <-changed:
		case <-ctx.Done():
			err = ctx.Err()
		case <-ticker.C:
			if _, cause := l.getMinPrice(ctx); errors.Is(cause, ErrNoPeers) && !errors.Is(cause, ErrLanePending) {
				err = cause
			}
		}
	}
}
