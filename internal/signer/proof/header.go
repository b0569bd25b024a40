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
func (a *anchor) checkTrust(header *signedHeader, now time.Time) error {
	hash := header.commit.Block.Hash
	if hash == a.hash || hash == a.parentHash {
		return nil
	}
	if header.Height+1 == a.number {
		return fmt.Errorf("%w: block %d has hash %v, expected %v", ErrUntrusted, header.Height, hash, a.hash)
	}
	power := chain.SumTrustedPower(a.validators, header.signers, header.commit)
	if chain.IsTrustedPower(power, a.validators.TotalPower(), now.UnixNano() < a.expiry) {
		return nil
	}
	return fmt.Errorf("%w: the signers of block %d hold power %d of %d in the validator set of trusted height %d",
		ErrUntrusted, header.Height, power, a.validators.TotalPower(), a.number)
}
