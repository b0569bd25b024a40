package main

import (
	"context"
	"net"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/signer/pki"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/transport"
)

// request is a node's frame with its signature, which is computed while the log is written.
type request struct {
	connection *transport.Connection
	frame      *protocol.NodeFrame
	encoded    []byte
	sign       func() chain.Signature
}

func (r *replica) dialPeer(
	ctx context.Context, network platform.Network, credential *pki.Credential, index int, endpoint transport.Endpoint,
) {
	transport.Redial(ctx, func() error {
		connection, err := transport.Dial(ctx, network, credential, endpoint)
		if err != nil {
			return err
		}
		r.peers[index].Store(connection)
		defer r.peers[index].Store(nil)
		return connection.Serve(ctx, func([]transport.Frame) error { return nil })
	})
}

func (r *replica) acceptConnections(ctx context.Context, listener net.Listener, credential *pki.Credential) {
	for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
		go func() {
			connection, err := transport.Accept(ctx, socket, credential)
			if err != nil {
				return
			}
			_ = connection.Serve(ctx, func(frames []transport.Frame) error {
				for _, frame := range frames {
					if err := r.handleFrame(connection, frame.Payload); err != nil {
						return err
					}
				}
				return nil
			})
		}()
	}
}

func (r *replica) handleFrame(connection *transport.Connection, payload []byte) error {
	if connection.Remote.Role == pki.RoleReplica {
		var message raftpb.Message
		if err := message.Unmarshal(payload); err != nil {
			return err
		}
		r.messages <- message
		return nil
	}
	frame, err := protocol.DecodeNodeFrame(payload)
	if err != nil || len(frame.Requests) == 0 {
		return err
	}
	sign := r.keys[frame.Key].prepareSignature(frame.Requests[0].Message)
	r.requests <- request{connection, frame, payload, sign}
	sign()
	return nil
}
