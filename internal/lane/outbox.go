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
	// An entry goes to another lane unless it returns within echoTimeout, plus the round trip, the lane's queue and its
	// own transfer at minTransferRate. Each timeout adds another echoTimeout, up to maxTimeoutCount.
	echoTimeout     = 700 * time.Millisecond
	minTransferRate = 128 << 10
	maxTimeoutCount = 8
	// A tip proves a copy of a batch only for echoLifetime. A node that joins a lane later may have skipped the batch, so
	// that is below the 3 s for which such a node goes back.
	echoLifetime = 2 * time.Second
	// A lane is avoided for timeoutPenalty after a timeout, and for refusalPenalty after a refusal.
	timeoutPenalty = 30 * time.Second
	refusalPenalty = time.Second
	// An acknowledgement costs a packet on each hop. It is requested only if the echo needs over maxEchoDelay beyond
	// the seal period, or the lanes are nearly idle.
	maxEchoDelay = 60 * time.Millisecond
)

// outgoingEntry is an entry of this node. It is complete once a node in another site holds a batch with it.
type outgoingEntry struct {
	Entry
	price        Price
	lastSequence stream.Sequence
	// lane is nil while the entry waits for one. Otherwise its submission times out at deadline plus queueDelay, the
	// longest that the lane has announced since. digest is that of the submission until its reply, and then zero.
	lane                 *laneView
	digest               chain.Hash
	deadline, queueDelay time.Duration
	timeoutCount         int
	// echo is the last batch in which the entry has returned, at echoedAt.
	echo     batch.Reference
	echoedAt time.Duration
	// isAcknowledged is set while an owner in another site, where there is one, holds the entry.
	isAcknowledged, isComplete bool
}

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
}

func (o *outbox) addEntry(entry *outgoingEntry) {
	o.entries, o.byID[entry.ID] = append(o.entries, entry), entry
	o.byteCount += len(entry.Encoded)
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
			entry.deadline = max(entry.deadline, now+echoTimeout)
		} else if now >= entry.deadline+entry.queueDelay {
			entry.lane.avoidedUntil, hasExpired = now+timeoutPenalty, true
			entry.timeoutCount = min(entry.timeoutCount+1, maxTimeoutCount)
			entry.detachLane()
		}
	}
	return hasExpired
}

// submitEntries sends the waiting entries in order, and returns those for which no lane has room.
func (o *outbox) submitEntries(candidates []candidate) []*outgoingEntry {
	waiting := slices.DeleteFunc(slices.Clone(o.entries), func(entry *outgoingEntry) bool {
		return entry.lane != nil || entry.isComplete
	})
	for len(waiting) > 0 {
		count, byteCount, price := 1, len(waiting[0].Encoded), waiting[0].price
		for ; count < len(waiting) && byteCount+len(waiting[count].Encoded) <= targetSubmissionBytes; count++ {
			byteCount, price = byteCount+len(waiting[count].Encoded), min(price, waiting[count].price)
		}
		lane, isFound := o.selectLane(candidates, price)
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
	needsAcknowledgement := transferTime+queueDelay > maxEchoDelay || o.capacity.isNearlyIdle()
	header := submissionHeader{o.mesh.Random.Uint64(), price, needsAcknowledgement}
	if lane.Lane.Owner == o.mesh.Self.ID {
		isSent = o.owner.queueEntries(classStaked, entries, price, true)
	} else {
		isSent = o.transport.SendSubmission(lane.Lane, encodeMessage(header, entries))
	}
	if isSent {
		lane.outstandingBytes += sumBytes(entries)
		digest := computeDigest(lane.Lane, header, entries)
		for _, entry := range outgoing {
			entry.lane, entry.digest, entry.queueDelay = lane.laneView, digest, queueDelay
			timeout := o.mesh.Self.ScaleDuration(echoTimeout/2) + echoTimeout/2 // Half of it is for the seal period.
			entry.deadline = o.mesh.Now() + transferTime + timeout + time.Duration(entry.timeoutCount)*echoTimeout
		}
	}
	return isSent
}

// applyReply verifies at most one signature for each submission.
func (o *outbox) applyReply(reply replyHeader, isFromOtherSite bool) {
	var isVerified, isQueued bool
	isCopySufficient := isFromOtherSite || !o.sites.hasOtherSite()
	for _, entry := range o.entries {
		if entry.lane == nil || entry.digest != reply.Digest || entry.digest == (chain.Hash{}) {
			continue
		}
		if !isVerified {
			isVerified, isQueued = true, reply.Signature != chain.Signature{} &&
				o.mesh.VerifySignature(entry.lane.Lane.Owner, reply.getSignBytes(o.mesh), reply.Signature)
		}
		if entry.digest, entry.isAcknowledged = (chain.Hash{}), isCopySufficient; !isQueued {
			entry.lane.avoidedUntil = max(entry.lane.avoidedUntil, o.mesh.Now()+refusalPenalty)
			entry.detachLane()
		}
	}
}

// recordEchoes reports whether any of entries is in the outbox.
func (o *outbox) recordEchoes(source batch.Reference, entries []Entry) (hasEcho bool) {
	for _, entry := range entries {
		if outgoing := o.byID[entry.ID]; outgoing != nil {
			outgoing.echo, outgoing.echoedAt, hasEcho = source, o.mesh.Now(), true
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
