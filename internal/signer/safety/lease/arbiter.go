package lease

import (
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

// NodeRequest names a request of one node.
type NodeRequest struct {
	Node     uint64         `json:"node,string"`
	Position chain.Position `json:"position"`
}

// Arbiter chooses the one node of a key whose requests are accepted at once. The votes of two nodes differ in their
// timestamps, so two active nodes would split slots. That choice affects only availability.
type Arbiter struct {
	activeNode uint64
	// activeTime is when the active node's last vote was accepted.
	activeTime time.Duration
	promotion  NodeRequest
	// laggingNode asked for nil where the key voted for a block.
	laggingNode NodeRequest
	lastNilVote chain.Position
}

// NoteAccepted makes node the active one, unless it got the block of message late: its next vote may be nil.
func (a *Arbiter) NoteAccepted(now time.Duration, node uint64, message chain.Message) {
	if message.Block.IsNil() {
		a.lastNilVote = message.Position
	} else if isSameAttachment(node, a.laggingNode.Node) && message.Height == a.laggingNode.Position.Height {
		return
	}
	a.activeNode = node
	a.activeTime = now
}

// NoteSplit ends a race between two nodes. Both replicas choose the same one.
func (a *Arbiter) NoteSplit(first, second uint64) { a.activeNode = min(first, second) }

// NoteRepeat compares what node requested with the message that the slot already holds.
func (a *Arbiter) NoteRepeat(node uint64, requested, held chain.Message) {
	switch {
	case requested.Block.IsNil() && !held.Block.IsNil():
		a.noteLaggingNode(NodeRequest{node, held.Position})
	case !requested.Block.IsNil() && held.Block.IsNil():
		a.promoteNode(NodeRequest{node, held.Position})
	}
}

func (a *Arbiter) noteLaggingNode(request NodeRequest) {
	if request.Position.Compare(a.laggingNode.Position) > 0 {
		a.laggingNode = request
	}
}

func (a *Arbiter) promoteNode(promotion NodeRequest) {
	if promotion.Position.Compare(a.promotion.Position) > 0 {
		a.promotion = promotion
		a.activeNode = promotion.Node
	}
}

// hasLagged reports whether another node may have the block at height, even though node has become the active one.
func (a *Arbiter) hasLagged(node uint64, height int64) bool {
	lag := a.laggingNode
	return isSameAttachment(node, lag.Node) && height <= lag.Position.Height+Length &&
		lag.Position.Compare(a.lastNilVote) > 0
}

// GetTakeoverTime returns the time from which the request of node may be accepted.
func (a *Arbiter) GetTakeoverTime(node uint64, message chain.Message, arrival time.Duration) time.Duration {
	delay := VoteTakeoverDelay
	switch {
	case message.Block.IsNil() && a.hasLagged(node, message.Height):
		delay = NilTakeoverDelay
	case a.activeNode == 0 || isSameAttachment(a.activeNode, node):
		return arrival
	case message.Block.IsNil():
		delay = NilTakeoverDelay
	case message.Step == chain.StepProposal:
		delay = proposalTakeoverDelay
	}
	return max(arrival, a.activeTime) + delay
}
