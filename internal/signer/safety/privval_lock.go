package safety

import (
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/safety/lease"
)

// Privval carries no proof of lock. So after a precommit for a block, a CometBFT key prevotes only that block for the
// rest of the height, unless LockEvidence exempts the requesting node. spec/stocklock.pml models the rule.

// PeerLocks are the locks of precommits that this replica may have missed. They are volatile.
type PeerLocks struct {
	// Shown is the highest that a refusal or a split slot has shown.
	Shown protocol.Lock
	// Joined has, by replica index, the lock in the last reply to a Join.
	Joined [protocol.MaxReplicas]protocol.Lock
}

// NoteShown takes the lock of a refusal or a split slot, unless its height is above mark.
func (p *PeerLocks) NoteShown(lock protocol.Lock, mark chain.Position) {
	if lock.IsAbove(p.Shown) && lock.Height <= mark.Height && lock.Block.Validate() == nil {
		p.Shown = lock
	}
}

// NoteJoined takes the lock from a peer's reply, because a new epoch, unlike a peer proof, merges no records.
func (p *PeerLocks) NoteJoined(peerIndex int, lock protocol.Lock) {
	if !lock.Block.IsNil() && lock.Block.Validate() == nil {
		p.Joined[peerIndex] = lock
	}
}

// LockEvidence is what the nodes' requests and RPCs show in place of a proof of lock. lease.Holder implements it.
type LockEvidence interface {
	MayIgnoreLock(node uint64, prevote chain.Position, round int32, block chain.Hash) bool
	HasAttachmentLocked(node uint64, height int64, round int32) bool
}

// LockRule decides the prevotes of one CometBFT key.
type LockRule struct {
	State    protocol.ProtectionState
	Peers    *PeerLocks
	Evidence LockEvidence
}

// GetEarlierLock returns the lock that a new prevote at position must respect. It includes that of a peer whose
// precommit has lost its slot, since that peer enforces it. A polka has preceded that precommit too, so a prevote for
// its block is safe.
func (r LockRule) GetEarlierLock(position chain.Position) protocol.Lock {
	lock := r.State.Lock
	for _, peerLock := range append(r.Peers.Joined[:], r.Peers.Shown) {
		if peerLock.Height == position.Height && peerLock.Round < position.Round && peerLock.IsAbove(lock) {
			lock = peerLock
		}
	}
	return lock
}

// IsLockablePrevote reports whether position is a prevote slot that a lock can precede.
func IsLockablePrevote(position chain.Position) bool {
	return position.Step == chain.StepPrevote && position.Round > 0
}

// GetHighestLock returns the highest known lock at height. One of a later round counts against a recorded prevote,
// because it may have replaced an earlier one, and its polka shows that no other block was decided before.
func (r LockRule) GetHighestLock(height int64) (highest protocol.Lock) {
	for _, lock := range append(r.Peers.Joined[:], r.Peers.Shown, r.State.Lock) {
		if lock.Height == height && lock.IsAbove(highest) {
			highest = lock
		}
	}
	return highest
}

func conflictsWithLock(message chain.Message, lock protocol.Lock) bool {
	return IsLockablePrevote(message.Position) && lock.Height == message.Height && !lock.MatchesBlock(message.Block.Hash)
}

func (r LockRule) breaksLock(request *protocol.AcceptRequest, lock protocol.Lock) bool {
	return conflictsWithLock(request.Message, lock) &&
		!r.Evidence.MayIgnoreLock(request.StockNode, request.Position, lock.Round, lock.Block.Hash)
}

func (r LockRule) breaksEarlierLock(request *protocol.AcceptRequest, lock protocol.Lock) bool {
	return lock.Round < request.Round && r.breaksLock(request, lock)
}

// HasMissedLock reports whether a peer has accepted a node's prevote without knowing this replica's lock. Every
// majority has a replica that knows it. LacksJustification checks a vote without a node instead.
func (r LockRule) HasMissedLock(request *protocol.AcceptRequest) bool {
	lock := r.State.Lock
	return request.StockNode != 0 && request.ProofOfLockRound < lock.Round && r.breaksEarlierLock(request, lock)
}

