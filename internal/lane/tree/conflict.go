package tree

import (
	"errors"
	"fmt"

	"github.com/haltsafe/haltsafe/internal/lane/batch"
)

// ErrConflict is the reason of a Listener.HandleLaneFault for two signed batches that cannot be in one lane.
var ErrConflict = errors.New("conflicting batches")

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
