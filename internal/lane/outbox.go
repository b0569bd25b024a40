package lane

import (
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/lane/batch"
	"github.com/haltsafe/haltsafe/internal/stream"
)

const (
	// targetSubmissionBytes bounds a submission, unless it has only one entry.
	targetSubmissionBytes = 9 << 10
	// An origin with minBulkBytes of incomplete entries fills lanes alone, so it draws no random ones.
	minBulkBytes = 48 << 10
	// An entry goes to another lane unless the owner replies within replyTimeout, and it then returns within echoTimeout
	// plus the lane's queue. Both grow by its transfer at minTransferRate, and by twice the recent delays, of up to
	// maxReplyDelay. Each missing echo adds another echoTimeout, up to maxTimeoutCount.
	maxReplyDelay   = 2 * time.Second
	replyTimeout    = 200 * time.Millisecond
	echoTimeout     = 700 * time.Millisecond
	minTransferRate = 128 << 10
	maxTimeoutCount = 8
	// A tip proves a copy of a batch only for echoLifetime. A node that joins a lane later may have skipped the batch, so
	// that is below the 3 s for which such a node goes back.
	echoLifetime = 2 * time.Second
	// A lane is avoided for refusalPenalty after a refusal, and for timeoutPenalty after a timeout. A late acknowledgement
	// or echo counts as a refusal.
	timeoutPenalty = 30 * time.Second
	refusalPenalty = time.Second
)

// outgoingEntry is an entry of this node. It is complete once a node in another site holds a batch with it.
type outgoingEntry struct {
	Entry
	price        Price
	lastSequence stream.Sequence
	addedAt      time.Duration
	// lane is nil while the entry waits for one. digest is that of the submission until its reply, and then zero.
	lane   *laneView
	digest chain.Hash
	// The reply or the echo is awaited since waitingSince, and needs transferTime. queueDelay is the longest that the
	// lane has announced since the submission.
	waitingSince, transferTime, queueDelay time.Duration
	timeoutCount                           int
	// echo is the last batch in which the entry has returned, at echoedAt.
	echo     batch.Reference
	echoedAt time.Duration
	// isAcknowledged is set while an owner in another site, where there is one, holds the entry.
	isAcknowledged, isComplete bool
	// wasQueued is set once any owner has taken the entry.
	wasQueued bool
}

func (e *outgoingEntry) isAwaitingReply() bool { return e.digest != chain.Hash{} }

// detachLane ends the entry's submission, if it has one.
func (e *outgoingEntry) detachLane() {
	if e.lane != nil {
		e.lane.outstandingBytes -= len(e.Encoded)
	}
	e.lane, e.isAcknowledged = nil, false
}

// outbox submits the node's entries until they are complete. That includes an entry whose transactions have all been
// removed, because its successors link to it.
type outbox struct {
	*laneTable
	owner *owner
	// entries starts at the oldest incomplete one. byID and byteCount cover only the incomplete ones.
	entries   []*outgoingEntry
	byID      map[stream.ID]*outgoingEntry
	byteCount int
	// completeSequence is the last transaction before entries.
	completeSequence stream.Sequence
	// replyDelay is the decaying maximum by which replies have exceeded their transferTime.
	replyDelay time.Duration
}

func (o *outbox) addEntry(entry *outgoingEntry) {
	o.entries, o.byID[entry.ID] = append(o.entries, entry), entry
	o.byteCount, entry.addedAt = o.byteCount+len(entry.Encoded), o.mesh.Now()
}

func (o *outbox) removeEntries() {
	for _, entry := range o.entries {
		entry.detachLane()
	}
	clear(o.byID)
	o.entries, o.byteCount, o.completeSequence = nil, 0, 0
}

// expireSubmissions detaches the entries that have timed out. If the node is cut off, or a halt has stopped an open
// lane, another lane would do no better.
func (o *outbox) expireSubmissions(isCutOff bool) (hasExpired bool) {
	now := o.mesh.Now()
	if isCutOff {
		for _, view := range o.views {
			view.avoidedUntil = 0 // The recent timeouts were no fault of the lanes.
		}
	}
	for _, entry := range o.entries {
		if entry.lane == nil {
			continue
		}
		announcedDelay := entry.lane.header.Queues[o.getOwnClass()].getDelay()
		entry.queueDelay = max(entry.queueDelay, min(announcedDelay, hardQueueDelay))
		if isCutOff || o.capacity.isHalted(now) && announcedDelay > 0 && o.isOpen(entry.lane) {
			entry.waitingSince, entry.timeoutCount = now, 0
		} else if now >= entry.waitingSince+o.computeTimeout(entry) {
			if !entry.isAwaitingReply() {
				entry.timeoutCount, entry.lane.lateEntry = min(entry.timeoutCount+1, maxTimeoutCount), entry.ID
			} else if now > entry.lane.lateReplyDueAt+2*maxReplyDelay || entry.lane.lateDigest == (chain.Hash{}) {
				entry.lane.lateDigest, entry.lane.lateReplyDueAt = entry.digest, entry.waitingSince+entry.transferTime
			}
			entry.lane.avoidedUntil, hasExpired = now+timeoutPenalty, true
			entry.detachLane()
		}
	}
	return hasExpired
}

// computeTimeout follows the measured delays, because a second copy of a late entry adds to the load that delays it.
func (o *outbox) computeTimeout(entry *outgoingEntry) time.Duration {
	delay := entry.transferTime + 2*max(min(entry.lane.lag, maxReplyDelay), o.replyDelay)
	if entry.isAwaitingReply() {
		return delay + o.mesh.Self.ScaleDuration(replyTimeout)
	}
	return delay + entry.queueDelay + o.mesh.Self.ScaleDuration(echoTimeout/2) + // Half of it is for the seal period.
		echoTimeout/2 + time.Duration(entry.timeoutCount)*echoTimeout
}

