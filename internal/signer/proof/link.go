package proof

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/proof/proofpb"
)

// MaxLinks bounds the commits that one height proof makes a replica verify. Each spans a change of up to a third.
const MaxLinks = 64

// Link is a committed header through which trust passes from an old validator set to a later one.
type Link struct {
	Header                     cmttypes.Header
	Commit                     *chain.VoteGroup
	Validators, NextValidators *chain.ValidatorSet
}

// EncodeLinks returns what to append to the proof of height for a verifier that trusts trustedHeight. loadAfter
// returns the lowest link above a height, or nil. Links that a quorum of their predecessor can skip are left out.
func EncodeLinks(trustedHeight, height int64, loadAfter func(int64) *Link) []byte {
	var links []*Link
	for link := loadAfter(trustedHeight - 1); link != nil && link.Header.Height < height; {
		if count := len(links); count > 1 && link.hasQuorumOf(links[count-2].NextValidators) {
			links = links[:count-1]
		}
		links = append(links, link)
		link = loadAfter(link.Header.Height)
	}
	wire := &proofpb.HeightProof{}
	for _, link := range links[:min(len(links), MaxLinks)] {
		wire.Links = append(wire.Links, &proofpb.Link{
			Header: encodeHeader(&link.Header), Commit: link.Commit.ToProto(),
			Validators: link.Validators.ToProto(), NextValidators: link.NextValidators.ToProto(),
		})
	}
	return chain.MustMarshal(wire)
}

func (l *Link) hasQuorumOf(trusted *chain.ValidatorSet) bool {
	return trusted.HasQuorum(sumTrustedPower(trusted, l.Validators, l.Commit))
}

// followLink returns the anchor of the height after the link. It keeps the expiry, because a link proves no parameters.
func (a *anchor) followLink(chainID string, wire *proofpb.Link, now time.Time) (*anchor, error) {
	var wireHeader cmtproto.Header
	wireErr := wireHeader.Unmarshal(wire.GetHeader())
	header, headerErr := cmttypes.HeaderFromProto(&wireHeader)
	commit, commitErr := chain.VoteGroupFromProto(wire.GetCommit())
	signers, signersErr := resolveValidators(header.ValidatorsHash, wire.GetValidators(), nil)
	validators, validatorsErr := resolveValidators(header.NextValidatorsHash, wire.GetNextValidators(), nil)
	if err := errors.Join(wireErr, headerErr, commitErr, signersErr, validatorsErr); err != nil {
		return nil, fmt.Errorf("decode link: %w", err)
	}
	if !bytes.Equal(header.Hash(), commit.Block.Hash[:]) {
		return nil, fmt.Errorf("link has a commit for block %v, expected %v", commit.Block.Hash, header.Hash())
	}
	if header.Height < a.number {
		return a, nil
	}
	linked := &Height{commit: commit, anchor: anchor{
		genesisHash: a.genesisHash, number: header.Height + 1, hash: commit.Block.Hash, expiry: a.expiry,
		validators: validators,
	}}
	if err := a.checkTrust(linked, signers, now); err != nil {
		return nil, err
	}
	return &linked.anchor, signers.VerifyCommit(chainID, header.Height, commit)
}
