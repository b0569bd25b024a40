package protocol

import (
	"fmt"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chainpb"
	"github.com/haltsafe/haltsafe/internal/signer/protocol/signerpb"
)

// decoder converts wire fields and keeps the first error.
type decoder struct{ err error }

func (decoder *decoder) recordError(err error) {
	if decoder.err == nil {
		decoder.err = err
	}
}

func finishDecoding[Frame any](decoder *decoder, name string, frame *Frame) (*Frame, error) {
	if decoder.err != nil {
		return nil, fmt.Errorf("invalid %s: %w", name, decoder.err)
	}
	return frame, nil
}

func (decoder *decoder) copyExact(field string, destination, source []byte) {
	decoder.recordError(chain.CopyExact(field, destination, source))
}

func (decoder *decoder) decodeEnum(field string, value, maximum uint32) uint32 {
	if value > maximum {
		decoder.recordError(fmt.Errorf("%s is %d, expected at most %d", field, value, maximum))
		return 0
	}
	return value
}

func (decoder *decoder) decodeOutcome(value uint32) Outcome {
	return Outcome(decoder.decodeEnum("outcome", value, uint32(len(outcomeNames)-1)))
}

func (decoder *decoder) decodePosition(wire *chainpb.Position) chain.Position {
	position, err := chain.PositionFromProto(wire)
	decoder.recordError(err)
	return position
}

func (decoder *decoder) decodeLock(wire *signerpb.Lock) Lock {
	lock, err := LockFromProto(wire)
	decoder.recordError(err)
	return lock
}

func (decoder *decoder) decodeProposition(wire *signerpb.Proposition) Proposition {
	vote, err := VoteFromProto(wire.GetMessage())
	decoder.recordError(err)
	return Proposition{
		Vote: vote, Sequence: wire.GetSequence(), ProofOfLockRound: wire.GetProofOfLockRound(), StockNode: wire.GetStockNode(),
		Needs: Ranks{
			KindCommit: {Height: wire.GetCommitHeight()},
			KindRound:  {wire.GetRoundCertificateHeight(), wire.GetRoundCertificateRound()},
			KindPolka:  {wire.GetPolkaHeight(), wire.GetPolkaRound()},
		},
	}
}

func (decoder *decoder) decodeCertificates(wire []*signerpb.Certificate) []Certificate {
	var certificates []Certificate
	for _, entry := range wire {
		certificate, err := CertificateFromProto(entry)
		decoder.recordError(err)
		certificates = append(certificates, certificate.Certificate)
	}
	return certificates
}
