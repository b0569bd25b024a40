package safety

import (
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/safety/lease"
)

// MaxEntries bounds the votes that a record retains. Older slots are closed by the high-water mark.
const MaxEntries = 32

// Entry is a vote that this replica has accepted, or knows to be issued.
type Entry struct {
	// AcceptRequest must not be changed.
	protocol.AcceptRequest
	// UserData belongs to the caller.
	UserData any

	// group is nil in an issued entry that this process has not accepted itself.
	group    *Group
	isIssued bool
	isLate   bool
	ballot   lease.Ballot
	// isHeld marks the replicas, this one included, whose incarnation in the group holds the vote durably.
	isHeld [protocol.MaxReplicas]bool
}

// IsIssued reports whether a majority is known to hold the vote durably, so that the slot can have no other.
func (e *Entry) IsIssued() bool { return e.isIssued }

// IsHeldBy reports whether the replica at index has acknowledged the vote.
func (e *Entry) IsHeldBy(index int) bool { return e.isHeld[index] }

// Record holds the rules that one replica applies to one key by itself: the high-water mark, the lock and the fenced
// rounds. The zero value has signed nothing.
type Record struct {
	state protocol.ProtectionState
	// entries are in the order of acceptance, with at most one per position.
	entries []*Entry
}

// NewRecord returns a record with state and no entry.
func NewRecord(state protocol.ProtectionState) *Record { return &Record{state: state} }

// GetState returns the high-water mark, the lock and the fenced rounds.
func (r *Record) GetState() protocol.ProtectionState { return r.state }

// Find returns the entry at position, or nil.
func (r *Record) Find(position chain.Position) *Entry {
	if position.Compare(r.state.HighWaterMark) > 0 {
		return nil
	}
	for _, entry := range slices.Backward(r.entries) {
		if entry.Position == position {
			return entry
		}
	}
	return nil
}

// Check decides on a request whose position has no entry.
func (r *Record) Check(request *protocol.AcceptRequest) Decision {
	if decision := r.checkSlot(request.Message); !decision.isAllowed {
		return decision
	}
	return r.checkLock(request)
}

func (r *Record) checkSlot(message chain.Message) Decision {
	switch {
	case message.Step == chain.StepSkip:
		// A skip has no content, so it conflicts with nothing, and a closed round may still need it.
	case r.state.FencedRounds.Covers(message.Height, message.Round):
		return refuse(protocol.OutcomeFencedRound)
	case message.Compare(r.state.HighWaterMark) <= 0:
		return refuse(protocol.OutcomeClosed)
	}
	return allowed
}

// checkLock is Tendermint's rule: a locked key prevotes another block only with a polka for it from the lock's round
// or later.
func (r *Record) checkLock(request *protocol.AcceptRequest) Decision {
	switch lock := r.state.Lock; {
	case request.Step != chain.StepPrevote || request.Block.IsNil():
	case r.state.FencedRounds.LockUnknown && r.state.FencedRounds.Height == request.Height:
		return refuse(protocol.OutcomeNilOnly)
	case lock.Height == request.Height && lock.Block != request.Block && request.ProofOfLockRound < lock.Round:
		return refuse(protocol.OutcomeLocked)
	}
	return allowed
}

// Add appends an entry for a position that has none, and raises the high-water mark and the lock.
func (r *Record) Add(request *protocol.AcceptRequest) *Entry {
	assertInvariant(r.Find(request.Position) == nil, "a slot has at most one entry")
	update := protocol.ProtectionState{HighWaterMark: request.Position}
	if request.Step == chain.StepPrecommit && !request.Block.IsNil() {
		update.Lock = protocol.Lock{Height: request.Height, Round: request.Round, Block: request.Block}
	}
	if request.Height > r.state.HighWaterMark.Height {
		// An entry that is not issued yet may have a request waiting, so only the limit removes it.
		r.removeEntries(func(entry *Entry) bool { return entry.isIssued && entry.Height < request.Height-1 })
	}
	r.merge(update)
	if len(r.entries) == MaxEntries {
		r.entries = slices.Delete(r.entries, 0, 1)
	}
	entry := &Entry{AcceptRequest: *request}
	r.entries = append(r.entries, entry)
	return entry
}

func (r *Record) addIssued(vote protocol.SignPayload) *Entry {
	entry := r.Add(&protocol.AcceptRequest{SignPayload: vote})
	entry.isIssued = true
	return entry
}

// removeEntries forgets the matching entries. Their slots stay closed.
func (r *Record) removeEntries(matches func(*Entry) bool) {
	r.entries = slices.DeleteFunc(r.entries, matches)
}

// merge raises the record to other. It accepts no message: two peers can hold votes that are each legal, but that
// together break the lock rule.
func (r *Record) merge(other protocol.ProtectionState) { r.state = r.state.Merge(other) }

// Decision is the result of a check. The zero value allows nothing.
type Decision struct {
	isAllowed bool
	// Refusal is the reason if the request is not allowed.
	Refusal protocol.Outcome
}

var allowed = Decision{isAllowed: true}

func refuse(refusal protocol.Outcome) Decision { return Decision{Refusal: refusal} }

// IsAllowed reports whether the request may be accepted.
func (d Decision) IsAllowed() bool { return d.isAllowed }
