package lane

import (
	"cmp"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/mesh"
	"github.com/haltsafe/haltsafe/internal/stream"
)

const (
	// A request ends with the record that reaches targetBackupBytes.
	targetBackupBytes = 32 << 10
	// A holder fails if it answers no request for backupTimeout, two round trips and the transfer of one request.
	backupTimeout = 700 * time.Millisecond
)

// pendingRecord stays in its list for a while after its removal.
type pendingRecord struct {
	stream.Record
	isRemoved bool
}

// backupSender is the state of the node's own backup. Each new holder gets all pending records in order, so every
// holder has the predecessors of all that it has.
type backupSender struct {
	timer                *mesh.Timer
	incarnation, attempt uint64
	// records is sorted by key. The first is not removed.
	records      []pendingRecord
	removedCount int
	// lastKey is that of the last AddRecord, and confirmedKey that of the last ConfirmBackups.
	lastKey, confirmedKey stream.Key
	// holder is nil if there is none. With isRelay, it passes the requests on.
	holder  *mesh.Peer
	isRelay bool
	// In this attempt, the holder has got the records up to sentKey, and sentFirstKey as backupHeader.FirstKey.
	sentKey, sentFirstKey stream.Key
	// requestBytes has the size of each unanswered request, of which the first is awaited since waitingSince.
	requestBytes []int
	waitingSince time.Duration
	// resumesAt is the end of the pause after a refusal.
	resumesAt time.Duration
}

// searchRecords returns the index of the first record with at least key.
func (s *backupSender) searchRecords(key stream.Key) int {
	index, _ := slices.BinarySearchFunc(s.records, key, func(record pendingRecord, key stream.Key) int {
		return cmp.Compare(record.Key, key)
	})
	return index
}

// findPendingKey returns the first pending key from key on, or else that after lastKey.
func (s *backupSender) findPendingKey(key stream.Key) stream.Key {
	for _, record := range s.records[s.searchRecords(key):] {
		if !record.isRemoved {
			return record.Key
		}
	}
	return s.lastKey + 1
}

// AddRecord implements BackupService.
func (b *Backups) AddRecord(record stream.Record) {
	b.records, b.lastKey = append(b.records, pendingRecord{Record: record}), record.Key
	b.timer.FireWithin(submitPeriod)
}

// RemoveRecord implements BackupService.
func (b *Backups) RemoveRecord(key stream.Key) {
	b.records[b.searchRecords(key)] = pendingRecord{stream.Record{Key: key}, true}
	for b.removedCount++; len(b.records) > 0 && b.records[0].isRemoved; b.removedCount-- {
		b.records = b.records[1:]
	}
	if 2*b.removedCount > len(b.records) {
		b.records = slices.DeleteFunc(b.records, func(record pendingRecord) bool { return record.isRemoved })
		b.removedCount = 0
	}
	b.timer.FireWithin(tickInterval)
}

// findWorstHolderRank lets a validator that commits alone use its own site at once, since the chain ends with that.
func (b *Backups) findWorstHolderRank() replicaRank {
	if b.isStandalone() {
		return rankUnstaked
	}
	return b.sites.findWorstRank()
}

// updateHolder starts an attempt if the holder has failed, or another is better.
func (b *Backups) updateHolder() {
	now, worstRank := b.mesh.Now(), b.findWorstHolderRank()
	isLate := b.holder != nil && len(b.requestBytes) > 0 && now > b.waitingSince+2*b.holder.RoundTrip+
		b.mesh.Self.ScaleDuration(backupTimeout)+computeTransferTime(b.requestBytes[0], minTransferRate)
	if isLate {
		b.peers[b.holder.Index].avoidedUntil, b.holder = now+holderPenalty, nil
	}
	selected := b.selectHolder(b.holder, nil, worstRank)
	isRelay := selected != nil && b.sites.rankReplica(selected, worstRank) == rankRelay
	if selected != b.holder || isRelay != b.isRelay || selected == nil {
		b.holder, b.isRelay, b.attempt = selected, isRelay, b.attempt+1
		b.sentKey, b.sentFirstKey, b.requestBytes = 0, b.findPendingKey(0), nil
	}
}

