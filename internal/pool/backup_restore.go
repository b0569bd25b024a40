package pool

import (
	"errors"
	"time"

	"github.com/haltsafe/haltsafe/internal/app/fastpath"
)

const (
	// restoreBlocks is the age at which a backup enters the holder's pool, unless it is there. A live origin has resent
	// the transaction by then.
	restoreBlocks = minResendBlocks + 1
	// An origin with pending records sends its holder a request every second. After originTimeout without one, and at
	// least minSilentBlocks, it may have lost them, so the holder resends them in its place.
	originTimeout   = 3 * time.Second
	minSilentBlocks = savedDelayBlocks
)

// restoreBackups follows each block. It puts into the pool the due backups that no batch has brought, or that the pool
// has lost in a restart or a snapshot. They are overdue there, so the node proposes or resends them.
func (p *Pool) restoreBackups() {
	l := p.ledger
	l.mutex.Lock()
	clock, maxBytes := l.clock, l.getMaxMemoryBytes()
	l.mutex.Unlock()
	silentBlockCount := max(minSilentBlocks, int64(originTimeout/p.state.Load().Params.BlockInterval()))
	for _, records := range p.backups.advanceClock(clock, maxBytes, silentBlockCount) {
		p.restoreOrigin(records, clock)
	}
}

// restoreOrigin takes all records of one origin, and restores them up to the last due one.
func (p *Pool) restoreOrigin(records []*backupRecord, clock int64) {
	p.backups.mutex.Lock()
	for len(records) > 0 && !records[len(records)-1].isDue(clock) {
		records = records[:len(records)-1]
	}
	p.backups.mutex.Unlock()
	missing, skippedHeight := p.ledger.listMissingRecords(records)
	areObsolete := p.policy.findObsoleteRecords(missing)
	isRestorable := map[*backupRecord]bool{}
	for index, isObsolete := range areObsolete {
		isRestorable[missing[index]] = !isObsolete
	}
	isComplete := p.ledger.restoreRecords(records, isRestorable, skippedHeight) && len(areObsolete) == len(missing)
	p.backups.mutex.Lock()
	defer p.backups.mutex.Unlock()
	for _, record := range records {
		isPending, wasMissing := isRestorable[record]
		record.isObsolete = wasMissing && !isPending
		if isComplete && wasMissing { // The pool may drop it again, so each restoration doubles the timeout.
			record.dueAt = clock + max(restoreBlocks, clock-record.addedAt)
		} else if isComplete && record.dueAt <= clock {
			record.dueAt = clock + restoreBlocks
		}
	}
}

func (l *ledger) listMissingRecords(records []*backupRecord) (missing []*backupRecord, skippedHeight int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, record := range records {
		if known := l.byHash.findItem(record.hash); known == nil || !known.isDelivered && !known.isSuspended() {
			missing = append(missing, record)
		}
	}
	return missing, l.skippedHeight
}

// restoreRecords appends the records for which isRestorable is true. It ends at a missing one without an answer, since
// the later ones would pass that. All records join one stream, since those of the lanes need not link them: a second
// origin may have delivered any of them. A record's first check finds it if it has committed since the answer, unless
// the node has skipped blocks.
func (l *ledger) restoreRecords(
	records []*backupRecord, isRestorable map[*backupRecord]bool, skippedHeight int64,
) (isComplete bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.skippedHeight != skippedHeight {
		return false
	}
	isHeld := false
	for _, record := range records {
		known := l.byHash.findItem(record.hash)
		isPending, hasAnswer := isRestorable[record]
		switch {
		case hasAnswer && !isPending:
			continue
		case known == nil && (!hasAnswer || l.isFull()):
			return false
		case known == nil:
			known = l.addItem(record.transaction, record.hash)
			known.acceptedHeight, known.isHeld = record.height, isHeld
			known.addedAt -= restoreBlocks
		}
		if hasAnswer && !known.isDelivered {
			known.markDelivered(nil, l.clock-2*minResendBlocks-maxResendJitter)
			known.mayBeOnlyCopy = l.link.hasNonces || record.isOrphaned
		}
		if record.isResendDue(l.clock) {
			record.resendTimeout = max(restoreBlocks, 2*record.resendTimeout)
			known.isResendDue, record.resendAt = true, l.clock+record.resendTimeout
		}
		l.hasOverdue = l.hasOverdue || l.isOverdue(known)
		known.hasBackup, isHeld = known.isDelivered, isHeld || known.isHeld
		l.addStream(known, record.stream)
	}
	l.link.workSignal.Send()
	return true
}

func (n *noncePool) findObsoleteRecords(records []*backupRecord) (areObsolete []bool) {
	transactions := make([][]byte, len(records))
	for index, record := range records {
		transactions[index] = record.transaction
	}
	for _, admission := range n.recheckTransactions(transactions) {
		class := n.application.ClassifyCode(admission.Code)
		areObsolete = append(areObsolete, class == fastpath.ClassNonceUsed || class == fastpath.ClassInvalid)
	}
	return areObsolete
}

func (s *streamPool) findObsoleteRecords(records []*backupRecord) (areObsolete []bool) {
	for _, record := range records {
		err := s.history.SearchBlocks(record.hash, record.height+1)
		if err != nil && !errors.Is(err, ErrCommitted) {
			break
		}
		areObsolete = append(areObsolete, err != nil)
	}
	return areObsolete
}
