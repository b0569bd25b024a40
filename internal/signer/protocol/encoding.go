package protocol

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chainpb"
	"github.com/haltsafe/haltsafe/internal/signer/protocol/signerpb"
)

// Each format has its own version. A log record of any version up to LogVersion can be read.
const (
	FrameVersion = 2
	LogVersion   = 4
)

// Limits of encoded frames. A node frame may hold a vote extension of 1 MiB, or the certificates and
// the validator sets of chain.MaxValidators.
const (
	MaxNodeFrameBytes = 8 << 20
	MaxPeerFrameBytes = 32 << 20
	// MaxFrameRequests bounds NodeFrame.Requests.
	MaxFrameRequests = 64
	// MaxFrameProofs bounds the height proofs and the certificates of a NodeFrame together.
	MaxFrameProofs = 8
	// MaxPeerFrameVotes bounds PeerFrame.Votes: 32 unissued votes for each of 10,000 keys.
	MaxPeerFrameVotes = 320_000

	// bodySearchCount keeps encoding linear when all votes differ, as those of stock nodes do.
	bodySearchCount = 32
	// maxRetainedVoteCount keeps one large frame from pinning memory in a PeerDecoder.
	maxRetainedVoteCount = 4096
)

// Encode returns the frame's wire form.
func (f *NodeFrame) Encode() []byte { return f.encodeWith(nil) }

func (f *NodeFrame) encodeWith(batch *batchEncoder) []byte {
	wire := &signerpb.NodeFrame{
		Version:      FrameVersion,
		Key:          uint64(f.Key),
		Control:      encodeControl(f.Control),
		Certificates: batch.shareCertificates(f.Certificates),
	}
	for _, proof := range f.HeightProofs {
		wire.HeightProofs = append(wire.HeightProofs, batch.shareProof(proof))
	}
	if f.Control != nil && f.Control.Challenge != nil {
		wire.Challenge = batch.shareProof(f.Control.Challenge.Encoded)
	}
	if e := f.Evidence; e != nil {
		wire.Evidence = &signerpb.Evidence{
			Kind: uint32(e.Kind), Height: e.Height, Nonce: e.Nonce, Round: e.Round, Encoded: batch.shareProof(e.Encoded),
		}
	}
	for index := range f.Requests {
		request := &f.Requests[index]
		wire.Requests = append(wire.Requests, &signerpb.VoteRequest{
			Id: request.ID, Proposition: request.toProto(), ExtensionSignBytes: request.ExtensionSignBytes,
		})
	}
	return chain.MustMarshal(wire)
}

// DecodeNodeFrame checks the structure of a frame. The result may alias encoded.
func DecodeNodeFrame(encoded []byte) (*NodeFrame, error) { return decodeNodeFrame(encoded, decoder{}) }

func decodeNodeFrame(encoded []byte, decoder decoder) (*NodeFrame, error) {
	var wire signerpb.NodeFrame
	unmarshal := func(encoded []byte) error { return UnmarshalUntrusted(encoded, &wire, wire.UnmarshalVTUnsafe) }
	if err := unmarshalVersioned(nodeFrameFormat, encoded, &wire, unmarshal); err != nil {
		return nil, err
	}
	if bytes.Count(wire.Control, []byte(",")) > maxNodeControlValues {
		return nil, fmt.Errorf("node frame has a control message with more than %d elements", maxNodeControlValues)
	}
	proofCount := len(wire.HeightProofs) + len(wire.Certificates)
	if len(wire.Requests) > MaxFrameRequests || proofCount > MaxFrameProofs {
		return nil, fmt.Errorf("node frame has %d requests and %d proofs, limits are %d and %d",
			len(wire.Requests), proofCount, MaxFrameRequests, MaxFrameProofs)
	}
	frame := &NodeFrame{
		Key: KeyID(
			wire.Key,
		),
		Control:      decodeControl[NodeControl](&decoder, wire.Control),
		Certificates: decoder.decodeCertificates(wire.Certificates),
	}
	for _, proof := range wire.HeightProofs {
		frame.HeightProofs = append(frame.HeightProofs, decoder.resolveProof(proof))
	}
	if frame.Control != nil && frame.Control.Challenge != nil {
		frame.Control.Challenge.Encoded = decoder.resolveProof(wire.Challenge)
	}
	if e := wire.Evidence; e != nil {
		kind := EvidenceKind(decoder.decodeEnum("evidence kind", e.Kind, uint32(EvidenceGrant)))
		frame.Evidence = &Evidence{
			Kind: kind, Height: e.Height, Nonce: e.Nonce, Round: e.Round, Encoded: decoder.resolveProof(e.Encoded),
		}
	}
	for _, request := range wire.Requests {
		frame.Requests = append(frame.Requests, VoteRequest{
			ID:                 request.GetId(),
			AcceptRequest:      decoder.decodeProposition(request.GetProposition()),
			ExtensionSignBytes: request.GetExtensionSignBytes(),
		})
	}
	return finishDecoding(&decoder, "node frame", frame)
}