// GetKnownLockRound returns the ProofOfLockRound of a request at position: the round of the lock that ApplyLock has
// considered, or -1.
func (r LockRule) GetKnownLockRound(position chain.Position) int32 {
	if lock := r.GetEarlierLock(position); position.Step == chain.StepPrevote && lock.Height == position.Height {
		return lock.Round
	}
	return -1
}

// ApplyLock returns the message to sign. A node that may not ignore the key's lock gets a prevote for the locked block.
// A refusal would halt a chain that needs the vote, and up to v0.38 a polka for nil unlocks the other nodes.
func (r LockRule) ApplyLock(request *protocol.AcceptRequest) chain.Message {
	message, lock := request.Message, r.GetEarlierLock(request.Position)
	if r.breaksEarlierLock(request, lock) {
		message.Block = lock.Block
		if burn := r.State.FencedRounds; burn.LockUnknown && burn.Height == request.Height {
			message.Block = chain.BlockID{}
		}
		message.Block.Time = request.Block.Time
	}
	return message
}

// LacksSubstitute reports whether request breaks the lock, and must be refused in place of ApplyLock. A partial lock
// has no block ID. And a node that may still be locked asks for the same vote after its restart, so a substitute that
// cannot be delivered to its peer port would close the slot for good.
//
// findEntry is KeyState.FindEntry. Any node may be locked unless this process has accepted the lock's precommit from a
// node: neither the log nor a migration says which nodes have asked for it.
func (r LockRule) LacksSubstitute(
	request *protocol.AcceptRequest, reachesPeerPort bool, findEntry func(chain.Position) *Entry,
) bool {
	lock := r.GetEarlierLock(request.Position)
	if !r.breaksEarlierLock(request, lock) {
		return false
	}
	precommit := findEntry(chain.Position{Height: lock.Height, Round: lock.Round, Step: chain.StepPrecommit})
	mayBeLocked := precommit == nil || precommit.StockNode == 0 ||
		r.Evidence.HasAttachmentLocked(request.StockNode, request.Height, lock.Round)
	return lock.IsPartial() || !reachesPeerPort && mayBeLocked
}

// LacksJustification reports whether the recorded vote conflicts with a lock that was not considered when it was
// accepted. A resume or a peer proof accepts such a vote without a lock check, and with StockNode zero.
func (r LockRule) LacksJustification(vote *protocol.AcceptRequest) bool {
	lock := r.GetHighestLock(vote.Height)
	return r.breaksLock(vote, lock) && (vote.StockNode == 0 || vote.ProofOfLockRound < lock.Round)
}

// IsJustifiedBy reports whether request asks for the block of vote, and comes from a node that may ignore the lock.
func (r LockRule) IsJustifiedBy(vote, request *protocol.AcceptRequest) bool {
	return request.Position == vote.Position && request.Block.Hash == vote.Block.Hash &&
		!r.breaksLock(request, r.GetHighestLock(vote.Height))
}

// IsUnissuedAgainstLock reports whether an export must withhold vote, which its destination would take as issued. It
// also applies a lock of a later round, which may have replaced an earlier one.
func IsUnissuedAgainstLock(vote lease.Vote, lock protocol.Lock) bool {
	return vote.Ballot != lease.BallotIssued && conflictsWithLock(vote.Message, lock)
}

// MayExportEarlierVote reports whether an export of state may carry vote, which is below the mark. An unissued
// precommit for a block may not, once the key may have prevoted in a later round without its lock.
func MayExportEarlierVote(vote lease.Vote, state protocol.ProtectionState) bool {
	isLate := vote.Ballot != lease.BallotIssued && lease.LocksPrevoteUpTo(vote.Message, state.HighWaterMark)
	return !isLate && !IsUnissuedAgainstLock(vote, state.Lock)
}
