package client

import (
	"context"
	"slices"
	"sync"
	"time"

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

// ReadClaims returns the latest claim entry that any reachable replica knows for the credential's key.
// It waits for a silent replica until ctx ends.
func ReadClaims(ctx context.Context, network platform.Network, credential Credential) (latest chain.ClaimEntry) {
	exchangeFrames(ctx, network, credential, nil, func(frame *protocol.ReplicaFrame) (isDone bool) {
		if frame.Control == nil || frame.Control.Status == nil {
			return false
		}
		if claims := frame.Control.Status.Claims; claims.Latest.GetSequence() > latest.Latest.GetSequence() {
			latest = claims
		}
		return true
	})
	return latest
}

// RequestVotes asks every reachable replica for each message, without the checks that a session
// makes, and returns the signatures that arrive until ctx ends. It lets a rehearsal confirm that a
// cluster refuses conflicting votes. Like a node's, each request names the claim in force in claims.
func RequestVotes(ctx context.Context, network platform.Network, credential Credential, claims chain.ClaimEntry, messages []chain.Message) (signatures []chain.SignedMessage) {
	requests := make([]protocol.VoteRequest, len(messages))
	for index, message := range messages {
		requests[index] = protocol.VoteRequest{ID: uint64(index + 1), Proposition: protocol.Proposition{
			Vote: protocol.Vote{Message: message}, Sequence: claims.GetInForce(message.Height).GetSequence(), ProofOfLockRound: -1,
		}}
	}
	exchangeFrames(ctx, network, credential, requests, func(frame *protocol.ReplicaFrame) (isDone bool) {
		if frame.Vote != nil && frame.Vote.Outcome == protocol.OutcomeSigned {
			signatures = append(signatures, frame.Vote.Signed)
		}
		return false
	})
	return signatures
}

// exchangeFrames sends a hello and requests to every replica, and passes the answers to handle, one
// at a time. An unreachable or refusing replica gives none.
func exchangeFrames(ctx context.Context, network platform.Network, credential Credential, requests []protocol.VoteRequest, handle func(*protocol.ReplicaFrame) (isDone bool)) {
	frames := []protocol.NodeFrame{{Key: credential.GetKeyID(), Control: &protocol.NodeControl{Hello: &protocol.Hello{Standby: true}}}}
	for chunk := range slices.Chunk(requests, protocol.MaxFrameRequests) {
		frames = append(frames, protocol.NodeFrame{Key: credential.GetKeyID(), Requests: chunk})
	}
	var mutex sync.Mutex
	var exchanges sync.WaitGroup
	for _, replica := range credential.Replicas {
		exchanges.Go(func() {
			connection, err := Dial(ctx, network, credential, replica)
			if err != nil {
				return
			}
			for index := range frames {
				connection.Send(transport.KindMessage, frames[index].Encode())
			}
			_ = ServeFrames(ctx, connection, func(frame *protocol.ReplicaFrame) {
				mutex.Lock()
				defer mutex.Unlock()
				if handle(frame) {
					connection.Close(context.Canceled)
				}
			})
		})
	}
	exchanges.Wait()
}

// Probe is RequestVotes with the claims that the cluster itself knows.
func Probe(ctx context.Context, environment platform.Environment, credential Credential, messages []chain.Message) ([]chain.SignedMessage, error) {
	readContext, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	return RequestVotes(ctx, environment.Network, credential, ReadClaims(readContext, environment.Network, credential), messages), nil
}
