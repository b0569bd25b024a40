// Package protection holds the rules that one replica applies to one key: the high-water mark, the
// lock rule and burns. It knows nothing about other replicas, and performs no I/O.
package protection

import (
	"fmt"
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// MaxEntries bounds the votes that a record retains. Older slots are closed by the mark.
const MaxEntries = 32

// Entry is a vote that this replica has accepted, with the caller's state for its slot.
type Entry[State any] struct {
	protocol.Vote
	// Issued means that a majority is known to hold the vote durably, so the slot can have no other.
	Issued bool
	State  State
}

// Record is a key's protection state on one replica. The zero value has signed nothing.
type Record[State any] struct {
	protocol.History
	// Entries are in the order of acceptance, with at most one per position.
	Entries []*Entry[State]
}

// Find returns the entry at position, or nil.
func (record *Record[State]) Find(position chain.Position) *Entry[State] {
	for _, entry := range slices.Backward(record.Entries) {
		if entry.Position == position {
			return entry
		}
	}
	return nil
}

// Check decides on a message whose position has no entry. It returns zero if Accept may follow, and
// the refusal otherwise. A stock node sends no proof of lock, so the lock rule does not apply to it.
func (record *Record[State]) Check(message chain.Message, proofOfLockRound int32, stock bool) protocol.Outcome {
	switch {
	case message.Step == chain.StepSkip:
		// A skip has no content, so it conflicts with nothing, and a closed round may still need it.
		return 0
	case record.Burn.Covers(message.Height, message.Round):
		return protocol.OutcomeBurned
	case message.Compare(record.Mark) <= 0:
		return protocol.OutcomeClosed
	case stock || message.Step != chain.StepPrevote || message.Block.IsNil():
		return 0
	case record.Burn.LockUnknown && record.Burn.Height == message.Height:
		return protocol.OutcomeNilOnly
	case violatesLock(record.Lock, message, proofOfLockRound):
		return protocol.OutcomeLocked
	}
	return 0
}

// violatesLock is Tendermint's rule: a locked key prevotes another block only with a polka for it
// from the lock's round or later.
func violatesLock(lock protocol.Lock, prevote chain.Message, proofOfLockRound int32) bool {
	return lock.Height == prevote.Height && lock.Block != prevote.Block && proofOfLockRound < lock.Round
}

// Accept adds a vote that Check has allowed, and raises the mark and the lock.
func (record *Record[State]) Accept(vote protocol.Vote) *Entry[State] {
	if record.Find(vote.Position) != nil {
		panic(fmt.Sprintf("second entry for position %v", vote.Position))
	}
	update := protocol.History{Mark: vote.Position}
	if vote.Step == chain.StepPrecommit && !vote.Block.IsNil() {
		update.Lock = protocol.Lock{Height: vote.Height, Round: vote.Round, Block: vote.Block}
	}
	record.Merge(update)
	// An entry that is not issued yet may have a request waiting, so only the limit removes it.
	record.RemoveEntries(func(entry *Entry[State]) bool { return entry.Issued && entry.Height < vote.Height-1 })
	if len(record.Entries) == MaxEntries {
		record.Entries = slices.Delete(record.Entries, 0, 1)
	}
	entry := &Entry[State]{Vote: vote}
	record.Entries = append(record.Entries, entry)
	return entry
}

// RemoveEntries forgets the matching entries. Their slots stay closed.
func (record *Record[State]) RemoveEntries(matches func(*Entry[State]) bool) {
	record.Entries = slices.DeleteFunc(record.Entries, matches)
}

// Merge raises the record to history. It accepts no message: two peers can hold votes that are each
// legal, but that together break the lock rule.
func (record *Record[State]) Merge(history protocol.History) {
	record.History = record.History.Merge(history)
}

// ApplyHaltProof burns the rounds in which an earlier incarnation may have signed, given that the
// chain had not left (height, round) when this one started. That incarnation may also have locked.
func (record *Record[State]) ApplyHaltProof(height int64, round int32) {
	record.Merge(protocol.History{Burn: protocol.Burn{Height: height, Round: round + 1, LockUnknown: true}})
}

// ApplyLockProof adopts the proven lock and allows non-nil prevotes again. It reports whether the
// proof covers every round in which an earlier incarnation can have locked: those before the last
// burned round, which had no polka when the halt proof was attested.
func (record *Record[State]) ApplyLockProof(proof protocol.LockProof) bool {
	burn := record.Burn
	if !burn.LockUnknown || burn.Height != proof.Height || proof.Round < burn.Round-1 {
		return false
	}
	if proof.Lock.Height == proof.Height {
		record.Merge(protocol.History{Lock: proof.Lock})
	}
	record.Burn.LockUnknown = false
	return true
}
