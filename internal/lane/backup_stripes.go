package lane

import (
	"cmp"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/mesh"
	"github.com/haltsafe/haltsafe/internal/stream"
)

const (
	// One distant connection with packet loss carries about 60 kB/s. If the order of the records does not matter, a node
	// therefore opens up to maxStripeCount stripes, while each of them would take over maxStripeDelay.
	maxStripeCount = 16
	maxStripeDelay = 300 * time.Millisecond
	// backupPeriod is the least time between two flushes of new records. Each costs two packets and the holder's write.
	backupPeriod = 40 * time.Millisecond
)

// backupStripes is the state of the node's own backup.
type backupStripes struct {
	timer       *mesh.Timer
	incarnation uint64
	// senders has at least one element, and only one if isOrdered.
	senders   []*backupSender
	isOrdered bool
	// current takes remainingBytes more before the next selection.
	current        *backupSender
	remainingBytes int
	// lastKey is that of the last AddRecord, and confirmedKey that of the last ConfirmBackups.
	lastKey, confirmedKey stream.Key
	// replyDelay is the decaying maximum by which replies have exceeded a round trip.
	replyDelay time.Duration
	// flushedKey was lastKey at flushedAt, the last flush with a new record.
	flushedKey stream.Key
	flushedAt  time.Duration
}

func (s *backupStripes) isHolder(peer *mesh.Peer) bool {
	return slices.ContainsFunc(s.senders, func(sender *backupSender) bool { return sender.holder == peer })
}

// findWorstHolderRank lets a validator that commits alone use its own site at once, since the chain ends with that.
func (b *Backups) findWorstHolderRank() replicaRank {
	if b.isStandalone() {
		return rankUnstaked
	}
	return b.sites.findWorstRank()
}

// selectSender returns the first stripe that is fast enough, or else a new one, or the fastest.
func (b *Backups) selectSender() *backupSender {
	if index := slices.IndexFunc(b.senders, func(sender *backupSender) bool {
		return b.isOrdered || sender.estimateDelay() <= maxStripeDelay
	}); index >= 0 {
		return b.senders[index]
	}
	fastest := slices.MinFunc(b.senders, func(first, second *backupSender) int {
		return cmp.Compare(first.estimateDelay(), second.estimateDelay())
	})
	if fastest.holder != nil && len(b.senders) < maxStripeCount {
		added := &backupSender{Backups: b, stripe: byte(len(b.senders))}
		if added.updateHolder(rankRemote); !b.isHolder(added.holder) && added.estimateDelay() < fastest.estimateDelay() {
			b.senders = append(b.senders, added)
			return added
		}
	}
	return fastest
}

// AddRecord implements BackupService.
func (b *Backups) AddRecord(record stream.Record) {
	if b.remainingBytes <= 0 {
		b.current, b.remainingBytes = b.selectSender(), targetSubmissionBytes/2
	}
	b.lastKey, b.remainingBytes = record.Key, b.remainingBytes-len(record.Transaction)
	b.current.records = append(b.current.records, pendingRecord{Record: record, addedAt: b.mesh.Now()})
	b.current.addedKey = record.Key
	b.current.unsentBytes += len(record.Transaction)
	b.timer.FireWithin(b.flushedAt + b.getFlushPeriod() - b.mesh.Now())
}

// getFlushPeriod is that of the lanes if the answer awaits them too.
func (b *Backups) getFlushPeriod() time.Duration {
	if b.isOrdered {
		return submitPeriod
	}
	return b.mesh.Self.ScaleBackgroundPeriod(backupPeriod)
}

// RemoveRecord implements BackupService.
func (b *Backups) RemoveRecord(key stream.Key) {
	for _, sender := range b.senders {
		if sender.removeRecord(key) {
			break
		}
	}
	b.timer.FireWithin(tickInterval)
}

// flushRecords repeats while a record is pending, so that a lost holder is replaced.
func (b *Backups) flushRecords() {
	worstRank, hasRecords := b.findWorstHolderRank(), false
	for _, sender := range b.senders {
		sender.sendRecords(worstRank)
		hasRecords = hasRecords || len(sender.records) > 0
	}
	if b.remainingBytes = 0; b.flushedKey < b.lastKey {
		b.flushedKey, b.flushedAt = b.lastKey, b.mesh.Now()
	}
	if b.confirmRecords(); b.confirmedKey < b.lastKey {
		b.timer.Reset(submitPeriod)
	} else if hasRecords {
		b.timer.Reset(tickInterval)
	}
}

// confirmRecords is the only caller of ConfirmBackups. It reports the key before the first pending record that no other
// disk has.
func (b *Backups) confirmRecords() {
	lastKey := b.lastKey
	b.unconfirmedSince = mesh.Never
	for _, sender := range b.senders {
		if key, isFound := sender.findPendingKey(sender.storedKey + 1); isFound {
			lastKey, b.unconfirmedSince = min(lastKey, key-1), min(b.unconfirmedSince, sender.listRecords(key)[0].addedAt)
		}
	}
	if lastKey > b.confirmedKey {
		// With an order, a client's next transaction may go to another node, which needs its predecessor.
		if b.confirmedKey = lastKey; !b.isOrdered {
			b.origin.skipLaneWait()
		}
		b.pool.ConfirmBackups(lastKey)
	}
}
