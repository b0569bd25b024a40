// Package lease decides when a key of an unmodified CometBFT chain may sign. It performs no I/O.
//
// Such a chain has no custody claims, but a node adopts the timestamp that its signer returns, and a commit holds
// one precommit per key. Each copy of a signer puts its own tag into its timestamps, so the commits record which
// copy holds the key. docs/design/cometbft-lease.md states the rules, and spec/lease.pml models them.
package lease

import (
	"cmp"

	"github.com/haltsafe/haltsafe/internal/chain"
)

const (
	// Length is the number of heights by which a lease outlasts a committed precommit, or a resume.
	Length = 10
	// WindowSize is the number of recent commits that an Observation needs for every decision.
	WindowSize = Length + 1
	// tagCount is one millisecond in nanoseconds: the most by which a tag delays a timestamp.
	tagCount = 1_000_000
)

// Epoch names the replica processes that agreed on one tag, and their successors by peer proof. It is never
// stored, so no restored or cloned disk can continue it. Zero is no epoch.
type Epoch uint64

func (e Epoch) getTag() int64 { return int64(e % tagCount) }

// getTagDistance returns the nanoseconds from timestamp to the next one with the epoch's tag.
func (e Epoch) getTagDistance(timestamp int64) int64 {
	return (e.getTag() - timestamp%tagCount + tagCount) % tagCount
}

// stampMessage leaves a proposal unchanged, because a node takes only its signature from the response.
func (e Epoch) stampMessage(message chain.Message) chain.Message {
	if message.Step != chain.StepProposal {
		message.Block.Time += e.getTagDistance(message.Block.Time)
	}
	return message
}

// Range is an inclusive range of heights. The zero value is empty.
type Range struct {
	First int64 `json:"first"`
	Last  int64 `json:"last"`
}

func (r Range) isEmpty() bool { return r.Last == 0 }

// Contains reports whether height, which is positive, is in the range.
func (r Range) Contains(height int64) bool { return r.First <= height && height <= r.Last }

// merge returns the union, or the higher range if a gap separates the two.
func (r Range) merge(other Range) Range {
	switch {
	case r.isEmpty() || other.First > r.Last+1:
		return other
	case other.isEmpty() || r.First > other.Last+1:
		return r
	}
	return Range{min(r.First, other.First), max(r.Last, other.Last)}
}

func newLeaseAfter(height int64) Range { return Range{height + 1, height + Length} }

// Stop records that another signer has used the key. It outlives epochs and restarts.
type Stop struct {
	// Height is that of the last commit with another signer's precommit.
	Height int64 `json:"height,omitempty"`
	// ClearedHeight is the height up to which the operator has accounted for such precommits.
	ClearedHeight int64 `json:"cleared_height,omitempty"`
}

// IsActive reports whether the key must not sign.
func (s Stop) IsActive() bool { return s.Height > s.ClearedHeight }

func (s Stop) merge(other Stop) Stop {
	return Stop{max(s.Height, other.Height), max(s.ClearedHeight, other.ClearedHeight)}
}

// Terms is what the replicas of one epoch know about its right to sign.
type Terms struct {
	// Held has the heights at which the epoch may sign any message.
	Held Range `json:"held,omitzero"`
	// Absent is the latest run of commits that have the key as a validator, and at most an election vote of it.
	Absent Range `json:"absent,omitzero"`
	// Election is zero while the epoch's own precommit is the latest.
	Election Election `json:"election,omitzero"`
	// LastPrecommit is the last commit with any precommit of the key, by any copy.
	LastPrecommit ElectionCommit `json:"last_precommit,omitzero"`
	// TaggedHeight is that of the last commit with the epoch's own tagged precommit, or its winning nonce claim.
	TaggedHeight int64 `json:"tagged_height,omitempty"`
	// IncumbentHeight is that of the last such commit that has made the epoch the incumbent.
	IncumbentHeight int64 `json:"incumbent_height,omitempty"`
	// ResumedLeaseEnd is the last height of the lease of an operator's last resume.
	ResumedLeaseEnd int64 `json:"resumed_lease_end,omitempty"`
	// InheritedTag, if not zero, is the epoch whose tag came with a Transfer.
	InheritedTag Epoch `json:"inherited_tag,omitempty"`
	// IsGenerated means that the tag began with the key's generation.
	IsGenerated bool `json:"generated,omitempty"`
	// FirstLeaseEnd is the last height of a generated key's first lease, or zero until an RPC has shown the chain.
	FirstLeaseEnd int64 `json:"first_lease_end,omitempty"`
	Stop          Stop  `json:"stop,omitzero"`
	// Boundary is that of the last resume.
	Boundary Boundary `json:"boundary,omitzero"`
}

