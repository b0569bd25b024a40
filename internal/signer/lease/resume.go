package lease

import (
	"errors"
	"fmt"

	"github.com/haltsafe/haltsafe/internal/chain"
)

// Boundary closes every slot up to Mark.
type Boundary struct {
	Mark chain.Position `json:"mark,omitzero"`
	// Last, unless it is zero, is the only message known at Mark, and may still be signed. A stock node cannot skip
	// a vote, so a chain that needs this one would otherwise stay halted.
	Last chain.Message `json:"last,omitzero"`
}

func (b Boundary) merge(other Boundary) Boundary {
	switch order := other.Mark.Compare(b.Mark); {
	case order > 0:
		return other
	case order == 0 && other.Last != b.Last:
		return Boundary{Mark: b.Mark}
	}
	return b
}

// LogSummary is the end of one replica's record of a key.
type LogSummary struct {
	Boundary
	// IsIntact means that the log has no sign of a restore, and that it last held a lease on this machine.
	IsIntact bool `json:"intact,omitempty"`
}

// Resume is an operator's statement about a key.
type Resume struct {
	// Halt is nil if the statement is only that no other signer has the key any more. That grants nothing.
	Halt *Halt `json:"halt,omitempty"`
}

// Halt states that a chain has no block above Height.
type Halt struct {
	// Height is zero for a chain without blocks.
	Height int64 `json:"height"`
	// Shown is the position of the key's highest vote that any RPC shows.
	Shown chain.Position `json:"shown,omitzero"`
}

// ResumeKey applies an operator's statement.
func (h *Holder) ResumeKey(resume Resume) error {
	if resume.Halt != nil {
		return h.grantAfterHalt(*resume.Halt)
	}
	if h.terms.Stop.IsActive() {
		// The other signer may have precommitted the next height before it was stopped.
		h.terms.Stop.ClearedHeight = max(h.terms.Stop.Height, h.getView().Height+1)
	}
	return nil
}

// ObserveHalt takes the height of a halt from a reference RPC, in place of an operator. It needs intact logs on a
// majority, which then hold every signature, and no vote on the network that contradicts them.
func (h *Holder) ObserveHalt(halt Halt) {
	if h.MayObserveHalt() && halt.Shown.Compare(h.mergeLogs().Mark) <= 0 {
		// If the grant is refused, the status still names the command that resumes the key.
		_ = h.grantAfterHalt(halt)
	}
}

// MayObserveHalt reports whether ObserveHalt could grant a lease.
func (h *Holder) MayObserveHalt() bool {
	if h.charter.Epoch == 0 || h.terms.Stop.IsActive() || !h.view.IsValidator || h.IsLeased(h.view.Height+1) {
		return false
	}
	// The records of an epoch whose lease has expired have been in memory since they were complete.
	return !h.terms.Held.isEmpty() ||
		h.isMajority(h.countReplicas(func(message Message) bool { return message.Log.IsIntact }))
}

func (h *Holder) mergeLogs() Boundary {
	merged := h.replica.Log.Boundary
	for _, message := range h.listReplicas {
		merged = merged.merge(message.Log.Boundary)
	}
	return merged
}

func (h *Holder) grantAfterHalt(halt Halt) error {
	view, boundary := h.getView(), h.mergeLogs()
	if halt.Shown.Compare(boundary.Mark) > 0 {
		boundary = Boundary{Mark: halt.Shown}
	}
	switch {
	case h.terms.Stop.IsActive():
		return fmt.Errorf("%s; stop that signer, then resume without a height", describeStop(h.terms.Stop))
	case h.charter.Epoch == 0:
		return errors.New("no majority of replicas has agreed on a tag yet")
	case !view.IsKnown:
		return errors.New("no RPC shows the chain")
	case h.IsLeased(view.Height + 1):
		h.terms.ResumedHeight = max(h.terms.ResumedHeight, view.Height+1)
		return nil
	case halt.Height != view.GetStatedHeight():
		return fmt.Errorf("the stated height is %d, but the RPCs show block %d", halt.Height, view.GetStatedHeight())
	case boundary.Mark.Height > view.Height+1:
		return fmt.Errorf("the key has signed %v, so the chain has a block above %d", boundary.Mark, halt.Height)
	case h.terms.Held.First > view.Height+1:
		return fmt.Errorf("the key has a lease from height %d; if the genesis has changed, restart all replicas",
			h.terms.Held.First)
	}
	// The next commit may hold a precommit of an earlier epoch.
	stop := h.terms.Stop.merge(Stop{ClearedHeight: view.Height + 1})
	h.terms = h.terms.Merge(Terms{
		Held: newLeaseAfter(view.Height), ResumedHeight: view.Height + 1, Stop: stop, Boundary: boundary,
	})
	return nil
}
