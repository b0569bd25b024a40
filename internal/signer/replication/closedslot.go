package replication

import (
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/safety"
)

// closedSlot is the latest slot that a node has asked for although it is closed here. A replica that has restarted
// lacks the votes that it was signing, and a stock node that does not get its own again can halt the chain.
type closedSlot struct {
	position chain.Position
	waiters  []*request
	answers  [protocol.MaxReplicas]queryAnswer
}

type queryAnswer uint8

const (
	answerPending queryAnswer = iota
	answerHeld
	// answerOpen comes from a peer that can still accept the other's vote.
	answerOpen
	answerClosed
)

// queryClosedSlot asks the peers which vote they hold in the slot of request.
func (r *Replica) queryClosedSlot(request *request) {
	key := request.key
	if key.closedSlot.position != request.Position {
		r.refuseClosedSlot(key)
	}
	key.closedSlot = closedSlot{position: request.Position, waiters: addWaiter(key.closedSlot.waiters, request)}
	key.BeginQuery(request.Position)
	for _, peer := range r.peers {
		r.sendVote(peer, key, protocol.PeerVote{AcceptRequest: request.AcceptRequest, Query: true})
	}
	r.concludeQuery(key)
}

// answerQuery also completes a vote that the querying replica's predecessor had given to this replica alone.
func (r *Replica) answerQuery(peer *peer, key *keyState, entry *safety.Entry, query *protocol.PeerVote) {
	answer := protocol.PeerVote{AcceptRequest: query.AcceptRequest}
	switch {
	case entry == nil && query.Compare(key.GetHighWaterMark()) > 0:
		answer.Refusal = protocol.OutcomeExpired
	case entry == nil || isWithheldPrecommit(entry):
		answer.Refusal = protocol.OutcomeClosed
	default:
		r.forwardEntry(r.getOtherPeer(peer), key, entry)
		if !entry.IsIssued() && !entry.IsHeldBy(r.config.Index) {
			return // The acknowledgement follows the write.
		}
		answer.SignPayload = entry.SignPayload
		if key.isLockablePrevote(entry.Position) {
			// The StockNode of the query would state that this replica has checked the prevote against its lock.
			answer.AcceptRequest = entry.AcceptRequest
		}
		answer.Durable = true
		answer.Issued = entry.IsIssued()
		answer.Lock = key.getHighestLock(entry.Position)
	}
	r.sendVote(peer, key, answer)
}

func (r *Replica) handleQueryAnswer(key *keyState, sender safety.Sender, vote *protocol.PeerVote) {
	answer := &key.closedSlot.answers[sender.Index]
	switch {
	case vote.Durable && !vote.Issued &&
		key.lacksJustification(&protocol.AcceptRequest{SignPayload: vote.SignPayload}, key.closedSlot.waiters):
		*answer = answerHeld
	case vote.Durable:
		*answer = answerHeld
		if entry := key.NoteQueryAnswer(sender, vote); entry != nil {
			getSlot(entry).waiters = key.closedSlot.waiters
			key.closedSlot = closedSlot{}
			if !entry.IsIssued() {
				getSlot(entry).isJustified = true
				r.pending.addVote(key, entry)
			}
			r.releaseSignature(key, entry)
			return
		}
	case vote.Refusal == protocol.OutcomeExpired:
		*answer = answerOpen
	default:
		*answer = answerClosed
	}
	r.concludeQuery(key)
}

// concludeQueries ends those that wait for a peer which has died since.
func (r *Replica) concludeQueries() {
	for _, key := range r.activeKeys {
		if len(key.closedSlot.waiters) > 0 {
			r.concludeQuery(key)
		}
	}
}

// concludeQuery refuses the waiting requests once no further answer can issue a vote.
func (r *Replica) concludeQuery(key *keyState) {
	var isGiven [answerClosed + 1]bool
	for _, peer := range r.peers {
		if r.canSignWith(key.GetGroupAt(key.closedSlot.position.Height), peer) {
			isGiven[key.closedSlot.answers[peer.index]] = true
		}
	}
	if !isGiven[answerPending] && (!isGiven[answerHeld] || !isGiven[answerOpen]) {
		r.refuseClosedSlot(key)
	}
}

func (r *Replica) refuseClosedSlot(key *keyState) {
	for _, waiter := range key.closedSlot.waiters {
		r.refuseRequest(waiter, r.describeRefusal(waiter, protocol.OutcomeClosed))
	}
	key.closedSlot = closedSlot{}
}
