package signerbench

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/signer/client"
	"github.com/haltsafe/haltsafe/internal/signer/proof"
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
func (node *nativeNode) connect(ctx, lifetime context.Context, network platform.Network, index int) error {
	connection, err := client.Dial(ctx, network, node.credential, node.credential.Replicas[index])
	for err != nil && ctx.Err() == nil {
		time.Sleep(100 * time.Millisecond)
		connection, err = client.Dial(ctx, network, node.credential, node.credential.Replicas[index])
	}
	if err != nil {
		return err
	}
	node.holders[index] = connection
	connection.Send(transport.KindMessage, (&protocol.NodeFrame{Key: node.key, Control: &protocol.NodeControl{Hello: &protocol.Hello{}}}).Encode())
	// A context of its own keeps the nodes from contending for the lock of one channel.
	lifetime, cancel := context.WithCancel(lifetime)
	deliver := func(vote *protocol.VoteReply) {
		select {
		case node.replies <- holderReply{connection, vote}:
		case <-lifetime.Done():
		}
	}
	go func() {
		defer cancel()
		_ = client.ServeFrames(lifetime, connection, func(frame *protocol.ReplicaFrame) {
			if frame.Vote != nil {
				deliver(frame.Vote)
			}
			if control := frame.Control; control != nil && control.NeedsHeight > 0 {
				node.uploadHeight(proof.EncodeHeight(node.chain.justification.Load().view, control.NeedsFullProof), connection)
			}
		})
		deliver(nil)
	}()
	return nil
}

func (node *nativeNode) uploadHeight(encoded []byte, holders ...*transport.Connection) {
	frame := (&protocol.NodeFrame{Key: node.key, HeightProofs: [][]byte{encoded}}).Encode()
	for _, holder := range holders {
		holder.Send(transport.KindMessage, frame)
	}
}

func (node *nativeNode) newFrame(message chain.Message, uploadsCertificates bool) *protocol.NodeFrame {
	request := protocol.Proposition{Vote: protocol.Vote{Message: message}, Sequence: 1, ProofOfLockRound: -1}
	frame := &protocol.NodeFrame{Key: node.key, Requests: []protocol.VoteRequest{{ID: node.lastID, Proposition: request}}}
	if uploadsCertificates {
		frame.Certificates = node.chain.justification.Load().certificates
	}
	return frame
}

func (node *nativeNode) signVote(message chain.Message) (chain.SignedMessage, error) {
	node.lastID++
	encoded := node.newFrame(message, node.uploadsCertificates).Encode()
	var onlyAsked *transport.Connection
	askOtherHolders := func() {
		for _, holder := range node.holders {
			if holder != onlyAsked {
				holder.Send(transport.KindMessage, encoded)
			}
		}
		onlyAsked = nil
		node.timer.Reset(requestTimeout)
	}
	started := time.Now()
	if node.hedge.Preferred == nil || node.uploadsCertificates || node.asksAll {
		askOtherHolders()
	} else {
		onlyAsked = node.hedge.Preferred
		onlyAsked.Send(transport.KindMessage, encoded)
		node.timer.Reset(node.hedge.GetDelay())
	}
	defer node.timer.Stop()
	for refusalCount := 0; ; {
		select {
		case <-node.timer.C:
			if onlyAsked == nil {
				return chain.SignedMessage{}, errUnanswered
			}
		case reply := <-node.replies:
			switch vote := reply.vote; {
			case vote == nil:
			case vote.ID != node.lastID:
				continue
			case vote.Outcome == protocol.OutcomeNeedsCertificates:
				reply.holder.Send(transport.KindMessage, node.newFrame(message, true).Encode())
				continue
			case vote.Outcome == protocol.OutcomeSigned:
				node.hedge.RecordSignature(reply.holder, reply.holder.MinRoundTrip(), time.Since(started))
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
