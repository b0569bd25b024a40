package proofenc

import (
	cmttypes "github.com/cometbft/cometbft/types"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/proof"
	"github.com/haltsafe/haltsafe/internal/signer/proof/proofpb"
)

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
	for _, link := range links[:min(len(links), proof.MaxLinks)] {
		wire.Links = append(wire.Links, &proofpb.Link{
			Header: encodeHeader(&link.Header), Commit: link.Commit.ToProto(),
			Validators: link.Validators.ToProto(), NextValidators: link.NextValidators.ToProto(),
		})
	}
	return chain.MustMarshal(wire)
}

func (l *Link) hasQuorumOf(trusted *chain.ValidatorSet) bool {
	return trusted.HasQuorum(proof.SumTrustedPower(trusted, l.Validators, l.Commit))
}
