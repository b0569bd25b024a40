package replication

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/lease"
	"github.com/haltsafe/haltsafe/internal/signer/protection"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// keyState is all that a replica holds for one key.
type keyState struct {
	id protocol.KeyID
	durableState

	// Key, signer and chain are set while the key is active.
	protocol.Key
	signer Signer
	chain  *chainState

	// claims is the latest entry seen in this process. previous, which may be nil, and latest are its groups.
	claims           chain.ClaimEntry
	previous, latest *group
	// nonce is drawn after every process that a proof must account for has stopped signing.
	nonce    uint64
	takeOver bool
	// isRetirementUnwritten hides a new retirement until it is durable: a handover must not outlive it.
	isRetirementUnwritten bool

	nodes []*attachment
	// relayedReport stands in for the nodes' reports until one of them sends its own.
	relayedReport *protocol.Report
	// primaryHeight is the last height that a primary node has requested.
	primaryHeight int64
	missed        []protocol.MissedBlocks
	stockKeyState

	// isDirty and isChanged say that the key is listed in the pending batch and in changedKeys.
	isDirty, isChanged bool
}

// durableState is the part of keyState that the log holds.
type durableState struct {
	protection.Record[slot]
	// lastUnissued is the vote at the mark if an earlier process accepted it. It must not be
	// acknowledged again: the disk may come from a history in which the slot went to another vote.
	lastUnissued *protocol.Vote
	// initialized is false while nothing is known about the key's past.
	initialized bool
	restored    bool
	// missing is the position of a signature that a majority with this replica lacked, or zero (repair.go).
	missing chain.Position
	// imported means that the log is undamaged, but that another signer may have signed more.
	imported bool
	// logProcesses has the random numbers of the latest processes that ran on this log after the
	// import or the restore. The log covers every height of a claim that lists one of them.
	logProcesses []uint64
	// ownClaimSequence is that of the highest claim for its own cluster that this replica has signed.
	ownClaimSequence uint64
	// retiredBelow disables the groups of lower sequence numbers.
	retiredBelow uint64
	genesisHash  chain.Hash
	machines     protocol.Machines
	migration    protocol.Migration
	leaseStop    lease.Stop
}

// maxLogProcesses bounds the restarts between a migration's claim and the target's first vote that
// leave the target intact.
const maxLogProcesses = 64

type entry = protection.Entry[slot]

// getRecord returns the state of a key, and creates a restored one if there is none.
func (replica *Replica) getRecord(id protocol.KeyID) *keyState {
	key := replica.records[id]
	if key == nil {
		key = &keyState{id: id, durableState: durableState{restored: true}}
		replica.records[id] = key
	}
	return key
}

// findKey returns an active key, or nil.
func (replica *Replica) findKey(id protocol.KeyID) *keyState {
	if key := replica.records[id]; key != nil && key.isActive() {
		return key
	}
	return nil
}

func (key *keyState) isActive() bool { return key.chain != nil }

func (key *keyState) isRetired(group *group) bool { return group.getSequence() < key.retiredBelow }

func (key *keyState) getGroups() []*group {
	if key.previous == nil {
		return []*group{key.latest}
	}
	return []*group{key.previous, key.latest}
}

// findGroup returns the group of the claim with sequence, or nil.
func (key *keyState) findGroup(sequence uint64) *group {
	switch {
	case key.latest.getSequence() == sequence:
		return key.latest
	case key.previous != nil && key.previous.getSequence() == sequence:
		return key.previous
	}
	return nil
}

// getGroupAt returns the group of the claim in force at height.
func (key *keyState) getGroupAt(height int64) *group {
	if height < key.claims.EffectiveHeight && key.previous != nil {
		return key.previous
	}
	return key.latest
}

// getLastVote returns the vote that this or an earlier process has accepted at the mark, or nil.
func (key *keyState) getLastVote() *protocol.Vote {
	if entry := key.Find(key.Mark); entry != nil {
		vote := entry.Vote
		return &vote
	}
	if key.lastUnissued != nil && key.lastUnissued.Position == key.Mark {
		return key.lastUnissued
	}
	return nil
}

// renewNonce invalidates every proof that has begun so far.
func (replica *Replica) renewNonce(key *keyState) {
	var seed []byte
	for _, value := range []uint64{replica.config.Random, uint64(key.id), key.nonce} {
		seed = binary.BigEndian.AppendUint64(seed, value)
	}
	digest := sha256.Sum256(seed)
	key.nonce = binary.BigEndian.Uint64(digest[:]) | 1
}

func (replica *Replica) noteLogProcess(key *keyState) {
	if processes := key.logProcesses; (key.imported || key.restored) && !key.Stock && !slices.Contains(processes, replica.config.Random) {
		key.logProcesses = append(processes[max(0, len(processes)+1-maxLogProcesses):], replica.config.Random)
		replica.saveKey(key)
	}
}

func (replica *Replica) markRestored(key *keyState, detail string) {
	if !key.restored {
		key.restored = true
		replica.saveKey(key)
		replica.emitEvent(key, EventRestored, detail)
	}
}
