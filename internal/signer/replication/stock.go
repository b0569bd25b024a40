package replication

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/safety"
	"github.com/haltsafe/haltsafe/internal/signer/safety/lease"
)

// stockPolicy serves unmodified CometBFT nodes, one at a time, under a lease.
type stockPolicy struct{ *Replica }

func (r stockPolicy) startKey(key *keyState) { r.advanceLease(key) }

// validateRequest checks the extension. Its bytes are signed as they are, so
// they must be nothing but the canonical extension of this very slot.
func (stockPolicy) validateRequest(request *request) error {
	if request.Step == chain.StepSkip {
		return fmt.Errorf("request %v is a skip, which a stock chain does not have", request.Position)
	}
	request.Needs = protocol.Ranks{}
	request.key.holder.NoteRequest(request.StockNode, request.Message)
	return cmp.Or(validateExtension(request), request.checkStopHeight())
}

func (q *request) checkStopHeight() error {
	if stop := q.key.stopHeight; stop.Excludes(q.Height) {
		return fmt.Errorf("the key's stop height is %d", stop.Height)
	}
	return nil
}

// admitRequest applies the lease, and the choice of the active node, to a request that a member could accept.
// With false it has answered or deferred the request.
func (r stockPolicy) admitRequest(request *request) bool {
	// A deferred request may be older than the stop height.
	if err := request.checkStopHeight(); err != nil {
		r.refuseRequest(request, protocol.VoteReply{Outcome: protocol.OutcomeRefused, Reason: err.Error()})
		return false
	}
	holder := r.refreshHolder(request.key)
	lockRule := request.key.getLockRule()
	switch decision := holder.DecideRequest(lockRule.ApplyLock(&request.AcceptRequest)); {
	case decision.Verdict == lease.VerdictHold:
		r.refuseRequest(request, protocol.VoteReply{Outcome: protocol.OutcomeFenced, Reason: decision.Reason})
	case decision.Verdict != lease.VerdictSign:
		r.refuseRequest(request, protocol.VoteReply{Outcome: protocol.OutcomeRefused, Reason: decision.Reason})
	case lockRule.LacksSubstitute(&request.AcceptRequest, request.ReachesPeerPort, request.key.FindEntry):
		request.key.refusedPrevote = request.Position
		r.refuseRequest(request,
			protocol.VoteReply{Outcome: protocol.OutcomeRefused, Reason: "the key has precommitted another block"})
	case r.now < request.getTakeoverTime() && !decision.IsUntagged:
		r.deferRequest(request)
	default:
		request.Message, request.ProofOfLockRound = decision.Message, lockRule.GetKnownLockRound(request.Position)
		return true
	}
	return false
}

// handleClosedSlot keeps a stock node asking for a slot at the mark's height, which a resume can open again.
func (r stockPolicy) handleClosedSlot(request *request) {
	if request.Height == request.key.GetHighWaterMark().Height {
		if decision := r.refreshHolder(request.key).DecideRequest(request.Message); decision.Verdict == lease.VerdictHold {
			r.refuseRequest(request, protocol.VoteReply{Outcome: protocol.OutcomeFenced, Reason: decision.Reason})
			return
		}
	}
	r.queryClosedSlot(request)
}

func (stockPolicy) reportsRival() bool { return false }

// isAbandoned ends the wait of a stock node, which sends no skip and blocks until it has an answer, once every live
// peer has refused. The entry stays, so a replica that returns can still decide the slot.
func (r stockPolicy) isAbandoned(key *keyState, _ *safety.Entry, refusalCount int) bool {
	return refusalCount > 0 && refusalCount >= r.countLiveMembers(key.GetLatestGroup())-1
}

