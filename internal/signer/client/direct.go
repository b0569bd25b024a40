package client

import (
	"context"

	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/transport"
)

// Dial opens a connection to one replica with a node's credential.
func Dial(
	ctx context.Context, network platform.Network, credential Credential, replica transport.Endpoint,
) (*transport.Connection, error) {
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