// Encode returns the frame's wire form.
func (f *ReplicaFrame) Encode() []byte { return f.encodeWith(nil) }

func (f *ReplicaFrame) encodeWith(batch *batchEncoder) []byte {
	wire := &signerpb.ReplicaFrame{
		Version:      FrameVersion,
		Key:          uint64(f.Key),
		Control:      batch.encodeReplicaControl(f.Control),
		Certificates: batch.shareCertificates(f.Certificates),
	}
	if vote := f.Vote; vote != nil {
		wire.Vote = &signerpb.VoteReply{
			Id: vote.ID, Outcome: uint32(vote.Outcome), Cause: uint32(vote.Cause), Lock: vote.Lock.ToProto(),
			Reason: vote.Reason, PrimarySilent: vote.PrimarySilent,
		}
		if vote.Outcome == OutcomeSigned {
			wire.Vote.Signed = vote.Signed.ToProto()
		}
		if vote.ExtensionSignature != nil {
			wire.Vote.ExtensionSignature = vote.ExtensionSignature[:]
		}
	}
	return chain.MustMarshal(wire)
}

// DecodeReplicaFrame checks the structure of a frame. The result may alias encoded.
func DecodeReplicaFrame(encoded []byte) (*ReplicaFrame, error) {
	return decodeReplicaFrame(encoded, decoder{})
}

func decodeReplicaFrame(encoded []byte, decoder decoder) (*ReplicaFrame, error) {
	var wire signerpb.ReplicaFrame
	if err := unmarshalVersioned(replicaFrameFormat, encoded, &wire, wire.UnmarshalVTUnsafe); err != nil {
		return nil, err
	}
	frame := &ReplicaFrame{
		Key: KeyID(
			wire.Key,
		),
		Control:      decoder.decodeReplicaControl(wire.Control),
		Certificates: decoder.decodeCertificates(wire.Certificates),
	}
	if vote := wire.Vote; vote != nil {
		frame.Vote = &VoteReply{
			ID:            vote.Id,
			Outcome:       decoder.decodeOutcome(vote.Outcome),
			Cause:         decoder.decodeOutcome(vote.Cause),
			Lock:          decoder.decodeLock(vote.Lock),
			Reason:        vote.Reason,
			PrimarySilent: vote.PrimarySilent,
		}
		if frame.Vote.Outcome == OutcomeSigned {
			signed, err := chain.SignedMessageFromProto(vote.Signed)
			decoder.recordError(err)
			frame.Vote.Signed = signed
		}
		if len(vote.ExtensionSignature) > 0 {
			frame.Vote.ExtensionSignature = new(chain.Signature)
			decoder.copyExact("extension signature", frame.Vote.ExtensionSignature[:], vote.ExtensionSignature)
		}
	}
	return finishDecoding(&decoder, "replica frame", frame)
}

// Encode returns the frame's wire form.
func (f *PeerFrame) Encode() []byte {
	wire := &signerpb.PeerFrame{
		Version: FrameVersion, Process: f.Process, Control: encodeControl(sharePendingClaims(f.Control)),
		Number: f.Number, EchoProcess: f.Echo.Process, EchoNumber: f.Echo.Number, SilentProcess: f.SilentProcess,
		Keys: make([]uint64, len(f.Votes)), BodyIndexes: make([]uint32, len(f.Votes)),
	}
	for _, certificate := range f.Certificates {
		wire.Certificates = append(wire.Certificates, certificate.ToProto())
	}
	for _, report := range f.PrimaryHeights {
		wire.PrimaryHeights = append(
			wire.PrimaryHeights,
			&signerpb.PrimaryHeight{Key: uint64(report.Key), Height: report.Height},
		)
	}
	bodies := make([]*PeerVote, 0, bodySearchCount)
	for index := range f.Votes {
		vote := &f.Votes[index]
		bodyIndex := findVoteBody(bodies, vote)
		if bodyIndex == len(bodies) {
			bodies, wire.Bodies = append(bodies, vote), append(wire.Bodies, vote.bodyToProto())
		}
		wire.Keys[index], wire.BodyIndexes[index] = uint64(vote.Key), uint32(bodyIndex)
	}
	return chain.MustMarshal(wire)
}

