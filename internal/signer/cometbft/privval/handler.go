package privval

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/libs/protoio"
	cryptoproto "github.com/cometbft/cometbft/proto/tendermint/crypto"
	privvalproto "github.com/cometbft/cometbft/proto/tendermint/privval"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

const (
	// Field numbers of CometBFT v1: two responses in Message, the error of SignBytesResponse, and the key of
	// PubKeyResponse.
	publicKeyResponseField = 2
	rawResponseField       = 10
	rawErrorField          = 2
	publicKeyBytesField    = 3
	publicKeyTypeField     = 4

	refusalCode = 1
)

// handleRequest returns the length-prefixed response. A node does not retry
// after an error response, so only permanent refusals get one.
func handleRequest(
	ctx context.Context,
	requester *requester,
	logger *slog.Logger,
	request *privvalproto.Message,
) (encoded []byte, isVoteRefused bool) {
	newRefusal := func(err error) *privvalproto.RemoteSignerError {
		if err == nil {
			return nil
		}
		// Closed slots are routine: a passive node's proposals, and every replay after a restart.
		if errors.Is(err, errSlotClosed) || ctx.Err() != nil {
			logger.Debug("refused a stock node's request", "error", err)
		} else {
			logger.Warn("refused a stock node's request", "error", err)
		}
		return &privvalproto.RemoteSignerError{Code: refusalCode, Description: err.Error()}
	}
	var response privvalproto.Message
	switch body := request.Sum.(type) {
	case *privvalproto.Message_PingRequest:
		response.Sum = &privvalproto.Message_PingResponse{PingResponse: &privvalproto.PingResponse{}}
	case *privvalproto.Message_PubKeyRequest:
		refusal := newRefusal(checkChainID(requester.key, body.PubKeyRequest.GetChainId()))
		if refusal == nil {
			return encodePublicKey(requester.key.PublicKey), false
		}
		response.Sum = &privvalproto.Message_PubKeyResponse{PubKeyResponse: &privvalproto.PubKeyResponse{Error: refusal}}
	case *privvalproto.Message_SignVoteRequest:
		vote, err := signVote(ctx, requester, body.SignVoteRequest)
		response.Sum = &privvalproto.Message_SignedVoteResponse{
			SignedVoteResponse: &privvalproto.SignedVoteResponse{Vote: vote, Error: newRefusal(err)},
		}
	case *privvalproto.Message_SignProposalRequest:
		proposal, err := signProposal(ctx, requester, body.SignProposalRequest)
		response.Sum = &privvalproto.Message_SignedProposalResponse{
			SignedProposalResponse: &privvalproto.SignedProposalResponse{Proposal: proposal, Error: newRefusal(err)},
		}
	default:
		err := errors.New("only votes and proposals are signed: raw bytes could be a vote that bypasses the record")
		return encodeRawRefusal(newRefusal(err)), false
	}
	encoded, err := protoio.MarshalDelimited(&response)
	if err != nil {
		panic(fmt.Sprintf("encode privval response %T: %v", response.Sum, err))
	}
	return encoded, response.GetSignedVoteResponse().GetError() != nil
}

// encodeRawRefusal builds a SignBytesResponse, for which v0.38 has no type.
func encodeRawRefusal(refusal *privvalproto.RemoteSignerError) []byte {
	encoded, _ := refusal.Marshal() // has no field that can fail
	return protowire.AppendBytes(nil, appendField(nil, rawResponseField, appendField(nil, rawErrorField, encoded)))
}

// encodePublicKey builds a PubKeyResponse with the fields of both v0.38 and v1. Each ignores those of the other.
func encodePublicKey(key chain.PublicKey) []byte {
	publicKey := cryptoproto.PublicKey{Sum: &cryptoproto.PublicKey_Ed25519{Ed25519: key[:]}}
	encoded, _ := (&privvalproto.PubKeyResponse{PubKey: publicKey}).Marshal() // has no field that can fail
	encoded = appendField(encoded, publicKeyBytesField, key[:])
	encoded = appendField(encoded, publicKeyTypeField, []byte(ed25519.KeyType))
	return protowire.AppendBytes(nil, appendField(nil, publicKeyResponseField, encoded))
}

func appendField(encoded []byte, field protowire.Number, value []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(encoded, field, protowire.BytesType), value)
}

func checkChainID(key protocol.Key, chainID string) error {
	if chainID != key.ChainID {
		return fmt.Errorf("request is for chain %.80q, but the key belongs to chain %q", chainID, key.ChainID)
	}
	return nil
}

