package session

import (
	"fmt"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chainpb"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// getValidators returns the set of the current or the previous height, or nil.
func (session *Session) getValidators(height int64) *chain.ValidatorSet {
	switch state := session.view.State; height {
	case state.Height:
		return state.LastValidators
	case state.Height + 1:
		return state.Validators
	}
	return nil
}

// encodeCertificates returns those that must be durable with the request's vote.
func (session *Session) encodeCertificates(request protocol.SignRequest) []protocol.Certificate {
	if polka := request.Polka; polka != nil && polka.Step == chain.StepPrecommit {
		// A late precommit: the commit of its own height makes all others unnecessary.
		return []protocol.Certificate{session.encodeQuorum(protocol.KindCommit, polka)}
	}
	var certificates []protocol.Certificate
	if request.LastCommit != nil {
		certificates = append(certificates, session.encodeQuorum(protocol.KindCommit, request.LastCommit))
	}
	if votes := request.RoundCertificate; len(votes) > 0 {
		rank := protocol.Rank{Height: votes[0].Height, Round: min(request.Message.Round, votes[0].Round+1)}
		certificates = append(certificates, session.encodeCertificate(protocol.KindRound, rank, func() chain.Certificate { return votes }))
	}
	if request.Polka != nil && !request.Polka.Block.IsNil() {
		certificates = append(certificates, session.encodeQuorum(protocol.KindPolka, request.Polka))
	}
	return certificates
}

// encodeLastCommit returns the certificate that goes with a report of a halt and with a halt proof. A replica then
// retires or burns all lower heights, and a power loss can take the commit from every node.
func (session *Session) encodeLastCommit() []protocol.Certificate {
	return session.encodeCertificates(protocol.SignRequest{LastCommit: session.view.LastCommit})
}

func (session *Session) encodeQuorum(kind protocol.CertificateKind, group *chain.VoteGroup) protocol.Certificate {
	rank := protocol.Rank{Height: group.Height}
	if kind == protocol.KindPolka {
		rank.Round = group.Round
	}
	return session.encodeCertificate(kind, rank, func() chain.Certificate { return chain.Certificate{session.trimToQuorum(group)} })
}

func (session *Session) trimToQuorum(group *chain.VoteGroup) *chain.VoteGroup {
	if validators := session.getValidators(group.Height); validators != nil {
		return validators.TrimToQuorum(group)
	}
	return group
}

func (session *Session) encodeCertificate(kind protocol.CertificateKind, rank protocol.Rank, getVotes func() chain.Certificate) protocol.Certificate {
	cached := &session.signing.certificates[kind]
	if cached.Rank != rank {
		*cached = protocol.Certificate{Kind: kind, Rank: rank, Encoded: chain.MustMarshal(getVotes().ToProto())}
	}
	return *cached
}

// uploadCommitAhead takes the commit off the critical path of the cluster's other keys.
func (session *Session) uploadCommitAhead() {
	commit := session.view.LastCommit
	for _, endpoint := range session.endpoints {
		uploaded := &endpoint.uploaded[protocol.KindCommit]
		if endpoint.upload == protocol.UploadAhead && endpoint.status.HoldsKey && session.view.CaughtUp && commit != nil && commit.Height > uploaded.Height {
			certificate := session.encodeQuorum(protocol.KindCommit, commit)
			*uploaded = certificate.Rank
			session.sendFrame(endpoint, &protocol.NodeFrame{Certificates: []protocol.Certificate{certificate}})
		}
	}
}

// buildProgressProofs returns the proofs that the chain has reached the view's height and round.
func (session *Session) buildProgressProofs() []protocol.ProgressProof {
	var proofs []protocol.ProgressProof
	state := session.view.State
	if commit := session.view.LastCommit; commit != nil && commit.Height == state.Height {
		proofs = append(proofs, protocol.ProgressProof{Validators: state.LastValidators, Votes: chain.Certificate{session.trimToQuorum(commit)}})
	}
	if votes := session.signing.roundCertificate; len(votes) > 0 && votes[0].Height == session.getHeight() {
		proofs = append(proofs, protocol.ProgressProof{Validators: state.Validators, Votes: votes})
	}
	return proofs
}

// verifyCertificate decodes and verifies a certificate that a replica has stored unread.
func (session *Session) verifyCertificate(stored protocol.Certificate) (chain.Certificate, error) {
	var wire chainpb.Certificate
	if err := wire.UnmarshalVT(stored.Encoded); err != nil {
		return nil, err
	}
	votes, err := chain.CertificateFromProto(&wire)
	if err != nil {
		return nil, err
	}
	for _, group := range votes {
		if group.Height != stored.Height {
			return nil, fmt.Errorf("votes %v are not of height %d", group.Message, stored.Height)
		}
	}
	validators := session.getValidators(stored.Height)
	switch {
	case stored.Kind == protocol.KindRound:
		return votes, validators.VerifyGroups(session.config.ChainID, votes...)
	case len(votes) != 1:
		return nil, fmt.Errorf("certificate has %d vote groups, expected 1", len(votes))
	case stored.Kind == protocol.KindCommit:
		return votes, validators.VerifyCommit(session.config.ChainID, stored.Height, votes[0])
	}
	return votes, session.verifyPolka(votes[0])
}

func (session *Session) verifyPolka(polka *chain.VoteGroup) error {
	if polka.Height != session.getHeight() || polka.Step != chain.StepPrevote || polka.Block.IsNil() {
		return fmt.Errorf("votes %v are not a polka of height %d", polka.Message, session.getHeight())
	}
	return session.view.State.Validators.VerifyQuorum(session.config.ChainID, polka)
}
