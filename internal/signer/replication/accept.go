package replication

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/safety"
)

const (
	// maxWaiters bounds the requests that wait for one slot, or for one key's certificates. The oldest is dropped.
	maxWaiters = 2 * MaxNodesPerKey
	// forwardInterval is the least time between two forwards of one vote. Nodes repeat unanswered requests.
	forwardInterval = 100 * time.Millisecond
)

// request is a node's VoteRequest with its origin.
type request struct {
	protocol.VoteRequest
	key        *keyState
	connection ConnectionID
	arrival    time.Duration
	// extensionTask signs ExtensionSignBytes.
	extensionTask *SignatureTask
}

func (q *request) isSameAs(other *request) bool {
	return q.connection == other.connection && q.ID == other.ID
}

// addWaiter appends added to waiters, in place of an earlier copy.
func addWaiter(waiters []*request, added *request) []*request {
	waiters = slices.DeleteFunc(waiters, added.isSameAs)
	return append(waiters[max(0, len(waiters)-maxWaiters+1):], added)
}

// slot is a key holder's state of an entry that a node has asked for.
type slot struct {
	// refusedBy has the incarnations of the peers that will not accept the vote.
	refusedBy protocol.IncarnationVector
	// nextForward is the time from which another request forwards the vote again.
	nextForward time.Duration
	waiters     []*request
	task        *SignatureTask
	issueWrite  writeState
	// isJustified means that an acknowledgement has shown that a stock prevote has passed the lock check, or that a
	// late precommit has a majority without this replica.
	isJustified bool
	// isRefusedForLock means that refuseWithheld has answered a request.
	isRefusedForLock bool
}

func getSlot(entry *safety.Entry) *slot {
	if entry.UserData == nil {
		entry.UserData = &slot{}
	}
	return entry.UserData.(*slot)
}

func (r *Replica) handleRequest(node *subscription, voteRequest *protocol.VoteRequest) {
	request := &request{VoteRequest: *voteRequest, key: node.key, connection: node.connection, arrival: r.now}
	if err := validateRequest(request); err != nil {
		r.refuseRequest(request, protocol.VoteReply{Outcome: protocol.OutcomeRefused, Reason: err.Error()})
		return
	}
	if len(request.ExtensionSignBytes) > 0 && !node.key.Stock {
		r.signExtension(request)
		return
	}
	node.key.misses.noteRequest(request.Message)
	node.progress.history.observeRequest(r.now, request.Message, &node.key.misses.times)
	if node.isNode && !node.isStandby {
		r.notePrimaryRequest(node.key, min(request.Height, node.key.chain.GetProvenHeight()+1))
	}
	r.processRequest(request)
}

func validateRequest(request *request) error {
	if request.ID == 0 {
		return errors.New("request has ID 0")
	}
	if err := request.Validate(); err != nil {
		return err
	}
	return request.key.policy.validateRequest(request)
}

// processRequest answers a valid request, accepts it, or lets it wait. It runs again for one that has waited.
func (r *Replica) processRequest(request *request) {
	key := request.key
	if key.signer == nil {
		r.refuseRequest(
			request,
			protocol.VoteReply{Outcome: protocol.OutcomeFenced, Reason: "this replica does not hold the key"},
		)
		return
	}
	if entry := key.FindEntry(request.Position); entry != nil {
		key.policy.noteRepeat(request, entry)
		r.awaitRelease(entry, request)
		return
	}
	switch decision := key.CheckRequest(&request.AcceptRequest); {
	case decision.Refusal == protocol.OutcomeNeedsCertificates:
		r.parkRequest(request)
	case decision.Refusal == protocol.OutcomeClosed && request.Compare(key.GetHighWaterMark()) <= 0:
		key.policy.handleClosedSlot(request)
	case !decision.IsAllowed():
		r.refuseRequest(request, r.describeRefusal(request, decision.Refusal))
	case key.policy.admitRequest(request):
		request.Needs = key.chain.getRanks()
		entry, effects := key.AcceptRequest(&request.AcceptRequest)
		r.logVote(key, entry, effects)
		r.awaitRelease(entry, request)
		r.retryDeferred(key)
	}
}

// logVote queues an entry that has just been accepted for the log.
func (r *Replica) logVote(key *keyState, entry *safety.Entry, effects safety.Effects) {
	key.policy.noteAccepted(key, entry)
	key.misses.noteRequest(entry.Message)
	key.misses.times.observeEntry(r.now, entry.Message)
	r.pending.addVote(key, entry)
	r.applyEffects(key, effects)
	key.trustError = nil
}

// awaitRelease gives request the signature of entry, which may hold another node's vote, once a majority holds it.
func (r *Replica) awaitRelease(entry *safety.Entry, request *request) {
	key, slot := request.key, getSlot(entry)
	if !entry.IsIssued() && r.isLost(key, entry) {
		// A stock node cannot skip the slot, so it needs the vote that has won.
		if key.Stock {
			r.queryClosedSlot(request)
		} else {
			r.refuseLost(entry, request)
		}
		return
	}
	slot.waiters = addWaiter(slot.waiters, request)
	if r.releaseSignature(key, entry) {
		return
	}
	r.output.Precompute = prepareSignatures(r.output.Precompute, entry, request)
	isContested := entry.Message != request.Message && key.policy.reportsRival() || countRefusals(key, entry) > 0
	if isContested && len(slot.waiters) > 0 { // refuseWithheld may have answered request
		r.refuseRequest(request, protocol.VoteReply{Outcome: protocol.OutcomeContested, Cause: protocol.OutcomeClosed})
	}
	if r.now >= slot.nextForward {
		slot.nextForward = r.now + forwardInterval
		for _, peer := range r.peers {
			r.forwardEntry(peer, key, entry)
		}
	}
}

func countRefusals(key *keyState, entry *safety.Entry) (count int) {
	for index, refuser := range getSlot(entry).refusedBy {
		if refuser.Random != 0 && refuser == key.GetGroupAt(entry.Height).GetIncarnations()[index] {
			count++
		}
	}
	return count
}

// isLost reports whether waiting for a majority to hold entry is pointless.
func (r *Replica) isLost(key *keyState, entry *safety.Entry) bool {
	refusalCount := countRefusals(key, entry)
	return protocol.IsMajority(refusalCount, r.config.Count) || key.policy.isAbandoned(key, entry, refusalCount)
}

func (r *Replica) refuseLost(entry *safety.Entry, request *request) {
	reason := fmt.Sprintf("other replicas have not accepted %v", entry.Message)
	r.refuseRequest(request, protocol.VoteReply{Outcome: protocol.OutcomeClosed, Reason: reason})
}

func (r *Replica) refuseRequest(request *request, reply protocol.VoteReply) {
	reply.ID = request.ID
	r.sendFrame(request.connection, &protocol.ReplicaFrame{Key: request.key.id, Vote: &reply})
}
