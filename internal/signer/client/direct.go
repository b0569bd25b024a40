package client

import (
	"context"
	"sync"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/transport"
)

// Dial opens a connection to one replica with a node's credential.
func Dial(ctx context.Context, network platform.Network, credential Credential, replica transport.Endpoint) (*transport.Connection, error) {
	certificate, err := credential.ParseCertificate()
	if err != nil {
		return nil, err
	}
	return transport.Dial(ctx, network, certificate, replica)
}

// ServeFrames passes each message from a replica to handle, until the connection or ctx ends.
func ServeFrames(ctx context.Context, connection *transport.Connection, handle func(*protocol.ReplicaFrame)) error {
	return connection.Serve(ctx, func(frames []transport.Frame) error {
		_, messages, err := decodeFrames(frames)
		for _, message := range messages {
			handle(message)
		}
		return err
	})
}

// Probe asks every replica for each message, without the checks that a session makes, and returns
// the signatures that arrive until ctx ends. An unreachable or refusing replica is no error. It lets
// a rehearsal confirm that a cluster refuses conflicting votes.
func Probe(ctx context.Context, environment platform.Environment, credential Credential, messages []chain.Message) ([]chain.SignedMessage, error) {
	if _, err := credential.ParseCertificate(); err != nil {
		return nil, err
	}
	var (
		mutex      sync.Mutex
		signatures []chain.SignedMessage
		probes     sync.WaitGroup
	)
	for _, replica := range credential.Replicas {
		probes.Go(func() {
			received := probeReplica(ctx, environment.Network, credential, replica, messages)
			mutex.Lock()
			defer mutex.Unlock()
			signatures = append(signatures, received...)
		})
	}
	probes.Wait()
	return signatures, nil
}

func probeReplica(ctx context.Context, network platform.Network, credential Credential, replica transport.Endpoint, messages []chain.Message) (signatures []chain.SignedMessage) {
	connection, err := Dial(ctx, network, credential, replica)
	if err != nil {
		return nil
	}
	send := func(frame protocol.NodeFrame) {
		frame.Key = credential.GetKeyID()
		connection.Send(transport.KindMessage, frame.Encode())
	}
	send(protocol.NodeFrame{Control: &protocol.NodeControl{Hello: &protocol.Hello{Standby: true}}})
	asked := false
	_ = ServeFrames(ctx, connection, func(frame *protocol.ReplicaFrame) {
		if frame.Vote != nil && frame.Vote.Outcome == protocol.OutcomeSigned {
			signatures = append(signatures, frame.Vote.Signed)
		}
		if asked || frame.Control == nil || frame.Control.Status == nil {
			return
		}
		asked = true
		for index, message := range messages {
			proposition := protocol.Proposition{Vote: protocol.Vote{Message: message}, ProofOfLockRound: -1}
			if claim := frame.Control.Status.Claims.GetInForce(message.Height); claim != nil {
				proposition.Sequence = claim.Sequence
			}
			send(protocol.NodeFrame{Requests: []protocol.VoteRequest{{ID: uint64(index + 1), Proposition: proposition}}})
		}
	})
	return signatures
}