// DecodePeerFrame checks the structure of a frame. The result may alias encoded.
func DecodePeerFrame(encoded []byte) (*PeerFrame, error) {
	return new(PeerDecoder).DecodeFrame(encoded)
}

// PeerDecoder reuses the memory of decoded votes, which is twenty times their wire size. The zero value is ready.
type PeerDecoder struct{ votes []PeerVote }

// Reset invalidates the votes of all frames that have been decoded so far.
func (d *PeerDecoder) Reset() {
	if d.votes = d.votes[:0]; cap(d.votes) > maxRetainedVoteCount {
		d.votes = nil
	}
}

// DecodeFrame is DecodePeerFrame, except that the frame's Votes are valid only until Reset.
func (d *PeerDecoder) DecodeFrame(encoded []byte) (*PeerFrame, error) {
	var wire signerpb.PeerFrame
	if err := unmarshalVersioned(peerFrameFormat, encoded, &wire, wire.UnmarshalVTUnsafe); err != nil {
		return nil, err
	}
	var decoder decoder
	frame := &PeerFrame{
		Process: wire.Process, Number: wire.Number, Echo: Echo{wire.EchoProcess, wire.EchoNumber},
		SilentProcess: wire.SilentProcess, Control: decoder.decodePeerControl(wire.Control),
	}
	for _, entry := range wire.Certificates {
		certificate, err := CertificateFromProto(entry)
		decoder.recordError(err)
		frame.Certificates = append(frame.Certificates, certificate)
	}
	for _, report := range wire.PrimaryHeights {
		frame.PrimaryHeights = append(frame.PrimaryHeights, PrimaryHeight{KeyID(report.GetKey()), report.GetHeight()})
	}
	if count := len(wire.Keys); count > MaxPeerFrameVotes || count != len(wire.BodyIndexes) {
		return nil, fmt.Errorf(
			"peer frame has %d keys and %d body indexes, expected equal numbers up to %d",
			count,
			len(wire.BodyIndexes),
			MaxPeerFrameVotes,
		)
	} else if count > 0 {
		start := len(d.votes)
		d.votes = slices.Grow(d.votes, count)[:start+count]
		frame.Votes = slices.Clip(d.votes[start:])
	}
	// Bodies are in the order of their first use. firstUses has that vote's index for each.
	firstUses := make([]int, 0, len(wire.Bodies))
	for index, bodyIndex := range wire.BodyIndexes {
		switch {
		case int64(bodyIndex) < int64(len(firstUses)):
			frame.Votes[index] = frame.Votes[firstUses[bodyIndex]]
		case int64(bodyIndex) == int64(len(firstUses)) && len(firstUses) < len(wire.Bodies):
			frame.Votes[index], firstUses = decoder.decodeVoteBody(wire.Bodies[bodyIndex]), append(firstUses, index)
		default:
			return nil, fmt.Errorf(
				"peer vote %d has body index %d, after %d of %d bodies",
				index,
				bodyIndex,
				len(firstUses),
				len(wire.Bodies),
			)
		}
		frame.Votes[index].Key = KeyID(wire.Keys[index])
	}
	return finishDecoding(&decoder, "peer frame", frame)
}

// DecodeLogBatch checks the version of a log record.
func DecodeLogBatch(encoded []byte) (*signerpb.LogBatch, error) {
	wire := &signerpb.LogBatch{}
	return wire, unmarshalVersioned(logFormat, encoded, wire, wire.UnmarshalVT)
}

// format describes what a decoder accepts.
type format struct {
	name                   string
	minVersion, maxVersion uint32
	maxBytes               int
}

var (
	nodeFrameFormat    = format{"node frame", FrameVersion, FrameVersion, MaxNodeFrameBytes}
	replicaFrameFormat = format{"replica frame", FrameVersion, FrameVersion, MaxNodeFrameBytes}
	peerFrameFormat    = format{"peer frame", FrameVersion, FrameVersion, MaxPeerFrameBytes}
	logFormat          = format{"log record", 1, LogVersion, math.MaxInt}
)

type versionedMessage interface{ GetVersion() uint32 }

// unmarshalVersioned fills wire through unmarshal, one of its methods. UnmarshalVTUnsafe aliases encoded.
func unmarshalVersioned(format format, encoded []byte, wire versionedMessage, unmarshal func([]byte) error) error {
	name, limit := format.name, format.maxBytes
	if len(encoded) > limit {
		return fmt.Errorf("%s has %d bytes, limit is %d", name, len(encoded), limit)
	}
	if err := unmarshal(encoded); err != nil {
		return fmt.Errorf("decode %s: %w", name, err)
	}
	if version := wire.GetVersion(); version < format.minVersion || version > format.maxVersion {
		return fmt.Errorf("%s has format version %d, expected %d to %d", name, version, format.minVersion, format.maxVersion)
	}
	return nil
}

