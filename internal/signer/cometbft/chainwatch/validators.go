package chainwatch

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/crypto/merkle"
	"github.com/cometbft/cometbft/crypto/secp256k1"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/safety/lease"
)

// A set's hash names each key type by its field number in CometBFT's PublicKey message, which the RPC does not show,
// and which differs between forks. These bound the search for the numbers of unknown types.
const (
	maxKeyFieldNumber   = 8
	maxUnknownTypeCount = 3
)

type typedKey struct {
	Type  string `json:"type"`
	Value []byte `json:"value"`
}

type validator struct {
	Key   typedKey `json:"pub_key"`
	Power int64    `json:"voting_power"`
}

// getPublicKey returns false for a key that no Haltsafe signer can hold.
func (v validator) getPublicKey() (chain.PublicKey, bool) {
	if v.Key.Type != ed25519.PubKeyName || len(v.Key.Value) != ed25519.PubKeySize {
		return chain.PublicKey{}, false
	}
	return chain.PublicKey(v.Key.Value), true
}

// verifySignature takes the RPC's word for a key of an unknown type. Otherwise such validators could keep a key
// fenced by holding a third of the power.
func (v validator) verifySignature(signBytes, signature []byte) bool {
	switch v.Key.Type {
	case ed25519.PubKeyName:
		return len(v.Key.Value) == ed25519.PubKeySize && ed25519.PubKey(v.Key.Value).VerifySignature(signBytes, signature)
	case secp256k1.PubKeyName:
		return secp256k1.PubKey(v.Key.Value).VerifySignature(signBytes, signature)
	}
	return true
}

// validatorSet is in the order of a commit's signatures.
type validatorSet []validator

func (s validatorSet) validate() error {
	var total int64
	for _, member := range s {
		if member.Power <= 0 || member.Power > cmttypes.MaxTotalVotingPower-total {
			return fmt.Errorf("a validator has voting power %d, after a total of %d", member.Power, total)
		}
		total += member.Power
	}
	return nil
}

func (s validatorSet) sumPower() (total int64) {
	for _, member := range s {
		total += member.Power
	}
	return total
}

// sumPowerOf returns the power that the keys of signers have in this set.
func (s validatorSet) sumPowerOf(signers validatorSet) int64 {
	hasSigned := make(map[[2]string]bool, len(signers))
	for _, signer := range signers {
		hasSigned[[2]string{signer.Key.Type, string(signer.Key.Value)}] = true
	}
	return slices.DeleteFunc(slices.Clone(s), func(member validator) bool {
		return !hasSigned[[2]string{member.Key.Type, string(member.Key.Value)}]
	}).sumPower()
}

func (s validatorSet) mapPowers() map[chain.PublicKey]int64 {
	powers := make(map[chain.PublicKey]int64, len(s))
	for _, member := range s {
		if key, isEd25519 := member.getPublicKey(); isEd25519 {
			powers[key] = member.Power
		}
	}
	return powers
}

// matchesHash reports whether a header's validator set hash is that of this set.
func (s validatorSet) matchesHash(expected []byte) bool {
	fields := map[string]protowire.Number{ed25519.PubKeyName: 1, secp256k1.PubKeyName: 2}
	var search func(unknownCount int) bool
	search = func(unknownCount int) bool {
		index := slices.IndexFunc(s, func(member validator) bool { return fields[member.Key.Type] == 0 })
		if index < 0 {
			return bytes.Equal(s.computeHash(fields), expected)
		}
		keyType := s[index].Key.Type
		defer delete(fields, keyType)
		// From 3, so that an RPC cannot exempt a known key from verification by renaming its type.
		for field := protowire.Number(3); field <= maxKeyFieldNumber && unknownCount < maxUnknownTypeCount; field++ {
			fields[keyType] = field
			if search(unknownCount + 1) {
				return true
			}
		}
		return false
	}
	return search(0)
}

