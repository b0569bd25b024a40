package signerbench

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/signer/client"
	"github.com/haltsafe/haltsafe/internal/signer/proof/proofenc"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/session"
	"github.com/haltsafe/haltsafe/internal/signer/transport"
)

// uploaderCount is the number of nodes that send each proof unasked, as in a real cluster.
const uploaderCount = 4

var errUnanswered = errors.New("no answer")

// nativeNode asks the key holders as a session.Session does.
type nativeNode struct {
	credential          client.Credential
	key                 protocol.KeyID
	chain               *benchChain
	uploadsCertificates bool
	replies             chan holderReply
	timer               *time.Timer
	lastID              uint64
	holders             [holderCount]*transport.Connection
	hedge               session.HedgePolicy[*transport.Connection]
	// asksAll makes every request go to both holders at once.
	asksAll bool
}

// holderReply has a nil vote if the connection has ended.
type holderReply struct {
	holder *transport.Connection
	vote   *protocol.VoteReply
}

func newNativeNode(credential client.Credential, benchChain *benchChain, uploadsCertificates bool) *nativeNode {
	return &nativeNode{
		credential: credential, key: credential.GetKeyID(), chain: benchChain, uploadsCertificates: uploadsCertificates,
		replies: make(chan holderReply, 16), timer: time.NewTimer(requestTimeout),
	}
}

// connect dials the key holder at index until ctx ends. The connection lasts until lifetime does.
func (n *nativeNode) connect(ctx, lifetime context.Context, network platform.Network, index int) error {
	connection, err := client.Dial(ctx, network, n.credential, n.credential.Replicas[index])
	for err != nil && ctx.Err() == nil {
		time.Sleep(100 * time.Millisecond)
		connection, err = client.Dial(ctx, network, n.credential, n.credential.Replicas[index])
	}
	if err != nil {
		return err
	}
	n.holders[index] = connection
	connection.Send(transport.KindMessage,
		(&protocol.NodeFrame{Key: n.key, Control: &protocol.NodeControl{Hello: &protocol.Hello{}}}).Encode())
	// A context of its own keeps the nodes from contending for the lock of one channel.
	lifetime, cancel := context.WithCancel(lifetime)
	deliver := func(vote *protocol.VoteReply) {
		select {
		case n.replies <- holderReply{connection, vote}:
		case <-lifetime.Done():
		}
	}
	go func() {
		defer cancel()
		_ = client.ServeFrames(lifetime, connection, func(frame *protocol.ReplicaFrame) {
			if frame.Vote != nil {
				deliver(frame.Vote)
			}
			// Before the first vote there is nothing to prove, and the replica asks again.
			current := n.chain.justification.Load()
			if control := frame.Control; control != nil && control.NeedsHeight > 0 && current != nil {
				n.uploadHeight(proofenc.EncodeHeight(current.view, control.NeedsFullProof), connection)
			}
		})
		deliver(nil)
	}()
	return nil
}

func (n *nativeNode) uploadHeight(encoded []byte, holders ...*transport.Connection) {
	frame := (&protocol.NodeFrame{Key: n.key, HeightProofs: [][]byte{encoded}}).Encode()
	for _, holder := range holders {
		holder.Send(transport.KindMessage, frame)
	}
}

func (n *nativeNode) newFrame(message chain.Message, uploadsCertificates bool) *protocol.NodeFrame {
	request := protocol.AcceptRequest{
		SignPayload: protocol.SignPayload{Message: message}, Sequence: 1, ProofOfLockRound: -1,
	}
	frame := &protocol.NodeFrame{Key: n.key, Requests: []protocol.VoteRequest{{ID: n.lastID, AcceptRequest: request}}}
	if uploadsCertificates {
		frame.Certificates = n.chain.justification.Load().certificates
	}
	return frame
}

func (n *nativeNode) signVote(message chain.Message) (chain.SignedMessage, error) {
	n.lastID++
	encoded := n.newFrame(message, n.uploadsCertificates).Encode()
	var onlyAsked *transport.Connection
	askOtherHolders := func() {
		for _, holder := range n.holders {
			if holder != onlyAsked {
				holder.Send(transport.KindMessage, encoded)
			}
		}
		onlyAsked = nil
		n.timer.Reset(requestTimeout)
	}
	started := time.Now()
	if n.hedge.Preferred == nil || n.uploadsCertificates || n.asksAll {
		askOtherHolders()
	} else {
		onlyAsked = n.hedge.Preferred
		onlyAsked.Send(transport.KindMessage, encoded)
		n.timer.Reset(n.hedge.GetDelay())
	}
	defer n.timer.Stop()
	for refusalCount := 0; ; {
		select {
		case <-n.timer.C:
			if onlyAsked == nil {
				return chain.SignedMessage{}, errUnanswered
			}
		case reply := <-n.replies:
			switch vote := reply.vote; {
			case vote == nil:
			case vote.ID != n.lastID:
				continue
			case vote.Outcome == protocol.OutcomeNeedsCertificates:
				reply.holder.Send(transport.KindMessage, n.newFrame(message, true).Encode())
				continue
			case vote.Outcome == protocol.OutcomeSigned:
				n.hedge.RecordSignature(reply.holder, reply.holder.MinRoundTrip(), time.Since(started))
				return vote.Signed, nil
			case vote.Outcome != protocol.OutcomeContested:
				if refusalCount++; refusalCount == holderCount {
					return chain.SignedMessage{}, fmt.Errorf("%v: %s", vote.Outcome, vote.Reason)
				}
			}
		}
		if onlyAsked != nil {
			askOtherHolders()
		}
	}
}
