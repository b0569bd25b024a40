package interchange

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"github.com/cometbft/cometbft/libs/protoio"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// decodeSignBytes returns the message at position whose canonical encoding is signBytes.
func decodeSignBytes(signBytes []byte, chainID string, position chain.Position) (chain.Message, error) {
	message := chain.Message{Position: position}
	var blockID *cmtproto.CanonicalBlockID
	var timestamp time.Time
	var signedChainID string
	var err error
	if position.Step == chain.StepProposal {
		var proposal cmtproto.CanonicalProposal
		err = protoio.UnmarshalDelimited(signBytes, &proposal)
		blockID, timestamp, signedChainID, message.POLRound = proposal.BlockID, proposal.Timestamp, proposal.ChainID, int32(
			proposal.POLRound,
		)
	} else {
		var vote cmtproto.CanonicalVote
		err = protoio.UnmarshalDelimited(signBytes, &vote)
		blockID, timestamp, signedChainID = vote.BlockID, vote.Timestamp, vote.ChainID
	}
	if err != nil {
		return message, fmt.Errorf("sign bytes are not a canonical %v: %w", position.Step, err)
	}
	if signedChainID != chainID {
		return message, fmt.Errorf("sign bytes are for chain %.80q, expected %q", signedChainID, chainID)
	}
	parts := blockID.GetPartSetHeader()
	message.Block, err = chain.BlockIDFromComet(
		cmttypes.BlockID{
			Hash:          blockID.GetHash(),
			PartSetHeader: cmttypes.PartSetHeader{Total: parts.Total, Hash: parts.Hash},
		},
		timestamp,
	)
	if err = errors.Join(err, message.Validate()); err != nil {
		return message, fmt.Errorf("sign bytes: %w", err)
	}
	if !bytes.Equal(message.SignBytes(chainID), signBytes) {
		return message, fmt.Errorf("sign bytes do not encode a message at the stated position %v", position)
	}
	return message, nil
}

// newSignedRecord returns the record of one message. signBytes and signature
// may be empty; without the former, nothing is repeatable.
func newSignedRecord(
	position chain.Position,
	signBytes, signature []byte,
	chainID string,
	publicKey chain.PublicKey,
) (Record, error) {
	record := Record{ProtectionState: protocol.ProtectionState{HighWaterMark: position}}
	if len(signBytes) == 0 {
		return record, nil
	}
	message, err := decodeSignBytes(signBytes, chainID, position)
	if err != nil {
		return record, err
	}
	record.LastIssued = &protocol.SignPayload{Message: message}
	if message.Step == chain.StepPrecommit && !message.Block.IsNil() {
		record.Lock = protocol.Lock{Height: message.Height, Round: message.Round, Block: message.Block}
	}
	if len(signature) == 0 {
		return record, nil
	}
	record.Signature = new(chain.Signature)
	if chain.CopyExact("signature", record.Signature[:], signature) != nil ||
		!publicKey.Verify(signBytes, *record.Signature) {
		return record, fmt.Errorf(
			"the signature at %v was not made by key %v: the file is damaged or belongs to another key",
			position,
			publicKey,
		)
	}
	return record, nil
}
