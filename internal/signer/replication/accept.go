package replication

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

const (
	// maxParkedRequests bounds, per chain, the requests that wait for a certificate. The oldest is
	// dropped, and its node repeats it.
	maxParkedRequests = 4096
	// maxUploadRequests is the number of parked requests whose nodes are asked to upload, per uploadRequestInterval.
	maxUploadRequests     = 3
	uploadRequestInterval = 100 * time.Millisecond
	// maxWaiters bounds the requests that wait for one slot. The oldest is dropped.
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

// slot is the volatile state of an accepted vote.
type slot struct {
	// group is nil in an issued entry that comes from the log or from an import.
	group       *group
	proposition protocol.Proposition
	// held marks the replicas, this one included, whose incarnation in the group's table holds the
	// vote durably. refused marks the peers that will not accept it.
	held, refused [protocol.MaxReplicas]bool
	// nextForward is the time from which another request forwards the vote again.
	nextForward time.Duration
	waiters     []*request
	task        *SignatureTask
}

func countSet(flags [protocol.MaxReplicas]bool) int {
	count := 0
	for _, flag := range flags {
		if flag {
			count++
		}
	}
	return count
}

func (replica *Replica) handleRequest(node *attachment, voteRequest *protocol.VoteRequest) {
	key := node.key
	request := &request{VoteRequest: *voteRequest, key: key, connection: node.connection, arrival: replica.now}
	if err := validateRequest(request); err != nil {
		replica.refuseRequest(request, protocol.VoteReply{Outcome: protocol.OutcomeRefused, Reason: err.Error()})
		return
	}
	if node.isNode && !node.isStandby {
		replica.notePrimaryRequest(key, request.Height)
	}
	replica.processRequest(request)
}

func validateRequest(request *request) error {
	if request.ID == 0 {
		return errors.New("request has ID 0")
	}
	if err := request.Validate(); err != nil {
		return err
	}
	if request.key.Stock {
		return validateStockRequest(request)
	}
	switch {
	case len(request.ExtensionSignBytes) > 0:
		return fmt.Errorf("request %v has a vote extension, which only a stock key signs", request.Position)
	case request.Block.IsNil() && request.Block.Time != 0:
		return fmt.Errorf("nil vote %v has timestamp %d, expected 0", request.Position, request.Block.Time)
	case request.Step == chain.StepPrevote && request.ProofOfLockRound > request.Round:
		return fmt.Errorf("prevote %v has proof-of-lock round %d, expected at most %d", request.Position, request.ProofOfLockRound, request.Round)
	}
	return nil
}

// processRequest answers a valid request, accepts it, or parks it. It runs again for a parked one.
func (replica *Replica) processRequest(request *request) {
	key := request.key
	if key.signer == nil {
		replica.refuseRequest(request, protocol.VoteReply{Outcome: protocol.OutcomeFenced, Reason: "this replica does not hold the key"})
		return
	}
	if entry := key.Find(request.Position); entry != nil {
		key.noteStockRepeat(request, entry)
		replica.awaitRelease(entry, request)
		return
	}
	group := key.getGroupAt(request.Height)
	if !group.canAccept(request.Sequence, request.Height) {
		replica.refuseRequest(request, protocol.VoteReply{Outcome: protocol.OutcomeFenced, Reason: replica.describeFencedRequest(key, group, request)})
		return
	}
	if outcome := key.Check(request.Message, request.ProofOfLockRound, key.Stock); outcome != 0 {
		reason := fmt.Sprintf("request %v is %v: the mark is %v", request.Message, outcome, key.Mark)
		replica.refuseRequest(request, protocol.VoteReply{Outcome: outcome, Lock: key.Lock, Reason: reason})
		return
	}
	if outcome := checkJump(key, request.Position); outcome != 0 {
		reason := fmt.Sprintf("request %v is too far above height %d, round %d, which is the highest that the signer has seen proven",
			request.Position, key.chain.top.Height, key.chain.top.Round)
		replica.refuseRequest(request, protocol.VoteReply{Outcome: outcome, Reason: reason})
		return
	}
	switch {
	case !key.chain.hasCertificates(&request.Needs):
		replica.parkRequest(request)
	case key.Stock && !replica.admitStockRequest(request):
	default:
		replica.awaitRelease(replica.acceptVote(key, group, &request.Proposition), request)
		replica.retryDeferred(key)
	}
}

func checkJump(key *keyState, position chain.Position) protocol.Outcome {
	switch {
	case !key.Stock && key.chain.isFarFuture(position.Height, position.Round):
		return protocol.OutcomeNeedsProgressProof
	}
	return 0
}

func (replica *Replica) parkRequest(request *request) {
	state := request.key.chain
	if len(state.parked) == maxParkedRequests {
		state.parked = state.parked[1:]
	}
	state.parked = append(state.parked, request)
	// The nodes that were asked may have died, and a repeated request carries no certificate unasked.
	if replica.now >= state.nextUploadRequest {
		state.uploadRequestCount, state.nextUploadRequest = 0, replica.now+uploadRequestInterval
	}
	if state.uploadRequestCount < maxUploadRequests {
		state.uploadRequestCount++
		replica.refuseRequest(request, protocol.VoteReply{Outcome: protocol.OutcomeNeedsCertificates})
	}
}

// acceptVote records a vote that has passed the key's checks, and queues it for the log.
func (replica *Replica) acceptVote(key *keyState, group *group, proposition *protocol.Proposition) *entry {
	entry := key.Accept(proposition.Vote)
	entry.State = slot{group: group, proposition: *proposition}
	key.chain.raiseTop(entry.Height, entry.Round)
	if key.Stock {
		replica.noteStockVote(key, proposition)
	}
	replica.pending.addVote(key, entry)
	// The mark has now reached heights of which the record is complete.
	if group.isContinuous && (key.restored || key.imported || key.isMissingSignature()) {
		key.restored, key.imported, key.missing = false, false, chain.Position{}
		replica.saveKey(key)
	}
	return entry
}

// awaitRelease gives request the signature of entry, which may hold another node's vote, once a
// majority holds it.
func (replica *Replica) awaitRelease(entry *entry, request *request) {
	key, slot := request.key, &entry.State
	if !entry.Issued && replica.isLost(key, entry) {
		replica.refuseLost(entry, request)
		return
	}
	slot.waiters = slices.DeleteFunc(slot.waiters, request.isSameAs)
	if len(slot.waiters) == maxWaiters {
		slot.waiters = slot.waiters[1:]
	}
	slot.waiters = append(slot.waiters, request)
	if replica.releaseSignature(key, entry) {
		return
	}
	replica.output.Precompute = prepareSignatures(replica.output.Precompute, entry, request)
	if !key.Stock && entry.Message != request.Message || countSet(slot.refused) > 0 {
		replica.refuseRequest(request, protocol.VoteReply{Outcome: protocol.OutcomeContested, Cause: protocol.OutcomeClosed})
	}
	if replica.now >= slot.nextForward {
		slot.nextForward = replica.now + forwardInterval
		for _, peer := range replica.peers {
			replica.forwardEntry(peer, key, entry)
		}
	}
}

func (request *request) isSameAs(other *request) bool {
	return request.connection == other.connection && request.ID == other.ID
}

// isLost reports whether waiting for a majority to hold entry is pointless.
func (replica *Replica) isLost(key *keyState, entry *entry) bool {
	refusalCount := countSet(entry.State.refused)
	// A stock node sends no skip, and blocks until it has an answer.
	return protocol.IsMajority(refusalCount, replica.config.Count) || key.Stock && refusalCount > 0 && key.Mark.Compare(entry.Position) > 0
}

func (replica *Replica) refuseLost(entry *entry, request *request) {
	reason := fmt.Sprintf("other replicas have not accepted %v", entry.Message)
	replica.refuseRequest(request, protocol.VoteReply{Outcome: protocol.OutcomeClosed, Reason: reason})
}

func (replica *Replica) refuseRequest(request *request, reply protocol.VoteReply) {
	reply.ID = request.ID
	replica.sendFrame(request.connection, &protocol.ReplicaFrame{Key: request.key.id, Vote: &reply})
}

// forwardEntry asks a peer to accept and acknowledge entry, unless it has.
func (replica *Replica) forwardEntry(peer *peer, key *keyState, entry *entry) {
	if !entry.State.held[peer.index] {
		replica.sendVote(peer, key, entry.State.group, protocol.PeerVote{Proposition: entry.State.proposition})
	}
}

// forwardOpenVotes repeats, after a link or a membership has changed, the votes that requests wait for.
func (replica *Replica) forwardOpenVotes(peer *peer, key *keyState) {
	for _, entry := range key.Entries {
		if len(entry.State.waiters) > 0 {
			replica.forwardEntry(peer, key, entry)
		}
	}
}

// acknowledgeEntry tells a key-holding peer that this replica holds entry durably.
func (replica *Replica) acknowledgeEntry(peer *peer, key *keyState, entry *entry) {
	if (entry.Issued || entry.State.held[replica.config.Index]) && !replica.config.Witnesses[peer.index] {
		replica.sendVote(peer, key, entry.State.group, protocol.PeerVote{Proposition: entry.State.proposition, Durable: true})
	}
}

// handleVoteDurable runs when the batch that holds entry is on disk.
func (replica *Replica) handleVoteDurable(key *keyState, entry *entry) {
	// Leaving a group removes its entries, and the acknowledgement would name the next incarnation.
	if !key.isActive() || key.Find(entry.Position) != entry {
		return
	}
	entry.State.held[replica.config.Index] = true
	for _, peer := range replica.peers {
		replica.acknowledgeEntry(peer, key, entry)
	}
	replica.releaseSignature(key, entry)
}

func (replica *Replica) handlePeerVote(peer *peer, process uint64, vote *protocol.PeerVote) {
	key := replica.findKey(vote.Key)
	if key == nil {
		return
	}
	group, sender := key.getGroupAt(vote.Height), chain.Incarnation{Counter: vote.Counter, Random: process}
	if !group.canAccept(vote.Sequence, vote.Height) {
		return
	}
	// An acknowledgement counts only between the incarnations in the table. That shuts out a clone,
	// and whatever a dead process still has in flight.
	if group.table[peer.index] != sender || group.table[replica.config.Index] != vote.To {
		if group.table[peer.index].Compare(sender) > 0 {
			replica.sendJoin(peer, key, group, sender)
		}
		return
	}
	entry := key.Find(vote.Position)
	if vote.Refusal != 0 {
		if entry != nil && entry.Vote == vote.Vote {
			replica.handleRefusal(peer, key, entry, vote.Refusal, vote.Lock)
		}
		return
	}
	refusal := protocol.Outcome(0)
	if entry == nil {
		if refusal = key.Check(vote.Message, vote.ProofOfLockRound, key.Stock); refusal == 0 && !key.chain.hasCertificates(&vote.Needs) {
			refusal = protocol.OutcomeNeedsCertificates
		}
	} else if entry.Vote != vote.Vote {
		refusal = protocol.OutcomeClosed
		key.noteStockRace(&entry.State.proposition, &vote.Proposition)
		replica.handleRefusal(peer, key, entry, refusal, protocol.Lock{})
	}
	if refusal != 0 {
		if !vote.Durable {
			replica.sendVote(peer, key, group, protocol.PeerVote{Proposition: vote.Proposition, Refusal: refusal, Lock: key.Lock})
		}
		return
	}
	if entry == nil {
		entry = replica.acceptVote(key, group, &vote.Proposition)
		replica.retryDeferred(key)
	}
	if entry.State.group == nil {
		entry.State.group, entry.State.proposition = group, vote.Proposition
	}
	if vote.Durable {
		entry.State.held[peer.index] = true
		replica.releaseSignature(key, entry)
	} else {
		replica.acknowledgeEntry(peer, key, entry)
	}
}

// handleRefusal passes a peer's refusal of entry on to the waiting nodes.
func (replica *Replica) handleRefusal(peer *peer, key *keyState, entry *entry, cause protocol.Outcome, lock protocol.Lock) {
	slot := &entry.State
	// Also for an issued vote: a peer that never gets the certificates accepts nothing more at this height.
	if cause == protocol.OutcomeNeedsCertificates {
		delete(peer.certificates, key.chain)
		if !entry.Issued {
			replica.forwardEntry(peer, key, entry)
		}
		return
	}
	if entry.Issued || slot.refused[peer.index] {
		return
	}
	slot.refused[peer.index] = true
	isLost := replica.isLost(key, entry)
	for _, waiter := range slot.waiters {
		replica.refuseRequest(waiter, protocol.VoteReply{Outcome: protocol.OutcomeContested, Cause: cause, Lock: lock})
		if isLost {
			replica.refuseLost(entry, waiter)
		}
	}
	if isLost {
		slot.waiters = nil
	}
}