// Merge combines what two replicas of one epoch know. A stop voids every lease from before it.
func (t Terms) Merge(other Terms) Terms {
	merged := Terms{
		Absent:        t.Absent.merge(other.Absent),
		TaggedHeight:  max(t.TaggedHeight, other.TaggedHeight),
		InheritedTag:  max(t.InheritedTag, other.InheritedTag),
		IsGenerated:   t.IsGenerated || other.IsGenerated,
		FirstLeaseEnd: min(cmp.Or(t.FirstLeaseEnd, other.FirstLeaseEnd), cmp.Or(other.FirstLeaseEnd, t.FirstLeaseEnd)),
		Stop:          t.Stop.merge(other.Stop),
		Boundary:      t.Boundary.merge(other.Boundary),

		LastPrecommit:   t.LastPrecommit,
		IncumbentHeight: max(t.IncumbentHeight, other.IncumbentHeight),
		ResumedLeaseEnd: max(t.ResumedLeaseEnd, other.ResumedLeaseEnd),
	}
	if other.LastPrecommit.Height > t.LastPrecommit.Height {
		merged.LastPrecommit = other.LastPrecommit
	}
	if merged.Absent.Last > merged.TaggedHeight {
		merged.Election = t.Election.merge(other.Election)
	}
	for _, terms := range []Terms{t, other} {
		isSecondFirstLease := terms.FirstLeaseEnd > merged.FirstLeaseEnd && terms.Held.Last == terms.FirstLeaseEnd
		if terms.Stop.Height == merged.Stop.Height && !merged.Stop.IsActive() && !isSecondFirstLease {
			merged.Held = merged.Held.merge(terms.Held)
		}
	}
	return merged
}

// ownsCommit reports whether the commit of height is that of the epoch's claim, or within its lease. The epoch then
// reads that commit itself.
func (t Terms) ownsCommit(height int64) bool {
	return t.Held.Contains(height) || t.Held.Contains(height+2)
}

// isUnbounded reports whether a generated key's first lease still waits for the first height that an RPC shows.
func (t Terms) isUnbounded() bool { return t.IsGenerated && t.FirstLeaseEnd == 0 && t.Stop.Height == 0 }

// ClaimFloor keeps the copies of a key from claiming within a lease that no commit shows: a generated key's first,
// that of a resume, or the heights up to an imported mark. It is part of the configuration, and so of every backup. The
// zero value allows any claim.
type ClaimFloor struct {
	// Revision counts the times that the administrator has made the floor pending again or, up to 0.4.0, lowered it.
	Revision uint64 `json:"revision,omitempty"`
	// IsPending means that the key was generated, and that the end of its first lease is not known; or that it was
	// recovered from a home that names no block of its chain.
	IsPending bool `json:"pending,omitempty"`
	// Height is the lowest at which the key may claim.
	Height int64 `json:"height,omitempty"`
}

// NewClaimFloor returns the floor for a lease that ends at lastHeight, whose precommit there would extend it.
func NewClaimFloor(lastHeight int64) ClaimFloor { return ClaimFloor{Height: lastHeight + 2} }

// GetRank orders the floors of one key. A pending one is the earliest.
func (f ClaimFloor) GetRank() uint64 { return CombineRank(f.Revision, f.Height) }

// CombineRank returns a number that orders registry entries by revision, and then by height.
func CombineRank(revision uint64, height int64) uint64 {
	const heightBits = 48
	return revision<<heightBits | uint64(min(height, 1<<heightBits-1))
}

// isAboveChain reports whether the floor is too high for any lease that began on a chain which ends at height.
func (f ClaimFloor) isAboveChain(height int64) bool {
	return f.Height > NewClaimFloor(height+Length).Height
}

func (f ClaimFloor) allows(height int64) bool { return !f.IsPending && height >= f.Height }
