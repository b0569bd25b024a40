package tree

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/haltsafe/haltsafe/internal/lane/batch"
	"github.com/haltsafe/haltsafe/internal/platform/virtual"
)

// A lane holds up to maxEarlyCount batches that wait for a predecessor, and takes no more above maxEarlyBytes.
const (
	maxEarlyCount = 64
	maxEarlyBytes = 1 << 20
)

// arrival is a verified batch, with the peer and the path over which it came.
type arrival struct {
	*batch.Batch
	source *edge
	path   path
}

func (e *edge) hasDelivered(early arrival) bool { return early.source == e }

func (e *edge) hasEarlyArrival() bool {
	return slices.ContainsFunc(e.lane.earlyArrivals, e.hasDelivered)
}

func (l *lane) findEarlyIndex(sequence uint64) int {
	return slices.IndexFunc(l.earlyArrivals, func(early arrival) bool { return early.Sequence == sequence })
}

func (l *lane) canHoldEarly(sequence uint64) bool {
	byteCount := 0
	for _, early := range l.earlyArrivals {
		byteCount += len(early.Encoded)
	}
	return sequence-l.getTip() <= maxEarlyCount && byteCount <= maxEarlyBytes && l.findEarlyIndex(sequence) < 0
}

func (t *Trees) handleBatch(source *edge, senderPath path, encoded []byte) error {
	followed, sequence := source.lane, batch.PeekSequence(encoded)
	isRequested := source.isRequested(sequence)
	if isRequested {
		source.peer.request = batchRequest{}
		followed.requestTimer.FireWithin(0)
	}
	if sequence > source.receivedTip {
		if source.isClaimOpen && t.mesh.Now() < source.claimedAt+2*source.peer.getAnswerTimeout() {
			source.peer.penaltyEndsAt -= failurePenalty // With packet loss, a correct peer loses most races.
		}
		source.claim, source.receivedTip = claim{}, sequence
		if sequence <= followed.getTip() {
			source.activeAt = t.mesh.Now()
		}
	}
	if sequence <= followed.getTip() {
		return t.handleDuplicate(source, sequence, encoded)
	}
	isNext := sequence == followed.getTip()+1 || source.maySkip
	mayBeEarly := isRequested || source.isSource() && source.omitsBacklog
	if !isNext && (!mayBeEarly || !followed.canHoldEarly(sequence)) {
		t.Counters.DuplicateBytes += int64(len(encoded))
		if followed.findEarlyIndex(sequence) < 0 {
			t.cancelSubscription(source, 0)
		}
		return nil
	}
	received, err := t.decodeBatch(followed.Lane, encoded)
	if err != nil {
		return err
	}
	source.peer.deliveredAt = t.mesh.Now()
	next := arrival{received, source, senderPath.addHop(source.peer.Peer)}
	if !isNext {
		followed.earlyArrivals = append(followed.earlyArrivals, next)
		return nil
	}
	for !t.detectConflict(next.Batch) {
		t.deliverBatch(followed, next)
		index := followed.findEarlyIndex(followed.getTip() + 1)
		if index < 0 || !t.isFollowed(followed) {
			break
		}
		next = followed.earlyArrivals[index]
	}
	return nil
}

func (t *Trees) handleDuplicate(source *edge, sequence uint64, encoded []byte) error {
	t.Counters.DuplicateBytes += int64(len(encoded))
	held := source.lane.findRecord(sequence)
	if held == nil {
		return nil
	}
	if bytes.Equal(held.Encoded, encoded) {
		t.decideRace(source, max(1, t.mesh.Now()-held.storedAt))
		return nil
	}
	received, err := t.decodeBatch(held.Lane, encoded)
	if err == nil {
		t.detectConflict(received)
	}
	return err
}

// decodeBatch verifies the signature. It copies encoded, so that a small batch retains no large packet.
func (t *Trees) decodeBatch(id batch.LaneID, encoded []byte) (*batch.Batch, error) {
	received, err := batch.Decode(id, virtual.CloneReadOnly(encoded))
	if err != nil {
		return nil, err
	}
	return received, t.verifyBatch(received)
}

func (t *Trees) verifyBatch(received *batch.Batch) error {
	if !received.VerifySignature(t.mesh) {
		return fmt.Errorf("batch %d of lane %v has an invalid signature", received.Sequence, received.Lane)
	}
	return nil
}

// deliverBatch passes the next batch to the Listener, which may drop the lane, and then to the children.
func (t *Trees) deliverBatch(followed *lane, next arrival) {
	followed.upstream, followed.path, next.source.activeAt = next.source, next.path, t.mesh.Now()
	t.progressedAt = t.mesh.Now()
	t.Counters.BatchCount++
	t.Counters.BatchBytes += int64(len(next.Encoded))
	t.Counters.DepthSum += int64(next.path.hopCount)
	t.appendBatch(followed, next.Batch)
	followed.earlyArrivals = slices.DeleteFunc(followed.earlyArrivals, func(early arrival) bool {
		return early.Sequence <= next.Sequence
	})
	t.decideRace(next.source, 0)
	var remoteTip uint64
	if next.path.hasLeftSite() {
		remoteTip = next.Sequence
	}
	t.raiseReplicaTips(followed, next.source.peer, next.Sequence, remoteTip)
	err := t.listener.HandleBatch(next.Batch)
	switch {
	case !t.isFollowed(followed):
	case err != nil:
		t.DropLane(followed.Lane)
		t.listener.HandleLaneFault(followed.Lane, err)
	default:
		t.forwardBatches(followed)
	}
}
