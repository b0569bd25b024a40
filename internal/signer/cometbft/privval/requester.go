package privval

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/fnv"
	"sync/atomic"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/cometbft/chainwatch"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/safety/lease"
)

const (
	// resendInterval spaces the repetitions of a request that has no final answer.
	resendInterval = 100 * time.Millisecond
	// viewTimeout bounds, for each height, the wait for the chain's latest blocks before a refusal is passed on.
	viewTimeout = time.Second
	// maxQueuedReplies bounds the replies that wait for the requester. One that
	// is dropped comes again after the next repetition.
	maxQueuedReplies = 16
)

var errSlotClosed = errors.New("slot is closed")

// requester asks the local replica for signatures on behalf of one node. It is
// used by one goroutine, with one request in flight, as privval has.
type requester struct {
	backend    Backend
	watcher    *chainwatch.Watcher
	address    string
	rpcAddress string
	key        protocol.Key
	// nodeID lets the replicas tell the active node from a passive one, and a locked node from one without its data.
	nodeID          uint64
	reachesPeerPort bool
	replies         chan *protocol.VoteReply
	lastRequestID   uint64
	// lastHeight was first requested at lastHeightTime. heightPolled is closed when an RPC has been read since.
	lastHeight     int64
	lastHeightTime time.Time
	heightPolled   <-chan struct{}
	// lastAnswer is read by other goroutines.
	lastAnswer atomic.Pointer[answer]
	// replacedPrevote is the vote in the slot of the node's last prevote, if the node has asked for another block.
	replacedPrevote atomic.Pointer[chain.Message]

	// These two are nil while no node is connected.
	send            func(*protocol.NodeFrame)
	closeConnection func()
}

// answer is the end of a node's request for a signature, or the start of its connection.
type answer struct {
	time time.Time
	// refusedHeight is that of a vote that the lease refused, or zero.
	refusedHeight int64
	// isClosed means that the request was a vote for a closed slot.
	isClosed bool
}

// newRequester returns one whose requests belong to no connection.
func newRequester(config Config, attachment Attachment, watcher *chainwatch.Watcher) *requester {
	hasher := fnv.New64a()
	fmt.Fprint(hasher, config.Replica, " ", attachment.Address)
	return &requester{
		backend: config.Backend, key: attachment.Key, nodeID: lease.NewAttachmentID(hasher.Sum64()),
		watcher: watcher, rpcAddress: cmp.Or(attachment.RPCAddress, attachment.ReferenceRPCAddress),
		address: attachment.Address, replies: make(chan *protocol.VoteReply, maxQueuedReplies),
	}
}

// connect can be repeated.
func (r *requester) connect() {
	if r.send != nil {
		return
	}
	r.lastAnswer.Store(&answer{time: time.Now()})
	r.send, r.closeConnection = r.backend.Connect(r.address, func(frame *protocol.ReplicaFrame) {
		if frame.Vote != nil {
			select {
			case r.replies <- frame.Vote:
			default:
			}
		}
	})
	r.send(&protocol.NodeFrame{Key: r.key.ID(), Control: &protocol.NodeControl{Hello: &protocol.Hello{}}})
}

func (r *requester) disconnect() {
	if r.closeConnection != nil {
		r.closeConnection()
	}
	r.send = nil
	r.closeConnection = nil
}

// requestSignature waits for the slot's signature, which may be that of another
// message, or for a permanent refusal. It waits out temporary conditions: the
// node repeats a request that times out, but not one that is refused.
func (r *requester) requestSignature(
	ctx context.Context, message chain.Message, extensionSignBytes []byte,
) (*protocol.VoteReply, error) {
	r.connect()
	r.lastAnswer.Store(nil)
	// The node has a new block, which renews the lease.
	if message.Height != r.lastHeight {
		r.lastHeight = message.Height
		// If the poll is still that of an earlier height, the RPC is slower than the chain. Waiting viewTimeout again at
		// each height would make the node fall behind.
		if polled := r.watcher.Refresh(r.rpcAddress); polled != r.heightPolled {
			r.lastHeightTime, r.heightPolled = time.Now(), polled
		}
	}
	r.lastRequestID++
	proposition := protocol.AcceptRequest{
		SignPayload:      protocol.SignPayload{Message: message},
		ProofOfLockRound: -1,
		StockNode:        r.nodeID,
	}
	frame := &protocol.NodeFrame{Key: r.key.ID(), Requests: []protocol.VoteRequest{
		{ID: r.lastRequestID, AcceptRequest: proposition, ExtensionSignBytes: extensionSignBytes},
	}}
	frame.Requests[0].ReachesPeerPort = r.reachesPeerPort
	resend := time.NewTicker(resendInterval)
	defer resend.Stop()
	for {
		isViewCurrent := r.heightPolled == nil || time.Since(r.lastHeightTime) >= viewTimeout
		r.send(frame)
		if reply := r.awaitReply(ctx, resend.C, message.Height, isViewCurrent); reply != nil {
			r.noteReplacement(message, reply)
			return reply, r.checkReply(message.Position, reply)
		}
		if ctx.Err() != nil {
			return nil, context.Cause(ctx)
		}
	}
}

