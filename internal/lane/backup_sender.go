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
	// A holder fails if it answers no request for backupTimeout, two round trips, the transfer of one request, and twice
	// the recent delay of replies.
	backupTimeout = 700 * time.Millisecond
	// After probePeriod without a request, an empty one shows whether the holder still has the pending records. A relay
	// may have lost it.
	probePeriod = time.Second
)

// pendingRecord stays in its list for a while after its removal.
type pendingRecord struct {
	stream.Record
	addedAt   time.Duration
	isRemoved bool
}

// backupSender sends one stripe of the node's records to one holder. Each new holder gets all pending ones in order, so
// every holder has the stripe's predecessors of all that it has.
type backupSender struct {
	*Backups
	stripe  byte
	attempt uint64
	// records is sorted by key. The first is not removed.
	records      []pendingRecord
	removedCount int
	// addedKey is that of the last record. A disk has every pending one up to storedKey.
	addedKey, storedKey stream.Key
	// unsentBytes have been added since the last call of sendRecords.
	unsentBytes int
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

// searchRecords returns the index of the first record with at least key, and whether that has key.
func (s *backupSender) searchRecords(key stream.Key) (index int, isFound bool) {
	return slices.BinarySearchFunc(s.records, key, func(record pendingRecord, key stream.Key) int {
		return cmp.Compare(record.Key, key)
	})
}

// listRecords returns those from key on.
func (s *backupSender) listRecords(key stream.Key) []pendingRecord {
	index, _ := s.searchRecords(key)
	return s.records[index:]
}

// findPendingKey returns the first pending key from key on, or else that after addedKey.
func (s *backupSender) findPendingKey(key stream.Key) (pendingKey stream.Key, isFound bool) {
	for _, record := range s.listRecords(key) {
		if !record.isRemoved {
			return record.Key, true
		}
	}
	return s.addedKey + 1, false
}

func (s *backupSender) getFirstKey() stream.Key {
	firstKey, _ := s.findPendingKey(0)
	return firstKey
}

// removeRecord reports whether key is in this stripe.
func (s *backupSender) removeRecord(key stream.Key) bool {
	index, isFound := s.searchRecords(key)
	if !isFound {
		return false
	}
	s.records[index] = pendingRecord{Record: stream.Record{Key: key}, isRemoved: true}
	for s.removedCount++; len(s.records) > 0 && s.records[0].isRemoved; s.removedCount-- {
		s.records = s.records[1:]
	}
	if 2*s.removedCount > len(s.records) {
		s.records = slices.DeleteFunc(s.records, func(record pendingRecord) bool { return record.isRemoved })
		s.removedCount = 0
	}
	return true
}

func (s *backupSender) countUnansweredBytes() (byteCount int) {
	for _, size := range s.requestBytes {
		byteCount += size
	}
	return byteCount
}

func (s *backupSender) hasWindow() bool { return s.countUnansweredBytes() < mesh.WindowBytes }

// estimateDelay returns when a further record would be confirmed, if each targetSubmissionBytes takes a round trip as
// with packet loss.
func (s *backupSender) estimateDelay() time.Duration {
	if s.holder == nil {
		return mesh.Never
	}
	byteCount := s.countUnansweredBytes() + s.unsentBytes
	return s.holder.RoundTrip + s.holder.RoundTrip*time.Duration(byteCount)/targetSubmissionBytes
}

// updateHolder starts an attempt if the holder has failed, or another is better.
func (s *backupSender) updateHolder(worstRank replicaRank) {
	now := s.mesh.Now()
	isLate := s.holder != nil && len(s.requestBytes) > 0 && now > s.waitingSince+2*(s.holder.RoundTrip+s.replyDelay)+
		s.mesh.Self.ScaleDuration(backupTimeout)+computeTransferTime(s.requestBytes[0], minTransferRate)
	if isLate {
		s.peers[s.holder.Index].avoidedUntil, s.holder = now+holderPenalty, nil
	}
	isUsed := func(peer *mesh.Peer) bool { return peer != s.holder && s.isHolder(peer) }
	selected := s.selectHolder(s.holder, isUsed, worstRank)
	isRelay := selected != nil && s.sites.rankReplica(selected, worstRank) == rankRelay
	if selected != s.holder || isRelay != s.isRelay || selected == nil {
		s.holder, s.isRelay, s.attempt = selected, isRelay, s.attempt+1
		s.sentKey, s.sentFirstKey, s.requestBytes = 0, s.getFirstKey(), nil
	}
}

// needsHolder is false for a validator that commits alone, unless a peer answers or has power.
func (s *backupSender) needsHolder() bool {
	return !isQuorum(s.mesh.Self.Power, s.mesh.Self.TotalPower) ||
		s.holder != nil && (s.holder.Power > 0 || s.mesh.Now() >= s.peers[s.holder.Index].avoidedUntil)
}

func (s *backupSender) sendRecords(worstRank replicaRank) {
	if s.mesh.Now() < s.resumesAt {
		return
	}
	if s.updateHolder(worstRank); !s.needsHolder() {
		s.storedKey = s.addedKey
	}
	for s.unsentBytes = 0; s.holder != nil && s.hasWindow(); s.sendRequest() {
		_, hasUnsent := s.findPendingKey(s.sentKey + 1)
		isProbeDue := len(s.records) > 0 && len(s.requestBytes) == 0 && s.mesh.Now() >= s.waitingSince+probePeriod
		if !hasUnsent && !isProbeDue && s.getFirstKey() == s.sentFirstKey {
			return
		}
	}
}

func (s *backupSender) sendRequest() {
	s.sentFirstKey = s.getFirstKey()
	header := backupHeader{
		Origin: s.mesh.Self.ID, Stripe: s.stripe, Incarnation: s.incarnation, Attempt: s.attempt, FirstKey: s.sentFirstKey,
	}
	if s.isRelay {
		header.Kind = kindRelay
	}
	if s.sentKey >= s.sentFirstKey {
		header.LastKey = s.sentKey
	}
	var encoded []byte
	count := 0
	for _, record := range s.listRecords(s.sentKey + 1) {
		if len(encoded) >= targetBackupBytes || count == maxBackupRecordCount {
			break
		}
		if !record.isRemoved {
			encoded, count, s.sentKey = appendBackupRecord(encoded, record.Record), count+1, record.Key
		}
	}
	if len(s.requestBytes) == 0 {
		s.waitingSince = s.mesh.Now()
	}
	s.requestBytes = append(s.requestBytes, len(encoded))
	known := &s.peers[s.holder.Index].stripes[s.stripe]
	known.sentKey = max(known.sentKey, s.sentKey)
	s.sendMessage(s.holder, header, encoded)
}

// applyReply also takes the confirmation of a former holder, whose disk may only be slow.
func (s *backupSender) applyReply(from *mesh.Peer, reply backupHeader) {
	worstRank, now := s.findWorstHolderRank(), s.mesh.Now()
	rank := s.sites.rankReplica(from, worstRank)
	lastKey := min(reply.LastKey, s.peers[from.Index].stripes[s.stripe].sentKey)
	if !reply.IsRefused && rank != rankNone && (rank != rankRelay || reply.Kind == kindRelayedReply) {
		s.storedKey = max(s.storedKey, lastKey)
	}
	if from != s.holder || reply.Attempt != s.attempt || len(s.requestBytes) == 0 {
		return
	}
	if reply.IsRefused {
		s.peers[from.Index].avoidedUntil, s.holder, s.resumesAt = now+holderPenalty, nil, now+submitPeriod
		s.timer.FireWithin(submitPeriod)
		return
	}
	hadWindow := s.hasWindow()
	s.replyDelay = max(s.replyDelay*7/8, min(now-s.waitingSince-from.RoundTrip, maxReplyDelay/2))
	s.peers[from.Index].avoidedUntil = 0
	if s.requestBytes, s.waitingSince, s.sentKey = s.requestBytes[1:], now, max(s.sentKey, lastKey); !hadWindow {
		s.sendRecords(worstRank)
	}
}
