package history

import (
	"fmt"

	"github.com/cometbft/cometbft/libs/protoio"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

	"github.com/haltsafe/haltsafe/internal/chain"
)

// DecodeMessage recovers the position and the block from the sign bytes. It uses CometBFT's
// decoder, so that the checker does not depend on what a signer believed it was signing.
func (s Signature) DecodeMessage() (chain.Message, error) {
	var vote cmtproto.CanonicalVote
	if err := protoio.UnmarshalDelimited(s.SignBytes, &vote); err == nil {
		switch vote.Type {
		case cmtproto.PrevoteType:
			return newMessage(vote.Height, vote.Round, chain.StepPrevote, vote.BlockID, vote.Timestamp.UnixNano()), nil
		case cmtproto.PrecommitType:
			return newMessage(vote.Height, vote.Round, chain.StepPrecommit, vote.BlockID, vote.Timestamp.UnixNano()), nil
		default:
		}
	}
	var proposal cmtproto.CanonicalProposal
	if err := protoio.UnmarshalDelimited(s.SignBytes, &proposal); err != nil || proposal.Type != cmtproto.ProposalType {
		return chain.Message{}, fmt.Errorf("sign_bytes %x are neither a canonical vote nor a canonical proposal", s.SignBytes)
	}
	message := newMessage(proposal.Height, proposal.Round, chain.StepProposal, proposal.BlockID,
		proposal.Timestamp.UnixNano())
	message.POLRound = int32(proposal.POLRound)
	return message, nil
}

func newMessage(height, round int64, step chain.Step, id *cmtproto.CanonicalBlockID, timestamp int64) chain.Message {
	message := chain.Message{Position: chain.Position{Height: height, Round: int32(round), Step: step}}
	if id != nil {
		message.Block = chain.BlockID{PartCount: id.PartSetHeader.Total, Time: timestamp}
		copy(message.Block.Hash[:], id.Hash)
		copy(message.Block.PartsHash[:], id.PartSetHeader.Hash)
	}
	return message
}
