package lane

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/mesh"
	"github.com/haltsafe/haltsafe/internal/stream"
)

const (
	// submitPeriod is the least time between two flushes of an origin. idleSubmitPeriod replaces it while the lanes are
	// nearly idle and all earlier transactions are accepted, for a client that waits for each answer, and for
	// minBulkBytes.
	submitPeriod     = 100 * time.Millisecond
	idleSubmitPeriod = 2 * time.Millisecond
	// maxSubmitPeriod bounds it in a slowdown. Each submission costs about five packets and two signature operations.
	maxSubmitPeriod = 300 * time.Millisecond
	// An origin refuses a transaction if those of its own that wait for a lane and pay as much or more would fill all
	// lanes for maxBacklogDelay. Entries leave in order, so it refuses any price once entries have waited for an owner for
	// maxOutboxDelay, or the incomplete ones would fill all lanes for as long.
	// In a halt, only maxBacklogBytes bounds them.
	maxBacklogDelay = 500 * time.Millisecond
	maxOutboxDelay  = 2 * time.Second
	maxBacklogBytes = 32 << 20
	// It also refuses any price while a record has waited for its backup for maxBackupDelay, as a new one would.
	maxBackupDelay = 1500 * time.Millisecond
	// An origin looks for lost entries after minAuditBlockCount blocks, and doubles that each time it finds some.
	minAuditBlockCount = 8
	maxAuditBlockCount = 128
)

// origin admits the transactions of the node's clients, seals them into entries, and accepts them.
type origin struct {
	outbox
	pool   Pool
	stream *stream.Origin
	timer  *mesh.Timer
	quota  quota
	// onFlush lets the backups of the same transactions leave with them.
	onFlush func()
	// prices has each pending transaction.
	prices map[stream.Sequence]Price
	// The transactions after sealedSequence have unsealedBytes.
	sealedSequence, acceptedSequence stream.Sequence
	unsealedBytes                    int
	// haltedAt is the last flush in a halt.
	haltedAt time.Duration
	// backlogPrice is the lowest that the backlog admitted at flushedAt.
	flushedAt    time.Duration
	backlogPrice Price
	// lanePrice and isCutOff are cached until admissionExpiry.
	lanePrice       Price
	isCutOff        bool
	admissionExpiry time.Duration
	// laneWaitEnd is maxLaneWait after the node found that it has no lane, or zero while it has one.
	laneWaitEnd time.Duration
	// auditSequence was the completeSequence at auditHeight, when auditCount transactions up to it were pending.
	auditCount                   int
	auditSequence                stream.Sequence
	auditHeight, auditBlockCount int64
}

func (o *origin) refreshAdmission() {
	if now := o.mesh.Now(); now >= o.admissionExpiry {
		candidates := o.listCandidates()
		o.updateLaneWait(candidates)
		if o.isCutOff, o.admissionExpiry = len(candidates) == 0, now+submitPeriod/2; !o.isCutOff {
			o.lanePrice = max(o.computeLanePrice(candidates), o.computeHaltPrice(candidates))
		}
	}
}

// computeHaltPrice returns over twice the price of any incomplete entry, once a halt has stopped most lanes. No other
// node knows those entries, so a client that changes nodes would leave a copy at each.
func (o *origin) computeHaltPrice(candidates []candidate) (price Price) {
	stoppedCount := 0
	for _, lane := range candidates {
		if lane.queue.DelayMillis > 0 {
			stoppedCount++
		}
	}
	if !o.capacity.isHalted(o.mesh.Now()) || 2*stoppedCount <= len(candidates) {
		return 0
	}
	for _, entry := range o.entries {
		if !entry.isComplete {
			price = max(price, 2*min(entry.price, math.MaxUint64/2)+1)
		}
	}
	return price
}

func (o *origin) updateLaneWait(candidates []candidate) {
	if len(candidates) > 0 {
		o.laneWaitEnd = 0
	} else if o.laneWaitEnd == 0 {
		o.laneWaitEnd = o.mesh.Now() + maxLaneWait
	}
}

