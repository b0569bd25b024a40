package lane

import (
	"bytes"
	"math"
	"time"

	"github.com/haltsafe/haltsafe/internal/lane/batch"
	"github.com/haltsafe/haltsafe/internal/mesh"
)

const (
	// A candidate waits openingDelay for each doubling of its expected rank beyond targetLaneCount, so that better
	// ones open first.
	openingDelay    = 4 * time.Second
	maxExpectedRank = 64 * targetLaneCount
	// Each batch costs every node two packets and a signature. The active lanes therefore seal one batch per
	// batchSpacing between them, and each at least one per maxSealPeriod.
	batchSpacing  = 25 * time.Millisecond
	maxSealPeriod = 200 * time.Millisecond
	// maxEntriesBytes bounds the entries of a batch, and a submission.
	maxEntriesBytes = batch.MaxBodyBytes - 1<<10
)

// owner opens, fills and closes the node's own lane.
type owner struct {
	*laneTable
	pool      Pool
	candidacy candidacy
	// deliverBatch gets each sealed batch.
	deliverBatch func(batch.Reference, batchHeader, []Entry) error
	queues       laneQueues
	timer        *mesh.Timer
	// tip is the last batch, of which header, sealedAt and heartbeat are properties. It is zero without a lane.
	tip                 batch.Reference
	header              batchHeader
	sealedAt, heartbeat time.Duration
	// flushedAt is the start of the last check, and occupiedAt the last time at which no lane was vacant.
	flushedAt, occupiedAt time.Duration
	isClosing, isChecking bool
	// lagPercent is that of the next batch.
	lagPercent uint8
}

func (o *owner) hasLane() bool { return o.tip.Lane != batch.LaneID{} }

func (o *owner) hasOpenLane() bool { return o.findView(o.tip.Lane) != nil && !o.isClosing }

// isOutranked reports whether targetLaneCount open lanes precede own, or another node has a lane for its validator.
func (o *owner) isOutranked(own candidacy) bool {
	betterCount := 0
	for _, view := range o.listOpenLanes() {
		if view.validator == own.validator && view.node != own.node {
			return true
		}
		if view.ticket < own.ticket {
			betterCount++
		}
	}
	return betterCount >= targetLaneCount
}

// updateOwnership keeps a lane open while the node has power and is not outranked.
func (o *owner) updateOwnership() {
	self, now := o.mesh.Self, o.mesh.Now()
	if !bytes.Equal(self.Credential, o.candidacy.credential) {
		o.candidacy = candidacy{node: self.ID, credential: self.Credential}
	}
	_ = o.candidacy.updateTicket(o.mesh, &o.capacity.commit) // After an error, the node has no stake.
	own := o.candidacy
	if view := o.findView(o.tip.Lane); view != nil {
		own = view.candidacy // Other nodes know only the credential with which the lane has opened.
	}
	expectedRank := min(own.ticket*float64(max(self.TotalPower-self.Power, 0)), maxExpectedRank)
	switch {
	case len(own.stakes) == 0 || o.isOutranked(own):
		if o.occupiedAt = now; o.hasOpenLane() {
			o.isClosing = true
			o.scheduleFlush()
		}
	case o.sites.isPaused || o.sites.findReplicaRoundTrip() == mesh.Never && !o.isStandalone():
		o.occupiedAt = now // Such a node cannot tell which lanes are vacant.
	case now < o.recoveredAt && len(o.listOpenLanes()) > 0:
		o.occupiedAt = now
	case now < o.recoveredAt && now-o.occupiedAt < laneTimeout:
	case !o.hasLane() && float64(now-o.occupiedAt) >= float64(openingDelay)*math.Log2(expectedRank/targetLaneCount):
		o.tip, o.isClosing = batch.Reference{Lane: batch.LaneID{Owner: self.ID, Epoch: o.mesh.Random.Uint64()}}, false
		o.heartbeat = 0
		o.followLane(o.tip.Lane, own)
		o.timer.Reset(0)
	}
}

// reportLag ends the long heartbeat of an idle lane if the lag exceeds its target.
func (o *owner) reportLag(lag float64) {
	o.lagPercent = uint8(min(100*lag, math.MaxUint8))
	if lag > 1 && o.hasOpenLane() && o.heartbeat > busyHeartbeat {
		o.heartbeat = busyHeartbeat
		o.scheduleFlush()
	}
}

// queueEntries reports whether the entries will be sealed, provided that they are valid.
func (o *owner) queueEntries(class stakeClass, entries []Entry, price Price, isChecked bool) bool {
	o.capacity.refillCredit(o.mesh.Now())
	if !o.hasOpenLane() || !o.queues.addEntries(class, entries, price, isChecked) {
		return false
	}
	o.scheduleFlush()
	return true
}

func (o *owner) scheduleFlush() {
	o.timer.FireWithin(o.flushedAt + o.computeSealPeriod() - o.mesh.Now())
}

// flushQueues checks all new entries together, and then seals.
func (o *owner) flushQueues() {
	if o.isChecking {
		return
	}
	o.flushedAt = o.mesh.Now()
	var entries []Entry
	for _, queue := range o.queues.classes {
		for _, entry := range queue.unchecked {
			entries = append(entries, entry.Entry)
		}
	}
	if len(entries) == 0 {
		o.sealBatch()
		return
	}
	stakedCount := len(o.queues.classes[classStaked].unchecked)
	o.isChecking = true
	o.pool.CheckEntries(entries, func(verdicts []Verdict) {
		o.isChecking = false
		o.queues.classes[classStaked].applyVerdicts(verdicts[:stakedCount])
		o.queues.classes[classUnstaked].applyVerdicts(verdicts[stakedCount:])
		o.sealBatch()
	})
}

// sealBatch publishes a batch if there are entries, the announcement has changed, or a heartbeat is due.
func (o *owner) sealBatch() {
	if o.findView(o.tip.Lane) == nil {
		o.releaseLane() // Better lanes have displaced it. The origins submit its entries again.
		return
	}
	now := o.mesh.Now()
	o.capacity.refillCredit(now)
	entries := o.queues.takeEntries(maxEntriesBytes)
	header := batchHeader{o.capacity.commit.Height, now, o.isClosing, o.lagPercent, o.queues.computeStates()}
	o.header.Height, o.header.SealedAt, o.header.LagPercent = header.Height, now, header.LagPercent
	if len(entries) > 0 || header != o.header || now >= o.sealedAt+o.heartbeat {
		sealed := batch.Seal(o.mesh, o.tip, encodeBatchBody(header, entries))
		o.tip, o.header, o.sealedAt, o.heartbeat = sealed.Reference, header, now, computeHeartbeat(header, entries)
		o.transport.PublishBatch(sealed)
		if o.deliverBatch(o.tip, header, entries) != nil {
			o.dropLane(o.tip.Lane) // So does every other node.
		}
	}
	o.timer.Reset(o.sealedAt + o.heartbeat - now)
	if !o.queues.isEmpty() {
		o.scheduleFlush()
	} else if o.isClosing {
		o.releaseLane()
	}
}

func (o *owner) releaseLane() {
	o.tip, o.queues = batch.Reference{}, laneQueues{capacity: &o.capacity}
	o.timer.Stop()
}
