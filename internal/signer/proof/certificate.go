package proof

import (
	"cmp"
	"fmt"
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chainpb"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// maxVotesPerValidator bounds a certificate: two values for each of the prevote and the precommit, and a skip.
const maxVotesPerValidator = 5

// minValidatorsPerThread gives a thread at least half a millisecond of work on a quorum.
const minValidatorsPerThread = 48

// Certificate is a verified commit, polka, or set of votes that opened a round.
type Certificate struct {
	stored  protocol.Certificate
	message chain.Message
}

// Stored returns the certificate in the form that replicas store and exchange.
func (c *Certificate) Stored() protocol.Certificate { return c.stored }

// Message returns the vote of a commit or a polka.
func (c *Certificate) Message() chain.Message { return c.message }

// VerifyCertificate verifies a certificate of height.
func VerifyCertificate(height *Height, certificate protocol.Certificate) (*Certificate, error) {
	if certificate.Height != height.number {
		return nil, fmt.Errorf("certificate has height %d, expected %d", certificate.Height, height.number)
	}
	votes, err := DecodeValidVotes(height.chainID, height.validators, certificate)
	if err != nil {
		return nil, err
	}
	// Encoding again drops any padding, which would be stored for all keys.
	certificate.Encoded = chain.MustMarshal(votes.ToProto())
	return &Certificate{stored: certificate, message: votes[0].Message}, nil
}

// DecodeValidVotes returns the votes of certificate if they prove its kind and rank, given the set of its height.
func DecodeValidVotes(
	chainID string, validators *chain.ValidatorSet, certificate protocol.Certificate,
) (chain.Certificate, error) {
	var wire chainpb.Certificate
	if err := protocol.UnmarshalUntrusted(certificate.Encoded, &wire, wire.UnmarshalVTUnsafe); err != nil {
		return nil, fmt.Errorf("decode certificate: %w", err)
	}
	votes, err := chain.CertificateFromProto(&wire)
	if err != nil {
		return nil, err
	}
	if certificate.Kind == protocol.KindRound {
		err = checkRoundOpening(validators, certificate.Rank, votes)
	} else {
		err = checkQuorum(validators, certificate, votes)
	}
	if err == nil {
		err = verifyVotes(chainID, validators, votes)
	}
	if err != nil {
		return nil, fmt.Errorf("certificate of kind %d at height %d, round %d: %w",
			certificate.Kind, certificate.Height, certificate.Round, err)
	}
	return votes, nil
}

// verifyVotes spreads the signatures over all threads but one, because every precommit of a round waits for its polka.
func verifyVotes(chainID string, validators *chain.ValidatorSet, votes chain.Certificate) error {
	parts := make([]chain.Certificate, max(1, min(runtime.GOMAXPROCS(0)-1, validators.Len()/minValidatorsPerThread)))
	for _, group := range votes {
		signers := make([]chain.Bitmap, len(parts))
		for index := range group.Signers.All() {
			signers[index%len(parts)].Set(index)
		}
		for index := range parts {
			parts[index] = append(parts[index], group.Select(signers[index]))
		}
	}
	var threads errgroup.Group
	for _, part := range parts[1:] {
		threads.Go(func() error { return validators.VerifyGroups(chainID, part...) })
	}
	return cmp.Or(validators.VerifyGroups(chainID, parts[0]...), threads.Wait())
}

func checkQuorum(validators *chain.ValidatorSet, certificate protocol.Certificate, votes chain.Certificate) error {
	if len(votes) != 1 {
		return fmt.Errorf("it has %d vote groups, expected 1", len(votes))
	}
	group := votes[0]
	if kind, rank := RankQuorum(group); kind != certificate.Kind || rank != certificate.Rank || group.Block.IsNil() {
		return fmt.Errorf("it holds the votes %v", group.Message)
	}
	if power := validators.SumPower(group.Signers); !validators.HasQuorum(power) {
		return fmt.Errorf("%w: votes hold power %d of %d", chain.ErrNoQuorum, power, validators.TotalPower())
	}
	return nil
}

// RankQuorum returns the kind and the rank of a commit or a polka.
func RankQuorum(group *chain.VoteGroup) (protocol.CertificateKind, protocol.Rank) {
	if group.Step == chain.StepPrecommit {
		return protocol.KindCommit, protocol.Rank{Height: group.Height}
	}
	return protocol.KindPolka, protocol.Rank{Height: group.Height, Round: group.Round}
}

// checkRoundOpening accepts precommits and skips of more than 2/3 in the round before, or votes of more than 1/3 in
// the round itself: one of those is honest, and had such a certificate.
func checkRoundOpening(validators *chain.ValidatorSet, rank protocol.Rank, votes chain.Certificate) error {
	var closers, voters chain.Bitmap
	voteCount := 0
	for _, group := range votes {
		voteCount += max(group.Len(), 1)
		switch {
		case group.Height == rank.Height && group.Round == rank.Round:
			voters.Merge(group.Signers)
		case group.Height == rank.Height && group.Round == rank.Round-1 && group.Step >= chain.StepPrecommit:
			closers.Merge(group.Signers)
		default:
			return fmt.Errorf("it holds the votes %v", group.Message)
		}
	}
	if limit := maxVotesPerValidator * validators.Len(); voteCount > limit {
		return fmt.Errorf("it has %d votes, limit is %d", voteCount, limit)
	}
	closingPower, votingPower := validators.SumPower(closers), validators.SumPower(voters)
	if !validators.HasQuorum(closingPower) && !validators.ExceedsOneThird(votingPower) {
		return fmt.Errorf("%w: power %d of %d has closed the previous round, and %d has voted in this one",
			chain.ErrNoQuorum, closingPower, validators.TotalPower(), votingPower)
	}
	return nil
}
