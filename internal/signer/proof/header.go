package proof

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chainpb"
	"github.com/haltsafe/haltsafe/internal/signer/proof/proofpb"
)

// signedHeader is a header with its commit and the validator sets that it names. The commit is not verified yet.
type signedHeader struct {
	cmttypes.Header
	commit                  *chain.VoteGroup
	signers, nextValidators *chain.ValidatorSet
}

func decodeSignedHeader(wire *proofpb.Link, known []*Height) (*signedHeader, error) {
	var wireHeader cmtproto.Header
	wireErr := wireHeader.Unmarshal(wire.GetHeader())
	header, headerErr := cmttypes.HeaderFromProto(&wireHeader)
	commit, commitErr := chain.VoteGroupFromProto(wire.GetCommit())
	signers, signersErr := resolveValidators(header.ValidatorsHash, wire.GetValidators(), known)
	next, nextErr := resolveValidators(header.NextValidatorsHash, wire.GetNextValidators(), known)
	if err := errors.Join(wireErr, headerErr, commitErr, signersErr, nextErr); err != nil {
		return nil, fmt.Errorf("invalid header: %w", err)
	}
	if !bytes.Equal(header.Hash(), commit.Block.Hash[:]) {
		return nil, fmt.Errorf("commit is for block %v, expected the header's hash %v", commit.Block.Hash, header.Hash())
	}
	return &signedHeader{header, commit, signers, next}, nil
}

// resolveValidators prefers a known set with hash, whose keys are already decompressed.
func resolveValidators(hash []byte, wire *chainpb.ValidatorSet, known []*Height) (*chain.ValidatorSet, error) {
	for _, height := range known {
		if knownHash := height.validators.Hash(); bytes.Equal(knownHash[:], hash) {
			return height.validators, nil
		}
	}
	validators, err := chain.ValidatorSetFromProto(wire)
	if err != nil {
		return nil, err
	}
	if computed := validators.Hash(); !bytes.Equal(computed[:], hash) {
		return nil, fmt.Errorf("validator set has hash %v, expected %X", computed, hash)
	}
	return validators, nil
}

// followHeader verifies header, which may be above or below the anchor, and returns the anchor of the height after it.
// That keeps the expiry, because a header proves no parameters.
func (a *anchor) followHeader(chainID string, header *signedHeader, now time.Time) (*anchor, error) {
	if err := a.checkTrust(header, now); err != nil {
		return nil, err
	}
	next := &anchor{
		genesisHash: a.genesisHash, number: header.Height + 1, hash: header.commit.Block.Hash, expiry: a.expiry,
		validators: header.nextValidators,
	}
	copy(next.parentHash[:], header.LastBlockID.Hash)
	return next, header.signers.VerifyCommit(chainID, header.Height, header.commit)
}

// checkTrust checks that the anchor's validators are among the signers of header.
//
// One honest precommit shows that the header is valid. More than 1/3 include one while they can be punished.
// Afterwards it takes more than 2/3, so that no halt is too long for an unchanged set to end it.
func (a *anchor) checkTrust(header *signedHeader, now time.Time) error {
	hash := header.commit.Block.Hash
	if hash == a.hash || hash == a.parentHash {
		return nil
	}
	if header.Height+1 == a.number {
		return fmt.Errorf("%w: block %d has hash %v, expected %v", ErrUntrusted, header.Height, hash, a.hash)
	}
	power := SumTrustedPower(a.validators, header.signers, header.commit)
	if a.validators.HasQuorum(power) || a.validators.ExceedsOneThird(power) && now.UnixNano() < a.expiry {
		return nil
	}
	return fmt.Errorf("%w: the signers of block %d hold power %d of %d in the validator set of trusted height %d",
		ErrUntrusted, header.Height, power, a.validators.TotalPower(), a.number)
}

// SumTrustedPower returns the power in trusted of those who signed commit, which indexes signers.
func SumTrustedPower(trusted, signers *chain.ValidatorSet, commit *chain.VoteGroup) (power int64) {
	for index := range signers.Len() {
		trustedIndex, isTrusted := trusted.IndexOf(signers.At(index).Address)
		if isTrusted && commit.Signers.Has(index) {
			power += trusted.At(trustedIndex).Power
		}
	}
	return power
}
