package replication

import (
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/protocol/signerpb"
	"github.com/haltsafe/haltsafe/internal/signer/safety"
)

// batch is one write to the log, for all keys. One is pending while at most one other is in flight,
// so a burst of any size needs at most two flushes.
type batch struct {
	// isRequired is false while the batch holds only what may wait for a later write.
	isRequired      bool
	votes, issued   []keyEntry
	keys            []*keyState
	certificates    []protocol.ChainCertificate
	attesterUpdates []attesterUpdate
	trustRoots      []*chainState
	callbacks       []func()
}

type keyEntry struct {
	key   *keyState
	entry *safety.Entry
}

type attesterUpdate struct {
	chainID string
	record  protocol.AttesterRecord
}

func (b *batch) addVote(key *keyState, entry *safety.Entry) {
	b.isRequired = true
	b.votes = append(b.votes, keyEntry{key, entry})
}

// addIssued forces no write. Losing the note only keeps a restarted replica from returning that signature.
func (b *batch) addIssued(key *keyState, entry *safety.Entry) {
	b.issued = append(b.issued, keyEntry{key, entry})
}

func (b *batch) addCertificate(certificate protocol.ChainCertificate) {
	b.certificates = append(slices.DeleteFunc(b.certificates, func(other protocol.ChainCertificate) bool {
		return other.Kind == certificate.Kind && other.ChainID == certificate.ChainID
	}), certificate)
}

func (b *batch) addAttesterUpdate(chainID string, record protocol.AttesterRecord) {
	b.isRequired = true
	b.attesterUpdates = append(b.attesterUpdates, attesterUpdate{chainID, record})
}

func (b *batch) addTrustRoot(state *chainState) {
	b.isRequired = true
	if !slices.Contains(b.trustRoots, state) {
		b.trustRoots = append(b.trustRoots, state)
	}
}

// saveKey queues the whole state of key for the log, and announces it to the key's nodes.
func (r *Replica) saveKey(key *keyState) {
	if !key.isDirty {
		key.isDirty = true
		r.pending.isRequired = true
		r.pending.keys = append(r.pending.keys, key)
	}
	r.announceStatus(key)
}

// runWhenDurable calls callback once every change so far is on disk.
func (r *Replica) runWhenDurable(callback func()) {
	switch {
	case r.pending.isRequired:
		r.pending.callbacks = append(r.pending.callbacks, callback)
	case r.inFlight != nil:
		r.inFlight.callbacks = append(r.inFlight.callbacks, callback)
	default:
		callback()
	}
}

func (r *Replica) isAttesterStateUnsaved() bool {
	return len(r.pending.attesterUpdates) > 0 || r.inFlight != nil && len(r.inFlight.attesterUpdates) > 0
}

// HasBatch reports whether a write is needed and none is in flight.
func (r *Replica) HasBatch() bool { return r.inFlight == nil && r.pending.isRequired }

// HasVotePerKey reports whether the next write holds as many votes as there are keys, so that no more are expected.
func (r *Replica) HasVotePerKey() bool {
	return len(r.pending.votes) >= len(r.activeKeys)
}

// TakeBatch returns the next log record, or nil unless HasBatch. Call HandleDurable once it is on disk.
// After a failed write the process must exit.
func (r *Replica) TakeBatch() []byte {
	if !r.HasBatch() {
		return nil
	}
	return r.marshalBatch(encodeBatch(r.startWrite()))
}

// TakeSnapshot is TakeBatch, except that the record replaces all earlier ones, and that it returns nil
// only while a write is in flight.
func (r *Replica) TakeSnapshot() []byte {
	if r.inFlight != nil {
		return nil
	}
	r.startWrite()
	return r.marshalBatch(r.encodeSnapshot())
}

func (s *logState) encodeSnapshot() *signerpb.LogBatch {
	snapshot := &batch{}
	for _, id := range sortKeys(s.records) {
		snapshot.keys = append(snapshot.keys, s.records[id])
	}
	for _, id := range sortKeys(s.chains) {
		state := s.chains[id]
		for _, certificate := range state.listCertificates() {
			snapshot.addCertificate(protocol.ChainCertificate{ChainID: id, Certificate: certificate})
		}
		snapshot.addAttesterUpdate(id, state.Export())
		snapshot.addTrustRoot(state)
	}
	return encodeBatch(snapshot)
}

func (r *Replica) startWrite() *batch {
	r.isLogInUse = r.isLogInUse || len(r.pending.votes) > 0
	r.inFlight = r.pending
	r.pending = &batch{}
	for _, key := range r.inFlight.keys {
		key.isDirty = false
	}
	return r.inFlight
}

// HandleDurable reports that the record from the last TakeBatch or TakeSnapshot is on disk.
func (r *Replica) HandleDurable(now time.Duration) {
	r.now = now
	written := r.inFlight
	if written == nil {
		panic("HandleDurable without a write in flight")
	}
	r.inFlight = nil
	if !r.hasWritten {
		r.hasWritten = true
		r.releaseReplayed()
	}
	for _, vote := range written.votes {
		r.handleVoteDurable(vote.key, vote.entry)
	}
	for _, callback := range written.callbacks {
		callback()
	}
}
