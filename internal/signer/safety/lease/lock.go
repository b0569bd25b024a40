package lease

import (
	"bytes"
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
)

// FingerprintSize is the length of the prefix by which a node's RPC names a vote's validator and block.
const FingerprintSize = 6

// Polka says that a node holds prevotes of over two thirds of the power for one block. The zero value is none.
type Polka struct {
	Position chain.Position
	Block    [FingerprintSize]byte
}

// Merge returns the later of two polkas.
func (p Polka) Merge(other Polka) Polka {
	if other.Position.Compare(p.Position) > 0 {
		return other
	}
	return p
}

// LocksPrevoteUpTo reports whether vote is a precommit for a block, and a prevote slot after it is at or below mark.
func LocksPrevoteUpTo(vote chain.Message, mark chain.Position) bool {
	// mark.Round-1 cannot overflow, unlike vote.Round+1.
	mark.Round--
	prevote := chain.Position{Height: vote.Height, Round: vote.Round, Step: chain.StepPrevote}
	return vote.Step == chain.StepPrecommit && !vote.Block.IsNil() && mark.Compare(prevote) >= 0
}

// NodeLocks has the last request to precommit a block on each of the connections that have made one most recently, the
// oldest first. A request counts only for its own connection: on the next one, the node may have lost its data.
type NodeLocks [8]NodeRequest

// findIndex returns that of the entry of node, or else of the oldest one with the lowest position.
func (l *NodeLocks) findIndex(node uint64) int {
	if index := slices.IndexFunc(l[:], func(lock NodeRequest) bool { return lock.Node == node }); index >= 0 {
		return index
	}
	return slices.Index(l[:], slices.MinFunc(l[:], func(first, second NodeRequest) int {
		return first.Position.Compare(second.Position)
	}))
}

// add also replaces an equal position, because each restart of a node repeats its request on a new connection.
func (l *NodeLocks) add(request NodeRequest) {
	if index := l.findIndex(request.Node); request.Position.Compare(l[index].Position) >= 0 {
		copy(l[index:], l[index+1:])
		l[len(l)-1] = request
	}
}

// merge replaces no equal position, because a peer may still list connections that have ended.
func (l *NodeLocks) merge(other NodeLocks) {
	for _, request := range other {
		if request.Position.Compare(l[l.findIndex(request.Node)].Position) > 0 {
			l.add(request)
		}
	}
}

// lockEvidence replaces the proof of lock, which privval does not carry.
type lockEvidence struct {
	nodeLocks NodeLocks
	polka     Polka
}

// GetNodeLocks returns the value for Message.NodeLocks.
func (e *lockEvidence) GetNodeLocks() NodeLocks { return e.nodeLocks }

// NoteRequest takes every request of node, whatever its outcome.
func (e *lockEvidence) NoteRequest(node uint64, message chain.Message) {
	if isConnectionID(node) && message.Step == chain.StepPrecommit && !message.Block.IsNil() {
		e.nodeLocks.add(NodeRequest{node, message.Position})
	}
}

// MayIgnoreLock reports whether node may prevote anything after the key's precommit for block in a round. Either it has
// locked before prevote too, and so applies the chain's rule itself, or a later polka shows that block was not decided.
func (e *lockEvidence) MayIgnoreLock(node uint64, prevote chain.Position, round int32, block chain.Hash) bool {
	height := prevote.Height
	if polka := e.polka; polka.Position.Height == height && polka.Position.Round > round &&
		!bytes.HasPrefix(block[:], polka.Block[:]) {
		return true
	}
	return slices.ContainsFunc(e.nodeLocks[:], func(lock NodeRequest) bool {
		return lock.Node == node && lock.Position.Height == height &&
			round <= lock.Position.Round && lock.Position.Round < prevote.Round
	})
}

// HasAttachmentLocked reports whether any connection of the attachment of node has asked to precommit a block at
// height, in round or later.
func (e *lockEvidence) HasAttachmentLocked(node uint64, height int64, round int32) bool {
	return slices.ContainsFunc(e.nodeLocks[:], func(lock NodeRequest) bool {
		return isSameAttachment(lock.Node, node) && lock.Position.Height == height && round <= lock.Position.Round
	})
}
