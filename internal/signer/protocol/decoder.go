package protocol

import (
	"fmt"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chainpb"
	"github.com/haltsafe/haltsafe/internal/signer/protocol/signerpb"
)

// decoder converts wire fields and keeps the first error.
type decoder struct {
	err error
	// batch holds the frame. It and statuses are nil for a frame outside a batch.
	batch    *signerpb.Batch
	statuses *statusJoiner
}

func (d *decoder) recordError(err error) {
	if d.err == nil {
		d.err = err
	}
}

func finishDecoding[Frame any](decoder *decoder, name string, frame *Frame) (*Frame, error) {
	if decoder.err != nil {
		return nil, fmt.Errorf("invalid %s: %w", name, decoder.err)
	}
	return frame, nil
}

func (d *decoder) copyExact(field string, destination, source []byte) {
	d.recordError(chain.CopyExact(field, destination, source))
}

func (d *decoder) decodeEnum(field string, value, maximum uint32) uint32 {
	if value > maximum {
		d.recordError(fmt.Errorf("%s is %d, expected at most %d", field, value, maximum))
		return 0
	}
	return value
}

func (d *decoder) decodeOutcome(value uint32) Outcome {
	return Outcome(d.decodeEnum("outcome", value, uint32(len(outcomeNames)-1)))
}

func (d *decoder) decodePosition(wire *chainpb.Position) chain.Position {
	position, err := chain.PositionFromProto(wire)
	d.recordError(err)
	return position
}

func (d *decoder) decodeLock(wire *signerpb.Lock) Lock {
	lock, err := LockFromProto(wire)
	d.recordError(err)
	return lock
}

func (d *decoder) decodeProposition(wire *signerpb.Proposition) AcceptRequest {
	vote, err := SignPayloadFromProto(wire.GetMessage())
	d.recordError(err)
	return AcceptRequest{
		SignPayload:      vote,
		Sequence:         wire.GetSequence(),
		ProofOfLockRound: wire.GetProofOfLockRound(),
		StockNode:        wire.GetStockNode(),
		Needs: Ranks{
			KindCommit: {Height: wire.GetCommitHeight()},
			KindRound:  {wire.GetRoundCertificateHeight(), wire.GetRoundCertificateRound()},
			KindPolka:  {wire.GetPolkaHeight(), wire.GetPolkaRound()},
		},
	}
}

func (d *decoder) decodeCertificates(wire []*signerpb.Certificate) []Certificate {
	var certificates []Certificate
	for _, entry := range wire {
		entry.Encoded = d.resolveProof(entry.Encoded)
		certificate, err := CertificateFromProto(entry)
		d.recordError(err)
		certificates = append(certificates, certificate.Certificate)
	}
	return certificates
}
