package routing

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/mesh"
	"github.com/haltsafe/haltsafe/internal/mesh/identity"
	"github.com/haltsafe/haltsafe/internal/platform/virtual"
)

// MaxPayloadBytes bounds Message.Payload.
const MaxPayloadBytes = 512 << 10

// Topic names the receiver of a message.
type Topic uint8

// RecoveryTopic carries the signers' halt proofs and vetoes.
const RecoveryTopic Topic = 0

// Message is what a node sends to all nodes of a validator, or to all nodes.
type Message struct {
	Topic Topic
	// From is one of the sending node's keys, or zero if it has none. To is zero for all nodes.
	From, To chain.Address
	// Payload must not be modified.
	Payload []byte
	// IsVeto marks what a clone of the sender's signer must see. It is flooded under a budget of its own.
	IsVeto bool
	// IgnoresLimit lets a misbehaving node of a test network start broadcasts until its peers disconnect it.
	IgnoresLimit bool
	// Origins has all keys of the sending node. It is set on delivery, and must not be modified.
	Origins []chain.Address
}

// header precedes the payload, in big-endian order. The signature covers its other fields, and the payload.
type header struct {
	Signature chain.Signature
	Topic     Topic
	IsVeto    bool
	From, To  chain.Address
	// Incarnation is random per start of the origin, and Sequence counts its messages.
	Incarnation, Sequence uint64
	// Height is the origin's last committed one.
	Height int64
}

var headerBytes = binary.Size(header{})

// messageID is a prefix of a message's signature. It lists the message in an inventory.
type messageID [8]byte

// signedMessage is a message on its way. encoded is its header and payload.
type signedMessage struct {
	header
	origin  *identity.Identity
	encoded []byte
}

func decodeMessage(origin *identity.Identity, encoded []byte) (*signedMessage, error) {
	decoded := &signedMessage{origin: origin, encoded: encoded}
	if _, err := binary.Decode(encoded, binary.BigEndian, &decoded.header); err != nil {
		return nil, fmt.Errorf("decode routed message: %w", err)
	}
	if size := len(decoded.getPayload()); size > MaxPayloadBytes {
		return nil, fmt.Errorf("routed payload has %d bytes, limit is %d", size, MaxPayloadBytes)
	}
	if decoded.From != (chain.Address{}) && !slices.Contains(origin.Validators, decoded.From) {
		return nil, fmt.Errorf("routed message is from validator %v, which node %v does not list", decoded.From, origin.Node)
	}
	return decoded, nil
}

func (m *signedMessage) getPayload() []byte { return m.encoded[headerBytes:] }
func (m *signedMessage) getID() messageID   { return messageID(m.Signature[:]) }

func (m *signedMessage) getSignBytes(chainID string) []byte {
	virtual.Charge(virtual.HashedKilobyte, len(m.encoded)>>10)
	digest := sha256.Sum256(m.encoded[len(m.Signature):])
	return slices.Concat(chain.NewSigningDomain("routed/2", chainID), digest[:], m.origin.HashValidators())
}

func signMessage(m *mesh.Mesh, origin *identity.Identity, fields header, payload []byte) *signedMessage {
	encoded, _ := binary.Append(nil, binary.BigEndian, fields) // It fails only for a type without a fixed size.
	signed := &signedMessage{header: fields, origin: origin, encoded: append(encoded, payload...)}
	signed.Signature = m.Sign(signed.getSignBytes(m.Self.ChainID))
	copy(signed.encoded, signed.Signature[:])
	return signed
}

func (m *signedMessage) toMessage() Message {
	return Message{
		Topic: m.Topic, From: m.From, To: m.To, Payload: virtual.CloneReadOnly(m.getPayload()), IsVeto: m.IsVeto,
		Origins: m.origin.Validators,
	}
}
