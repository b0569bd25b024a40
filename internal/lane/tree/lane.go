package tree

import (
	"fmt"
	"time"

	"github.com/haltsafe/haltsafe/internal/lane/batch"
	"github.com/haltsafe/haltsafe/internal/mesh"
)

// lane is the state for one followed lane.
type lane struct {
	batch.Descriptor
	alias                  byte
	isOwn                  bool
	followedAt, advancedAt time.Duration
	// last is the batch with the highest sequence number, or nil. It outlasts its record.
	last *batch.Batch
	// records are consecutive, and end at last unless all have expired.
	records []*record
	// remoteTip and peerTip are the results of GetReplicaTips.
	remoteTip, peerTip uint64
	// earlyArrivals wait for their predecessors.
	earlyArrivals []arrival

	// edges belong to the peers that have announced the lane.
	edges []*edge
	// parent and candidate are the edges with a subscription of this node. Either can be nil.
	parent, candidate *edge
	repairTimer       *mesh.Timer
	// requestedAt is the time of the last batchRequest, or zero.
	requestedAt  time.Duration
	requestTimer *mesh.Timer
	// upstream delivered last, over path. It held that batch before this node, so these edges form no cycle.
	upstream *edge
	path     path

	childCount int
	// byteRate is the recent number of bytes per second, without unmeasuredBytes.
	byteRate        float64
	unmeasuredBytes int
}

func (l *lane) getTip() uint64 {
	if l.last == nil {
		return 0
	}
	return l.last.Sequence
}

// getExpiredTip returns the sequence number before the first retained one.
func (l *lane) getExpiredTip() uint64 { return l.getTip() - uint64(len(l.records)) }

func (l *lane) findRecord(sequence uint64) *record {
	if sequence <= l.getExpiredTip() || sequence > l.getTip() {
		return nil
	}
	return l.records[sequence-l.getExpiredTip()-1]
}

func (t *Trees) isFollowed(followed *lane) bool { return t.lanesByID[followed.Lane] == followed }

func (t *Trees) PublishBatch(sealed *batch.Batch) {
	own := t.lanesByID[sealed.Lane]
	if own == nil || !own.isOwn || sealed.Sequence != own.getTip()+1 {
		panic(fmt.Sprintf("batch %d of lane %v is not the next one of an own lane", sealed.Sequence, sealed.Lane))
	}
	t.appendBatch(own, sealed)
	t.forwardBatches(own)
}

func (t *Trees) appendBatch(followed *lane, appended *batch.Batch) {
	now := t.mesh.Now()
	if followed.last != nil && appended.Sequence != followed.getTip()+1 {
		t.Counters.GapCount++
		t.store.removeLane(followed)
	}
	followed.last, followed.advancedAt = appended, now
	followed.unmeasuredBytes += len(appended.Encoded)
	t.store.addRecord(&record{appended, now, followed})
	for _, other := range followed.edges {
		other.maySkip = false
		if other.awaitedTip == appended.Sequence {
			other.addLead(now - other.awaitedSince + other.awaitedAge)
		}
		if other.awaitedTip <= appended.Sequence {
			other.awaitedTip, other.awaitedSince = 0, now
		}
	}
}
