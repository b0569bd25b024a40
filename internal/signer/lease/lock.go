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

// NodeLocks has the last request to precommit a block of each of the nodes that have made one most recently.
type NodeLocks [8]NodeRequest

func (l *NodeLocks) add(request NodeRequest) {
	index := slices.IndexFunc(l[:], func(lock NodeRequest) bool { return lock.Node == request.Node })
	if index < 0 {
		index = slices.Index(l[:], slices.MinFunc(l[:], func(first, second NodeRequest) int {
			return first.Position.Compare(second.Position)
		}))
	}
	if request.Position.Compare(l[index].Position) > 0 {
		l[index] = request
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
	if message.Step == chain.StepPrecommit && !message.Block.IsNil() {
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
	// Node zero stands for any vote that a resume or a peer proof has accepted.
	return node != 0 && slices.ContainsFunc(e.nodeLocks[:], func(lock NodeRequest) bool {
		return lock.Node == node && lock.Position.Height == height &&
			round <= lock.Position.Round && lock.Position.Round < prevote.Round
	})
}
