package tree

import (
	"encoding/binary"
	"fmt"
	"math"
	"time"

	"github.com/haltsafe/haltsafe/internal/lane/batch"
	"github.com/haltsafe/haltsafe/internal/mesh"
)

// A message starts with its kind. The second byte is an alias: the sender's number for a lane that it follows.
// Integers are big-endian, and a duration is 2 bytes of milliseconds.
const (
	// kindAnnouncement defines the alias: lane ID, credential.
	kindAnnouncement byte = iota
	// kindWithdrawal frees the alias, and ends the lane's subscriptions in both directions.
	kindWithdrawal
	// kindSubscription: the sender's tip (8 bytes), isRepair (1 byte), and a duration. Unless that is zero, the receiver
	// skips the batches that it has held for longer, or no longer retains.
	kindSubscription
	// kindCancellation ends the sender's subscription.
	kindCancellation
	// kindRefusal ends the receiver's subscription.
	kindRefusal
	// kindBatch: the sender's path (the sum and the maximum of its round trips, hop count), batch.
	kindBatch
	// kindConflict: the summaries of two batches that cannot be in one lane.
	kindConflict
	// kindSubmission: isStaked (1 byte), size of the route (1 byte), route, payload.
	kindSubmission
	// kindReply: size of the route (1 byte), route, payload.
	kindReply
	// kindRequest: the sequence number of one batch (8 bytes). The answer is a kindBatch, or nothing.
	kindRequest
	kindCount
)

const (
	laneIDBytes = len(mesh.NodeID{}) + 8
	pathBytes   = 5
)

var minPayloadBytes = [kindCount]int{
	kindAnnouncement: laneIDBytes, kindSubscription: 11, kindRequest: 8,
	kindBatch: pathBytes + batch.HeaderBytes, kindConflict: 2 * len(batch.Summary{}), kindSubmission: 2, kindReply: 1,
}

func (t *Trees) sendMessage(to *mesh.Peer, maxDelay time.Duration, parts ...[]byte) {
	t.mesh.Send(to, mesh.ProtocolTrees, maxDelay, parts...)
}

func (t *Trees) HandleMessage(from *mesh.Peer, message []byte) error {
	if len(message) < 2 || message[0] >= kindCount || message[1] >= MaxLaneCount ||
		len(message)-2 < minPayloadBytes[message[0]] {
		return fmt.Errorf("tree message of %d bytes with prefix %.2x is truncated, or has an unknown kind or alias",
			len(message), message)
	}
	sender, kind, alias, payload := t.neighbors[from.Index], message[0], message[1], message[2:]
	if kind == kindAnnouncement {
		return t.handleAnnouncement(sender, alias, payload)
	}
	source, err := sender.getEdge(alias)
	switch {
	case err != nil:
		return err
	case kind == kindWithdrawal:
		t.removeEdge(source)
	case source.lane != nil:
		return t.handleLaneMessage(source, kind, payload)
	}
	return nil
}

func (t *Trees) handleLaneMessage(source *edge, kind byte, payload []byte) error {
	switch kind {
	case kindSubscription:
		t.handleSubscription(source, binary.BigEndian.Uint64(payload), payload[8] != 0, decodeDuration(payload[9:]))
	case kindCancellation:
		t.handleCancellation(source)
	case kindRequest:
		t.handleRequest(source, binary.BigEndian.Uint64(payload))
	case kindRefusal:
		t.handleRefusal(source)
	case kindBatch:
		senderPath := path{decodeDuration(payload), decodeDuration(payload[2:]), payload[4]}
		return t.handleBatch(source, senderPath, payload[pathBytes:])
	case kindConflict:
		return t.handleConflict(source.lane, payload)
	case kindSubmission:
		return t.handleSubmission(source, payload[0] != 0, payload[1:])
	case kindReply:
		return t.handleReply(source, payload)
	}
	return nil
}

func appendDuration(buffer []byte, duration time.Duration) []byte {
	return binary.BigEndian.AppendUint16(buffer, uint16(min(duration.Milliseconds(), math.MaxUint16)))
}

func decodeDuration(encoded []byte) time.Duration {
	return time.Duration(binary.BigEndian.Uint16(encoded)) * time.Millisecond
}

func encodeBool(value bool) byte {
	if value {
		return 1
	}
	return 0
}
