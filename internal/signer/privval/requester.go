package privval

import (
	"context"
	"errors"
	"fmt"
	"hash/fnv"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/replication"
)

const (
	// resendInterval spaces the repetitions of a request that has no final answer.
	resendInterval = 100 * time.Millisecond
	// maxQueuedReplies bounds the replies that wait for the requester. One that
	// is dropped comes again after the next repetition.
	maxQueuedReplies = 16
)

var errSlotClosed = errors.New("slot is closed")

// requester asks the local replica for signatures on behalf of one node. It is
// used by one goroutine, with one request in flight, as privval has.
type requester struct {
	backend  Backend
	observer *observer
	key      protocol.Key
	// nodeID lets the replicas tell the active node from a passive one.
	nodeID        uint64
	replies       chan *protocol.VoteReply
	lastRequestID uint64
	hasSignature  bool

	// These two are nil while no node is connected.
	send            func(*protocol.NodeFrame)
	closeConnection func()
}

func newRequester(config Config, attachment Attachment, observer *observer) *requester {
	hasher := fnv.New64a()
	fmt.Fprint(hasher, config.Replica, " ", attachment.Address)
	return &requester{
		backend: config.Backend, observer: observer, key: attachment.Key, nodeID: hasher.Sum64() | 1,
		replies: make(chan *protocol.VoteReply, maxQueuedReplies),
	}
}

func (requester *requester) connect() {
	requester.send, requester.closeConnection = requester.backend.Connect(func(frame *protocol.ReplicaFrame) {
		if frame.Vote != nil {
			select {
			case requester.replies <- frame.Vote:
			default:
			}
		}
	})
	requester.send(&protocol.NodeFrame{Key: requester.key.ID(), Control: &protocol.NodeControl{Hello: &protocol.Hello{}}})
}

func (requester *requester) disconnect() {
	if requester.closeConnection != nil {
		requester.closeConnection()
	}
	requester.send, requester.closeConnection = nil, nil
}

// requestSignature waits for the slot's signature, which may be that of another
// message, or for a permanent refusal. It waits out temporary conditions: the
// node repeats a request that times out, but not one that is refused.
func (requester *requester) requestSignature(ctx context.Context, message chain.Message, extensionSignBytes []byte) (*protocol.VoteReply, error) {
	if !requester.hasSignature && message.Height > replication.MaxStockHeightJump {
		if err := requester.observer.checkFirstHeight(ctx, message.Height); err != nil {
			return nil, err
		}
	}
	if requester.send == nil {
		requester.connect()
	}
	requester.lastRequestID++
	frame := &protocol.NodeFrame{Key: requester.key.ID(), Requests: []protocol.VoteRequest{{
		ID:                 requester.lastRequestID,
		Proposition:        protocol.Proposition{Vote: protocol.Vote{Message: message}, ProofOfLockRound: -1, StockNode: requester.nodeID},
		ExtensionSignBytes: extensionSignBytes,
	}}}
	requester.send(frame)
	resend := time.NewTicker(resendInterval)
	defer resend.Stop()
	isHeightProven := false
	for {
		select {
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		case <-resend.C:
			requester.send(frame)
		case reply := <-requester.replies:
			if reply.ID != requester.lastRequestID {
				continue
			}
			switch {
			case reply.Outcome == protocol.OutcomeSigned:
				requester.hasSignature = true
				return reply, nil
			case reply.Outcome == protocol.OutcomeRefused && !isHeightProven:
				// The request is valid, so it is too far ahead. After long downtime, the node can prove its height.
				if err := requester.observer.proveHeight(ctx, message.Height); err != nil {
					return nil, fmt.Errorf("%s; %w", reply.Reason, err)
				}
				isHeightProven = true
			default:
				if err := requester.checkRefusal(message.Position, reply); err != nil {
					return nil, err
				}
			}
		}
	}
}

// checkRefusal returns nil if the request should be repeated.
func (requester *requester) checkRefusal(position chain.Position, reply *protocol.VoteReply) error {
	switch reply.Outcome {
	case protocol.OutcomeContested:
		return nil
	case protocol.OutcomeFenced:
		// A node makes no progress while it waits, so it could never show the commit that lifts the fence.
		if requester.observer.isAwaitingCommit.Load() {
			return fmt.Errorf("%v is not signed: the key is fenced until this node shows a new commit", position)
		}
		return nil
	case protocol.OutcomeClosed:
		return fmt.Errorf("%w: %v: %s", errSlotClosed, position, reply.Reason)
	default:
		return fmt.Errorf("%v is refused (%v): %s", position, reply.Outcome, reply.Reason)
	}
}
