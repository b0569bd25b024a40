package lease

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
)

// RecentVoteCount is the number of slots that a resume can open again: one round, and the precommit before it.
const RecentVoteCount = 4

// Boundary closes every slot up to Mark.
type Boundary struct {
	Mark chain.Position `json:"mark,omitzero"`
	// Votes, in ascending position and followed by zero values, may still be signed. A stock node cannot skip a vote,
	// so a chain that needs one of these would otherwise stay halted.
	Votes [RecentVoteCount]chain.Message `json:"votes,omitzero"`
}

func (b Boundary) listVotes() []chain.Message {
	return slices.DeleteFunc(b.Votes[:], func(vote chain.Message) bool { return vote.Height == 0 })
}

// merge prefers the higher mark, and then more votes.
func (b Boundary) merge(other Boundary) Boundary {
	if b != other && cmp.Or(other.Mark.Compare(b.Mark), len(other.listVotes())-len(b.listVotes())) > 0 {
		return other
	}
	return b
}

// LogSummary is the end of one replica's record of a key.
type LogSummary struct {
	Boundary
	// IsIntact means that the log has no sign of a restore, and that it last held a lease on this machine.
	IsIntact bool `json:"intact,omitempty"`
}

// excludesRival reports whether the replica has accepted no other message in the slot of vote.
func (s LogSummary) excludesRival(vote chain.Message) bool {
	if slices.ContainsFunc(s.Votes[:], func(own chain.Message) bool { return own.Position == vote.Position }) {
		return slices.Contains(s.Votes[:], vote)
	}
	// A mark can come from a peer proof. The log then speaks only for the slots after a vote of its own.
	return s.Mark.Compare(vote.Position) < 0 ||
		s.IsIntact && s.Votes[0].Height > 0 && s.Votes[0].Compare(vote.Position) < 0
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
		return h.grantAfterHalt(*resume.Halt, h.getView().Height+Length)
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
	if h.MayObserveHalt() && halt.Shown.Compare(h.findHighestMark()) <= 0 {
		// If the grant is refused, the status still names the command that resumes the key.
		_ = h.grantAfterHalt(halt, h.getView().PresentHeight+Length)
	}
}

// MayObserveHalt reports whether ObserveHalt could grant a lease.
func (h *Holder) MayObserveHalt() bool {
	if h.charter.Epoch == 0 || h.terms.Stop.IsActive() || !h.view.IsValidator || h.IsLeased(h.view.Height+1) {
		return false
	}
	// Nobody states that no other copy runs. So the grant is only the rest of the lease from the key's last commit, in
	// which no copy can claim, and a mark above that commit shows that the lease was this cluster's.
	view := h.getView()
	ownsLastLease := view.PresentHeight > 0 && view.PresentHeight < h.findHighestMark().Height
	return ownsLastLease && newLeaseAfter(view.PresentHeight).Contains(view.Height+1) && h.hasIntactLogs()
}

func (h *Holder) hasIntactLogs() bool {
	// The records of an epoch whose lease has expired have been in memory since they were complete.
	return !h.terms.Held.isEmpty() ||
		h.isMajority(h.countReplicas(func(message Message) bool { return message.Log.IsIntact }))
}

func (h *Holder) listLogs() []LogSummary {
	logs := []LogSummary{h.replica.Log}
	for index, message := range h.listReplicas {
		if index != h.replica.Index && message.Terms.Held.isEmpty() {
			logs = append(logs, message.Log)
		}
	}
	return logs
}

func getLater(first, second chain.Position) chain.Position {
	return slices.MaxFunc([]chain.Position{first, second}, chain.Position.Compare)
}

func (h *Holder) findHighestMark() (mark chain.Position) {
	for _, log := range h.listLogs() {
		mark = getLater(mark, log.Mark)
	}
	return mark
}

// planBoundary closes what the key may have signed at height. It leaves a recorded vote above shown open if no live
// replica knows a rival, and a majority has accepted none, so that none was released.
func (h *Holder) planBoundary(height int64, shown chain.Position) Boundary {
	boundary, logs := Boundary{Mark: getLater(h.findHighestMark(), shown)}, h.listLogs()
	if !h.hasIntactLogs() {
		// No RPC shows a proposal, and a round can do without one.
		proposal := chain.Position{Height: height, Step: chain.StepProposal}
		if boundary.Mark.Height == height && boundary.Mark.Step == chain.StepPrecommit {
			proposal.Round = boundary.Mark.Round + 1
		}
		boundary.Mark = getLater(boundary.Mark, proposal)
	}
	var known, open []chain.Message
	for _, log := range logs {
		known = append(known, log.listVotes()...)
	}
	slices.SortFunc(known, func(first, second chain.Message) int { return first.Compare(second.Position) })
	known = slices.Compact(known)
	for _, vote := range known {
		isRival := func(other chain.Message) bool { return other.Position == vote.Position && other != vote }
		excluding := slices.DeleteFunc(slices.Clone(logs), func(log LogSummary) bool { return !log.excludesRival(vote) })
		if vote.Height == height && vote.Compare(shown) > 0 && !slices.ContainsFunc(known, isRival) &&
			h.isMajority(len(excluding)) {
			open = append(open, vote)
		}
	}
	copy(boundary.Votes[:], open[max(0, len(open)-RecentVoteCount):])
	return boundary
}

func (h *Holder) grantAfterHalt(halt Halt, lastHeight int64) error {
	view := h.getView()
	boundary := h.planBoundary(view.Height+1, halt.Shown)
	h.statedHeight = halt.Height
	switch {
	case h.terms.Stop.IsActive():
		return fmt.Errorf("%s; stop that signer, then resume without a height", describeStop(h.terms.Stop))
	case h.charter.Epoch == 0:
		return errors.New("no majority of replicas has agreed on a tag yet")
	case !view.IsKnown:
		return errors.New("no RPC shows the chain")
	case h.IsLeased(view.Height+1) && halt.Height <= view.Height+1:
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
	h.terms = h.terms.Merge(Terms{Held: Range{view.Height + 1, lastHeight}, Stop: stop, Boundary: boundary})
	return nil
}