// isLanePending reports whether the lack of a lane is probably transient: the node has just started, or its peers
// answer and a commit or a connection is recent. A slow handshake looks like a path to another site, which
// holds no copy until that is proven.
func (o *origin) isLanePending() bool {
	now, maxCommitAge := o.mesh.Now(), forgetCommitCount*max(o.capacity.commit.BlockInterval, time.Second)
	return now < maxLaneWait || now < o.laneWaitEnd && o.sites.hasAnsweringPeer() && !o.isSiteIsolated() &&
		(now < o.capacity.committedAt+maxCommitAge || o.sites.hasNewPeer())
}

// countOverdueBytes returns the size of the entries that no owner has taken within maxOutboxDelay, outside a halt.
func (o *origin) countOverdueBytes() (byteCount int) {
	for _, entry := range o.entries {
		if o.mesh.Now()-max(entry.addedAt, o.haltedAt) <= maxOutboxDelay {
			break
		}
		if !entry.wasQueued {
			byteCount += len(entry.Encoded)
		}
	}
	return byteCount
}

// checkBacklog returns ErrBacklogFull if a further transaction would wait too long, whatever it pays.
func (o *origin) checkBacklog() error {
	now, byteCount, maxBytes := o.mesh.Now(), o.byteCount+o.unsealedBytes, maxBacklogBytes
	if !o.capacity.isHalted(now) {
		maxBytes = min(maxBytes, int(o.capacity.rateLimit*maxOutboxDelay.Seconds()))
	}
	switch overdueBytes, backupDelay := o.countOverdueBytes(), now-o.unconfirmedSince; {
	case byteCount >= maxBytes:
		return fmt.Errorf("%w for a lane: they have %d bytes, limit is %d", ErrBacklogFull, byteCount, maxBytes)
	case overdueBytes >= minBulkBytes: // A few lost submissions delay no new one.
		return fmt.Errorf("%w for a lane: %d bytes are older than %v", ErrBacklogFull, overdueBytes, maxOutboxDelay)
	case backupDelay > maxBackupDelay:
		return fmt.Errorf("%w for a backup: the oldest for %v, limit is %v", ErrBacklogFull, backupDelay, maxBackupDelay)
	}
	return nil
}

func (o *origin) getMinPrice() (Price, error) {
	o.refreshAdmission()
	switch err := o.checkBacklog(); {
	case o.isCutOff && o.isLanePending():
		return 0, ErrLanePending
	case o.isCutOff:
		return 0, ErrCutOff
	case err != nil:
		return 0, err
	}
	now := o.mesh.Now()
	price, quotaPrice := max(o.lanePrice, o.backlogPrice), o.quota.computeMinPrice(o.capacity.rateLimit, now)
	isFull := o.capacity.isLate && now < o.capacity.drainsUntil || quotaPrice > 0 && o.capacity.isNearlyFull()
	if price > 0 {
		o.quota.applyUntil(now + quotaLifetime)
	} else if isFull && !o.capacity.isOutlier() {
		o.quota.applyUntil(now + drainTime) // Only this node's own measurement says so.
	}
	return max(price, quotaPrice), nil
}

func (o *origin) appendTransaction(transaction []byte, price Price) stream.Sequence {
	sequence := o.stream.Append(transaction)
	o.prices[sequence] = price
	o.unsealedBytes += len(transaction)
	o.quota.recordAdmission(bid{price, len(transaction)}, o.mesh.Now())
	o.scheduleFlush()
	return sequence
}

func (o *origin) scheduleFlush() {
	period := min(o.mesh.Self.ScaleBackgroundPeriod(submitPeriod), maxSubmitPeriod)
	if o.unsealedBytes >= minBulkBytes || o.acceptedSequence == o.sealedSequence &&
		o.stream.GetLastSequence() > o.sealedSequence && o.capacity.isNearlyIdle() {
		period = idleSubmitPeriod
	}
	o.timer.FireWithin(o.flushedAt + period - o.mesh.Now())
}

