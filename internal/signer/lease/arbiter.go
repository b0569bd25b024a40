package lease

import (
	"maps"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
)

// How long the active node must be silent before another node's request is accepted.
const (
	// VoteTakeoverDelay applies to a vote for a block, which the active node would nearly always cast too.
	VoteTakeoverDelay     = 150 * time.Millisecond
	proposalTakeoverDelay = 500 * time.Millisecond
	// NilTakeoverDelay is CometBFT's default timeout_propose. A nil vote may only mean that its node is cut off.
	NilTakeoverDelay = 3 * time.Second
)

// maxNodeLockCount is far above the number of nodes of one key.
const maxNodeLockCount = 256

// Promotion makes Node the active one, because it had the block at Position where the active node voted nil.
type Promotion struct {
	Node     uint64         `json:"node,string"`
	Position chain.Position `json:"position"`
}

// Arbiter chooses the one node of a key whose requests are accepted at once. The votes of two nodes differ in their
// timestamps, so two active nodes would split slots. That choice affects only availability.
type Arbiter struct {
	activeNode uint64
	// activeTime is when the active node's last vote was accepted.
	activeTime time.Duration
	promotion  Promotion
	// laggingNode asked for nil at laggingHeight, where the key voted for a block.
	laggingNode   uint64
	laggingHeight int64
	// nodeLocks has the position of each node's last request to precommit a block.
	nodeLocks map[uint64]chain.Position
}

// NoteRequest takes every request of node, whatever its outcome.
func (a *Arbiter) NoteRequest(node uint64, message chain.Message) {
	if message.Step != chain.StepPrecommit || message.Block.IsNil() {
		return
	}
	if a.nodeLocks == nil {
		a.nodeLocks = map[uint64]chain.Position{}
	}
	maps.DeleteFunc(a.nodeLocks, func(_ uint64, lock chain.Position) bool { return lock.Height < message.Height })
	if len(a.nodeLocks) < maxNodeLockCount {
		a.nodeLocks[node] = message.Position
	}
}

// HasNodeLocked reports whether node is known to have locked a block at height, in round or later.
func (a *Arbiter) HasNodeLocked(node uint64, height int64, round int32) bool {
	lock := a.nodeLocks[node]
	return lock.Height == height && lock.Round >= round
}

// NoteAccepted makes node the active one.
func (a *Arbiter) NoteAccepted(now time.Duration, node uint64) {
	a.activeNode = node
	a.activeTime = now
}

// NoteSplit ends a race between two nodes. Both replicas choose the same one.
func (a *Arbiter) NoteSplit(first, second uint64) { a.activeNode = min(first, second) }

// NoteRepeat compares what node requested with the message that the slot already holds.
func (a *Arbiter) NoteRepeat(node uint64, requested, held chain.Message) {
	switch {
	case requested.Block.IsNil() && !held.Block.IsNil():
		a.laggingNode = node
		a.laggingHeight = held.Height
	case !requested.Block.IsNil() && held.Block.IsNil():
		a.promoteNode(Promotion{node, held.Position})
	}
}

func (a *Arbiter) promoteNode(promotion Promotion) {
	if promotion.Position.Compare(a.promotion.Position) > 0 {
		a.promotion = promotion
		a.activeNode = promotion.Node
	}
}

// GetTakeoverTime returns the time from which the request of node may be accepted.
func (a *Arbiter) GetTakeoverTime(node uint64, message chain.Message, arrival time.Duration) time.Duration {
	delay := VoteTakeoverDelay
	switch {
	case a.activeNode == 0 || a.activeNode == node:
		return arrival
	case message.Block.IsNil() || node == a.laggingNode && message.Height == a.laggingHeight:
		delay = NilTakeoverDelay
	case message.Step == chain.StepProposal:
		delay = proposalTakeoverDelay
	}
	return max(arrival, a.activeTime) + delay
}