// awaitReply returns a final reply, or nil when the request is to be repeated.
func (r *requester) awaitReply(
	ctx context.Context, resend <-chan time.Time, height int64, isViewCurrent bool,
) *protocol.VoteReply {
	// The end of a poll matters only after the lease's answer, which would otherwise be taken for a later one.
	var polled <-chan struct{}
	for {
		select {
		case <-ctx.Done():
		case <-resend:
			r.watcher.Refresh(r.rpcAddress)
		case <-polled:
			r.heightPolled = nil
		case reply := <-r.replies:
			switch {
			case reply.ID != r.lastRequestID || reply.Outcome == protocol.OutcomeContested:
			case reply.Outcome == protocol.OutcomeFenced && r.watcher.IsAwaitingRoot(height):
				// A node that waits for a signature processes no block, so it would never reach the root.
				return reply
			case reply.Outcome == protocol.OutcomeFenced || reply.Outcome == protocol.OutcomeRefused && !isViewCurrent:
				polled = r.heightPolled
			default:
				return reply
			}
			continue
		}
		return nil
	}
}

func (r *requester) checkReply(position chain.Position, reply *protocol.VoteReply) error {
	last := &answer{time: time.Now()}
	if reply.Outcome == protocol.OutcomeRefused && position.Step != chain.StepProposal {
		last.refusedHeight = position.Height
	}
	last.isClosed = reply.Outcome == protocol.OutcomeClosed && position.Step != chain.StepProposal
	r.lastAnswer.Store(last)
	switch reply.Outcome {
	case protocol.OutcomeSigned:
		return nil
	case protocol.OutcomeClosed:
		return fmt.Errorf("%w: %v: %s", errSlotClosed, position, reply.Reason)
	}
	return fmt.Errorf("%v is refused: %s", position, reply.Reason)
}

func (r *requester) noteReplacement(requested chain.Message, reply *protocol.VoteReply) {
	if requested.Step != chain.StepPrevote || reply.Outcome != protocol.OutcomeSigned {
		return
	}
	var replacement *chain.Message
	if reply.Signed.Block.Hash != requested.Block.Hash {
		replacement = &reply.Signed.Message
	}
	r.replacedPrevote.Store(replacement)
}

// isOverruledByLock reports whether the chain is halted, and the key's lock has replaced the node's last prevote.
func (r *requester) isOverruledByLock() bool {
	prevote := r.replacedPrevote.Load()
	if prevote == nil || !r.isDecidingHeight(prevote.Height) {
		return false
	}
	status := r.backend.GetKeyStatus(r.key.ID())
	return status != nil && status.Lease.View.IsHalted && IsLockedPrevote(*prevote, status.Lock)
}

// IsLockedPrevote reports whether vote is a prevote that lock may have substituted for a node's request.
func IsLockedPrevote(vote chain.Message, lock protocol.Lock) bool {
	return vote.Step == chain.StepPrevote && vote.Height == lock.Height && vote.Round > lock.Round &&
		vote.Block.Hash == lock.Block.Hash
}

// hasLostVote reports whether the key may sign the height that the chain is deciding, but the node was refused a vote
// there, or gave one up after too many timeouts.
func (r *requester) hasLostVote() bool {
	last := r.lastAnswer.Load()
	if last == nil {
		return false
	}
	return r.isDecidingHeight(last.refusedHeight) ||
		r.isDecidingHeight(r.watcher.FindMissingVote(r.rpcAddress, r.key.PublicKey, last.time).Height)
}

// isDecidingHeight reports whether the chain is deciding height, and the key may sign it.
func (r *requester) isDecidingHeight(height int64) bool {
	if height == 0 {
		return false
	}
	status := r.backend.GetKeyStatus(r.key.ID())
	return status != nil && status.Lease.IsCurrent && status.Lease.View.IsKnown && status.Lease.View.Height+1 == height &&
		(status.StopHeight == 0 || height <= status.StopHeight)
}