// hasUndecidedSlot reports whether one member is down, and the other has refused the vote at the mark of a stock key.
// It omits a prevote after a lock: a new epoch might choose one that breaks the lock, and must then withhold it.
func (r *Replica) hasUndecidedSlot(key *keyState) bool {
	entry := key.FindEntry(key.GetHighWaterMark())
	return entry != nil && !entry.IsIssued() && entry.UserData != nil && entry.Step != chain.StepProposal &&
		r.countLiveMembers(key.GetLatestGroup()) == r.config.Count-1 && r.isLost(key, entry) &&
		key.getHighestLock(entry.Position).Height == 0
}

// getTakeoverTime returns the time from which a stock request may be accepted.
func (q *request) getTakeoverTime() time.Duration {
	message := q.Message
	if q.key.getLockRule().ApplyLock(&q.AcceptRequest) != message {
		// The node lacks the lock, so it waits as one that lacks the block.
		message.Block = chain.BlockID{}
	}
	return q.key.holder.GetTakeoverTime(q.StockNode, message, q.arrival)
}

func (r stockPolicy) noteAccepted(key *keyState, entry *safety.Entry) {
	key.holder.NoteAccepted(r.now, entry.StockNode, entry.Message)
	key.holder.NoteRequest(entry.StockNode, entry.Message)
}

func (stockPolicy) noteSplit(key *keyState, own, other *protocol.AcceptRequest) {
	key.holder.NoteSplit(own.StockNode, other.StockNode)
	if other.Step == chain.StepPrecommit && !other.Block.IsNil() {
		lock := protocol.Lock{Height: other.Height, Round: other.Round, Block: other.Block}
		key.peerLocks.NoteShown(lock, key.GetHighWaterMark())
	}
}

func (stockPolicy) noteRepeat(request *request, entry *safety.Entry) {
	request.key.holder.NoteRepeat(request.StockNode, request.Message, entry.Message)
}

func (r stockPolicy) deferRequest(request *request) {
	key := request.key
	if slices.ContainsFunc(key.deferred, request.isSameAs) {
		return
	}
	key.deferred = append(key.deferred[max(0, len(key.deferred)-maxWaiters+1):], request)
	if takeoverTime := request.getTakeoverTime(); r.nextTakeover == 0 || takeoverTime < r.nextTakeover {
		r.nextTakeover = takeoverTime
	}
}

// retryDeferred answers the passive requests whose slot the active node has reached, accepts one whose
// time has come, and defers the rest again.
func (r *Replica) retryDeferred(key *keyState) {
	deferred := key.deferred
	key.deferred = nil
	for _, request := range deferred {
		r.processRequest(request)
	}
}

// mayLoseTie reports whether a key holder may have logged a rival of entry, or a closed tie, that lease.Logs.ChooseVote
// does not rank below it. Only with a witness does the first key holder's vote, or a replicated one, always win.
func (r *Replica) mayLoseTie(entry *safety.Entry) bool {
	witnesses := r.config.Witnesses[:r.config.Count]
	if slices.Contains(witnesses, true) {
		return !entry.GetBallot().IsReplicated() && !entry.IsHeldBy(slices.Index(witnesses, false))
	}
	return slices.ContainsFunc(r.peers, func(peer *peer) bool { return !entry.IsHeldBy(peer.index) })
}

type writeState uint8

const (
	writeNotStarted writeState = iota
	writeInFlight
	writeDurable
)

// prepareRelease reports whether the logs show, without that of any one peer, that the issued entry has won
// its slot. Otherwise it logs that, and the signature is released after the write. See lease.Logs.ChooseVote.
func (r stockPolicy) prepareRelease(key *keyState, entry *safety.Entry) bool {
	slot := getSlot(entry)
	if !entry.IsHeldBy(r.config.Index) || !r.mayLoseTie(entry) || slot.issueWrite == writeDurable {
		return true
	}
	if slot.issueWrite == writeNotStarted {
		slot.issueWrite = writeInFlight
		r.pending.isRequired = true
		r.runWhenDurable(func() {
			slot.issueWrite = writeDurable
			r.releaseSignature(key, entry)
		})
	}
	return false
}
