package replication

import (
	"errors"
	"fmt"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// MaxStockHeightJump bounds how far one request can raise the mark of a stock key.
const MaxStockHeightJump = 10_000

// stockKeyState is the volatile state that only a stock key has.
type stockKeyState struct {
	// stockOwner is the active stock node, whose last vote was accepted at stockOwnerTime.
	stockOwner     uint64
	stockOwnerTime time.Duration
	// deferred holds the requests of the other stock nodes.
	deferred []*request
}

// admitStockRequest decides on a request that a member may accept. With false it has refused or deferred the request.
func (replica *Replica) admitStockRequest(request *request) bool {
	if top := request.key.chain.top.Height; top > 0 && request.Height-MaxStockHeightJump > top {
		reason := fmt.Sprintf("request %v is too far above height %d", request.Position, top)
		replica.refuseRequest(request, protocol.VoteReply{Outcome: protocol.OutcomeRefused, Reason: reason})
		return false
	}
	if replica.now < request.getTakeoverTime() {
		replica.deferRequest(request)
		return false
	}
	return true
}

// holdFencedStockRequest reports whether it has deferred a request that a fenced replica would refuse.
func (replica *Replica) holdFencedStockRequest(*request) bool { return false }

// noteStockVote runs when a node's or a peer's vote has been accepted.
func (replica *Replica) noteStockVote(key *keyState, proposition *protocol.Proposition) {
	key.stockOwner = proposition.StockNode
	key.stockOwnerTime = replica.now
}

// noteStockRace makes both sides of a race between stock nodes choose the same active node.
func (key *keyState) noteStockRace(own, other *protocol.Proposition) {
	key.stockOwner = min(own.StockNode, other.StockNode)
}

func (replica *Replica) fillStockJoin(key *keyState, join *protocol.Join) {
	if join.ReplyTo != (chain.Incarnation{}) {
		join.Machines = key.machines
		join.StockJoin = protocol.StockJoin{Nonce: key.nonce, Last: key.getLastVote()}
	}
}

// handleStockJoin runs after a Join has been handled.
func (replica *Replica) handleStockJoin(*peer, *keyState, *protocol.Join) {}

// handleStockFence runs when a member has been fenced.
func (replica *Replica) handleStockFence(*keyState) {}

// inheritStockState runs in a peer proof, with the replies of both peers.
func (replica *Replica) inheritStockState(key *keyState, first, second *protocol.Join) {
	firstIndex, secondIndex := replica.peers[0].index, replica.peers[1].index
	key.machines[firstIndex] = second.Machines[firstIndex]
	key.machines[secondIndex] = first.Machines[secondIndex]
	key.machines[replica.config.Index] = replica.config.Identity
}

func (replica *Replica) handleStockControl(_ *peer, _ uint64, control *protocol.StockPeerControl) {
	for _, proof := range control.StockProofs {
		if key := replica.findKey(proof.Key); key != nil {
			replica.applyStockProof(key, proof.StockProof)
		}
	}
}

func (replica *Replica) runStockCommand(key *keyState, command protocol.Command) error {
	switch {
	case command.Initialize != nil:
		return replica.initializeKey(key, command.Initialize)
	case command.Retire != nil:
		replica.retireClaim(key, key.latest)
	case command.TakeOver:
		key.machines = protocol.Machines{}
		replica.saveKey(key)
	default:
		return errors.New("command has no operation for a stock key")
	}
	return nil
}

func (replica *Replica) fillStockStatus(key *keyState, status *protocol.KeyStatus) {
	for _, reply := range key.latest.replies {
		if reply != nil && !reply.Member {
			status.PeerNonces = append(status.PeerNonces, reply.Nonce)
		}
	}
}

func (replica *Replica) describeStockFence(key *keyState, group *group) *protocol.Fence {
	switch {
	case !replica.isListed(key, group):
		return &protocol.Fence{
			Missing: "a peer proof, because this replica has moved",
			Remedy:  "both other replicas unfenced and reachable; or take the key over once the replicas at the old locations are gone",
		}
	case key.restored:
		return &protocol.Fence{
			Missing: "a commit newer than this start, because the record is restored or unknown",
			Remedy:  "attach a node with its RPC address while its chain is live",
		}
	}
	return &protocol.Fence{
		Missing: "a commit newer than this start, or on a halted chain the intact records of all replicas",
		Remedy:  "attach a node with its RPC address, and start every replica",
	}
}