// computeHash returns the Merkle root of the set's SimpleValidator messages.
func (s validatorSet) computeHash(fields map[string]protowire.Number) []byte {
	leaves := make([][]byte, len(s))
	for index, member := range s {
		key := protowire.AppendBytes(protowire.AppendTag(nil, fields[member.Key.Type], protowire.BytesType), member.Key.Value)
		leaf := protowire.AppendBytes(protowire.AppendTag(nil, 1, protowire.BytesType), key)
		leaves[index] = protowire.AppendVarint(protowire.AppendTag(leaf, 2, protowire.VarintType), uint64(member.Power))
	}
	return merkle.HashFromByteSlices(leaves)
}

// verifyCommit returns the validators that precommitted the block, if they hold more than two thirds of the power.
func (s validatorSet) verifyCommit(chainID string, commit *cmttypes.Commit) (signers validatorSet, err error) {
	if len(commit.Signatures) != len(s) {
		return nil, fmt.Errorf("commit %d has %d entries, expected %d", commit.Height, len(commit.Signatures), len(s))
	}
	for index, entry := range commit.Signatures {
		if entry.BlockIDFlag == cmttypes.BlockIDFlagCommit && isEncodable(entry) &&
			s[index].verifySignature(commit.VoteSignBytes(chainID, int32(index)), entry.Signature) {
			signers = append(signers, s[index])
		}
	}
	if signed, total := signers.sumPower(), s.sumPower(); 3*signed <= 2*total {
		return nil, fmt.Errorf("commit %d has valid signatures of power %d of %d", commit.Height, signed, total)
	}
	return signers, nil
}

// isEncodable excludes the timestamps on which CometBFT's encoder panics.
func isEncodable(entry cmttypes.CommitSig) bool { return entry.Timestamp.UTC().Year() >= 1 }

// readCommit requires that commit is the one whose hash the next header holds.
func (s validatorSet) readCommit(commit *cmttypes.Commit, next *cmttypes.Header) (lease.Commit, error) {
	isMalformed := slices.ContainsFunc(
		commit.Signatures,
		func(entry cmttypes.CommitSig) bool { return !isEncodable(entry) },
	)
	if isMalformed || len(commit.Signatures) != len(s) || !bytes.Equal(commit.Hash(), next.LastCommitHash) {
		return lease.Commit{}, fmt.Errorf("commit %d is not the one that block %d holds", commit.Height, next.Height)
	}
	result := lease.Commit{
		Height: commit.Height, NextBlockTime: next.Time.UnixNano(),
		Precommits: make(map[chain.PublicKey]lease.Precommit, len(s)),
	}
	for index, entry := range commit.Signatures {
		if key, isEd25519 := s[index].getPublicKey(); isEd25519 {
			precommit := convertPrecommit(entry)
			if precommit.IsPresent && lease.IsNonceClaimTimestamp(precommit.Timestamp) {
				precommit.Claim = readClaim(commit.Round, entry, next)
			}
			result.Precommits[key] = precommit
		} else if convertPrecommit(entry).IsPresent {
			result.OtherKeyTypePower += s[index].Power
		}
	}
	return result, nil
}

// readClaim returns nil for a malformed entry. LastCommitHash covers only the entries, so the height and the block ID
// come from the verified header next. With a false round, no signature matches.
func readClaim(round int32, entry cmttypes.CommitSig, next *cmttypes.Header) *lease.SignedClaim {
	if entry.ValidateBasic() != nil || len(entry.Signature) != ed25519.SignatureSize ||
		next.LastBlockID.ValidateBasic() != nil {
		return nil
	}
	blockID := entry.BlockID(next.LastBlockID)
	vote := &cmtproto.Vote{
		Type: cmtproto.PrecommitType, Height: next.Height - 1, Round: round, BlockID: blockID.ToProto(),
		Timestamp: entry.Timestamp,
	}
	signBytes := cmttypes.VoteSignBytes(next.ChainID, vote)
	return &lease.SignedClaim{SignBytes: signBytes, Signature: chain.Signature(entry.Signature)}
}
