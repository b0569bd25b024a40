package replication

import (
	"fmt"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// notePeerLock takes the lock of a precommit that this replica may have missed, or refused in a split slot.
func (k *keyState) notePeerLock(lock protocol.Lock) {
	if lock.IsAbove(k.peerLock) && lock.Height <= k.GetHighWaterMark().Height && lock.Block.Validate() == nil {
		k.peerLock = lock
	}
}

// noteJoinLock takes the lock from a peer's reply, because a new epoch, unlike a peer proof, merges no records.
func (k *keyState) noteJoinLock(peerIndex int, lock protocol.Lock) {
	if k.Stock && !lock.Block.IsNil() && lock.Block.Validate() == nil {
		k.joinLocks[peerIndex] = lock
	}
}

// getStockLock includes the lock of a peer whose precommit has lost its slot, since that peer enforces it. A polka has
// preceded that precommit too, so a prevote for its block is safe.
func (k *keyState) getStockLock(position chain.Position) protocol.Lock {
	lock := k.GetProtectionState().Lock
	for _, peerLock := range append(k.joinLocks[:], k.peerLock) {
		if peerLock.Height == position.Height && peerLock.Round < position.Round && peerLock.IsAbove(lock) {
			lock = peerLock
		}
	}
	return lock
}

func (k *keyState) breaksLock(request *protocol.AcceptRequest, lock protocol.Lock) bool {
	return request.Step == chain.StepPrevote && lock.Height == request.Height && request.Round > 0 &&
		!lock.MatchesBlock(request.Block.Hash) &&
		!k.holder.MayIgnoreLock(request.StockNode, request.Position, lock.Round, lock.Block.Hash)
}

// hasMissedLock reports whether a peer has accepted a stock node's prevote without knowing this replica's lock. Every
// majority has a replica that knows it. A vote without a node is checked by mustWithhold instead.
func (k *keyState) hasMissedLock(request *protocol.AcceptRequest) bool {
	lock := k.GetProtectionState().Lock
	return k.Stock && request.StockNode != 0 && request.ProofOfLockRound < lock.Round && lock.Round < request.Round &&
		k.breaksLock(request, lock)
}

// getKnownLockRound returns the ProofOfLockRound of a stock request: the round of the lock that applyLock has
// considered, or -1.
func (q *request) getKnownLockRound() int32 {
	if lock := q.key.getStockLock(q.Position); q.Step == chain.StepPrevote && lock.Height == q.Height {
		return lock.Round
	}
	return -1
}

// lacksSubstitute reports whether the request breaks the lock, and must be refused in place of applyLock. A partial
// lock has no block ID. And a node that may still be locked asks for the same vote after its restart, so a substitute
// that cannot be delivered would close the slot for good.
func (q *request) lacksSubstitute() bool {
	lock := q.key.getStockLock(q.Position)
	return lock.Round < q.Round && q.key.breaksLock(&q.AcceptRequest, lock) &&
		(lock.IsPartial() || !q.ReachesPeerPort && q.mayNodeBeLocked(lock))
}

// mayNodeBeLocked is true for every node unless this process has accepted the precommit of lock from a node. Neither
// the log nor a migration says which nodes have asked for it.
func (q *request) mayNodeBeLocked(lock protocol.Lock) bool {
	precommit := q.key.FindEntry(chain.Position{Height: lock.Height, Round: lock.Round, Step: chain.StepPrecommit})
	return precommit == nil || precommit.StockNode == 0 ||
		q.key.holder.HasAttachmentLocked(q.StockNode, q.Height, lock.Round)
}

// describePartialLock returns nil unless the key's next vote is above committedHeight, and has broken a partial lock.
func (k *keyState) describePartialLock(committedHeight int64) *protocol.Fence {
	prevote := k.refusedPrevote
	lock := k.getStockLock(prevote)
	if !lock.IsPartial() || prevote.Height <= committedHeight || prevote.Compare(k.GetHighWaterMark()) <= 0 {
		return nil
	}
	return &protocol.Fence{
		Missing: fmt.Sprintf("a request to prevote the block that the key has precommitted in round %d, whose ID its "+
			"logs have lost", lock.Round),
		Remedy: "Connect the node to a peer that has that block, or restart the node that has precommitted it. If the " +
			"chain stays halted, confirm that no node has committed the block, and move the key to a key file with " +
			"`haltsafe key export`",
	}
}

// applyLock returns the message to sign. A node that may not ignore the key's lock gets a prevote for the locked block.
// A refusal would halt a chain that needs the vote, and up to v0.38 a polka for nil unlocks the other nodes.
func (q *request) applyLock() chain.Message {
	message, lock := q.Message, q.key.getStockLock(q.Position)
	if lock.Round < q.Round && q.key.breaksLock(&q.AcceptRequest, lock) {
		message.Block = lock.Block
		if burn := q.key.GetProtectionState().FencedRounds; burn.LockUnknown && burn.Height == q.Height {
			message.Block = chain.BlockID{}
		}
		message.Block.Time = q.Block.Time
	}
	return message
}
