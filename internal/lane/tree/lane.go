package tree

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"github.com/haltsafe/haltsafe/internal/lane/batch"
	"github.com/haltsafe/haltsafe/internal/mesh"
)

// ErrConflict is the reason of a Listener.HandleLaneFault for two signed batches that cannot be in one lane.
var ErrConflict = errors.New("conflicting batches")

// lane is the state for one followed lane.
type lane struct {
	batch.Descriptor
	alias                  byte
	isOwn                  bool
	followedAt, advancedAt time.Duration
	// last is the batch with the highest sequence number, or nil. It outlasts its record.
	last *batch.Batch
	// records are consecutive, and end at last unless all have expired.
	records   []*record
	remoteTip uint64

	// edges belong to the peers that have announced the lane.
	edges []*edge
	// parent and candidate are the edges with a subscription of this node. Either can be nil.
	parent, candidate *edge
	repairTimer       *mesh.Timer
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
	t.completeFetches(appended)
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

func (t *Trees) handleBatch(source *edge, senderPath path, encoded []byte) error {
	followed, sequence := source.lane, batch.PeekSequence(encoded)
	isNew := sequence > followed.getTip() && (sequence == followed.getTip()+1 || source.maySkip)
	if isNew || sequence > source.receivedTip && sequence <= followed.getTip() {
		source.claim, source.receivedTip, source.maySkip, source.activeAt = claim{}, sequence, false, t.mesh.Now()
	}
	if !isNew {
		t.Counters.DuplicateBytes += int64(len(encoded))
		if sequence > followed.getTip() {
			t.cancelSubscription(source, 0)
		}
		held := followed.findRecord(sequence)
		if held == nil {
			return nil
		}
		if bytes.Equal(held.Encoded, encoded) {
			t.decideRace(source, max(1, t.mesh.Now()-held.storedAt))
			return nil
		}
	}
	// The copy keeps a small batch from retaining a large packet.
	received, err := batch.Decode(followed.Lane, bytes.Clone(encoded))
	if err != nil {
		return err
	}
	if err := t.verifyBatch(received); err != nil || t.detectConflict(received) || !isNew {
		return err
	}
	followed.upstream, followed.path = source, senderPath.addHop(source.peer.Peer)
	t.Counters.BatchCount++
	t.Counters.BatchBytes += int64(len(encoded))
	t.Counters.DepthSum += int64(followed.path.hopCount)
	t.appendBatch(followed, received)
	source.peer.deliveredAt = t.mesh.Now()
	t.decideRace(source, 0)
	t.deliverBatch(followed, followed.path.hasLeftSite || t.isRemote(source.peer))
	return nil
}

// deliverBatch passes the last batch to the Listener, which may drop the lane, and then to the children.
func (t *Trees) deliverBatch(followed *lane, isHeldRemotely bool) {
	err := t.listener.HandleBatch(followed.last)
	switch {
	case !t.isFollowed(followed):
	case err != nil:
		t.DropLane(followed.Lane)
		t.listener.HandleLaneFault(followed.Lane, err)
	default:
		t.forwardBatches(followed)
		if isHeldRemotely {
			followed.remoteTip = followed.getTip()
			t.listener.HandleRemoteTip(followed.Lane)
		}
	}
}

func (t *Trees) verifyBatch(received *batch.Batch) error {
	if !received.VerifySignature(t.mesh) {
		return fmt.Errorf("batch %d of lane %v has an invalid signature", received.Sequence, received.Lane)
	}
	return nil
}

// detectConflict closes the lane of a verified batch that contradicts a held one, and reports whether it did.
func (t *Trees) detectConflict(received *batch.Batch) bool {
	followed := t.lanesByID[received.Lane]
	if followed == nil || followed.last == nil {
		return false
	}
	known := followed.last
	if held := followed.findRecord(received.Sequence); held != nil {
		known = held.Batch
	}
	if !areConflicting(known, received) {
		return false
	}
	t.closeLane(followed, known, received)
	return true
}

func areConflicting(first, second *batch.Batch) bool {
	return second.Sequence == first.Sequence && second.Hash != first.Hash ||
		second.Sequence == first.Sequence+1 && second.Previous != first.Hash
}

// closeLane passes the proof on, since most nodes receive only one of the two batches.
func (t *Trees) closeLane(followed *lane, first, second *batch.Batch) {
	firstSummary, secondSummary := first.GetSummary(), second.GetSummary()
	for _, other := range followed.edges {
		t.sendMessage(other.peer.Peer, 0, []byte{kindConflict, followed.alias}, firstSummary[:], secondSummary[:])
	}
	t.DropLane(followed.Lane)
	t.listener.HandleLaneFault(followed.Lane, fmt.Errorf("%w at sequence %d", ErrConflict, first.Sequence))
}

func (t *Trees) handleConflict(followed *lane, payload []byte) error {
	first := batch.DecodeSummary(followed.Lane, batch.Summary(payload))
	second := batch.DecodeSummary(followed.Lane, batch.Summary(payload[len(batch.Summary{}):]))
	if !areConflicting(first, second) {
		return fmt.Errorf("batches %d and %d of lane %v do not conflict", first.Sequence, second.Sequence, followed.Lane)
	}
	if err := errors.Join(t.verifyBatch(first), t.verifyBatch(second)); err != nil {
		return err
	}
	t.closeLane(followed, first, second)
	return nil
}