// needsHolder is false for a validator that commits alone, unless a peer answers or has power.
func (b *Backups) needsHolder() bool {
	return !isQuorum(b.mesh.Self.Power, b.mesh.Self.TotalPower) ||
		b.holder != nil && (b.holder.Power > 0 || b.mesh.Now() >= b.peers[b.holder.Index].avoidedUntil)
}

// sendRecords repeats while a record is pending, so that a lost holder is replaced.
func (b *Backups) sendRecords() {
	if b.mesh.Now() < b.resumesAt {
		b.timer.FireWithin(b.resumesAt - b.mesh.Now())
		return
	}
	if b.updateHolder(); b.needsHolder() {
		b.confirmRecords(b.confirmedKey)
	} else {
		b.confirmRecords(b.lastKey)
	}
	for b.holder != nil && b.hasWindow() &&
		(b.findPendingKey(b.sentKey+1) <= b.lastKey || b.findPendingKey(0) > b.sentFirstKey) {
		b.sendRequest()
	}
	if b.confirmedKey < b.lastKey {
		b.timer.Reset(submitPeriod)
	} else if len(b.records) > 0 {
		b.timer.Reset(tickInterval)
	}
}

func (s *backupSender) hasWindow() bool {
	byteCount := 0
	for _, size := range s.requestBytes {
		byteCount += size
	}
	return byteCount < mesh.WindowBytes
}

func (b *Backups) sendRequest() {
	b.sentFirstKey = b.findPendingKey(0)
	header := backupHeader{
		Origin: b.mesh.Self.ID, Incarnation: b.incarnation, Attempt: b.attempt, FirstKey: b.sentFirstKey,
	}
	if b.isRelay {
		header.Kind = kindRelay
	}
	if b.sentKey >= b.sentFirstKey {
		header.LastKey = b.sentKey
	}
	var encoded []byte
	count := 0
	for _, record := range b.records[b.searchRecords(b.sentKey+1):] {
		if len(encoded) >= targetBackupBytes || count == maxBackupRecordCount {
			break
		}
		if !record.isRemoved {
			encoded, count, b.sentKey = appendBackupRecord(encoded, record.Record), count+1, record.Key
		}
	}
	if len(b.requestBytes) == 0 {
		b.waitingSince = b.mesh.Now()
	}
	b.requestBytes = append(b.requestBytes, len(encoded))
	b.peers[b.holder.Index].sentKey = max(b.peers[b.holder.Index].sentKey, b.sentKey)
	b.sendMessage(b.holder, header, encoded)
}

// applyReply also takes the confirmation of a former holder, whose disk may only be slow.
func (b *Backups) applyReply(from *mesh.Peer, reply backupHeader) {
	if reply.Incarnation != b.incarnation {
		return
	}
	rank, lastKey := b.sites.rankReplica(from, b.findWorstHolderRank()), min(reply.LastKey, b.peers[from.Index].sentKey)
	if !reply.IsRefused && rank != rankNone && (rank != rankRelay || reply.Kind == kindRelayedReply) {
		b.confirmRecords(lastKey)
	}
	if from != b.holder || reply.Attempt != b.attempt || len(b.requestBytes) == 0 {
		return
	}
	now, hadWindow := b.mesh.Now(), b.hasWindow()
	if reply.IsRefused {
		b.peers[from.Index].avoidedUntil, b.holder, b.resumesAt = now+holderPenalty, nil, now+submitPeriod
		b.timer.Reset(submitPeriod)
		return
	}
	b.peers[from.Index].avoidedUntil = 0
	if b.requestBytes, b.waitingSince, b.sentKey = b.requestBytes[1:], now, max(b.sentKey, lastKey); !hadWindow {
		b.sendRecords()
	}
}

// confirmRecords is the only caller of ConfirmBackups. It passes over the removed records that follow storedKey.
func (b *Backups) confirmRecords(storedKey stream.Key) {
	if lastKey := b.findPendingKey(storedKey+1) - 1; lastKey > b.confirmedKey {
		b.confirmedKey = lastKey
		b.pool.ConfirmBackups(lastKey)
	}
}
