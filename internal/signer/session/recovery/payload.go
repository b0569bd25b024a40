package recovery

import (
	"fmt"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/proof/proofpb"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/session/recovery/recoverypb"
)

const (
	payloadVersion = 2
	// MaxPayloadBytes bounds an encoded payload.
	MaxPayloadBytes = 512 << 10
	// MaxValidators is the size of the largest set whose attestations all fit into one payload.
	MaxValidators = chain.MaxActiveValidators
)

// NewPayload wraps one of the messages of a recoverypb.Payload.
func NewPayload(height int64, message any) *recoverypb.Payload {
	payload := &recoverypb.Payload{Version: payloadVersion, Height: height}
	switch message := message.(type) {
	case *proofpb.AttestationRequest:
		payload.Message = &recoverypb.Payload_Request{Request: message}
	case *proofpb.Challenge:
		payload.Message = &recoverypb.Payload_Challenge{Challenge: message}
	case *recoverypb.Answer:
		payload.Message = &recoverypb.Payload_Answer{Answer: message}
	case *proofpb.Bundle:
		payload.Message = &recoverypb.Payload_Bundle{Bundle: message}
	case *recoverypb.Veto:
		payload.Message = &recoverypb.Payload_Veto{Veto: message}
	case *recoverypb.Announcements:
		payload.Message = &recoverypb.Payload_Announcements{Announcements: message}
	case *recoverypb.MemberVeto:
		payload.Message = &recoverypb.Payload_MemberVeto{MemberVeto: message}
	default:
		panic(fmt.Sprintf("%T is not a recovery message", message))
	}
	return payload
}

// DecodePayload checks the size and the version of a payload.
func DecodePayload(encoded []byte) (*recoverypb.Payload, error) {
	if len(encoded) > MaxPayloadBytes {
		return nil, fmt.Errorf("recovery payload has %d bytes, limit is %d", len(encoded), MaxPayloadBytes)
	}
	payload := &recoverypb.Payload{}
	if err := payload.UnmarshalVT(encoded); err != nil {
		return nil, fmt.Errorf("decode recovery payload: %w", err)
	}
	if payload.Version != payloadVersion {
		return nil, fmt.Errorf("recovery payload has format version %d, expected %d", payload.Version, payloadVersion)
	}
	return payload, nil
}

// NewAnswer returns the message that carries a signed attestation to its collector.
func NewAnswer(attestation *protocol.Attestation) *recoverypb.Answer {
	return &recoverypb.Answer{
		ChallengeDigest: attestation.Challenge[:], Attestation: attestation.ToProto(),
		Pending: protocol.PendingToProto(attestation.Pending),
	}
}
