package lease

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/haltsafe/haltsafe/internal/chain"
)

// ErrNodeVotesUnknown refuses a resume without Halt.CoversEveryNode.
var ErrNodeVotesUnknown = errors.New("the logs may lack a vote, so the key's nodes must show their votes first")

// ErrLogsIncomplete refuses a resume that could sign a slot again.
var ErrLogsIncomplete = errors.New("no majority of the logs is complete, so the key may have signed the halted height")

const incompleteLogsRemedy = "Start any replica that has its original disk. Otherwise the key signs only once the " +
	`chain commits without it: see "A halt after lost logs" in docs/operating/stock-cometbft.md`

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
	// ShownLock stands for the key's last precommit for a block that any RPC shows. The logs may have lost its lock.
	ShownLock Polka `json:"shown_lock,omitzero"`
	// CoversEveryNode means that each of the key's nodes has shown its votes. Only they reveal a silent rollback.
	CoversEveryNode bool `json:"covers_every_node,omitempty"`
}

// ResumeKey applies an operator's statement.
func (h *Holder) ResumeKey(resume Resume) error {
	if resume.Halt != nil {
		h.statedHeight = resume.Halt.Height
		return h.grantAfterHalt(*resume.Halt)
	}
	if h.terms.Stop.IsActive() {
		// The other signer may have precommitted the next height before it was stopped.
		h.terms.Stop.ClearedHeight = max(h.terms.Stop.Height, h.getView().Height+1)
	}
	return nil
}

// collectLogs returns the logs of the live replicas. One that ends below a vote on the network, such as that at shown,
// is not intact: it may only lag, but a silent rollback looks the same.
func (h *Holder) collectLogs(shown chain.Position) (all, intact Logs) {
	if !h.terms.Held.isEmpty() {
		// The records of an epoch whose lease has expired have been in memory since they were complete.
		own := Logs{Summaries: []LogSummary{{HighWaterMark: h.replica.Log.HighWaterMark}}, ReplicaCount: 1}
		return own, own
	}
	shown = getLater(shown, chain.Position{Height: h.getView().PresentHeight})
	return h.selectLogs(func(LogSummary) bool { return true }),
		h.selectLogs(func(log LogSummary) bool { return log.IsIntact && log.HighWaterMark.Compare(shown) >= 0 })
}

func (h *Holder) selectLogs(matches func(LogSummary) bool) Logs {
	logs, isPresentOrWitness := Logs{ReplicaCount: h.replica.Count}, h.replica.Witnesses
	for index, message := range h.listReplicas {
		if message.Terms.Held.isEmpty() && matches(message.Log) {
			logs.Summaries = append(logs.Summaries, message.Log)
			isPresentOrWitness[index] = true
		}
	}
	logs.HasWitness = slices.Contains(h.replica.Witnesses[:h.replica.Count], true)
	logs.HasOnlyKeyHolders = !logs.HasWitness
	logs.LacksKeyHolder = slices.Contains(isPresentOrWitness[:h.replica.Count], false)
	return logs
}

func (h *Holder) hasIntactLogs() bool {
	_, intact := h.collectLogs(chain.Position{})
	return intact.isMajority()
}

// hasCompleteLogs reports whether the live replicas hold every signature of the key, as far as anything shows. Each is
// in the logs of a majority, so one at shown or in a commit that a complete majority lacks reveals a rollback.
//
// A key that has arrived without a history can launch a chain: that has no block, and no log, node or claim floor shows
// a vote of the key. An activated or recovered key had logs, which may have held a vote of the first height.
func (h *Holder) hasCompleteLogs(shown chain.Position) bool {
	view := h.getView()
	firstPrevote := chain.Position{Height: view.Height + 1, Step: chain.StepPrevote}
	isFirstLaunch := view.IsKnown && !view.HasBlocks && !h.replica.IsActivated && !h.replica.Log.IsRecovering
	if isFirstLaunch && getLater(shown, h.findHighestMark()).Compare(firstPrevote) < 0 &&
		!h.replica.ClaimFloor.isAboveChain(view.Height) {
		return true
	}
	if !h.terms.Held.isEmpty() {
		return !h.replica.Log.IsRecovering
	}
	shown = getLater(shown, chain.Position{Height: max(view.PresentHeight, h.terms.Stop.Height)})
	complete := h.selectLogs(LogSummary.isComplete)
	return complete.isMajority() && complete.findHighestMark().Compare(shown) >= 0
}

// WithdrawRefusedResume replaces the advice of fence if that is a resume which the logs do not allow.
func (h *Holder) WithdrawRefusedResume(fence *Fence) {
	if strings.Contains(fence.Command, "--height") && !h.hasCompleteLogs(chain.Position{}) {
		fence.Command = ""
		fence.Remedy = fmt.Sprintf("On a live chain, that takes up to about %d blocks. A resume is refused, because %v. %s",
			h.getClaimLength(), ErrLogsIncomplete, incompleteLogsRemedy)
	}
}

func (h *Holder) findHighestMark() chain.Position {
	all, _ := h.collectLogs(chain.Position{})
	return all.findHighestMark()
}

// isEpochDurable reports whether a majority has stored the epoch's number, so that any later one will be higher.
func (h *Holder) isEpochDurable() bool {
	return h.isMajority(h.countReplicas(func(message Message) bool {
		return message.HasMajority && message.EpochConfig.Epoch == h.epochConfig.Epoch
	}))
}

func (h *Holder) grantAfterHalt(halt Halt) error {
	view := h.getView()
	all, intact := h.collectLogs(halt.Shown)
	boundary, hasGap := planBoundary(all, intact, view.Height+1, halt.Shown)
	switch {
	case h.terms.Stop.IsActive():
		return fmt.Errorf("%s; stop that signer, then resume without a height", describeStop(h.terms.Stop))
	case !h.isEpochDurable():
		return errors.New("no majority of replicas has agreed on a tag yet")
	case !view.IsKnown:
		return errors.New("no RPC shows the chain")
	case h.IsLeased(view.Height+1) && halt.Height <= view.Height+1:
		return nil
	case halt.Height != view.GetStatedHeight():
		return fmt.Errorf("the stated height is %d, but the RPCs show block %d", halt.Height, view.GetStatedHeight())
	case boundary.HighWaterMark.Height > view.Height+1:
		return fmt.Errorf("the key has signed %v, so the chain has a block above %d", boundary.HighWaterMark, halt.Height)
	case h.terms.Held.First > view.Height+1:
		return fmt.Errorf("the key has a lease from height %d; if the genesis has changed, restart all replicas",
			h.terms.Held.First)
	case (hasGap || !intact.isMajority()) && len(all.Summaries) < h.replica.Count:
		return errors.New("the running replicas' logs may lack a vote: start or replace the absent replica first")
	case !h.hasCompleteLogs(halt.Shown):
		return fmt.Errorf("%w. %s", ErrLogsIncomplete, incompleteLogsRemedy)
	case !halt.CoversEveryNode:
		h.freedHeight = view.Height + 1
		return ErrNodeVotesUnknown
	}
	if halt.ShownLock.Position.Height == view.Height+1 {
		boundary.ShownLock = halt.ShownLock
	}
	// The next commit may hold a precommit of an earlier epoch.
	stop := h.terms.Stop.merge(Stop{ClearedHeight: view.Height + 1})
	held := newLeaseAfter(view.Height)
	h.terms = h.terms.Merge(Terms{Held: held, ResumedLeaseEnd: held.Last, Stop: stop, Boundary: boundary})
	return nil
}