// flushEntries repeats while an entry is incomplete.
func (o *origin) flushEntries() {
	var sequences []stream.Sequence
	for sequence := o.sealedSequence + 1; sequence <= o.stream.GetLastSequence(); sequence++ {
		if _, isPending := o.prices[sequence]; isPending {
			sequences = append(sequences, sequence)
		}
	}
	o.addSealedEntries(o.stream.Seal(o.capacity.commit.Height), sequences)
	o.onFlush()
	if o.capacity.isHalted(o.mesh.Now()) {
		o.haltedAt = o.mesh.Now()
	}
	candidates := o.listCandidates()
	if o.expireSubmissions(len(candidates) == 0) {
		candidates = o.listCandidates()
	}
	var bids []bid
	for _, entry := range o.submitEntries(candidates) {
		bids = append(bids, bid{entry.price, len(entry.Encoded)})
	}
	o.backlogPrice = computeMinPrice(bids, int(o.capacity.rateLimit*maxBacklogDelay.Seconds()))
	if o.flushedAt = o.mesh.Now(); len(o.entries) > 0 {
		o.scheduleFlush()
	} else {
		o.completeSequence = o.sealedSequence // The last transactions may have been removed before they were sealed.
	}
	o.acceptTransactions()
}

// addSealedEntries takes entries whose transactions have the given sequences.
func (o *origin) addSealedEntries(sealed []stream.Entry, sequences []stream.Sequence) {
	var entries []Entry
	for _, entry := range sealed {
		outgoing := &outgoingEntry{Entry: encodeEntry(entry), price: math.MaxUint64}
		for _, sequence := range sequences[:len(entry.Transactions)] {
			outgoing.price, outgoing.lastSequence = min(outgoing.price, o.prices[sequence]), sequence
		}
		o.addEntry(outgoing)
		entries, sequences = append(entries, outgoing.Entry), sequences[len(entry.Transactions):]
	}
	chargeHashing(entries)
	o.sealedSequence, o.unsealedBytes = o.stream.GetLastSequence(), 0
}

// isOutOfCredit reports whether a halt has stopped a lane. Its entries then return only after the halt.
func (o *origin) isOutOfCredit() bool {
	return o.capacity.isHalted(o.mesh.Now()) &&
		slices.ContainsFunc(o.listCandidates(), func(lane candidate) bool { return lane.queue.DelayMillis > 0 })
}

// acceptTransactions reports the transactions that, with all their predecessors, have reached a node in another site,
// or can get no further. That paces the clients. Only a backup proves that the transactions are safe.
func (o *origin) acceptTransactions() {
	sequence := o.getReplicatedSequence()
	if sequence < o.sealedSequence && (o.isStandalone() || o.isOutOfCredit()) {
		sequence = o.sealedSequence
	}
	if sequence > o.acceptedSequence {
		o.acceptedSequence = sequence
		o.pool.AcceptTransactions(sequence)
		if o.stream.GetLastSequence() > o.sealedSequence {
			o.scheduleFlush()
		}
	}
}

// skipLaneWait lets a backup alone answer the clients, unless there is a backlog to pace.
func (o *origin) skipLaneWait() {
	if o.byteCount+o.unsealedBytes < minBulkBytes {
		o.pool.AcceptTransactions(o.stream.GetLastSequence())
	}
}

// auditStream starts a new incarnation if all transactions that were complete and pending at the last audit are
// still pending. A batch can be lost, as on the minority's side of a partition, and all later entries then wait for it.
func (o *origin) auditStream() {
	height := o.capacity.commit.Height
	if height < o.auditHeight+o.auditBlockCount {
		return
	}
	if o.auditCount > 0 && o.countAuditedTransactions() == o.auditCount {
		o.removeEntries()
		o.addSealedEntries(o.stream.Reseal(o.mesh.Random.Uint64(), height), slices.Sorted(maps.Keys(o.prices)))
		o.auditBlockCount = min(2*o.auditBlockCount, maxAuditBlockCount)
		o.scheduleFlush()
	} else if o.auditCount > 0 {
		o.auditBlockCount = minAuditBlockCount
	}
	o.auditHeight, o.auditSequence = height, o.completeSequence
	o.auditCount = o.countAuditedTransactions()
}

func (o *origin) countAuditedTransactions() (pendingCount int) {
	for sequence := range o.prices {
		if sequence <= o.auditSequence {
			pendingCount++
		}
	}
	return pendingCount
}
