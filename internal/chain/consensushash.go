package chain

import (
	"bytes"
	"crypto/sha256"
	"hash"

	"github.com/haltsafe/haltsafe/internal/chain/chainpb"
)

// ComputeConsensusHash returns the ConsensusHash of the block after state. It covers all that no
// other header field does: the whole engine state with proposer priorities, the block's claims, and
// the round and block ID of its last commit. One verified header therefore authenticates a snapshot.
func (s *State) ComputeConsensusHash(lastCommit *VoteGroup, claims []*Claim) Hash {
	digest := startConsensusHash(s.Claims.Hash(), EncodeConsensusFields(lastCommit, claims))
	s.writeWithoutClaims(digest)
	return Hash(digest.Sum(nil))
}

// HashConsensusEncodings is ComputeConsensusHash for a verifier that has only the hash of the claim table and the
// results of EncodeConsensusFields and EncodeWithoutClaims.
func HashConsensusEncodings(claimsHash Hash, consensusFields, stateWithoutClaims []byte) Hash {
	digest := startConsensusHash(claimsHash, consensusFields)
	digest.Write(stateWithoutClaims)
	return Hash(digest.Sum(nil))
}

// EncodeConsensusFields returns a chainpb.Block with only the fields that ConsensusHash covers.
func EncodeConsensusFields(lastCommit *VoteGroup, claims []*Claim) []byte {
	block := &chainpb.Block{}
	if lastCommit != nil {
		block.LastCommit = &chainpb.VoteGroup{Message: lastCommit.Message.ToProto()}
	}
	for _, claim := range claims {
		block.Claims = append(block.Claims, claim.ToProto())
	}
	return MustMarshal(block)
}

// EncodeWithoutClaims returns the marshaled ToProto without the claim table.
func (s *State) EncodeWithoutClaims() []byte {
	var buffer bytes.Buffer
	s.writeWithoutClaims(&buffer)
	return buffer.Bytes()
}

func startConsensusHash(claimsHash Hash, consensusFields []byte) hash.Hash {
	fieldsHash := sha256.Sum256(consensusFields)
	digest := sha256.New()
	digest.Write(claimsHash[:])
	digest.Write(fieldsHash[:])
	return digest
}
