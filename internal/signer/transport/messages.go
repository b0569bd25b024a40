package transport

import (
	"fmt"

	"github.com/haltsafe/haltsafe/internal/signer/pki"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// SendMessages queues frames between a node and a replica: several as one batch.
func SendMessages[F protocol.Frame](connection *Connection, frames ...F) {
	if len(frames) > 1 {
		for _, batch := range protocol.EncodeBatches(frames) {
			connection.Send(KindBatch, batch)
		}
		return
	}
	for _, frame := range frames {
		connection.Send(KindMessage, frame.Encode())
	}
}

// DecodeNodeMessages returns the frames that a node has passed to SendMessages.
func DecodeNodeMessages(frame Frame) ([]*protocol.NodeFrame, error) {
	return decodeMessages(frame, pki.RoleNode, protocol.DecodeNodeFrame, protocol.DecodeNodeBatch)
}

// DecodeReplicaMessages returns the frames that a replica has passed to SendMessages.
func DecodeReplicaMessages(frame Frame) ([]*protocol.ReplicaFrame, error) {
	return decodeMessages(frame, pki.RoleReplica, protocol.DecodeReplicaFrame, protocol.DecodeReplicaBatch)
}

func decodeMessages[F protocol.Frame](
	frame Frame, sender pki.Role, decodeFrame func([]byte) (F, error), decodeBatch func([]byte) ([]F, error),
) ([]F, error) {
	switch frame.Kind {
	case KindMessage:
		message, err := decodeFrame(frame.Payload)
		return []F{message}, err
	case KindBatch:
		return decodeBatch(frame.Payload)
	}
	return nil, NewKindError(frame, sender)
}

// NewKindError refuses frame because of its kind.
func NewKindError(frame Frame, sender pki.Role) error {
	return fmt.Errorf("frame has kind %d, which role %s may not send", frame.Kind, sender)
}
