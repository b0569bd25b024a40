package replication

import (
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// batch is one write to the log, for all keys. One is pending while at most one other is in flight,
// so a burst of any size needs at most two flushes.
type batch struct {
	// isRequired is false while the batch holds only what may wait for a later write.
	isRequired    bool
	votes, issued []keyEntry
	keys          []*keyState
	certificates  []protocol.ChainCertificate
	memories      []chainMemory
	callbacks     []func()
}

type keyEntry struct {
	key   *keyState
	entry *entry
}

type chainMemory struct {
	chainID string
	memory  protocol.Memory
}

func (batch *batch) addVote(key *keyState, entry *entry) {
	batch.isRequired, batch.votes = true, append(batch.votes, keyEntry{key, entry})
}

// addIssued forces no write. Losing the note only keeps a restarted replica from returning that signature.
func (batch *batch) addIssued(key *keyState, entry *entry) {
	batch.issued = append(batch.issued, keyEntry{key, entry})
}

func (batch *batch) addCertificate(certificate protocol.ChainCertificate) {
	batch.certificates = append(slices.DeleteFunc(batch.certificates, func(other protocol.ChainCertificate) bool {
		return other.Kind == certificate.Kind && other.ChainID == certificate.ChainID
	}), certificate)
}

func (batch *batch) addMemory(chainID string, memory protocol.Memory) {
	batch.isRequired, batch.memories = true, append(batch.memories, chainMemory{chainID, memory})
}

// saveKey queues the whole state of key for the log, and announces it to the key's nodes.
func (replica *Replica) saveKey(key *keyState) {
	if !key.isDirty {
		key.isDirty = true
		replica.pending.isRequired, replica.pending.keys = true, append(replica.pending.keys, key)
	}
	replica.announceStatus(key)
}

// runWhenDurable calls callback once every change so far is on disk.
func (replica *Replica) runWhenDurable(callback func()) {
	switch {
	case replica.pending.isRequired:
		replica.pending.callbacks = append(replica.pending.callbacks, callback)
	case replica.inFlight != nil:
		replica.inFlight.callbacks = append(replica.inFlight.callbacks, callback)
	default:
		callback()
	}
}

// HasBatch reports whether a write is needed and none is in flight.
func (replica *Replica) HasBatch() bool { return replica.inFlight == nil && replica.pending.isRequired }

// HasVotePerKey reports whether the next write holds as many votes as there are keys, so that no more are expected.
func (replica *Replica) HasVotePerKey() bool {
	return len(replica.pending.votes) >= len(replica.activeKeys)
}

// TakeBatch returns the next log record, or nil unless HasBatch. Call HandleDurable once it is on disk.
// After a failed write the process must exit.
func (replica *Replica) TakeBatch() []byte {
	if !replica.HasBatch() {
		return nil
	}
	return replica.encodeBatch(replica.startWrite())
}

// TakeSnapshot is TakeBatch, except that the record replaces all earlier ones, and that it returns nil
// only while a write is in flight.
func (replica *Replica) TakeSnapshot() []byte {
	if replica.inFlight != nil {
		return nil
	}
	replica.startWrite()
	snapshot := &batch{}
	for _, id := range sortKeys(replica.records) {
		snapshot.keys = append(snapshot.keys, replica.records[id])
	}
	for _, id := range sortKeys(replica.chains) {
		state := replica.chains[id]
		for _, certificate := range state.listCertificates() {
			snapshot.addCertificate(protocol.ChainCertificate{ChainID: id, Certificate: certificate})
		}
		snapshot.addMemory(id, state.memory.export())
	}
	return replica.encodeBatch(snapshot)
}

func (replica *Replica) startWrite() *batch {
	replica.inFlight, replica.pending = replica.pending, &batch{}
	for _, key := range replica.inFlight.keys {
		key.isDirty = false
	}
	return replica.inFlight
}

// HandleDurable reports that the record from the last TakeBatch or TakeSnapshot is on disk.
func (replica *Replica) HandleDurable(now time.Duration) {
	replica.now = now
	written := replica.inFlight
	if written == nil {
		panic("HandleDurable without a write in flight")
	}
	replica.inFlight, replica.hasWritten = nil, true
	for _, vote := range written.votes {
		replica.handleVoteDurable(vote.key, vote.entry)
	}
	for _, callback := range written.callbacks {
		callback()
	}
}
