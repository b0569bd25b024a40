package replication

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/cometbft/cometbft/libs/protoio"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/safety"
)

// validateExtension checks any extension of request. Its bytes are signed as they are, so they must be nothing but
// the canonical extension of this very slot.
func validateExtension(request *request) error {
	if len(request.ExtensionSignBytes) == 0 {
		return nil
	}
	var extension cmtproto.CanonicalVoteExtension
	if err := protoio.UnmarshalDelimited(request.ExtensionSignBytes, &extension); err != nil {
		return fmt.Errorf("decode the extension of %v: %w", request.Position, err)
	}
	expected := chain.GetExtensionSignBytes(request.key.ChainID, request.Height, request.Round, extension.Extension)
	if request.Step != chain.StepPrecommit || request.Block.IsNil() || !bytes.Equal(expected, request.ExtensionSignBytes) {
		return fmt.Errorf("extension sign bytes do not belong to %v", request.Message)
	}
	if size := len(extension.Extension); !request.key.Stock && size > chain.MaxExtensionBytes {
		return fmt.Errorf("extension of %v has %d bytes, limit is %d", request.Position, size, chain.MaxExtensionBytes)
	}
	return nil
}

// signExtension answers a valid request of a Haltsafe node that has an extension. It signs no vote, and records
// nothing: no extension conflicts with another, or with any vote. Only an unfenced holder signs, and only for a height
// that the chain has reached, so that a node cannot collect signatures for use after its revocation.
func (r *Replica) signExtension(request *request) {
	key, reply := request.key, protocol.VoteReply{ID: request.ID, Outcome: protocol.OutcomeFenced}
	isUnfenced := key.signer != nil && slices.ContainsFunc(key.ListGroups(), (*safety.Group).IsMember)
	if isUnfenced && request.Height <= key.chain.GetProvenHeight() {
		reply.Outcome, reply.ExtensionSignature = protocol.OutcomeExtended, new(key.signer(request.ExtensionSignBytes))
	}
	r.sendFrame(request.connection, &protocol.ReplicaFrame{Key: key.id, Vote: &reply})
}
