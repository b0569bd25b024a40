package tree

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/lane/batch"
	"github.com/haltsafe/haltsafe/internal/mesh"
)

const (
	// MaxFetchCount bounds the batches that a node fetches at one time. Further fetches fail.
	MaxFetchCount = 256
	// maxFetchAttemptCount bounds the peers that one fetch asks, one after another.
	maxFetchAttemptCount = 8
	// maxFetchedBytes is what one peer can fetch in each maintenanceInterval.
	maxFetchedBytes = 2 << 20
)

// fetch is the search for one named batch.
type fetch struct {
	reference batch.Reference
	callbacks []func(*batch.Batch)
	// source is the peer to ask first, or nil.
	source     *mesh.Peer
	askedPeers []*mesh.Peer
	timer      *mesh.Timer
}

func (t *Trees) FetchBatch(reference batch.Reference, source *mesh.Peer, finish func(*batch.Batch)) {
	index := slices.IndexFunc(t.fetches, func(pending *fetch) bool { return pending.reference == reference })
	switch {
	case index >= 0:
		t.fetches[index].callbacks = append(t.fetches[index].callbacks, finish)
	case len(t.fetches) == MaxFetchCount:
		t.mesh.NewTimer(func() { finish(nil) }).Reset(0)
	default:
		started := &fetch{reference: reference, source: source, callbacks: []func(*batch.Batch){finish}}
		started.timer = t.mesh.NewTimer(func() { t.continueFetch(started) })
		started.timer.Reset(0)
		t.fetches = append(t.fetches, started)
	}
}

// continueFetch asks the next peer, unless the batch has arrived or no peer is left.
func (t *Trees) continueFetch(pending *fetch) {
	found := t.FindBatch(pending.reference)
	if found == nil && len(pending.askedPeers) < maxFetchAttemptCount {
		if holder := t.selectHolder(pending); holder != nil {
			pending.askedPeers = append(pending.askedPeers, holder.Peer)
			t.sendMessage(holder.Peer, 0, []byte{kindFetchRequest, 0}, pending.reference.Hash[:])
			pending.timer.Reset(holder.getAnswerTimeout())
			return
		}
	}
	t.fetches = deleteElement(t.fetches, pending)
	for _, finish := range pending.callbacks {
		finish(found)
	}
}

// selectHolder prefers the fetch's source, then peers that follow the lane, and among those near ones.
func (t *Trees) selectHolder(pending *fetch) (best *neighbor) {
	leastDelay := mesh.Never
	for _, peer := range t.mesh.GetPeers() {
		if !peer.IsUsable() || slices.Contains(pending.askedPeers, peer) {
			continue
		}
		holder, delay := t.neighbors[peer.Index], peer.RoundTrip
		switch announced := holder.findEdge(pending.reference.Lane); {
		case peer == pending.source:
			return holder
		case announced == nil || holder.isSuspect(t.mesh.Now()):
			delay += 2 * time.Second
		case announced.tip < pending.reference.Sequence:
			delay += time.Second
		}
		if delay < leastDelay {
			best, leastDelay = holder, delay
		}
	}
	return best
}

// completeFetches schedules the callbacks that wait for a batch that has just been stored.
func (t *Trees) completeFetches(stored *batch.Batch) {
	for _, pending := range t.fetches {
		if pending.reference == stored.Reference {
			pending.timer.Reset(0)
		}
	}
}

func (t *Trees) handleFetchRequest(from *neighbor, payload []byte) {
	var encoded []byte
	held := t.store.records[chain.Hash(payload)]
	if held != nil && from.fetchedBytes < maxFetchedBytes && from.GetUnacknowledgedBytes() <= maxQueuedBytes {
		encoded = held.Encoded
		from.fetchedBytes += len(encoded)
	}
	t.sendMessage(from.Peer, 0, []byte{kindFetchResponse, 0}, payload[:hashBytes], encoded)
}

func (t *Trees) handleFetchResponse(from *neighbor, payload []byte) error {
	hash, encoded := chain.Hash(payload), payload[hashBytes:]
	for _, pending := range t.fetches {
		attemptIndex := slices.Index(pending.askedPeers, from.Peer)
		if pending.reference.Hash != hash || attemptIndex < 0 || t.FindBatch(pending.reference) != nil {
			continue
		}
		if attemptIndex == len(pending.askedPeers)-1 {
			pending.timer.Reset(0)
		}
		if len(encoded) > 0 {
			if err := t.storeFetchedBatch(pending.reference, encoded); err != nil {
				return fmt.Errorf("fetch response: %w", err)
			}
		}
	}
	return nil
}

// storeFetchedBatch ignores a batch that differs from reference. That is no fault of the peer, because the author of
// a reference can have combined a true hash with a false lane or sequence number.
func (t *Trees) storeFetchedBatch(reference batch.Reference, encoded []byte) error {
	fetched, err := batch.Decode(reference.Lane, bytes.Clone(encoded))
	if err != nil || fetched.Reference != reference {
		return err
	}
	if err := t.verifyBatch(fetched); err != nil {
		return err
	}
	t.store.addRecord(&record{Batch: fetched, storedAt: t.mesh.Now()})
	t.completeFetches(fetched)
	t.detectConflict(fetched)
	return nil
}
