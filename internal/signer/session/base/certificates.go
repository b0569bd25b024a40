package base

import (
	"bytes"
	"fmt"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/proof"
	"github.com/haltsafe/haltsafe/internal/signer/proof/proofenc"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// CertificateStore encodes the certificates that go to replicas, and decodes those that come back.
type CertificateStore struct {
	context *Context
	// stored has the highest certificates read back. verified has those that have been checked, with their ranks.
	stored        [protocol.CertificateKindCount]protocol.Certificate
	verified      [protocol.CertificateKindCount]chain.Certificate
	verifiedRanks protocol.Ranks
}

// getValidators returns the set of the current or the previous height, or nil.
func (s *CertificateStore) getValidators(height int64) *chain.ValidatorSet {
	switch state := s.context.View.State; height {
	case state.Height:
		return state.LastValidators
	case state.Height + 1:
		return state.Validators
	}
	return nil
}

// EncodeQuorum returns the certificate of a commit or a polka, with no more votes than a quorum needs.
func (s *CertificateStore) EncodeQuorum(group *chain.VoteGroup) protocol.Certificate {
	kind, rank := proof.RankQuorum(group)
	if s.context.shared.encoded[kind].Rank != rank {
		if validators := s.getValidators(group.Height); validators != nil {
			group = validators.TrimToQuorum(group)
		}
		s.context.shared.encoded[kind] = proofenc.EncodeQuorum(group)
	}
	return s.context.shared.encoded[kind]
}

// EncodeRoundOpening returns the certificate of the votes that opened round.
func (s *CertificateStore) EncodeRoundOpening(round int32, votes chain.Certificate) protocol.Certificate {
	cached := &s.context.shared.encoded[protocol.KindRound]
	if cached.Rank != (protocol.Rank{Height: votes[0].Height, Round: round}) {
		*cached = proofenc.EncodeRoundOpening(round, votes)
	}
	return *cached
}

// Add keeps those of certificates that are above the stored ones.
func (s *CertificateStore) Add(certificates ...protocol.Certificate) {
	for _, certificate := range certificates {
		if certificate.IsAbove(s.stored[certificate.Kind].Rank) {
			s.stored[certificate.Kind] = certificate
		}
	}
}

// GetRanks returns those of the stored certificates.
func (s *CertificateStore) GetRanks() (ranks protocol.Ranks) {
	for kind := range s.stored {
		ranks[kind] = s.stored[kind].Rank
	}
	return ranks
}

// LoadVerified returns the stored certificate of kind if it is valid and of use at the current height, or nil.
func (s *CertificateStore) LoadVerified(kind protocol.CertificateKind) chain.Certificate {
	stored := s.stored[kind]
	if s.getValidators(stored.Height) == nil || kind != protocol.KindCommit && stored.Height != s.context.GetHeight() {
		return nil
	}
	if s.verifiedRanks[kind] != stored.Rank {
		votes, err := s.resolveVotes(stored)
		if err != nil {
			s.context.ReportError(fmt.Errorf("read back from the signer: %w", err))
		}
		s.verified[kind] = votes
		s.verifiedRanks[kind] = stored.Rank
	}
	return s.verified[kind]
}

// resolveVotes prefers the node's own quorum of the same rank. A slow chain counts as halted, and
// would otherwise verify each of its quorums again when the signer hands it back.
func (s *CertificateStore) resolveVotes(stored protocol.Certificate) (chain.Certificate, error) {
	for _, own := range []*chain.VoteGroup{s.context.View.LastCommit, s.context.View.Polka} {
		if own == nil || own.Block.IsNil() {
			continue
		}
		if kind, rank := proof.RankQuorum(own); kind == stored.Kind && rank == stored.Rank {
			return chain.Certificate{own}, nil
		}
	}
	valid := &s.context.shared.valid[stored.Kind]
	if valid.Rank != stored.Rank || !bytes.Equal(valid.Encoded, stored.Encoded) {
		votes, err := proof.DecodeValidVotes(s.context.ChainID, s.getValidators(stored.Height), stored)
		if err != nil {
			return nil, err
		}
		*valid = validCertificate{stored, votes}
	}
	return valid.votes, nil
}

// LoadHighestPolka returns the highest of the current height that the node or its signer holds, or nil.
func (s *CertificateStore) LoadHighestPolka() *chain.VoteGroup {
	polka := s.context.View.Polka
	if polka != nil && (polka.Height != s.context.GetHeight() || polka.Block.IsNil()) {
		polka = nil
	}
	if stored := s.LoadVerified(protocol.KindPolka); stored != nil && stored[0].Round > GetPolkaRound(polka) {
		return stored[0]
	}
	return polka
}

// GetPolkaRound returns the round of polka, or -1 if it is nil.
func GetPolkaRound(polka *chain.VoteGroup) int32 {
	if polka == nil {
		return -1
	}
	return polka.Round
}