// EncodeJSON encodes a value of this package, which fails only on a programming error.
func EncodeJSON(value any) []byte {
	encoded, err := json.Marshal(value)
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", value, err))
	}
	return encoded
}

func encodeControl[Control any](control *Control) []byte {
	if control == nil {
		return nil
	}
	return EncodeJSON(control)
}

func decodeControl[Control any](decoder *decoder, encoded []byte) *Control {
	if len(encoded) == 0 {
		return nil
	}
	control := new(Control)
	decoder.recordError(json.Unmarshal(encoded, control))
	return control
}

// findVoteBody returns the index of a recent body that differs from vote at most in its key, or len(bodies).
func findVoteBody(bodies []*PeerVote, vote *PeerVote) int {
	for index := len(bodies) - 1; index >= max(0, len(bodies)-bodySearchCount); index-- {
		if bodies[index].Position == vote.Position {
			candidate := *bodies[index]
			if candidate.Key = vote.Key; candidate == *vote {
				return index
			}
		}
	}
	return len(bodies)
}

func (v *PeerVote) bodyToProto() *signerpb.PeerVoteBody {
	return &signerpb.PeerVoteBody{
		Proposition: v.toProto(), Counter: v.Counter, ToCounter: v.To.Counter, ToRandom: v.To.Random,
		Query: v.Query, Issued: v.Issued,
		Durable: v.Durable, Refusal: uint32(v.Refusal), Lock: v.Lock.ToProto(),
	}
}

func (d *decoder) decodeVoteBody(wire *signerpb.PeerVoteBody) PeerVote {
	return PeerVote{
		AcceptRequest: d.decodeProposition(wire.GetProposition()), Counter: wire.GetCounter(),
		To:    chain.Incarnation{Counter: wire.GetToCounter(), Random: wire.GetToRandom()},
		Query: wire.GetQuery(), Issued: wire.GetIssued(),
		Durable: wire.GetDurable(), Refusal: d.decodeOutcome(wire.GetRefusal()), Lock: d.decodeLock(wire.GetLock()),
	}
}

func (p *AcceptRequest) toProto() *signerpb.Proposition {
	needs := &p.Needs
	return &signerpb.Proposition{
		Message:  p.ToProto(),
		Sequence: p.Sequence, ProofOfLockRound: p.ProofOfLockRound,
		StockNode: p.StockNode, CommitHeight: needs[KindCommit].Height,
		RoundCertificateHeight: needs[KindRound].Height, RoundCertificateRound: needs[KindRound].Round,
		PolkaHeight: needs[KindPolka].Height, PolkaRound: needs[KindPolka].Round,
	}
}

// SignPayloadFromProto checks and converts a wire message.
func SignPayloadFromProto(message *chainpb.Message) (vote SignPayload, err error) {
	vote.Message, err = chain.MessageFromProto(message)
	return vote, err
}

// ToProto converts the lock to its wire form, which is nil for no lock.
func (l Lock) ToProto() *signerpb.Lock {
	if l == (Lock{}) {
		return nil
	}
	return &signerpb.Lock{Height: l.Height, Round: l.Round, Block: l.Block.ToProto()}
}

// LockFromProto checks and converts a wire lock. Nil gives no lock.
func LockFromProto(wire *signerpb.Lock) (Lock, error) {
	if wire == nil {
		return Lock{}, nil
	}
	block, err := chain.BlockIDFromProto(wire.Block)
	return Lock{Height: wire.Height, Round: wire.Round, Block: block}, err
}

// ToProto converts the certificate to its wire form.
func (c ChainCertificate) ToProto() *signerpb.Certificate {
	return &signerpb.Certificate{
		Kind: uint32(c.Kind), Height: c.Height, Round: c.Round, Encoded: c.Encoded, ChainId: c.ChainID,
	}
}

// CertificateFromProto checks the kind of a wire certificate and converts it.
func CertificateFromProto(wire *signerpb.Certificate) (ChainCertificate, error) {
	var decoder decoder
	kind := CertificateKind(decoder.decodeEnum("certificate kind", wire.GetKind(), uint32(CertificateKindCount-1)))
	return ChainCertificate{
		strings.Clone(wire.GetChainId()),
		Certificate{kind, Rank{wire.GetHeight(), wire.GetRound()}, wire.GetEncoded()},
	}, decoder.err
}
