package chain

import (
	"encoding/binary"
	"errors"
	"fmt"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"

	"github.com/haltsafe/haltsafe/internal/chain/chainpb"
)

// Message is what a consensus key signs: a proposal, prevote, precommit or skip. Two valid messages
// of one chain are equal exactly when their sign bytes are.
type Message struct {
	Position
	Block BlockID `json:"block"`
	// POLRound is a proposal's proof-of-lock round, or -1. It is zero in every other message.
	POLRound int32 `json:"pol_round"`
}

// SignedMessage is a message with one key's signature.
type SignedMessage struct {
	Message
	Signature Signature `json:"signature"`
}

func (m Message) String() string { return fmt.Sprintf("%v %v", m.Position, m.Block) }

// Validate checks that the message has only the fields of its step.
func (m Message) Validate() error {
	switch {
	case m.Height < 1 || m.Round < 0 || m.Step < StepProposal || m.Step > StepSkip:
		return fmt.Errorf("message position %v is out of range", m.Position)
	case m.Step == StepProposal && m.Block.IsNil():
		return fmt.Errorf("proposal %v names no block", m.Position)
	case m.Step == StepProposal && (m.POLRound < -1 || m.POLRound >= m.Round):
		return fmt.Errorf("proposal %v has proof-of-lock round %d, expected -1 to %d", m.Position, m.POLRound, m.Round-1)
	case m.Step != StepProposal && m.POLRound != 0:
		return fmt.Errorf("vote %v has proof-of-lock round %d, expected 0", m.Position, m.POLRound)
	case m.Step == StepSkip && m.Block != BlockID{}:
		return fmt.Errorf("skip %v carries a block ID or time", m.Position)
	}
	return m.Block.Validate()
}

// SignBytes returns CometBFT's canonical bytes, or for a skip the bytes of its own domain.
func (m Message) SignBytes(chainID string) []byte {
	switch m.Step {
	case StepProposal:
		id := m.Block.ToComet()
		return cmttypes.ProposalSignBytes(chainID, &cmtproto.Proposal{
			Height: m.Height, Round: m.Round, PolRound: m.POLRound,
			BlockID: id.ToProto(), Timestamp: m.Block.Timestamp(),
		})
	case StepSkip:
		signBytes := binary.BigEndian.AppendUint64(NewSigningDomain("skip/1", chainID), uint64(m.Height))
		return binary.BigEndian.AppendUint32(signBytes, uint32(m.Round))
	default:
		return cmttypes.VoteSignBytes(chainID, m.toCometVote().ToProto())
	}
}

// NewSigningDomain starts the sign bytes of anything that is not a CometBFT message. Those begin
// with a non-zero length, so the leading zero byte keeps the two apart.
func NewSigningDomain(domain, chainID string) []byte {
	prefix := append(make([]byte, 0, 128), "\x00haltsafe/"...)
	prefix = append(append(prefix, domain...), 0)
	return append(binary.AppendUvarint(prefix, uint64(len(chainID))), chainID...)
}

func (m Message) toCometVote() *cmttypes.Vote {
	voteType := cmtproto.PrevoteType
	if m.Step == StepPrecommit {
		voteType = cmtproto.PrecommitType
	}
	return &cmttypes.Vote{
		Type: voteType, Height: m.Height, Round: m.Round,
		BlockID: m.Block.ToComet(), Timestamp: m.Block.Timestamp(),
	}
}

// ToCometVote converts a prevote or precommit of validator index.
func (set *ValidatorSet) ToCometVote(index int, signed SignedMessage) *cmttypes.Vote {
	vote := signed.toCometVote()
	vote.ValidatorAddress, vote.ValidatorIndex = set.validators[index].Address[:], int32(index)
	vote.Signature = signed.Signature[:]
	return vote
}

// ToProto converts the message to its wire form.
func (m Message) ToProto() *chainpb.Message {
	return &chainpb.Message{
		Height: m.Height, Round: m.Round, Step: uint32(m.Step),
		Block: m.Block.ToProto(), PolRound: m.POLRound,
	}
}

// MessageFromProto validates and converts a wire message.
func MessageFromProto(wire *chainpb.Message) (Message, error) {
	position, positionErr := newPosition(wire.GetHeight(), wire.GetRound(), wire.GetStep())
	block, blockErr := BlockIDFromProto(wire.GetBlock())
	if err := errors.Join(positionErr, blockErr); err != nil {
		return Message{}, err
	}
	message := Message{Position: position, Block: block, POLRound: wire.GetPolRound()}
	return message, message.Validate()
}

// Verify reports whether key made the signature.
func (m SignedMessage) Verify(chainID string, key PublicKey) bool {
	return key.Verify(m.SignBytes(chainID), m.Signature)
}

// ToProto converts the signed message to its wire form.
func (m SignedMessage) ToProto() *chainpb.SignedMessage {
	return &chainpb.SignedMessage{Message: m.Message.ToProto(), Signature: m.Signature[:]}
}

// SignedMessageFromProto validates and converts a wire message. It does not verify the signature.
func SignedMessageFromProto(wire *chainpb.SignedMessage) (SignedMessage, error) {
	message, err := MessageFromProto(wire.GetMessage())
	if err != nil {
		return SignedMessage{}, err
	}
	signed := SignedMessage{Message: message}
	err = CopyExact("signature", signed.Signature[:], wire.GetSignature())
	return signed, err
}
