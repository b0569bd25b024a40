package signerbench

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/signer/client"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/transport"
)

const (
	// certificateSize is that of the signatures of 200 validators.
	certificateSize = 200 * len(chain.Signature{})
	// uploaderCount is the number of nodes that send each certificate, as in a real cluster.
	uploaderCount = 4
)

var (
	errUnanswered = errors.New("no answer")
	// Replicas store certificates without reading them, so the content does not matter.
	certificateContent = make([]byte, certificateSize)
)

// nativeNode sends each request to both key holders and takes the first signature, as a Haltsafe node does.
type nativeNode struct {
	credential                             client.Credential
	key                                    protocol.KeyID
	needsCertificates, uploadsCertificates bool
	replies                                chan *protocol.VoteReply
	timeout                                *time.Timer
	lastID                                 uint64

	// mutex guards connections while they are being opened.
	mutex       sync.Mutex
	connections []*transport.Connection
}

func newNativeNode(credential client.Credential, needsCertificates, uploadsCertificates bool) *nativeNode {
	return &nativeNode{
		credential: credential, key: credential.GetKeyID(), needsCertificates: needsCertificates, uploadsCertificates: uploadsCertificates,
		replies: make(chan *protocol.VoteReply, 16), timeout: time.NewTimer(requestTimeout),
	}
}

// connect dials until ctx ends. The connection lasts until lifetime does.
func (node *nativeNode) connect(ctx, lifetime context.Context, network platform.Network, replica transport.Endpoint) error {
	connection, err := client.Dial(ctx, network, node.credential, replica)
	for err != nil && ctx.Err() == nil {
		time.Sleep(100 * time.Millisecond)
		connection, err = client.Dial(ctx, network, node.credential, replica)
	}
	if err != nil {
		return err
	}
	node.mutex.Lock()
	node.connections = append(node.connections, connection)
	node.mutex.Unlock()
	connection.Send(transport.KindMessage, (&protocol.NodeFrame{Key: node.key, Control: &protocol.NodeControl{Hello: &protocol.Hello{}}}).Encode())
	go func() {
		// A lost connection shows as unanswered requests.
		_ = client.ServeFrames(lifetime, connection, func(frame *protocol.ReplicaFrame) {
			if frame.Vote != nil {
				select {
				case node.replies <- frame.Vote:
				case <-lifetime.Done():
				}
			}
		})
	}()
	return nil
}

func (node *nativeNode) newFrame(message chain.Message) *protocol.NodeFrame {
	request := protocol.VoteRequest{ID: node.lastID, Proposition: protocol.Proposition{Vote: protocol.Vote{Message: message}, ProofOfLockRound: -1}}
	frame := &protocol.NodeFrame{Key: node.key}
	if node.needsCertificates {
		certificate := protocol.Certificate{Kind: protocol.KindCommit, Rank: protocol.Rank{Height: message.Height - 1}, Encoded: certificateContent}
		if message.Step == chain.StepPrecommit {
			certificate.Kind, certificate.Height = protocol.KindPolka, message.Height
		}
		if request.Needs[certificate.Kind] = certificate.Rank; node.uploadsCertificates && certificate.Height > 0 {
			frame.Certificates = []protocol.Certificate{certificate}
		}
	}
	frame.Requests = []protocol.VoteRequest{request}
	return frame
}

func (node *nativeNode) signVote(message chain.Message) (chain.SignedMessage, error) {
	node.lastID++
	encoded := node.newFrame(message).Encode()
	for _, connection := range node.connections {
		connection.Send(transport.KindMessage, encoded)
	}
	node.timeout.Reset(requestTimeout)
	for refusalCount := 0; ; {
		select {
		case <-node.timeout.C:
			return chain.SignedMessage{}, errUnanswered
		case reply := <-node.replies:
			switch {
			case reply.ID != node.lastID || reply.Outcome == protocol.OutcomeNeedsCertificates || reply.Outcome == protocol.OutcomeContested:
			case reply.Outcome == protocol.OutcomeSigned:
				return reply.Signed, nil
			default:
				if refusalCount++; refusalCount == len(node.connections) {
					return chain.SignedMessage{}, fmt.Errorf("%v: %s", reply.Outcome, reply.Reason)
				}
			}
		}
	}
}