// completeMessage adds the block ID and timestamp, and validates the result.
func completeMessage(message *chain.Message, wireID *cmtproto.BlockID, timestamp time.Time) error {
	blockID, err := cmttypes.BlockIDFromProto(wireID)
	if err != nil {
		return err
	}
	if message.Block, err = chain.BlockIDFromComet(*blockID, timestamp); err != nil {
		return err
	}
	return message.Validate()
}

func convertVote(
	key protocol.Key,
	request *privvalproto.SignVoteRequest,
) (message chain.Message, extensionSignBytes []byte, err error) {
	vote, address := request.GetVote(), key.PublicKey.Address()
	message.Height, message.Round = vote.GetHeight(), vote.GetRound()
	switch vote.GetType() {
	case cmtproto.PrevoteType:
		message.Step = chain.StepPrevote
	case cmtproto.PrecommitType:
		message.Step = chain.StepPrecommit
	default:
		return message, nil, fmt.Errorf("vote type is %v, expected a prevote or precommit", vote.GetType())
	}
	if err := errors.Join(
		checkChainID(key, request.ChainId),
		completeMessage(&message, &vote.BlockID, vote.Timestamp),
	); err != nil {
		return message, nil, err
	}
	switch {
	case len(vote.ValidatorAddress) > 0 && !bytes.Equal(vote.ValidatorAddress, address[:]):
		return message, nil, fmt.Errorf(
			"vote is for validator %.20X, but this connection serves %v",
			vote.ValidatorAddress,
			address,
		)
	case message.Step == chain.StepPrecommit && !message.Block.IsNil():
		// Also when it is empty: the request does not say whether extensions are enabled.
		return message, cmttypes.VoteExtensionSignBytes(key.ChainID, vote), nil
	case len(vote.Extension) > 0:
		return message, nil, fmt.Errorf("vote %v has an extension, but is not a precommit for a block", message)
	}
	return message, nil, nil
}

func newClosedError(signed chain.Message) error {
	return fmt.Errorf("%w: %v is signed for block %v at %v",
		errSlotClosed, signed.Position, signed.Block, signed.Block.Timestamp())
}

// otherVoteError refuses a request whose slot holds a vote for another block.
type otherVoteError struct {
	error
	vote cmtproto.Vote
}

func (e *otherVoteError) Unwrap() error { return e.error }

// signVote returns the slot's one signature. If the slot holds the same vote
// with another timestamp, the node gets that timestamp.
func signVote(ctx context.Context, requester *requester, request *privvalproto.SignVoteRequest) (cmtproto.Vote, error) {
	message, extensionSignBytes, err := convertVote(requester.key, request)
	if err != nil {
		return cmtproto.Vote{}, err
	}
	reply, err := requester.requestSignature(ctx, message, extensionSignBytes)
	if err != nil {
		return cmtproto.Vote{}, err
	}
	signed, blockID := *request.Vote, reply.Signed.Block.ToComet()
	signed.BlockID = blockID.ToProto()
	signed.Timestamp = reply.Signed.Block.Timestamp()
	signed.Signature = reply.Signed.Signature[:]
	// The node keeps its own copy of the extension, and reads at most 10 KiB.
	signed.Extension = nil
	signed.ExtensionSignature = nil
	message.Block.Time = reply.Signed.Block.Time
	if message != reply.Signed.Message || extensionSignBytes != nil && reply.ExtensionSignature == nil {
		return cmtproto.Vote{}, &otherVoteError{newClosedError(reply.Signed.Message), signed}
	}
	if extensionSignBytes != nil {
		signed.ExtensionSignature = reply.ExtensionSignature[:]
	}
	return signed, nil
}

// signProposal needs an exact match: a node takes only the signature from the response.
func signProposal(
	ctx context.Context,
	requester *requester,
	request *privvalproto.SignProposalRequest,
) (cmtproto.Proposal, error) {
	if request.GetProposal().GetType() != cmtproto.ProposalType {
		return cmtproto.Proposal{}, fmt.Errorf(
			"proposal type is %v, expected %v",
			request.GetProposal().GetType(),
			cmtproto.ProposalType,
		)
	}
	proposal := *request.Proposal
	message := chain.Message{
		Position: chain.Position{Height: proposal.Height, Round: proposal.Round, Step: chain.StepProposal},
		POLRound: proposal.PolRound,
	}
	if err := errors.Join(
		checkChainID(requester.key, request.ChainId),
		completeMessage(&message, &proposal.BlockID, proposal.Timestamp),
	); err != nil {
		return cmtproto.Proposal{}, err
	}
	reply, err := requester.requestSignature(ctx, message, nil)
	if err != nil {
		return cmtproto.Proposal{}, err
	}
	if message != reply.Signed.Message {
		return cmtproto.Proposal{}, newClosedError(reply.Signed.Message)
	}
	proposal.Signature = reply.Signed.Signature[:]
	return proposal, nil
}