// submitEntries sends the waiting entries in order, and returns those for which no lane has room.
func (o *outbox) submitEntries(candidates []candidate) []*outgoingEntry {
	waiting := slices.DeleteFunc(slices.Clone(o.entries), func(entry *outgoingEntry) bool {
		return entry.lane != nil || entry.isComplete
	})
	isBulk := o.byteCount >= minBulkBytes
	for len(waiting) > 0 {
		count, byteCount, price := 1, len(waiting[0].Encoded), waiting[0].price
		for ; count < len(waiting) && byteCount+len(waiting[count].Encoded) <= targetSubmissionBytes; count++ {
			byteCount, price = byteCount+len(waiting[count].Encoded), min(price, waiting[count].price)
		}
		lane, isFound := o.selectLane(candidates, price, isBulk)
		if !isFound {
			break
		}
		if o.sendSubmission(lane, waiting[:count], price) {
			waiting = waiting[count:]
		} else {
			candidates = slices.DeleteFunc(slices.Clone(candidates), func(other candidate) bool { return other == lane })
		}
	}
	return waiting
}

func (o *outbox) sendSubmission(lane candidate, outgoing []*outgoingEntry, price Price) (isSent bool) {
	entries := make([]Entry, len(outgoing))
	for index, entry := range outgoing {
		entries[index] = entry.Entry
	}
	transferTime := lane.roundTrip + computeTransferTime(sumBytes(entries), minTransferRate)
	queueDelay := min(o.estimateQueueDelay(lane), hardQueueDelay)
	header := submissionHeader{o.mesh.Random.Uint64(), price}
	var digest chain.Hash
	if lane.Lane.Owner == o.mesh.Self.ID {
		isSent = o.owner.queueEntries(classStaked, entries, price, true)
	} else {
		isSent = o.transport.SendSubmission(lane.Lane, encodeMessage(header, entries))
		digest = computeDigest(lane.Lane, header, entries)
	}
	if isSent {
		lane.outstandingBytes += sumBytes(entries)
		for _, entry := range outgoing {
			entry.lane, entry.digest, entry.queueDelay = lane.laneView, digest, queueDelay
			entry.waitingSince, entry.transferTime = o.mesh.Now(), transferTime
			entry.wasQueued = entry.wasQueued || !entry.isAwaitingReply()
		}
	}
	return isSent
}

// applyReply verifies at most one signature for each submission.
func (o *outbox) applyReply(lane *laneView, reply replyHeader) {
	_, isOwnerRemote, _ := o.transport.GetPath(lane.Lane)
	now, isCopySufficient := o.mesh.Now(), isOwnerRemote || !o.sites.hasOtherSite()
	answered := slices.DeleteFunc(slices.Clone(o.entries), func(entry *outgoingEntry) bool {
		return entry.lane != lane || entry.digest != reply.Digest
	})
	if reply.Digest == (chain.Hash{}) || len(answered) == 0 && reply.Digest != lane.lateDigest {
		return
	}
	isQueued := reply.Signature != chain.Signature{} &&
		o.mesh.VerifySignature(lane.Lane.Owner, reply.getSignBytes(o.mesh), reply.Signature)
	dueAt := lane.lateReplyDueAt
	if len(answered) > 0 {
		dueAt = answered[0].waitingSince + answered[0].transferTime
	} else if lane.lateDigest = (chain.Hash{}); isQueued {
		lane.avoidedUntil = min(lane.avoidedUntil, now+refusalPenalty)
	}
	o.replyDelay = max(o.replyDelay*7/8, min(now-dueAt, maxReplyDelay))
	for _, entry := range answered {
		entry.wasQueued = entry.wasQueued || isQueued
		if entry.digest, entry.isAcknowledged, entry.waitingSince = (chain.Hash{}), isCopySufficient, now; !isQueued {
			lane.avoidedUntil = max(lane.avoidedUntil, now+refusalPenalty)
			entry.detachLane()
		}
	}
}

// recordEchoes reports whether any of entries is in the outbox.
func (o *outbox) recordEchoes(source batch.Reference, entries []Entry) (hasEcho bool) {
	lane := o.findView(source.Lane)
	for _, entry := range entries {
		if entry.ID == lane.lateEntry {
			lane.lateEntry, lane.avoidedUntil = stream.ID{}, min(lane.avoidedUntil, o.mesh.Now()+refusalPenalty)
		}
		if outgoing := o.byID[entry.ID]; outgoing != nil {
			outgoing.echo, outgoing.echoedAt, outgoing.wasQueued, hasEcho = source, o.mesh.Now(), true, true
		}
	}
	return hasEcho
}

// completeEntries marks the entries whose echo in lane has reached another site.
func (o *outbox) completeEntries(lane batch.LaneID) {
	for _, entry := range o.entries {
		if !entry.isComplete && entry.echo.Lane == lane && o.mesh.Now() < entry.echoedAt+echoLifetime &&
			o.isReplicated(entry.echo) {
			entry.detachLane()
			delete(o.byID, entry.ID)
			o.byteCount -= len(entry.Encoded)
			entry.Entry, entry.isComplete = Entry{}, true
		}
	}
	for len(o.entries) > 0 && o.entries[0].isComplete {
		o.completeSequence, o.entries = o.entries[0].lastSequence, o.entries[1:]
	}
}

// getReplicatedSequence returns the last transaction whose entry, and all before it, are at a node in another site.
func (o *outbox) getReplicatedSequence() stream.Sequence {
	sequence := o.completeSequence
	for _, entry := range o.entries {
		if !entry.isComplete && !entry.isAcknowledged {
			break
		}
		sequence = entry.lastSequence
	}
	return sequence
}
