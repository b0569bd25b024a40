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

func (message Message) String() string { return fmt.Sprintf("%v %v", message.Position, message.Block) }

// Validate checks that the message has only the fields of its step.
func (message Message) Validate() error {
	switch {
	case message.Height < 1 || message.Round < 0 || message.Step < StepProposal || message.Step > StepSkip:
		return fmt.Errorf("message position %v is out of range", message.Position)
	case message.Step == StepProposal && message.Block.IsNil():
		return fmt.Errorf("proposal %v names no block", message.Position)
	case message.Step == StepProposal && (message.POLRound < -1 || message.POLRound >= message.Round):
		return fmt.Errorf("proposal %v has proof-of-lock round %d, expected -1 to %d", message.Position, message.POLRound, message.Round-1)
	case message.Step != StepProposal && message.POLRound != 0:
		return fmt.Errorf("vote %v has proof-of-lock round %d, expected 0", message.Position, message.POLRound)
	case message.Step == StepSkip && message.Block != BlockID{}:
		return fmt.Errorf("skip %v carries a block ID or time", message.Position)
	}
	return message.Block.Validate()
}

// SignBytes returns CometBFT's canonical bytes, or for a skip the bytes of its own domain.
func (message Message) SignBytes(chainID string) []byte {
	switch message.Step {
	case StepProposal:
		id := message.Block.ToComet()
		return cmttypes.ProposalSignBytes(chainID, &cmtproto.Proposal{
			Height: message.Height, Round: message.Round, PolRound: message.POLRound,
			BlockID: id.ToProto(), Timestamp: message.Block.Timestamp(),
		})
	case StepSkip:
		signBytes := binary.BigEndian.AppendUint64(NewSigningDomain("skip/1", chainID), uint64(message.Height))
		return binary.BigEndian.AppendUint32(signBytes, uint32(message.Round))
	default:
		return cmttypes.VoteSignBytes(chainID, message.toCometVote().ToProto())
	}
}

// NewSigningDomain starts the sign bytes of anything that is not a CometBFT message. Those begin
// with a non-zero length, so the leading zero byte keeps the two apart.
func NewSigningDomain(domain, chainID string) []byte {
	prefix := append(make([]byte, 0, 128), "\x00haltsafe/"...)
	prefix = append(append(prefix, domain...), 0)
	return append(binary.AppendUvarint(prefix, uint64(len(chainID))), chainID...)
}

func (message Message) toCometVote() *cmttypes.Vote {
	voteType := cmtproto.PrevoteType
	if message.Step == StepPrecommit {
		voteType = cmtproto.PrecommitType
	}
	return &cmttypes.Vote{
		Type: voteType, Height: message.Height, Round: message.Round,
		BlockID: message.Block.ToComet(), Timestamp: message.Block.Timestamp(),
	}
}

// ToProto converts the message to its wire form.
func (message Message) ToProto() *chainpb.Message {
	return &chainpb.Message{
		Height: message.Height, Round: message.Round, Step: uint32(message.Step),
		Block: message.Block.ToProto(), PolRound: message.POLRound,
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
func (signed SignedMessage) Verify(chainID string, key PublicKey) bool {
	return key.Verify(signed.SignBytes(chainID), signed.Signature)
}

// ToProto converts the signed message to its wire form.
func (signed SignedMessage) ToProto() *chainpb.SignedMessage {
	return &chainpb.SignedMessage{Message: signed.Message.ToProto(), Signature: signed.Signature[:]}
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
