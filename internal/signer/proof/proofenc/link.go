package proofenc

import (
	"sort"

	cmttypes "github.com/cometbft/cometbft/types"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/proof"
	"github.com/haltsafe/haltsafe/internal/signer/proof/proofpb"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// maxLinkBytes leaves room in a frame for the proof itself. The verifier asks for any remaining links.
const maxLinkBytes = protocol.MaxNodeFrameBytes / 8

// Link is a committed header through which trust passes from an old validator set to a later one.
type Link struct {
	Header                     cmttypes.Header
	Commit                     *chain.VoteGroup
	Validators, NextValidators *chain.ValidatorSet
}

// LinkSource reads a node's links. Each function returns nil if it has none.
type LinkSource struct {
	// LoadAfter returns the lowest of the links above height that the node keeps for good.
	LoadAfter func(height int64) *Link
	// LoadRetained, which may be nil, returns the link of a retained block, with the commit that its successor records.
	LoadRetained func(height int64) *Link
}

// EncodeLinks returns what to append to the proof of height for a verifier that trusts trustedHeight. Links that a
// quorum of their predecessor can skip are left out.
func EncodeLinks(trustedHeight, height int64, source LinkSource) []byte {
	var links []*Link
	firstHeight := trustedHeight
	for link := source.LoadAfter(trustedHeight - 1); link != nil && link.Header.Height < height; {
		if len(links) > proof.MaxLinks {
			break
		}
		if count := len(links); count > 1 && link.hasQuorumOf(links[count-2].NextValidators) {
			links = links[:count-1]
		}
		links, firstHeight = append(links, link), link.Header.Height+1
		link = source.LoadAfter(link.Header.Height)
	}
	if source.LoadRetained != nil {
		links = source.appendRetained(links, firstHeight, height-2)
	}
	wire, byteCount := &proofpb.HeightProof{}, 0
	for _, link := range links[:min(len(links), proof.MaxLinks)] {
		wire.Links = append(wire.Links, &proofpb.Link{
			Header: encodeHeader(&link.Header), Commit: link.Commit.ToProto(),
			Validators: link.Validators.ToProto(), NextValidators: link.NextValidators.ToProto(),
		})
		if byteCount += wire.Links[len(wire.Links)-1].SizeVT(); byteCount > maxLinkBytes {
			break
		}
	}
	return chain.MustMarshal(wire)
}

func (l *Link) hasQuorumOf(trusted *chain.ValidatorSet) bool {
	return trusted.HasQuorum(chain.SumTrustedPower(trusted, l.Validators, l.Commit))
}

func (l *Link) computeSignedShare() float64 {
	return float64(chain.SumTrustedPower(l.Validators, l.Validators, l.Commit)) / float64(l.Validators.TotalPower())
}

// appendRetained continues from the validators of firstHeight to the block at lastHeight. The commit in a height proof
// may be a bare quorum, which no set but that block's successors accepts.
func (s LinkSource) appendRetained(links []*Link, firstHeight, lastHeight int64) []*Link {
	if lastHeight < firstHeight {
		return links
	}
	first, last := s.LoadRetained(firstHeight), s.LoadRetained(lastHeight)
	if last == nil {
		return links
	}
	if first == nil {
		first = s.findFullestCommit(firstHeight, last)
	}
	return s.appendPath(append(links, first), first, last)
}

// findFullestCommit samples the blocks from firstHeight to last for the one that an unknown set most likely accepts.
func (s LinkSource) findFullestCommit(firstHeight int64, last *Link) *Link {
	fullest := last
	compareLink := func(height int64) (isRetained bool) {
		link := s.LoadRetained(height)
		if link != nil && link.computeSignedShare() > fullest.computeSignedShare() {
			fullest = link
		}
		return link != nil
	}
	distance, maxDistance := int64(1), last.Header.Height-firstHeight
	for distance <= maxDistance && compareLink(last.Header.Height-distance) {
		distance *= 2
	}
	// This search ends at the oldest retained block.
	sort.Search(int(min(distance, maxDistance)), func(distance int) bool {
		return !compareLink(last.Header.Height - int64(distance))
	})
	return fullest
}

// appendPath appends the links after from, through to, by bisection.
func (s LinkSource) appendPath(links []*Link, from, to *Link) []*Link {
	distance := to.Header.Height - from.Header.Height
	if distance == 0 || len(links) >= proof.MaxLinks {
		return links
	}
	if distance > 1 && !to.hasQuorumOf(from.NextValidators) {
		if middle := s.LoadRetained(from.Header.Height + distance/2); middle != nil {
			return s.appendPath(s.appendPath(links, from, middle), middle, to)
		}
	}
	return append(links, to)
}
