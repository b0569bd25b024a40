// Package proofenc builds the inputs of the Verify functions of package proof. Safety does not depend on it.
package proofenc

import (
	"bytes"
	"fmt"
	"slices"

	cmttypes "github.com/cometbft/cometbft/types"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/proof"
	"github.com/haltsafe/haltsafe/internal/signer/proof/proofpb"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// EncodeHeight returns the proof of the view's height, or nil if the view lacks the last block or the state before it.
// A full proof adds the claim table, and the votes of the commit beyond a quorum.
func EncodeHeight(view protocol.View, isFull bool) []byte {
	state, block, previous := view.State, view.LastBlock, view.PreviousState
	if state.IsGenesis() {
		genesis := &proofpb.HeightProof{
			Height: state.Height + 1, State: state.EncodeWithoutClaims(), Claims: state.Claims.ToProto(),
		}
		return chain.MustMarshal(genesis)
	}
	if block == nil || previous == nil || view.LastCommit == nil {
		return nil
	}
	header := encodeHeader(&block.Header)
	claimsHash := previous.Claims.Hash()
	wire := &proofpb.HeightProof{
		Height: state.Height + 1, Header: header, ClaimsHash: claimsHash[:], State: previous.EncodeWithoutClaims(),
		ConsensusFields: chain.EncodeConsensusFields(block.LastCommit, block.Claims),
	}
	if isFull {
		wire.Commit = view.LastCommit.ToProto()
		wire.Claims = previous.Claims.ToProto()
	} else {
		wire.Commit = state.LastValidators.TrimToQuorum(view.LastCommit).ToProto()
	}
	return chain.MustMarshal(wire)
}

func encodeHeader(header *cmttypes.Header) []byte {
	encoded, err := header.ToProto().Marshal()
	if err != nil {
		panic(fmt.Sprintf("encode the header of committed block %d: %v", header.Height, err))
	}
	return encoded
}

// BuildBundle returns a bundle with entries, which answer challenge.
func BuildBundle(challenge *proofpb.Challenge, entries []proof.Entry) *proofpb.Bundle {
	bundle := &proofpb.Bundle{Challenge: challenge}
	var pendingLists [][]protocol.PendingClaim
	for _, entry := range entries {
		isSame := func(list []protocol.PendingClaim) bool { return slices.Equal(list, entry.Pending) }
		pendingIndex := slices.IndexFunc(pendingLists, isSame)
		if pendingIndex < 0 {
			pendingIndex = len(pendingLists)
			pendingLists = append(pendingLists, entry.Pending)
			bundle.Pending = append(bundle.Pending, protocol.PendingToProto(entry.Pending))
		}
		bundle.Entries = append(bundle.Entries, &proofpb.BundleEntry{
			AttesterIndex: uint32(entry.AttesterIndex), Attestation: entry.ToProto(),
			PendingIndex: uint32(pendingIndex),
		})
	}
	return bundle
}

// EncodeEvidence returns the input of VerifyHalt, VerifyLock or VerifyStorage. certificate is the round opening for the
// first and the polka for the second, or zero.
func EncodeEvidence(attesters *proof.AttesterSet, entries []proof.Entry, certificate protocol.Certificate) []byte {
	wire := &proofpb.Evidence{}
	if sets := attesters.GetSets(); sets[0].Hash() != sets[1].Hash() {
		wire.NextValidators = sets[1].ToProto()
	}
	switch certificate.Kind {
	case protocol.KindRound:
		wire.Round = protocol.ChainCertificate{Certificate: certificate}.ToProto()
	case protocol.KindPolka:
		wire.Polka = protocol.ChainCertificate{Certificate: certificate}.ToProto()
	}
	var digests []chain.Hash
	for _, first := range entries {
		if !slices.Contains(digests, first.Challenge) {
			digests = append(digests, first.Challenge)
			answers := proof.SelectEntries(entries, func(entry proof.Entry) bool { return entry.Challenge == first.Challenge })
			wire.Bundles = append(wire.Bundles, BuildBundle(first.Source, answers))
		}
	}
	return chain.MustMarshal(wire)
}

// EncodeQuorum returns the certificate of a commit or a polka.
func EncodeQuorum(group *chain.VoteGroup) protocol.Certificate {
	kind, rank := proof.RankQuorum(group)
	return protocol.Certificate{Kind: kind, Rank: rank, Encoded: chain.MustMarshal(chain.Certificate{group}.ToProto())}
}

// EncodeRoundOpening returns the certificate of the votes that opened round.
func EncodeRoundOpening(round int32, votes chain.Certificate) protocol.Certificate {
	rank := protocol.Rank{Height: votes[0].Height, Round: round}
	return protocol.Certificate{Kind: protocol.KindRound, Rank: rank, Encoded: chain.MustMarshal(votes.ToProto())}
}

// EncodeFirstClaim returns the form that a request for attestations carries.
func EncodeFirstClaim(claim protocol.FirstClaim) *proofpb.FirstClaim {
	return &proofpb.FirstClaim{Target: claim.Target[:], Signature: claim.Signature[:]}
}

// PeekHeight returns the unverified height of an encoded proof, or zero.
func PeekHeight(encoded []byte) int64 {
	field, hasTag := bytes.CutPrefix(encoded, protowire.AppendTag(nil, 1, protowire.VarintType))
	if !hasTag {
		return 0
	}
	height, _ := protowire.ConsumeVarint(field)
	return int64(height)
}

// EncodeGrantRequest returns request without its validator and height, which the enclosing messages have.
func EncodeGrantRequest(request protocol.GrantRequest) *proofpb.GrantRequest {
	return &proofpb.GrantRequest{
		WindowIndex: request.First.Index, LaterWindowCount: request.LaterCount, CoversNextHeight: request.CoversNextHeight,
		Target: request.Target[:], Signature: request.Signature[:],
	}
}
